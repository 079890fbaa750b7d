//! Carries out a producer's [duties](Duty) for the signatures of other producers' batches.
//!
//! A batch may wait for others' word, so its link reads on meanwhile. Each author's batches still reach
//! the replica in their order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_process::Checker;
use marrowgate_replica::{Duty, HeldBatch, MAX_VOUCHED, Vouchers};
use marrowgate_types::{BatchHash, Claim, ProducerId, Timestamp};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

/// Word goes out when all the checks that this producer owes are done, or has waited this long.
const LONGEST_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Vouching {
    checker: Checker,
    /// Tells all the other producers.
    vouch: Box<dyn Fn(Vec<BatchHash>) + Send + Sync>,
    state: Mutex<State>,
    /// The signatures that this producer has not checked, since enough others had.
    pub(super) spared: Counter,
}

struct State {
    vouchers: Vouchers,
    /// Each is dropped when its batch has enough vouchers, or nobody waits for it any more.
    awaited: BTreeMap<BatchHash, watch::Sender<bool>>,
    /// Ends when each author's last batch has been dealt with.
    last: BTreeMap<ProducerId, oneshot::Receiver<()>>,
    forgers: BTreeSet<ProducerId>,
    /// The checks under way that will be vouched for, and those that are done, with the time of the first.
    owed: usize,
    checked: Option<(Instant, Vec<BatchHash>)>,
}

impl Vouching {
    pub(super) fn new(
        vouchers: Vouchers,
        checker: Checker,
        vouch: impl Fn(Vec<BatchHash>) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (awaited, last, forgers, owed, checked, spared) = Default::default();
        let state = Mutex::new(State { vouchers, awaited, last, forgers, owed, checked });
        Arc::new(Self { checker, vouch: Box::new(vouch), state, spared })
    }

    pub(super) fn link(&self, producer: ProducerId, is_up: bool) {
        self.state.lock().vouchers.link(producer, is_up);
    }

    /// Whether the producer has sent a bad signature since this was last asked.
    pub(super) fn has_forged(&self, producer: ProducerId) -> bool {
        self.state.lock().forgers.remove(&producer)
    }

    /// Takes a producer's word.
    pub(super) fn hear(&self, voucher: ProducerId, batches: &[BatchHash]) {
        let State { vouchers, awaited, .. } = &mut *self.state.lock();
        for &batch in batches {
            vouchers.add(voucher, batch);
            if vouchers.are_enough(batch)
                && let Some(waiting) = awaited.remove(&batch)
            {
                waiting.send_replace(true);
            }
        }
    }

    /// Takes batches that came from their `author` at `now`, and calls `deliver` once their `claims` are
    /// known to hold.
    pub(super) fn take(
        self: &Arc<Self>,
        (author, now): (ProducerId, Timestamp),
        batches: &[HeldBatch],
        claims: Vec<Claim>,
        deliver: impl FnOnce() + Send + 'static,
    ) {
        let (turn, next) = oneshot::channel::<()>();
        let (earlier, shared) = {
            let mut state = self.state.lock();
            // With no claims it has been accepted before, perhaps on others' word.
            let lone = if let [batch] = batches {
                Some(batch).filter(|_| !claims.is_empty())
            } else {
                None
            };
            let shared = lone.and_then(|batch| match state.vouchers.duty(batch, now) {
                Duty::Check => None,
                Duty::Vouch { after_ms } => Some((batch.hash(), Duration::from_millis(after_ms))),
            });
            (state.last.insert(author, next), shared)
        };
        shared.iter().for_each(|&(batch, _)| self.hear(author, &[batch]));
        let this = self.clone();
        tokio::spawn(async move {
            let holds = match shared {
                Some((batch, patience)) => this.share(batch, patience, claims).await,
                None => claims.is_empty() || this.checker.all_hold(claims).await,
            };
            if let Some(earlier) = earlier {
                let _ended = earlier.await;
            }
            if holds {
                deliver()
            } else {
                _ = this.state.lock().forgers.insert(author)
            }
            drop(turn);
        });
    }

    async fn is_vouched_within(&self, batch: BatchHash, patience: Duration) -> bool {
        let mut word = {
            let State { vouchers, awaited, .. } = &mut *self.state.lock();
            if vouchers.are_enough(batch) || patience.is_zero() {
                return vouchers.are_enough(batch);
            }
            awaited.entry(batch).or_default().subscribe()
        };
        let is_vouched =
            timeout(patience, word.wait_for(|&it| it)).await.is_ok_and(|it| it.is_ok());
        self.state.lock().awaited.remove(&batch);
        is_vouched
    }

