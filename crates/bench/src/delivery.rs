//! Gets transactions acknowledged, as a careful sender would: the same bytes go to whichever node
//! the sender's client uses, until one has them on disk.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use marrowgate_client::api::{ErrorCode, Outcome, Verdict};
use marrowgate_client::{Error, Refusal};
use marrowgate_types::{Action, Height, Nonce, Oversized, Transaction};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{sleep, timeout};

use super::book::Pays;
use super::cue::Cue;
use super::member;
use super::population::Origin;
use super::record::{Effect, Ms, Progress, Told};
use super::run::{RETRY_PAUSE, Run};
use super::senders::Senders;
use super::witness::Witness;

/// When a sender that resends first looks whether it still has anything to watch. The pause then
/// doubles, or the senders of a long stall would take all of the bench's time.
const WATCH_PAUSE: Duration = Duration::from_secs(3);
/// A sender who keeps hearing "full" doubles its pause up to this, or further if the node says so.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// While this many transactions are unacknowledged, the next are held back unsigned. That bounds the
/// bench's memory and retries in an overload. Their waits still count from when they were due.
pub(super) const MAX_BACKLOG: usize = 250_000;

pub(super) struct Outgoing {
    pub(super) due: Ms,
    pub(super) transaction: Transaction,
    pub(super) effect: Effect,
}

/// Enters `request` in the record and sends it in the background. It keeps its `room` in the backlog
/// until a node has all of it. The operator's requests need none, and are never given up.
pub(super) fn deliver(run: &Arc<Run>, request: Vec<Outgoing>, room: Option<OwnedSemaphorePermit>) {
    let senders = run.next_senders();
    let lag = request.last().map_or(0, |last| run.now().saturating_sub(last.due));
    let member = match (&run.members, &request[..]) {
        (Some(connections), [only]) if let Some((from, false)) = only.effect.sender() => {
            Some((connections.clone(), from))
        }
        _ => None,
    };
    let told = if member.is_some() { Told::NotYet } else { Told::WithOthers };
    // The record's lock limits the bench's rate, so the transactions are moved outside it.
    let (entries, transactions): (Vec<_>, Vec<_>) = request
        .into_iter()
        .map(|it| ((it.transaction.id(), it.due, it.effect), it.transaction))
        .unzip();
    let mut record = run.record.lock();
    record.generator_lag = record.generator_lag.max(lag);
    for (id, due, effect) in entries {
        record.send(id, due, senders, effect, told);
    }
    drop(record);
    if let Some((connections, from)) = member {
        let run = run.clone();
        tokio::spawn(async move {
            member::pay(&run, &connections, (senders, from), &transactions[0]).await;
            drop(room);
        });
        return;
    }
    let insists = run.scenario.load.retry_when_full || room.is_none();
    let delivery = Delivery {
        run: run.clone(),
        senders,
        node: 0,
        in_doubt: false,
        insists,
        pause_if_full: RETRY_PAUSE,
    };
    tokio::spawn(async move {
        delivery.finish(transactions).await;
        drop(room);
    });
}

#[derive(Clone)]
struct Delivery {
    run: Arc<Run>,
    senders: usize,
    /// Which of their client's nodes was in use when the last attempt began.
    node: usize,
    /// Whether some node may hold what another refuses. Then a sender cannot give up, since the
    /// transaction may still take effect.
    in_doubt: bool,
    /// Whether it tries again at a node that is full.
    insists: bool,
    pause_if_full: Duration,
}

impl Delivery {
    async fn finish(mut self, mut transactions: Vec<Transaction>) {
        while !transactions.is_empty() {
            let (acknowledged, again, pause) = self.attempt(transactions).await;
            if !acknowledged.is_empty() {
                tokio::spawn(self.clone().resend_if_moved(acknowledged));
            }
            if !again.is_empty() {
                sleep(pause).await;
            }
            transactions = again;
        }
    }

