//! Which requests go first when the threads for requests are short of time.
//!
//! Requests are begun in *rounds*. A round gives each class a share, and the next begins only when a
//! thread has nothing left to do. So what has been begun is finished first, and payments wait for no
//! backlog of reads. With time to spare, no share is ever used up and nothing queues.
//!
//! A request that queues has had only its head read, and nothing more is read from its connection.
//! That is what slows a crowd. Refusing would not, since a refusal costs most of what an answer does.
//! The queues are bounded by the number of connections. See `journal/request-queues.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// A submission that has queued for this long is refused, so that those who are admitted wait no longer.
const LONGEST_WAIT: Duration = Duration::from_millis(750);
/// It is told so only this long after it came, or the refused would come back as fast as they are refused.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);
/// Threads that are kept busy by something else still begin a round this often, if requests come.
const LONGEST_ROUND: Duration = Duration::from_millis(50);
/// A submission up to this size is one member's own. A longer one counts as a request for each
/// such part.
const LONE_BYTES: usize = 1 << 10;

/// What a request is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// A lone transaction.
    Payment,
    List,
    /// A question about one. It is never refused, so a crowd of them must not queue ahead of payments.
    Status,
    /// A read of an account, which is what crowds ask for.
    Read,
    /// Any other. Whoever follows the blocks asks one at a time, and would never catch up behind a crowd.
    Other,
}

impl Class {
    /// In the order in which they are begun. A round of all takes a thread about 10 ms.
    const SHARES: [usize; 5] = [128, 128, 64, 64, 32];

    /// The class of a submission of so many `bytes`, and the requests that it counts as.
    pub(super) fn of_submission(bytes: usize) -> (Self, usize) {
        if bytes <= LONE_BYTES {
            (Self::Payment, 1)
        } else {
            (Self::List, bytes.div_ceil(LONE_BYTES))
        }
    }
}

/// Marks a submission that has queued for too long.
#[derive(Clone, Copy)]
pub(super) struct TooLate;

/// The requests that wait for a round. Clones share them.
#[derive(Clone, Default)]
pub struct RequestQueues(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    queues: [Queue; Class::SHARES.len()],
    /// When the first request of this round had to queue.
    full_since: Option<Instant>,
}

#[derive(Default)]
struct Queue {
    /// What this round has begun.
    begun: usize,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    cost: usize,
    /// When it is to be refused, if it is a submission.
    deadline: Option<Instant>,
    /// Dropping it is the refusal.
    begin: oneshot::Sender<()>,
}

impl RequestQueues {
    /// Begins a round, and says whether any request was waiting for it. A thread for requests must call
    /// this whenever it has nothing to do.
    pub fn begin_round(&self) -> bool {
        let (mut state, mut due) = (self.0.lock(), Vec::new());
        let now = state.full_since.map(|_| Instant::now());
        for (queue, share) in state.queues.iter_mut().zip(Class::SHARES) {
            queue.begun = 0;
            while let Some(next) = queue.waiting.pop_front_if(|_| queue.begun < share) {
                let is_wanted =
                    !next.begin.is_closed() && next.deadline.is_none_or(|it| Some(it) > now);
                queue.begun += if is_wanted { next.cost } else { 0 };
                due.push((next.begin, is_wanted));
            }
        }
        state.full_since = now.filter(|_| state.queues.iter().any(|it| !it.waiting.is_empty()));
        drop(state);
        let has_begun = due.iter().any(|&(_, is_wanted)| is_wanted);
        due.into_iter().filter(|&(_, is_wanted)| is_wanted).for_each(|(it, _)| _ = it.send(()));
        has_begun
    }

    /// Waits until a request that counts as `cost` may be begun. Only one that `may_be_refused` fails.
    pub(super) async fn wait(
        &self,
        (class, cost): (Class, usize),
        may_be_refused: bool,
    ) -> Result<(), TooLate> {
        let (came, begun, is_overdue) = {
            let mut state = self.0.lock();
            let queue = &mut state.queues[class as usize];
            if queue.begun < Class::SHARES[class as usize] {
                queue.begun += cost;
                return Ok(());
            }
            let ((begin, begun), now) = (oneshot::channel(), Instant::now());
            let deadline = may_be_refused.then_some(now + LONGEST_WAIT);
            queue.waiting.push_back(Waiting { cost, deadline, begin });
            (now, begun, *state.full_since.get_or_insert(now) + LONGEST_ROUND <= now)
        };
        if is_overdue {
            self.begin_round();
        }
        if begun.await.is_ok() {
            return Ok(());
        }
        // Boxed, so that a request needs no room for the timer.
        Box::pin(sleep_until(came + REFUSAL_DELAY)).await;
        Err(TooLate)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::LocalBoxFuture;
    use tokio::task::unconstrained;
    use tokio::time::advance;

    use super::*;

    type Requests<'a> = Vec<LocalBoxFuture<'a, Result<(), TooLate>>>;

    fn requests(queues: &RequestQueues, count: usize, kind: (Class, usize)) -> Requests<'_> {
        let one = |_| unconstrained(queues.wait(kind, kind.0 != Class::Read)).boxed_local();
        (0..count).map(one).collect()
    }

    /// Takes out those that have been answered, and gives how many were begun and how many refused.
    fn ended(requests: &mut Requests<'_>) -> [usize; 2] {
        let mut counts = [0; 2];
        requests.retain_mut(|it| {
            it.now_or_never().map(|end| counts[usize::from(end.is_err())] += 1).is_none()
        });
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_reads_or_lists_delays_no_payment_and_each_class_goes_on() {
        let queues = RequestQueues::default();
        let mut reads = requests(&queues, 1_000, (Class::Read, 1));
        let mut lists = requests(&queues, 3, Class::of_submission(1 << 20));
        assert_eq!([ended(&mut reads), ended(&mut lists)], [[64, 0], [1, 0]]);
        let mut payments = requests(&queues, 200, Class::of_submission(170));
        assert_eq!(ended(&mut payments), [128, 0]);
        assert!(queues.begin_round());
        let counts = [&mut payments, &mut lists, &mut reads].map(ended);
        assert_eq!(counts, [[72, 0], [1, 0], [64, 0]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_submission_that_has_queued_too_long_is_refused_late_and_a_read_never() {
        let queues = RequestQueues::default();
        let mut reads = requests(&queues, 70, (Class::Read, 1));
        let mut payments = requests(&queues, 1_000, (Class::Payment, 1));
        assert_eq!([ended(&mut reads), ended(&mut payments)], [[64, 0], [128, 0]]);
        advance(LONGEST_WAIT).await;
        let mut newer = requests(&queues, 1, (Class::Payment, 1));
        assert_eq!([&mut newer, &mut reads, &mut payments].map(ended), [[1, 0], [6, 0], [0, 0]]);
        advance(REFUSAL_DELAY - LONGEST_WAIT).await;
        assert_eq!(ended(&mut payments), [0, 872]);
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_have_left_take_no_share() {
        let queues = RequestQueues::default();
        let mut reads = requests(&queues, 1_000, (Class::Read, 1));
        ended(&mut reads);
        reads.drain(..900);
        assert!(queues.begin_round());
        assert_eq!(ended(&mut reads), [36, 0]);
        assert!(!queues.begin_round());
    }
}
