//! Checks the signatures of many requests or messages together.
//!
//! A signature costs about four times less in a group of a thousand than alone, and a quarter less
//! than in a group of 64. The busier the node, the larger its groups, and the less each signature
//! costs. Every caller gets the answer that it would have got alone.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_types::{Claim, ProducerId, SharedEpochs, Slots, Timestamp};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::{Priority, now};

/// A group takes no further list once it has this many signatures. More would gain little.
const FULL_GROUP: usize = 4_096;
/// A list this long waits for no other. Its link reads nothing until it is answered.
const LONG_LIST: usize = 1_024;
/// The next group has this long to fill for each signature in the last. So waits grow only above
/// 10,000 signatures a second, and a few clients that send one after another hardly wait.
const GATHER_PER_CLAIM: Duration = Duration::from_micros(100);
/// How long a batch may wait. The producers seal together, and this covers the trips from distant sites.
const BATCH_GATHER_MS: u64 = 50;
/// It waits only if its link had been idle for this long. A busier link reads nothing meanwhile, so with
/// slow checks it would fall ever further behind. See `journal/a-busy-link-does-not-gather.md`.
const IDLE_LINK: Duration = Duration::from_millis(2 * BATCH_GATHER_MS);
/// No batch waits this near to the start of a slot, when a block may be waiting for it.
const NEAR_SLOT_MS: u64 = 120;

/// When a list waits for others to join its group.
#[derive(Debug, Clone)]
pub enum Gather {
    /// No list waits.
    Never,
    /// For up to this long after a group that several callers shared. A lone caller never waits.
    InCompany(Duration),
    /// A producer's batch does, while neither a block nor its link can be waiting for it.
    BetweenSlots(SharedEpochs),
}

impl Gather {
    fn patience(&self, claims: usize, now: Timestamp) -> Duration {
        let Self::BetweenSlots(epochs) = self else { return Duration::ZERO };
        Self::patience_in(epochs.current().slots, claims, now)
    }

    fn patience_in(slots: Slots, claims: usize, now: Timestamp) -> Duration {
        let longest_ms = if claims < LONG_LIST { BATCH_GATHER_MS } else { 0 };
        spare_time(slots, now).min(Duration::from_millis(longest_ms))
    }
}

/// For how long from `now` no block can be waiting for a batch that has just come.
pub fn spare_time(slots: Slots, now: Timestamp) -> Duration {
    let (slot_ms, into_ms) = (slots.length_ms(), slots.elapsed_ms(now));
    let spare_ms = (slot_ms - into_ms).saturating_sub(NEAR_SLOT_MS);
    Duration::from_millis(if into_ms >= NEAR_SLOT_MS { spare_ms } else { 0 })
}

/// Threads that check signatures. They last as long as the process.
#[derive(Clone)]
pub struct Checker(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    wake: Condvar,
    threads: usize,
    gather: Gather,
    /// When each producer's last batch was answered.
    answered: Mutex<BTreeMap<ProducerId, Instant>>,
}

struct Queue {
    lists: VecDeque<List>,
    claims: usize,
    /// Before this, only a full group is begun.
    gather_until: Instant,
    /// The threads that are checking a group, and the cores that are left to other work.
    working: usize,
    aside: usize,
}

struct List {
    claims: Vec<Claim>,
    /// Until when it is content to wait for others.
    patient_until: Instant,
    answer: oneshot::Sender<bool>,
}

/// While it lives, the checks leave one more core to others, unless that is their last.
pub struct Aside<'a>(&'a Shared);

impl Drop for Aside<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().aside -= 1;
        self.0.wake.notify_one();
    }
}

impl Checker {
    /// Starts `threads` threads, all called `name`.
    pub fn start(
        name: &str,
        threads: usize,
        priority: Priority,
        gather: Gather,
    ) -> io::Result<Self> {
        let (lists, claims, working, aside, answered) = Default::default();
        let queue =
            Mutex::new(Queue { lists, claims, gather_until: Instant::now(), working, aside });
        let shared = Arc::new(Shared { queue, wake: Condvar::new(), threads, gather, answered });
        for _ in 0..threads {
            let shared = shared.clone();
            std::thread::Builder::new().name(name.into()).spawn(move || {
                priority.assume();
                loop {
                    check(shared.next_group());
                    shared.queue.lock().working -= 1;
                }
            })?;
        }
        Ok(Self(shared))
    }

    /// How many signatures await their turn. The callers must keep this bounded.
    pub fn backlog(&self) -> usize {
        self.0.queue.lock().claims
    }

