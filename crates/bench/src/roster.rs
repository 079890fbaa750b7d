//! Which of a run's nodes are producers, which are followers, and which the scenario loses for good.

use std::time::Duration;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use marrowgate_client::Client;
use marrowgate_types::Height;
use tokio::time::{Instant, sleep, timeout};

use super::run::REQUEST_TIMEOUT;
use super::{News, Scenario};
use marrowgate_devnet::Role;

/// How many nodes are asked at once, so that thousands do not meet the bench in one instant.
pub(super) const AT_ONCE: usize = 256;
/// The run goes on without the nodes that are missing once none has turned up for this long.
const PATIENCE: Duration = Duration::from_secs(60);
const ROUND_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Roster {
    /// A node that never answered counts as a follower, and a newcomer as a producer.
    pub(super) roles: Vec<Role>,
    /// The followers that the scenario's loss takes, in order.
    pub(super) doomed: Vec<usize>,
}

impl Roster {
    /// Waits until every node is ready and has `height` final. A few that are missing must not cost
    /// a large run its figures, so they are left to the closing check, which counts them.
    pub(super) async fn call(
        clients: &[Client],
        height: Height,
        scenario: &Scenario,
        news: &(dyn Fn(News) + Send + Sync),
    ) -> anyhow::Result<Self> {
        let present = scenario.at_start(clients.len());
        let mut roles = vec![Role::Follower; present];
        roles.resize(clients.len(), Role::Producer);
        let (mut missing, mut since): (Vec<_>, _) = ((0..present).collect(), Instant::now());
        while !missing.is_empty() && since.elapsed() < PATIENCE {
            let asked = std::mem::take(&mut missing).into_iter().map(|node| async move {
                let once = clients[node].clone().with_patience(Duration::ZERO);
                (node, timeout(REQUEST_TIMEOUT, once.status()).await.ok().and_then(Result::ok))
            });
            for (node, status) in stream::iter(asked).buffered(AT_ONCE).collect::<Vec<_>>().await {
                if status.as_ref().is_some_and(|status| status.producer.is_some()) {
                    roles[node] = Role::Producer;
                }
                match status {
                    Some(it) if it.ready && it.final_height >= height => since = Instant::now(),
                    _ => missing.push(node),
                }
            }
            let (done, total) = ((clients.len() - missing.len()) as u64, clients.len() as u64);
            news(News::Progress { what: "waiting for nodes", done, total });
            sleep(ROUND_PAUSE).await;
        }
        if let Some(&first) = missing.first() {
            let (count, url) = (missing.len(), clients[first].url());
            ensure!(first > 0, "the first node, {url}, is not ready: start it, or name another");
            news(News::Note(format!("Going on without {count} nodes, such as {url}.")));
        }
        let mut roster = Self { roles, doomed: Vec::new() };
        if let Some(one_in) = scenario.loss.as_ref().map(|loss| loss.one_in.get()) {
            roster.doomed = roster.of(Role::Follower).skip(one_in - 1).step_by(one_in).collect();
        }
        Ok(roster)
    }

    pub(super) fn of(&self, role: Role) -> impl Iterator<Item = usize> {
        (0..self.roles.len()).filter(move |&node| self.roles[node] == role)
    }

    pub(super) fn is_doomed(&self, node: usize) -> bool {
        self.doomed.binary_search(&node).is_ok()
    }
}