    async fn share(&self, batch: BatchHash, patience: Duration, claims: Vec<Claim>) -> bool {
        if self.is_vouched_within(batch, patience).await {
            self.spared.inc_by(claims.len() as u64);
            return true;
        }
        self.state.lock().owed += 1;
        let holds = self.checker.all_hold(claims).await;
        let State { owed, checked, .. } = &mut *self.state.lock();
        *owed -= 1;
        if holds {
            checked.get_or_insert_with(|| (Instant::now(), Vec::new())).1.push(batch);
        }
        let is_due = |(since, all): &mut (Instant, Vec<_>)| {
            *owed == 0 || since.elapsed() >= LONGEST_DELAY || all.len() == MAX_VOUCHED
        };
        checked.take_if(is_due).into_iter().for_each(|(_, all)| (self.vouch)(all));
        holds
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use marrowgate_net::{FramePermit, Handler};
    use marrowgate_process::{Gather, Priority, clocks};
    use marrowgate_replica::{Config, Message, Replica};
    use marrowgate_types::{
        Action, Address, Amount, Batch, BatchKind, Body, ChainId, Epochs, Genesis, Nonce, Params,
        Producer, SecretKey, SharedEpochs, Signature, Transaction,
    };
    use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

    use super::*;
    use crate::runtime::driver::Links;

    const AUTHOR: ProducerId = ProducerId(0);
    const MID_SLOT: Timestamp = Timestamp(1_000);

    #[derive(Debug, PartialEq)]
    enum Seen {
        Vouched(Vec<BatchHash>),
        Delivered(BatchHash),
    }

    struct Bench {
        genesis: Arc<Genesis>,
        vouching: Arc<Vouching>,
        tell: UnboundedSender<Seen>,
        seen: UnboundedReceiver<Seen>,
    }

    impl Bench {
        /// The last of 60 producers.
        fn new() -> Self {
            let producer = |at| Producer {
                name: format!("p{at}"),
                key: SecretKey::from_seed([at; 32]).address(),
            };
            let (time, params, fee_account) = (Timestamp(0), Params::default(), Address([1; 32]));
            let (producers, allocations) = ((0..60).map(producer).collect(), Vec::new());
            let genesis =
                Genesis { name: "test".into(), time, params, fee_account, producers, allocations };
            let epochs = SharedEpochs::new(Epochs::new(&genesis));
            let vouchers = Vouchers::new(epochs, ProducerId(59));
            let checker = Checker::start("test", 1, Priority::Chain, Gather::Never).unwrap();
            let (tell, seen) = unbounded_channel();
            let told = tell.clone();
            let vouch = move |all| told.send(Seen::Vouched(all)).unwrap();
            let vouching = Vouching::new(vouchers.unwrap(), checker, vouch);
            (0..59).for_each(|id| vouching.link(ProducerId(id), true));
            Self { genesis: Arc::new(genesis), vouching, tell, seen }
        }

        /// Receives a batch of so many transfers, for which this producer does not go first.
        fn receive(&self, transfers: usize, is_forged: bool) -> BatchHash {
            let key = SecretKey::from_seed([99; 32]);
            let batch = |nonce| {
                let (sender, action) =
                    (key.address(), Action::Transfer { to: key.address(), amount: Amount(1) });
                let body = Body {
                    chain: ChainId::ZERO,
                    sender,
                    nonce: Nonce(nonce),
                    expires: None,
                    key: None,
                    action,
                };
                let signed = if is_forged {
                    Transaction::new(body, Signature::ZERO)
                } else {
                    body.sign(&key)
                };
                HeldBatch::new(Batch::new(
                    AUTHOR,
                    BatchKind::Ordinary,
                    vec![signed.unwrap(); transfers],
                ))
            };
            let duty = |it: &HeldBatch| self.vouching.state.lock().vouchers.duty(it, MID_SLOT);
            let batch =
                (0..).map(batch).find(|it| duty(it) != Duty::Vouch { after_ms: 0 }).unwrap();
            let (hash, tell) = (batch.hash(), self.tell.clone());
            let claims = batch.transactions().iter().map(Transaction::claim).collect();
            let deliver = move || tell.send(Seen::Delivered(hash)).unwrap();
            self.vouching.take((AUTHOR, MID_SLOT), &[batch], claims, deliver);
            hash
        }
    }

    #[tokio::test]
    async fn the_word_of_22_spares_a_check_and_is_not_passed_on() {
        let mut bench = Bench::new();
        let (large, small) = (bench.receive(200, false), bench.receive(1, false));
        tokio::task::yield_now().await;
        (1..22).for_each(|id| bench.vouching.hear(ProducerId(id), &[large]));
        assert_eq!(bench.seen.recv().await, Some(Seen::Delivered(large)));
        assert_eq!(bench.seen.recv().await, Some(Seen::Delivered(small)));
        assert_eq!(bench.vouching.spared.get(), 200);
    }

    #[tokio::test]
    async fn a_flush_does_not_overtake_a_batch_that_awaits_word() {
        let mut bench = Bench::new();
        let config = Config::new(bench.genesis.clone(), SecretKey::from_seed([59; 32]), [0; 32]);
        let replica = Replica::open(config, Arc::new(MemDisk::default()), clocks()).unwrap();
        let ((inputs, delivered), checker) = (std::sync::mpsc::channel(), &bench.vouching.checker);
        let links = Links {
            epochs: replica.epochs(),
            verifier: replica.verifier(),
            batch_checker: checker.clone(),
            follower_checker: checker.clone(),
            vouching: Some(bench.vouching.clone()),
            inputs,
        };
        let (batch, flushed) = (bench.receive(200, false), Message::Flushed(0).packet());
        let author = links.epochs.current().committee.key(AUTHOR).unwrap();
        links.received(author, &flushed.bytes, FramePermit::detached()).await.unwrap();
        assert!(delivered.try_recv().is_err());
        (1..22).for_each(|id| bench.vouching.hear(ProducerId(id), &[batch]));
        assert_eq!(bench.seen.recv().await, Some(Seen::Delivered(batch)));
        let flushed =
            tokio::task::spawn_blocking(move || delivered.recv_timeout(Duration::from_secs(60)));
        assert!(flushed.await.unwrap().is_ok());
    }

    #[tokio::test]
    async fn with_the_word_of_21_it_checks_for_itself_and_finds_a_forgery() {
        let mut bench = Bench::new();
        let (forged, sound) = (bench.receive(200, true), bench.receive(200, false));
        (0..21).for_each(|id| bench.vouching.hear(ProducerId(id), &[forged, sound]));
        assert_eq!(bench.seen.recv().await, Some(Seen::Vouched(vec![sound])));
        assert_eq!(bench.seen.recv().await, Some(Seen::Delivered(sound)));
        assert!(bench.vouching.has_forged(AUTHOR) && bench.seen.is_empty());
    }
}