    /// Leaves a core to work that must go ahead of the checks.
    pub fn step_aside(&self) -> Aside<'_> {
        self.0.queue.lock().aside += 1;
        Aside(&self.0)
    }

    /// Whether every signature is valid.
    pub async fn all_hold(&self, claims: Vec<Claim>) -> bool {
        self.queue(claims, Duration::ZERO).await
    }

    /// The same for a batch that has come by the link to a producer.
    pub async fn batch_holds(&self, from: ProducerId, claims: Vec<Claim>) -> bool {
        let was_idle = self.0.answered.lock().get(&from).is_none_or(|at| at.elapsed() >= IDLE_LINK);
        let patience = self.0.gather.patience(claims.len(), now()) * u32::from(was_idle);
        let holds = self.queue(claims, patience).await;
        self.0.answered.lock().insert(from, Instant::now());
        holds
    }

    async fn queue(&self, claims: Vec<Claim>, patience: Duration) -> bool {
        let (answer, answered) = oneshot::channel();
        let patient_until = Instant::now() + patience;
        let is_news = {
            let mut queue = self.0.queue.lock();
            let before = queue.due();
            queue.claims += claims.len();
            queue.lists.push_back(List { claims, patient_until, answer });
            queue.due() != before || queue.claims >= FULL_GROUP
        };
        if is_news {
            self.0.wake.notify_one();
        }
        answered.await.expect("every list is answered")
    }
}

impl Queue {
    /// When a group that is not full is begun.
    fn due(&self) -> Option<Instant> {
        Some(self.lists.iter().map(|list| list.patient_until).min()?.max(self.gather_until))
    }
}

impl Shared {
    fn next_group(&self) -> Vec<List> {
        let mut queue = self.queue.lock();
        loop {
            let has_core = queue.working < self.threads.saturating_sub(queue.aside).max(1);
            match queue.due().filter(|_| has_core) {
                None => self.wake.wait(&mut queue),
                Some(due) if queue.claims < FULL_GROUP && Instant::now() < due => {
                    self.wake.wait_until(&mut queue, due);
                }
                Some(_) => break,
            }
        }
        let (mut group, mut claims) = (Vec::new(), 0);
        while let Some(list) = queue.lists.pop_front_if(|_| claims < FULL_GROUP) {
            claims += list.claims.len();
            group.push(list);
        }
        queue.claims -= claims;
        queue.working += 1;
        if !queue.lists.is_empty() {
            self.wake.notify_one();
        } else if let Gather::InCompany(longest) = self.gather
            && group.len() > 1
        {
            queue.gather_until = Instant::now() + longest.min(GATHER_PER_CLAIM * claims as u32);
        }
        group
    }
}

/// A bad signature costs its group one wasted check, after which each list is checked alone.
fn check(group: Vec<List>) {
    let lists: Vec<_> = group.iter().map(|list| &list.claims[..]).collect();
    let all_hold = lists.len() > 1 && Claim::all_hold(&lists.concat());
    for List { claims, answer, .. } in group {
        // The caller may have gone.
        let _ = answer.send(all_hold || Claim::all_hold(&claims));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::future::join_all;
    use marrowgate_types::{ChainId, SecretKey, Statement};
    use tokio::time::timeout;

    use super::*;

    /// `length` claims, of which the last is forged unless the list is `sound`.
    fn list(length: u8, sound: bool) -> Vec<Claim> {
        let statement = |number: u8| Statement::new("marrowgate.test", ChainId::ZERO, &number);
        let claim = |number| {
            let key = SecretKey::from_seed([number; 32]);
            let signed = if sound || number < length { number } else { 0 };
            let signature = key.sign(&statement(signed));
            Claim { signer: key.address(), statement: statement(number), signature }
        };
        (1..=length).map(claim).collect()
    }

    #[tokio::test]
    async fn a_forgery_fails_its_own_list_and_no_other_in_its_group() {
        for (threads, gather_ms) in [(1, 0), (3, 2)] {
            let gather = Gather::InCompany(Duration::from_millis(gather_ms));
            let checker = Checker::start("test", threads, Priority::Chain, gather).unwrap();
            for forged in [&[][..], &[0], &[1, 2, 37, 79]] {
                let expected: Vec<_> = (0..80).map(|at| !forged.contains(&at)).collect();
                let lists = (1..).zip(&expected).map(|(length, &sound)| list(length, sound));
                let answers = join_all(lists.map(|claims| checker.all_hold(claims))).await;
                assert_eq!((answers, checker.backlog()), (expected, 0));
            }
        }
    }

    #[test]
    fn no_batch_waits_near_the_start_of_a_slot() {
        let waits_ms = |slot_ms, claims, at: [u64; 4]| {
            at.map(|ms| {
                Gather::patience_in(Slots::from_1970(slot_ms), claims, Timestamp(ms)).as_millis()
            })
        };
        assert_eq!(waits_ms(2_000, 100, [4_050, 5_000, 5_860, 5_930]), [0, 50, 20, 0]);
        assert_eq!(waits_ms(2_000, LONG_LIST, [4_050, 5_000, 5_860, 5_930]), [0; 4]);
        assert_eq!(waits_ms(200, 100, [0, 70, 130, 199]), [0; 4]);
    }

    #[tokio::test]
    async fn a_patient_list_waits_for_one_that_is_not_and_checks_go_on_beside_any_other_work() {
        let checker = Checker::start("test", 2, Priority::Chain, Gather::Never).unwrap();
        let _aside = [checker.step_aside(), checker.step_aside()];
        let mut patient = pin!(checker.queue(list(3, true), Duration::from_secs(3_600)));
        assert!(timeout(Duration::from_millis(50), &mut patient).await.is_err());
        assert!(!checker.all_hold(list(2, false)).await);
        assert!(patient.await);
    }
}
