//! Bounds on the work and the memory that clients can ask for.
//!
//! Each kind of work has a lane of its own, so that a flood of one kind delays no other. Work whose
//! client has left is not begun. Work that has begun keeps its place in the lane until it ends, so
//! long work is done in turns, or looks at a [`CancellationToken`](tokio_util::sync::CancellationToken).

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use marrowgate_index::blocking;
use marrowgate_os::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::sleep;

use super::memory::Workspace;
use super::panics::contain;
use super::reply::{Refused, Reply};

/// The memory for all request bodies, and for all replies that clients have yet to read.
const BODY_BYTES: usize = 32 << 20;
const REPLY_BYTES: usize = 128 << 20;
/// The same for submissions that wait for their statuses, and for those replies.
const HELD_BYTES: usize = 256 << 20;
/// The memory that one view or simulation may work in, and all of them.
const RUN_BYTES: usize = 256 << 20;
const ALL_RUNS_BYTES: usize = 320 << 20;
/// The same for other requests' JSON. It is apart, so that no free run keeps a payment out.
const JSON_BYTES: usize = 192 << 20;
const PACED_TURN: Duration = Duration::from_millis(3);

pub(super) struct Lanes {
    pub(super) reads: Lane,
    /// Reads that need a block from disk.
    pub(super) old_blocks: Lane,
    /// Looking up transactions whose nonces are used. Anyone can send those for free, so it leaves half
    /// of the cores to others.
    pub(super) repeats: Lane,
    /// Scrapes of the metrics, which matter most when every other lane is full.
    pub(super) metrics: Lane,
    pub(super) signatures: Lane,
    /// Views and simulations, up to the few units after which they count as long.
    pub(super) short_runs: Lane,
    pub(super) long_runs: Lane,
    pub(super) bodies: Budget,
    pub(super) replies: Budget,
    pub(super) held: Budget,
    pub(super) run_memory: Workspace,
    pub(super) json_memory: Workspace,
}

impl Lanes {
    pub(super) fn new(threads: usize) -> Self {
        Self {
            // Reads wait for the disk as well as for a core.
            reads: Lane::new("reading", 4 * threads, 4_096, Kind::Pooled),
            old_blocks: Lane::new("reading old blocks", threads, 512, Kind::Pooled),
            repeats: Lane::new("looking up repeats", threads.div_ceil(2), 4_096, Kind::Pooled),
            metrics: Lane::new("with its metrics", 1, 64, Kind::Paced),
            signatures: Lane::new("checking signatures", threads, 4_096, Kind::Pooled),
            short_runs: Lane::new("running views", threads.div_ceil(2), 256, Kind::Pooled),
            long_runs: Lane::new("running long simulations", threads.div_ceil(4), 8, Kind::Idle),
            bodies: Budget::new("receiving requests", BODY_BYTES),
            replies: Budget::new("sending replies", REPLY_BYTES),
            held: Budget::new("holding submissions", HELD_BYTES),
            run_memory: Workspace::new(
                Budget::new("running views and simulations", ALL_RUNS_BYTES),
                RUN_BYTES,
            ),
            json_memory: Workspace::new(Budget::new("with JSON", JSON_BYTES), JSON_BYTES),
        }
    }
}

#[derive(Clone, Copy)]
enum Kind {
    /// On the API's own threads.
    Pooled,
    /// The same, but a turn lasts at least `PACED_TURN`, so that a flood cannot keep a core busy.
    Paced,
    /// On a thread of its own, at the lowest priority. Starting one takes longer than a short view.
    Idle,
}

pub(super) struct Lane {
    activity: &'static str,
    kind: Kind,
    admitted: Semaphore,
    running: Arc<Semaphore>,
}

impl Lane {
    fn new(activity: &'static str, running: usize, queued: usize, kind: Kind) -> Self {
        let admitted = Semaphore::new(running + queued);
        Self { activity, kind, admitted, running: Arc::new(Semaphore::new(running)) }
    }

