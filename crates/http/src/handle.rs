//! What the HTTP API may see of a running node, and what it may ask of it.

use std::sync::Arc;

use marrowgate_index::BlockReader;
use marrowgate_ledger::Ledger;
use marrowgate_replica::{Door, Event, Lap, Pool, Refusal, Replica, Verifier, View};
use marrowgate_types::{Genesis, Transaction};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

/// Submissions that the replica has not yet answered. More are refused at once.
const MAX_SUBMISSIONS: usize = 4096;
const RETRY_AFTER_MS: u64 = 1_000;

/// What the API sends to the replica's thread.
pub enum Input {
    /// An event that needs no answer.
    Event(Event),
    /// Transactions from clients.
    Submit(Submission),
}

/// How many nodes have a transaction on disk, or why this node did not take it.
pub(crate) type Holders = Result<u8, Refusal>;

/// Transactions whose signatures have been checked, on their way to the replica.
pub struct Submission {
    /// In the order in which they are to be judged.
    pub transactions: Vec<Transaction>,
    /// Takes one verdict for each transaction.
    pub reply: oneshot::Sender<Vec<Holders>>,
    /// Counts this submission against the limit. Keep it until the reply has been sent.
    pub permit: OwnedSemaphorePermit,
}

/// A running node. Clones are cheap.
#[derive(Clone)]
pub struct Handle {
    genesis: Arc<Genesis>,
    ledger: Ledger,
    blocks: BlockReader,
    pool: Pool,
    door: Door,
    verifier: Verifier,
    views: watch::Receiver<Arc<View>>,
    registry: Arc<Mutex<Registry>>,
    send: Arc<dyn Fn(Input) + Send + Sync>,
    submissions: Arc<Semaphore>,
}

impl Handle {
    /// A handle on `replica`. `send` queues an input for the replica's thread, and must not wait.
    pub fn new(
        genesis: Arc<Genesis>,
        replica: &Replica,
        views: watch::Receiver<Arc<View>>,
        registry: Registry,
        send: impl Fn(Input) + Send + Sync + 'static,
    ) -> Self {
        let send = Arc::new(send);
        let sender = send.clone();
        let fetch = move |needs| sender(Input::Event(Event::Recall(needs)));
        Self {
            genesis,
            ledger: replica.ledger(),
            blocks: BlockReader::new(replica.block_store(), views.clone(), fetch),
            pool: replica.pool(),
            door: replica.door(),
            verifier: replica.verifier(),
            views,
            registry: Arc::new(Mutex::new(registry)),
            send,
            submissions: Arc::new(Semaphore::new(MAX_SUBMISSIONS)),
        }
    }

    pub(crate) fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub(crate) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(crate) fn blocks(&self) -> &BlockReader {
        &self.blocks
    }

    /// The task that computes unverified receipts again when requests need them, in `folder`. It never ends.
    pub fn reruns(&self, folder: std::path::PathBuf) -> impl Future<Output = ()> + use<> {
        self.blocks.clone().rerun(self.genesis.clone(), folder)
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.pool
    }

    pub(crate) fn door(&self) -> &Door {
        &self.door
    }

    pub(crate) fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    pub(crate) fn registry(&self) -> &Mutex<Registry> {
        &self.registry
    }

    /// Each new view. The block log already shows what a view names.
    pub(crate) fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.views.clone()
    }

    /// The node as it is now.
    pub(crate) fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    /// Adds a time to the metrics of the wait.
    pub(crate) fn timed(&self, lap: Lap) {
        (self.send)(Input::Event(Event::Timed(lap)));
    }

    /// Hands over transactions that have passed the verifier, and gives a verdict for each.
    pub(crate) async fn submit(&self, transactions: Vec<Transaction>) -> Vec<Holders> {
        let Ok(permit) = self.submissions.clone().try_acquire_owned() else {
            return vec![Err(Refusal::Full { retry_after_ms: RETRY_AFTER_MS }); transactions.len()];
        };
        let (reply, verdicts) = oneshot::channel();
        (self.send)(Input::Submit(Submission { transactions, reply, permit }));
        match verdicts.await {
            Ok(verdicts) => verdicts,
            // The replica has halted and may have stored them, so no verdict would be true. The
            // process is about to end, which the client sees as an unknown outcome.
            Err(_) => std::future::pending().await,
        }
    }
}
