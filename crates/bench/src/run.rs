//! What the tasks of one run share: the nodes, the clock, the record and the moments reached.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use marrowgate_client::{Client, Error, Signer};
use marrowgate_types::{Genesis, Height, Timeline};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::claims::Inviter;
use super::connections::Connections;
use super::delivery::Outgoing;
use super::population::Population;
use super::record::{Ms, Record};
use super::roster::Roster;
use super::scenario::{Moment, When};
use super::senders::Senders;
use super::witness::Witness;
use super::{News, Scenario};

/// How long a reader waits for an answer before it asks another node.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before a failed request is made again.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(50);

const AVOID_MS: Ms = 1_000;

pub(super) struct Run {
    pub(super) scenario: Scenario,
    pub(super) genesis: Genesis,
    /// One for each node, for reads and checks. They never retry, so the bench sees each failure.
    pub(super) nodes: Vec<Client>,
    pub(super) senders: Vec<Senders>,
    /// For payments and for reads, if each member has a connection.
    pub(super) members: Option<Arc<Connections>>,
    pub(super) readers: Option<Arc<Connections>>,
    pub(super) roster: Roster,
    pub(super) population: Population,
    /// Holds the money, and is the treasury's officer.
    pub(super) operator: Signer,
    pub(super) inviter: Inviter,
    /// If the run has several parts.
    pub(super) witness: Option<Witness>,
    pub(super) record: Mutex<Record>,
    /// The load, if it is signed before the start, until that takes it.
    pub(super) signed: Mutex<Vec<Vec<Outgoing>>>,
    pub(super) start: Instant,
    /// The last height before the load.
    pub(super) first_height: Height,
    pub(super) timeline: Timeline,
    pub(super) moments: watch::Sender<BTreeSet<Moment>>,
    /// The highest final height that any node has announced, and the first node to do so.
    pub(super) announced: watch::Sender<(Height, usize)>,
    /// The highest height in the record.
    pub(super) entered: watch::Sender<Height>,
    /// Fires when no more load is due.
    pub(super) load_over: CancellationToken,
    /// When that was.
    pub(super) load_length: OnceLock<Ms>,
    /// A permit for each transaction that has been sent and not yet acknowledged.
    pub(super) backlog: Arc<Semaphore>,
    /// Why a node last failed to answer [`Self::ask`].
    pub(super) last_trouble: Mutex<Option<String>>,
    pub(super) news: Arc<dyn Fn(News) + Send + Sync>,
    pub(super) turn: AtomicUsize,
    pub(super) senders_turn: AtomicUsize,
}

impl Run {
    pub(super) fn now(&self) -> Ms {
        self.start.elapsed().as_millis() as Ms
    }

    /// What a client that has been open since the load began, and has seen no block since, asks of a reply.
    pub(super) fn demand(&self) -> String {
        let (height, age_ms) = (self.first_height, self.now());
        format!("min_height={height}&min_final_height={height}&max_age_ms={age_ms}")
    }

    pub(super) async fn until_entered(&self, height: Height) {
        drop(self.entered.subscribe().wait_for(|&entered| entered >= height).await);
    }

    pub(super) fn block_time(&self) -> Duration {
        Duration::from_millis(self.genesis.params.block_time_ms)
    }

    pub(super) fn say(&self, text: String) {
        (self.news)(News::Note(text));
    }

    pub(super) fn violation(&self, what: String) {
        self.record.lock().violations.add(what);
    }

    /// Counts a violation unless `holds`.
    pub(super) fn expect(&self, holds: bool, otherwise: impl FnOnce() -> String) {
        if !holds {
            self.violation(otherwise());
        }
    }

    /// Ends the load, unless it has ended, and says how long it lasted.
    pub(super) fn end_load(&self) -> Ms {
        let most = self.scenario.duration.map_or(Ms::MAX, |length| length.as_millis() as Ms);
        let length = *self.load_length.get_or_init(|| self.now().min(most));
        self.load_over.cancel();
        length
    }

    pub(super) fn reach(&self, moment: Moment) {
        self.moments.send_if_modified(|moments| moments.insert(moment));
    }

    /// Waits until `when`, and returns `false` if the load ends first.
    pub(super) async fn wait_until(&self, when: When) -> bool {
        let wait = async {
            let mut moments = self.moments.subscribe();
            drop(moments.wait_for(|moments| moments.contains(&when.moment)).await);
            sleep(when.delay).await;
        };
        self.load_over.run_until_cancelled(wait).await.is_some()
    }

    /// Senders take turns whatever has become of their node.
    pub(super) fn next_senders(&self) -> usize {
        self.senders_turn.fetch_add(1, Ordering::Relaxed) % self.senders.len()
    }

    /// For reads, the nodes take turns, except those that are down or have just failed to answer.
    pub(super) fn next_node(&self) -> usize {
        let (record, now) = (self.record.lock(), self.now());
        let usable = |&node: &usize| !record.is_down(node) && record.avoided_until[node] <= now;
        let next = || self.turn.fetch_add(1, Ordering::Relaxed) % self.nodes.len();
        let up = self.nodes.iter().map(|_| next()).find(usable);
        up.unwrap_or_else(next)
    }

    /// Whether the scenario takes away what `node` had on disk.
    pub(super) fn loses_disk(&self, node: usize) -> bool {
        self.scenario.loses_disk(node) || self.roster.is_doomed(node)
    }

    /// Keeps new requests away from `node` for a while.
    fn avoid(&self, node: usize) {
        self.record.lock().avoided_until[node] = self.now() + AVOID_MS;
    }

    /// Asks one node after another, from `node` on, until one answers. Returns that node too.
    /// Each time-out doubles the next, or an answer that a busy machine makes slow would never come.
    pub(super) async fn ask<T, F: Future<Output = Result<T, Error>>>(
        &self,
        mut node: usize,
        request: impl Fn(Client) -> F,
    ) -> (usize, T) {
        let mut patience = REQUEST_TIMEOUT;
        loop {
            let trouble = match timeout(patience, request(self.nodes[node].clone())).await {
                Ok(Ok(answer)) => return (node, answer),
                Ok(Err(error)) => error.to_string(),
                Err(_) => {
                    patience *= 2;
                    format!("no answer within {:?}", patience / 2)
                }
            };
            *self.last_trouble.lock() = Some(format!("node {node}: {trouble}"));
            self.avoid(node);
            node = self.next_node();
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Asks until the answer describes `height` or a later block.
    pub(super) async fn ask_from<T, F: Future<Output = Result<T, Error>>>(
        &self,
        height: Height,
        request: impl Fn(Client) -> F,
        height_of: impl Fn(&T) -> Height,
    ) -> T {
        loop {
            let (_, answer) = self.ask(self.next_node(), &request).await;
            if height_of(&answer) >= height {
                return answer;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
