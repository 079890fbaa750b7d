//! What the HTTP API may see of a running node, and the one thing that it may ask of it.

use std::sync::{Arc, mpsc};

use marrowgate_ledger::Ledger;
use marrowgate_replica::{Pool, Refusal, Replica, Verifier, View};
use marrowgate_types::{Genesis, Transaction};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{Semaphore, oneshot, watch};

use crate::history::Library;
use crate::runtime::Input;

/// Submissions that the replica has not yet answered. More are refused at once.
const MAX_SUBMISSIONS: usize = 4096;
const RETRY_AFTER_MS: u64 = 1_000;

/// A running node. Clones are cheap.
#[derive(Clone)]
pub(crate) struct Handle {
    genesis: Arc<Genesis>,
    ledger: Ledger,
    blocks: Library,
    pool: Pool,
    verifier: Verifier,
    views: watch::Receiver<Arc<View>>,
    registry: Arc<Mutex<Registry>>,
    inputs: mpsc::Sender<Input>,
    submissions: Arc<Semaphore>,
}

impl Handle {
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        replica: &Replica,
        views: watch::Receiver<Arc<View>>,
        registry: Registry,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        Self {
            genesis,
            ledger: replica.ledger(),
            blocks: Library {
                store: replica.block_store(),
                views: views.clone(),
                inputs: inputs.clone(),
            },
            pool: replica.pool(),
            verifier: replica.verifier(),
            views,
            registry: Arc::new(Mutex::new(registry)),
            inputs,
            submissions: Arc::new(Semaphore::new(MAX_SUBMISSIONS)),
        }
    }

    pub(crate) fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub(crate) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(crate) fn blocks(&self) -> &Library {
        &self.blocks
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.pool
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
    pub(crate) fn timed(&self, lap: marrowgate_replica::Lap) {
        let _ = self.inputs.send(Input::Event(marrowgate_replica::Event::Timed(lap)));
    }

    /// Has other nodes keep the transactions that this one holds, and says whether they all do.
    pub(crate) async fn hand_over(&self) -> bool {
        let (reply, verdicts) = oneshot::channel();
        let _ = self.inputs.send(Input::HandOver(reply));
        verdicts.await.is_ok_and(|verdicts| verdicts == [Ok(())])
    }

    /// Hands over transactions that have passed the verifier, and gives a verdict for each. `Ok`
    /// means that it is on disk.
    pub(crate) async fn submit(&self, transactions: Vec<Transaction>) -> Vec<Result<(), Refusal>> {
        let Ok(place) = self.submissions.clone().try_acquire_owned() else {
            return vec![Err(Refusal::Full { retry_after_ms: RETRY_AFTER_MS }); transactions.len()];
        };
        let (reply, verdicts) = oneshot::channel();
        let _ = self.inputs.send(Input::Submit { transactions, reply, place });
        match verdicts.await {
            Ok(verdicts) => verdicts,
            // The replica has halted and may have stored them, so no verdict would be true. The
            // process is about to end, which the client sees as an unknown outcome.
            Err(_) => std::future::pending().await,
        }
    }
}
