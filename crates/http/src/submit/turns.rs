//! Lets lists of calls to a locked contract give way to everyone else.
//!
//! Such calls will wait in their contract's line anyway, but cost as much to take as a payment whose
//! sender is waiting now. So while the node is [strained](Strain), and for a while after, the lists take
//! turns before their signatures are checked. A refused list is soon sent again, so each is first held
//! for as long as its client will wait. One that finds no place goes on. See `journal/entry-node.md`.

use std::time::Duration;

use marrowgate_os::Strain;
use marrowgate_replica::Moment;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// Fewer calls than this are some member's own, and are never held.
const LEAST_LIST: usize = 8;
/// How long a turn lasts for each call, under the strain of a peak and otherwise. The second keeps the
/// lists that were held from making a peak of their own, and a lasting overload from starving them.
const STRAINED_TURN: Duration = Duration::from_millis(4);
const EASY_TURN: Duration = Duration::from_micros(400);
/// Or the longest lists would never get through.
const LONGEST_TURN: Duration = Duration::from_secs(1);
/// Clients take 10 s of silence for a lost connection. No list is held once strain is as long ago, so
/// lists that nobody has signed cannot keep others waiting by themselves.
const LONGEST_HOLD_MS: u64 = 8_000;
/// The size of the lists that may be held. Each counts for at least the second, which bounds their
/// connections.
const HELD_BYTES: usize = 8 << 20;
const LEAST_BYTES: usize = 8 << 10;

pub(crate) struct Turns {
    strain: Strain,
    room: Semaphore,
    turn: Semaphore,
}

impl Turns {
    pub(crate) fn new(strain: Strain) -> Self {
        Self { strain, room: Semaphore::new(HELD_BYTES), turn: Semaphore::new(1) }
    }

    /// Waits until a request of `count` transactions in so many `bytes` may go on, and says whether
    /// that came in time.
    pub(super) async fn take(
        &self,
        now: impl Fn() -> Moment,
        (count, bytes): (usize, usize),
        all_wait: impl FnOnce() -> bool,
    ) -> bool {
        if count >= LEAST_LIST
            && self.strain.was_within(now(), LONGEST_HOLD_MS)
            && all_wait()
            && let Ok(_room) = self.room.try_acquire_many(bytes.max(LEAST_BYTES) as u32)
        {
            let turn = async {
                let _turn = self.turn.acquire().await;
                let gives_way =
                    self.strain.is_present(now()) && self.strain.peak_end(now()).is_some();
                let each = if gives_way { STRAINED_TURN } else { EASY_TURN };
                sleep(LONGEST_TURN.min(each * count as u32)).await;
            };
            return timeout(Duration::from_millis(LONGEST_HOLD_MS), turn).await.is_ok();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::Instant;

    use super::*;

    /// Turns at a node that was last strained when it began.
    struct Strained(Turns, Instant);

    impl Strained {
        fn new() -> Self {
            let strain = Strain::default();
            strain.note(Moment(0));
            Self(Turns::new(strain), Instant::now())
        }

        async fn held_ms(&self, count: usize, all_wait: bool) -> u64 {
            let now = || Moment(self.1.elapsed().as_millis() as i64);
            let began = now();
            let goes_on = self.0.take(now, (count, LEAST_BYTES), || all_wait).await;
            let ms = now().ms_since(began);
            assert_eq!(goes_on, ms < LONGEST_HOLD_MS);
            ms
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_list_that_would_wait_is_held_and_only_soon_after_strain() {
        let turns = Strained::new();
        assert_eq!(turns.held_ms(1, true).await, 0);
        assert_eq!(turns.held_ms(100, false).await, 0);
        assert_eq!(turns.held_ms(2_000, true).await, 1_000);
        sleep(Duration::from_millis(LONGEST_HOLD_MS)).await;
        assert_eq!(turns.held_ms(100, true).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn held_lists_go_on_in_order_and_not_all_at_once_when_the_strain_ends() {
        let turns = Strained::new();
        let held = join_all((0..5).map(|_| turns.held_ms(50, true))).await;
        assert_eq!(held, [200, 400, 600, 620, 640]);
    }

    #[tokio::test(start_paused = true)]
    async fn both_the_held_lists_and_their_time_are_bounded() {
        let (turns, places) = (Strained::new(), HELD_BYTES / LEAST_BYTES);
        let held = join_all((0..=places).map(|_| turns.held_ms(300, true))).await;
        assert_eq!(held[places - 1..], [LONGEST_HOLD_MS, 0]);
    }
}
