//! Which nodes a request for a payment's outcome goes to, and for how long they hold it.
//!
//! The request is its own health check: a node that is behind refuses it at once. If the others that
//! are asked do too, it waits at a node, which costs that node nothing. At most two copies are open, and
//! holds grow with the time waited, so a late payment makes fewer requests a second than a prompt one.
//! `web/client/turns.ts` has the same rule, and `journal/staying-at-a-node.md` the reasons.

use std::future::pending;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::maybe_done;
use marrowgate_api::IfBehind;
use marrowgate_api::limits::LONGEST_HOLD_MS;
use tokio::time::timeout;

use crate::nodes::Fitness;
use crate::{Refusal, Result};

/// The first hold covers a slot and its votes.
pub(crate) const FIRST_HOLD: Duration = Duration::from_secs(3);
const LONGEST_HOLD: Duration = Duration::from_millis(LONGEST_HOLD_MS);
/// A node that has not answered this long after its hold may have gone silent.
const GRACE: Duration = Duration::from_millis(700);
/// Looks at a status begin at least this share of the wait apart, within these bounds.
const LOOK_SHARE: u32 = 16;
const SHORTEST_GAP: Duration = Duration::from_millis(200);
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// One request to one node.
#[derive(Debug, Clone, Copy)]
pub struct Turn {
    /// The node to ask.
    pub node: usize,
    hold: Duration,
    if_behind: Option<IfBehind>,
}

impl Turn {
    pub(crate) fn fixed(node: usize, hold: Duration) -> Self {
        Self { node, hold, if_behind: None }
    }

    /// For how long the node may hold the request.
    pub fn hold(self) -> Duration {
        self.hold
    }

    pub(crate) fn may_be_behind(self) -> bool {
        self.if_behind != Some(IfBehind::Refuse)
    }

    /// What the request adds to its query, besides `until`.
    pub fn query(self) -> String {
        let if_behind = match self.if_behind {
            None => "",
            Some(IfBehind::Refuse) => "&if_behind=refuse",
            Some(IfBehind::Wait) => "&if_behind=wait",
        };
        format!("hold_ms={}{if_behind}", self.hold.as_millis())
    }
}

/// What came of [`in_turn`].
#[derive(Debug)]
pub struct Answered<T> {
    /// The reply that counts.
    pub result: Result<T>,
    /// The node that gave it, which the next request should ask first.
    pub node: usize,
    /// Whether a node may have acted on another copy of the request.
    pub in_doubt: bool,
}

/// How far apart looks at a call that waits or runs begin, so that its progress shows.
pub(crate) fn progress_gap(waited: Duration) -> Duration {
    (waited / LOOK_SHARE).clamp(SHORTEST_GAP, LONGEST_GAP)
}

/// The least time from one look at a pending transaction to the next. It matters only at a node that
/// does not hold them, such as one that is short of connections.
pub fn look_gap(waited: Duration) -> Duration {
    (waited.saturating_sub(FIRST_HOLD) / 2).clamp(progress_gap(waited), LONGEST_HOLD)
}

pub(crate) fn random() -> u32 {
    getrandom::u32().unwrap_or(0)
}

/// The longest hold after that wait, unless the first is longer.
pub(crate) fn longest_hold(waited: Duration) -> Duration {
    waited.saturating_mul(2).min(LONGEST_HOLD)
}

fn hold_after(waited: Duration) -> Duration {
    let most = longest_hold(waited);
    if most <= FIRST_HOLD {
        return FIRST_HOLD;
    }
    // Those who were late together should not come back together.
    FIRST_HOLD.max(most - most / 1_024 * (random() % 256))
}

fn fitness<T>(result: &Result<T>) -> Fitness {
    result.as_ref().err().map_or(Fitness::Well, Fitness::of_error)
}