    fn resend_if_moved(self, acknowledged: Vec<Transaction>) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let orphans = self.orphans(acknowledged).await;
            Self { in_doubt: true, ..self }.finish(orphans).await;
        })
    }

    /// Sends once. Returns what was acknowledged and may need resending, what to send again, and after what pause.
    async fn attempt(
        &mut self,
        sent: Vec<Transaction>,
    ) -> (Vec<Transaction>, Vec<Transaction>, Duration) {
        let Senders { client, nodes, requests } = &self.run.senders[self.senders];
        let _open = requests.acquire().await;
        self.node = client.node();
        let (verdicts, left_a_node) = client.try_submit_noting_moves(&sent).await;
        self.in_doubt |= left_a_node;
        let verdicts = match verdicts {
            Ok(verdicts) => verdicts,
            Err(Error::Refused(problem)) => vec![Verdict::Refused(problem); sent.len()],
            Err(_) => {
                self.in_doubt = true;
                return (Vec::new(), sent, RETRY_PAUSE);
            }
        };
        let (mut acknowledged, mut again, mut pause) = (Vec::new(), Vec::new(), Duration::ZERO);
        // Senders who were refused together must not all come back together.
        let spread = sent.first().map_or(0, |first| u32::from(first.id().0[0]));
        let backed_off = self.pause_if_full * (256 + spread) / 512;
        self.pause_if_full = LONGEST_PAUSE.min(2 * self.pause_if_full);
        let (node, now) = (nodes[client.node()], self.run.now());
        let ids = Vec::from_iter(sent.iter().map(Transaction::id));
        let mut record = self.run.record.lock();
        for ((id, transaction), verdict) in ids.into_iter().zip(&sent).zip(&verdicts) {
            let Some(in_flight) = record.in_flight.get_mut(&id) else { continue };
            in_flight.node = node;
            let problem = match verdict {
                Verdict::Accepted | Verdict::Known => {
                    in_flight.acknowledged.get_or_insert(now);
                    acknowledged.extend(self.run.scenario.load.resend.then(|| transaction.clone()));
                    continue;
                }
                Verdict::Refused(problem) | Verdict::Unknown(problem) => problem,
            };
            // No proxy stands before these nodes, so being turned away leaves no doubt.
            self.in_doubt |= Refusal::of(Some(problem)) == Refusal::InDoubt;
            pause = pause.max(RETRY_PAUSE);
            match problem.code {
                ErrorCode::Busy if self.insists || self.in_doubt => {
                    record.refuse_as_full(id);
                    let asked = Duration::from_millis(problem.retry_after_ms.unwrap_or(0));
                    pause = pause.max(asked).max(backed_off);
                    again.push(transaction.clone());
                }
                ErrorCode::Busy => {
                    record.refuse_as_full(id);
                    record.give_up(id);
                }
                ErrorCode::NotReady | ErrorCode::InDoubt => again.push(transaction.clone()),
                // An earlier attempt got through, to a block that this node does not keep.
                ErrorCode::NonceUsed | ErrorCode::HistoryUnavailable => {}
                _ => {
                    record.give_up(id);
                    record
                        .violations
                        .add(format!("sound transaction {id} was refused: {problem:?}"));
                }
            }
        }
        drop(record);
        (acknowledged, again, pause)
    }

    /// Waits until final blocks hold all of `transactions` or the client has left their node, and
    /// returns the rest.
    async fn orphans(&self, mut transactions: Vec<Transaction>) -> Vec<Transaction> {
        let client = &self.run.senders[self.senders].client;
        let mut pause = WATCH_PAUSE;
        loop {
            let has_moved = timeout(pause, client.until_moved_from(self.node)).await.is_ok();
            pause *= 2;
            let record = self.run.record.lock();
            transactions
                .retain(|sent| record.in_flight.get(&sent.id()).is_some_and(|sent| !sent.held));
            if transactions.is_empty() || has_moved {
                return transactions;
            }
        }
    }
}

/// A transaction of the operator's, followed through final blocks.
#[derive(Clone)]
pub(super) struct Operation {
    nonce: Nonce,
    pub(super) progress: watch::Receiver<Progress>,
}

impl Operation {
    fn new(nonce: Nonce, pays: Option<Pays>) -> (Self, Effect) {
        let (sender, progress) = watch::channel(Progress::default());
        (Self { nonce, progress }, Effect::Operation { progress: sender, pays })
    }

    fn deliver(run: &Arc<Run>, signed: Result<Transaction, Oversized>, pays: Option<Pays>) -> Self {
        let transaction = signed.expect("the bench's transactions are small");
        let (operation, effect) = Self::new(transaction.body().nonce, pays);
        deliver(run, vec![Outgoing { due: run.now(), transaction, effect }], None);
        operation
    }

    /// Sends `action` as `cue`. If it succeeds, the book credits account `i` with `pays[i]`.
    pub(super) fn paying(run: &Arc<Run>, cue: Cue, action: Action, pays: Pays) -> Self {
        let nonce = cue.nonce(&run.population.origin);
        Self::deliver(run, run.operator.sign_with(nonce, action), Some(pays))
    }

    /// The same, as a part that does not send it follows it.
    pub(super) fn expect(witness: &Witness, origin: &Origin, cue: Cue, pays: Pays) -> Self {
        let (operation, effect) = Self::new(cue.nonce(origin), Some(pays));
        witness.expected.lock().insert(operation.nonce, effect);
        operation
    }

    /// Gives `cue` during the load, through whatever faults there are.
    pub(super) fn cue(run: &Arc<Run>, cue: Cue) -> Self {
        Self::deliver(run, cue.bare(&run.operator, &run.population.origin), None)
    }

    pub(super) fn send(run: &Arc<Run>, action: Action) -> Self {
        Self::deliver(run, run.operator.sign(action), None)
    }

    pub(super) fn cancel(&self, run: &Arc<Run>) {
        Self::send(run, Action::Cancel { nonce: self.nonce });
    }

    /// Waits until `found` gives something. It fails if the nodes refused the transaction.
    pub(super) async fn until<T>(
        &mut self,
        found: impl Fn(&Progress) -> Option<T>,
    ) -> anyhow::Result<T> {
        let progress = self.progress.wait_for(|progress| found(progress).is_some()).await;
        progress.ok().and_then(|progress| found(&progress)).ok_or_else(|| {
            anyhow::anyhow!("the operator's transaction with nonce {} was refused", self.nonce)
        })
    }

    pub(super) async fn end(&mut self) -> anyhow::Result<(Height, Outcome)> {
        self.until(|progress| progress.end).await
    }
}
