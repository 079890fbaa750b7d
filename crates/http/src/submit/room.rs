//! Lets a lone payment that finds no room wait for it at the node.
//!
//! A refusal costs most of what a payment does, and its sender comes back. In a lasting overload those
//! tries took the time that blocks needed to end it. A request that waits costs nothing, so a held one
//! spends the spare part of its hold in a queue. The first of the queue try again whenever the node has
//! room. See `journal/waiting-for-room.md`.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

/// The end of a hold is kept for a block and its votes. So a client's first try, which is held for no
/// longer, is still refused at once.
const KEPT_FOR_BLOCK: Duration = Duration::from_secs(3);
/// So many try at a time. Room that is made for a few costs at most this many checks in vain.
const FRONT: usize = 256;
/// How often the first of them looks whether there is room.
const LOOK_GAP: Duration = Duration::from_millis(20);

pub(crate) struct RoomQueue {
    places: Semaphore,
    front: Semaphore,
    first: Mutex<()>,
    stop: CancellationToken,
}

impl RoomQueue {
    /// It leaves half of the node's `connections` to other requests.
    pub(crate) fn new(connections: usize, stop: CancellationToken) -> Self {
        let places = Semaphore::new(connections / 2);
        Self { places, front: Semaphore::new(FRONT), first: Mutex::new(()), stop }
    }

    /// Until when a request that is held until `deadline` may wait, if it has the time to.
    pub(super) fn patience(deadline: Instant) -> Option<Instant> {
        deadline.checked_sub(KEPT_FOR_BLOCK).filter(|&until| until > Instant::now())
    }

    /// Replaces `answer` with that of a new `attempt`, for as long as it `is_refusal` and the node
    /// `is_full`. No attempt begins after `until`, and none is cut short.
    pub(super) async fn retry<T, F: Future<Output = T>>(
        &self,
        (mut answer, is_refusal): (T, impl Fn(&T) -> bool),
        (until, is_full): (Instant, impl Fn() -> bool),
        attempt: impl Fn() -> F,
    ) -> T {
        let Ok(_place) = self.places.try_acquire() else { return answer };
        let mut at_front = None;
        while is_refusal(&answer) && is_full() && Instant::now() < until {
            let room = async {
                if at_front.is_none() {
                    at_front = self.front.acquire().await.ok();
                }
                let _first = self.first.lock().await;
                while is_full() {
                    sleep(LOOK_GAP).await;
                }
            };
            if self.stop.run_until_cancelled(timeout_at(until, room)).await != Some(Ok(())) {
                break;
            }
            answer = attempt().await;
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures_util::future::{join, join_all};

    use super::*;

    const SLOT: Duration = Duration::from_secs(2);

    /// A node that is full once an attempt has found no room, until its next block.
    #[derive(Default)]
    struct Node {
        room: Cell<usize>,
        is_open: Cell<bool>,
        attempts: Cell<usize>,
        taken: RefCell<Vec<usize>>,
    }

    impl Node {
        async fn make_blocks(&self, blocks: usize, room: usize) {
            for _ in 0..blocks {
                sleep(SLOT).await;
                self.room.set(room);
                self.is_open.set(true);
            }
        }

        /// Whether a `member` who has just been refused gets in within `patience`.
        async fn takes(&self, queue: &RoomQueue, member: usize, patience: Duration) -> bool {
            let attempt = || async {
                sleep(Duration::from_millis(10)).await;
                self.attempts.update(|it| it + 1);
                self.is_open.set(self.room.get() > 0);
                self.room.update(|it| it.saturating_sub(1));
                self.taken.borrow_mut().extend(self.is_open.get().then_some(member));
                self.is_open.get()
            };
            let wait = (Instant::now() + patience, || !self.is_open.get());
            queue.retry((false, |is_taken: &bool| !is_taken), wait, attempt).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_fills_each_block_in_the_order_of_its_coming_and_few_try_in_vain() {
        let (node, queue) = (Node::default(), RoomQueue::new(20_000, CancellationToken::new()));
        let crowd = join_all((0..5_000).map(|member| node.takes(&queue, member, 7 * SLOT / 2)));
        let (are_taken, ()) = join(crowd, node.make_blocks(3, 1_000)).await;
        assert_eq!(are_taken.iter().filter(|&&it| it).count(), 3_000);
        assert!(node.taken.borrow().iter().enumerate().all(|(at, &it)| it <= at + 2 * FRONT));
        assert!(node.attempts.get() <= 3 * (1_000 + FRONT), "{}", node.attempts.get());
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_ends_with_its_patience_or_the_node_and_half_of_the_connections_never_wait() {
        let (node, stop, began) = (Node::default(), CancellationToken::new(), Instant::now());
        let queue = RoomQueue::new(4, stop.clone());
        let waited_s = async |patience_s| {
            assert!(!node.takes(&queue, 0, Duration::from_secs(patience_s)).await);
            began.elapsed().as_secs()
        };
        let stopping = async {
            sleep(Duration::from_secs(9)).await;
            stop.cancel();
        };
        assert_eq!(join(join_all([5, 20, 20].map(waited_s)), stopping).await.0, [5, 9, 0]);
        assert_eq!(RoomQueue::patience(Instant::now() + KEPT_FOR_BLOCK), None);
    }
}