/// Makes one try at `own`, and at some of the `others` if that is behind, down or silent. The
/// transaction has `waited` so long already. [`Client::send`](crate::Client::send) uses this, and so can a
/// program that makes its own requests.
pub async fn in_turn<T, F: Future<Output = Result<T>>>(
    (own, others): (usize, &[usize]),
    waited: Duration,
    ask: impl Fn(Turn) -> F,
) -> Answered<T> {
    let hold = hold_after(waited);
    let at = |node, if_behind| Box::pin(ask(Turn { node, hold, if_behind }));
    let mut at_own = pin!(maybe_done(at(own, (!others.is_empty()).then_some(IfBehind::Refuse))));
    _ = timeout(hold + GRACE, &mut at_own).await;
    let own_fitness = at_own.as_mut().output_mut().map(|it| fitness(it));
    let (own_doubt, other_doubt) =
        (at_own.as_mut().output_mut().is_none_or(|it| leaves_doubt(it)), AtomicBool::new(false));

    let elsewhere = async {
        let mut laggard = (own_fitness == Some(Fitness::Unwell)).then_some(own);
        // When most nodes are behind, asking them all would only add to their load.
        let (mut refusals_left, first) =
            (if waited < FIRST_HOLD { 2 } else { 1 }, random() as usize);
        for &node in others.iter().cycle().skip(first % others.len()).take(others.len()) {
            let before = other_doubt.swap(true, Relaxed);
            let Ok(result) = timeout(hold + GRACE, at(node, Some(IfBehind::Refuse))).await else {
                continue;
            };
            match fitness(&result) {
                Fitness::Well => return Some((node, result, before)),
                Fitness::Unwell => {
                    (laggard, refusals_left) = (laggard.or(Some(node)), refusals_left - 1);
                }
                _ => {}
            }
            other_doubt.store(before || leaves_doubt(&result), Relaxed);
            if refusals_left == 0 {
                break;
            }
        }
        let (node, before) = (laggard?, other_doubt.swap(true, Relaxed));
        Some((node, at(node, Some(IfBehind::Wait)).await, before))
    };
    if !others.is_empty() {
        let own_answers = async {
            at_own.as_mut().await;
            if at_own.as_mut().output_mut().is_some_and(|it| fitness(it) != Fitness::Well) {
                pending::<()>().await;
            }
        };
        tokio::select! {
            biased;
            () = own_answers => {}
            found = elsewhere => if let Some((node, result, in_doubt)) = found {
                return Answered { result, node, in_doubt: in_doubt || own_doubt };
            }
        }
    }
    at_own.as_mut().await;
    let result = at_own.take_output().expect("it has just ended");
    Answered { result, node: own, in_doubt: other_doubt.load(Relaxed) }
}

fn leaves_doubt<T>(result: &Result<T>) -> bool {
    result.as_ref().err().is_none_or(|it| Refusal::of(it.problem()) == Refusal::InDoubt)
}

#[cfg(test)]
mod tests {
    use marrowgate_api::{ErrorCode, Problem};
    use parking_lot::Mutex;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::Error;

    const BLOCK: Duration = Duration::from_secs(2);

    #[derive(Clone, Copy)]
    enum Node {
        Well,
        Behind,
        Down,
        Silent,
        Late,
    }

    /// Whether the payment has ended, as each kind of node answers.
    async fn reply(node: Node, turn: Turn) -> Result<bool> {
        let (time, has_ended) = match node {
            Node::Well => (BLOCK, true),
            Node::Late => (turn.hold + 2 * GRACE, true),
            Node::Behind if turn.may_be_behind() => (turn.hold, false),
            Node::Behind => return Err(Problem::new(ErrorCode::NotReady, "behind").into()),
            Node::Down => return Err(Error::Unreachable { url: "".into(), cause: "".into() }),
            Node::Silent => pending().await,
        };
        sleep(time).await;
        Ok(has_ended)
    }

    /// The node that answered a first try, how long that took, whether it left doubt, and the requests made.
    async fn first_try(nodes: &[Node]) -> (usize, Duration, bool, usize) {
        let (began, asked, others) =
            (Instant::now(), Mutex::new(0), Vec::from_iter(1..nodes.len()));
        let ask = |turn: Turn| {
            *asked.lock() += 1;
            reply(nodes[turn.node], turn)
        };
        let Answered { node, in_doubt, .. } = in_turn((0, &others), Duration::ZERO, ask).await;
        (node, began.elapsed(), in_doubt, asked.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_payment_leaves_its_node_only_for_a_better_one() {
        use Node::*;
        let overdue = FIRST_HOLD + GRACE;
        assert_eq!(first_try(&[Well, Well]).await, (0, BLOCK, false, 1));
        assert_eq!(first_try(&[Behind, Well]).await, (1, BLOCK, false, 2));
        assert_eq!(first_try(&[Down, Well]).await, (1, BLOCK, true, 2));
        assert_eq!(first_try(&[Silent, Well]).await, (1, overdue + BLOCK, true, 2));
        assert_eq!(first_try(&[Late, Well]).await, (0, overdue + GRACE, true, 2));
        assert_eq!(first_try(&[Behind; 6]).await, (0, FIRST_HOLD, false, 4));
        assert_eq!(first_try(&[Behind]).await, (0, FIRST_HOLD, false, 1));
        assert_eq!(first_try(&[Silent, Behind]).await, (1, overdue + FIRST_HOLD, true, 3));
        assert_eq!(first_try(&[Down, Down, Down, Down, Well]).await.0, 4);
        assert_eq!(first_try(&[Down, Down]).await, (0, Duration::ZERO, true, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn among_laggards_a_payment_stays_and_asks_ever_less_often() {
        let (began, asked) = (Instant::now(), Mutex::new(Vec::new()));
        while began.elapsed() < Duration::from_secs(600) {
            let ask = |turn| {
                asked.lock().push(began.elapsed().as_secs());
                reply(Node::Behind, turn)
            };
            assert_eq!(in_turn((0, &[1, 2, 3, 4, 5]), began.elapsed(), ask).await.node, 0);
        }
        let asked = asked.into_inner();
        let in_minute = |minute| asked.iter().filter(|&it| it / 60 == minute).count();
        assert!(in_minute(0) <= 19 && (1..10).all(|it| in_minute(it) <= 12), "{asked:?}");
    }
}
