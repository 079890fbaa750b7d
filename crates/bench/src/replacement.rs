//! Replaces a producer as its operators would: a node that starts with an empty disk is given a seat,
//! and then the leaver's is taken away. The leaver goes on as a follower, so its roots are still checked.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use marrowgate_client::api::ChainInfo;
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_types::{Action, Address, ChainId, Change, ChangeStep, Producer};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use super::run::{REQUEST_TIMEOUT, Run};
use super::scenario::Replacement;
use super::usage;
use marrowgate_devnet::Devnet;

const LOOK_PAUSE: Duration = Duration::from_millis(200);

/// What the replacement took, in seconds from the newcomer's first answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReplacementFigures {
    /// Until it had caught up.
    pub ready_s: f64,
    /// Until it voted.
    pub voting_s: f64,
    /// Until the leaver had no seat.
    pub done_s: f64,
}

/// The key of each node.
pub(super) struct Operators(Vec<Signer>);

impl Operators {
    /// Reads them from a devnet's folder.
    pub(super) fn read(dir: &Path, nodes: usize, chain: ChainId) -> anyhow::Result<Self> {
        let signer = |node| Ok(Signer::new(chain, marrowgate_devnet::home(dir, node).key()?));
        (0..nodes).map(signer).collect::<anyhow::Result<_>>().map(Self)
    }

    fn key(&self, node: usize) -> Address {
        self.0[node].address()
    }

    /// Has just enough producers approve `change`, and waits until it is in effect.
    async fn make(&self, run: &Run, client: &Client, change: Change) -> anyhow::Result<()> {
        let take = async |signer: &Signer, step| {
            let sent = signer.sign(Action::Change(step))?;
            let failure = client.send(&sent, Wait::FINAL, |_| ()).await?.failure;
            ensure!(failure.is_none(), "a step of a change failed: {failure:?}");
            Ok(())
        };
        let chain = client.chain().await?;
        let (epoch, ChainInfo { producers, final_quorum, .. }) = (chain.stamp(), chain);
        let has_seat = |it: &&Signer| producers.iter().any(|seat| seat.key == it.address());
        let mut quorum = self.0.iter().filter(has_seat).take(final_quorum);
        let (proposal, newcomer) = (change.id(run.genesis.chain(), epoch), change.newcomer());
        let first = quorum.next().context("none of the homes has a producer's key")?;
        take(first, ChangeStep::Propose { epoch, change }).await?;
        if let Some(newcomer) = newcomer {
            // A lone producer's proposal needs no approval, so it may never be seen to wait for one.
            let is_ready = |it: &ChainInfo| {
                it.epoch > epoch || it.proposals.iter().any(|it| it.ready.contains(&newcomer))
            };
            until(run, is_ready).await;
        }
        try_join_all(quorum.map(|signer| take(signer, ChangeStep::Approve { proposal }))).await?;
        until(run, |it| it.epoch > epoch).await;
        Ok(())
    }
}

async fn until(run: &Run, is_so: impl Fn(&ChainInfo) -> bool) {
    while !is_so(&run.ask(run.senders[0].nodes[0], async |client| client.chain().await).await.1) {
        sleep(LOOK_PAUSE).await;
    }
}

/// Asks until the answer is yes. A node that is starting may refuse, or be silent.
async fn until_answered<E>(is_so: impl AsyncFn() -> Result<bool, E>) {
    while !matches!(timeout(REQUEST_TIMEOUT, is_so()).await, Ok(Ok(true))) {
        sleep(LOOK_PAUSE).await;
    }
}

/// Carries out `plan` at its time, or when the load ends. On given nodes, their operator starts the newcomer.
pub(super) async fn replace(
    run: &Run,
    client: &Client,
    devnet: Option<&Devnet>,
    (plan, operators): (&Replacement, &Operators),
) -> anyhow::Result<Option<ReplacementFigures>> {
    run.wait_until(plan.at).await;
    let number = run.nodes.len() - 1;
    run.say(format!("Replacement: it is time for node {number} to start with an empty disk."));
    if let Some(devnet) = devnet {
        block_in_place(|| devnet.node(number).start())?;
    }
    let (newcomer, patience) = (&run.nodes[number], run.scenario.patience);
    let steps = async {
        until_answered(async || newcomer.metrics().await.map(|_| true)).await;
        let began = Instant::now();
        let seconds = || began.elapsed().as_millis() as f64 / 1_000.0;
        until_answered(async || newcomer.status().await.map(|status| status.ready)).await;
        let ready_s = seconds();
        let seat = Producer { name: format!("node{number}"), key: operators.key(number) };
        operators.make(run, client, Change::AddProducer(seat)).await?;
        until_answered(async || newcomer.metrics().await.map(|it| usage::is_voting(&it))).await;
        let voting_s = seconds();
        run.say(format!("Node {number} votes, {voting_s} s after it started."));
        operators.make(run, client, Change::RemoveProducer(operators.key(plan.leaver))).await?;
        run.say(format!("Node {} is no longer a producer.", plan.leaver));
        anyhow::Ok(ReplacementFigures { ready_s, voting_s, done_s: seconds() })
    };
    let done = timeout(patience, steps).await.ok();
    run.expect(done.is_some(), || format!("the producer was not replaced within {patience:?}"));
    done.transpose()
}