    /// Runs `work` in its turn, or refuses at once if the queue is full.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Reply<T> + Send + 'static,
    ) -> Reply<T> {
        let busy = || Refused::busy(self.activity);
        let _admitted = self.admitted.try_acquire().map_err(|_| busy())?;
        let turn = self.running.clone().acquire_owned().await.map_err(|_| busy())?;
        let turn = Arc::new(turn);
        if matches!(self.kind, Kind::Paced) {
            let turn = turn.clone();
            tokio::spawn(sleep(PACED_TURN).map(move |()| drop(turn)));
        }
        let work = move || (contain(work).unwrap_or_else(|| Err(Refused::bug())), turn).0;
        match self.kind {
            Kind::Pooled | Kind::Paced => blocking(work).await,
            Kind::Idle => {
                let (done, result) = oneshot::channel();
                // A thread cannot get its priority back, so a pooled one will not do.
                let thread = std::thread::Builder::new().name("run".into()).spawn(move || {
                    Priority::Reading.assume();
                    drop(done.send(work()));
                });
                thread.map_err(|_| busy())?;
                result.await.map_err(Refused::internal)?
            }
        }
    }
}

/// Bytes of memory that all connections share.
#[derive(Clone)]
pub(super) struct Budget {
    activity: &'static str,
    total_bytes: usize,
    free: Arc<Semaphore>,
}

impl Budget {
    /// What each connection may hold outside any budget, so that small requests always pass.
    pub(super) const EXEMPT_BYTES: usize = 16 * 1024;

    pub(super) fn new(activity: &'static str, total_bytes: usize) -> Self {
        Self { activity, total_bytes, free: Arc::new(Semaphore::new(total_bytes)) }
    }

    /// Takes `bytes` until the result is dropped. What exceeds the whole budget takes all of it.
    pub(super) fn take(&self, bytes: usize) -> Reply<OwnedSemaphorePermit> {
        let taken = self.free.clone().try_acquire_many_owned(bytes.min(self.total_bytes) as u32);
        let (activity, mebibytes) = (self.activity, self.total_bytes >> 20);
        taken.map_err(|_| {
            Refused::busy(&format!("{activity}, which may take {mebibytes} MiB in all"))
        })
    }

    /// Takes `bytes` more for as long as `charge` lives.
    pub(super) fn add_to(
        &self,
        charge: &mut Option<OwnedSemaphorePermit>,
        bytes: usize,
    ) -> Reply<()> {
        let more = self.take(bytes)?;
        match charge {
            Some(earlier) => earlier.merge(more),
            None => *charge = Some(more),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::is_panic_contained;

    #[tokio::test]
    async fn a_bug_in_a_lane_fails_only_its_request() {
        for kind in [Kind::Pooled, Kind::Idle] {
            let lane = Lane::new("testing", 1, 0, kind);
            let failed = lane.run::<()>(|| panic!("a planted bug")).await.unwrap_err();
            assert_eq!(failed.into_problem().code, marrowgate_api::ErrorCode::Internal);
            assert_eq!(lane.run(|| Ok(is_panic_contained())).await.ok(), Some(true));
            assert!(!is_panic_contained());
        }
    }

    #[tokio::test]
    async fn a_paced_lane_spaces_its_turns() {
        let (lane, began) = (Lane::new("testing", 1, 0, Kind::Paced), std::time::Instant::now());
        for _ in 0..=20 {
            assert!(lane.run(|| Ok(())).await.is_ok());
        }
        assert!(began.elapsed() >= 20 * PACED_TURN);
    }

    #[tokio::test]
    async fn a_full_lane_refuses_at_once_and_abandoned_work_keeps_its_turn() {
        for kind in [Kind::Pooled, Kind::Idle] {
            let lane = Lane::new("testing", 1, 1, kind);
            let (release, held) = mpsc::channel();
            let mut first = Box::pin(lane.run(move || Ok(held.recv().is_ok())));
            let mut second = Box::pin(lane.run(|| Ok(2)));
            assert!(
                (&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none()
            );
            assert!(matches!(lane.run(|| Ok(3)).now_or_never(), Some(Err(_))));
            drop(first);
            assert!((&mut second).now_or_never().is_none());
            release.send(()).unwrap();
            assert_eq!(second.await.ok(), Some(2));
        }
    }
}
