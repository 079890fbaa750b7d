//! Reads that may need a block from disk, which takes a thousand times as long as other reads.
//!
//! Each is first tried from memory, in the lane for reads. Only what needs an old block goes on to
//! the lane for old blocks, so no number of those delays a balance or a recent transaction. A list
//! is looked up in turns, and queues again after each. So long lists share a lane evenly with lone
//! lookups, and a list whose client has left gets no further turn.

use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_api::Level;
use marrowgate_index::{NEWEST_BLOCKS, Snapshot, from_memory};
use marrowgate_types::Height;

use super::Api;
use super::lanes::Lane;
use super::reply::{Refused, Reply};

/// A turn ends with the first lookup that ends after this long.
const TURN: Duration = Duration::from_millis(5);
/// A list may lie in any number of old blocks, so it is bounded by time as well.
const LOOKUP_TIME: Duration = Duration::from_secs(20);

impl Api {
    /// Runs a stream's read of the final block at `height`. A stream that keeps up never queues
    /// behind old blocks.
    pub(super) async fn read_block<T: Send + 'static>(
        self: &Arc<Self>,
        snapshot: Arc<Snapshot>,
        height: Height,
        work: impl FnOnce(&Self, &Snapshot) -> Reply<T> + Send + 'static,
    ) -> Reply<T> {
        let is_new = height.0 + NEWEST_BLOCKS > snapshot.height(Level::Final).0;
        let lane = if is_new { &self.lanes.reads } else { &self.lanes.old_blocks };
        self.read_in(lane, snapshot, work).await
    }

    /// Runs `work` from memory, and again with the disk if it needs an old block.
    pub(super) async fn look_up<T: Send + 'static>(
        self: &Arc<Self>,
        snapshot: Arc<Snapshot>,
        work: impl Fn(&Self, &Snapshot) -> Reply<T> + Send + Sync + 'static,
    ) -> Reply<T> {
        let work = Arc::new(work);
        let first = work.clone();
        let quickly = move |api: &Self, snapshot: &Snapshot| from_memory(|| first(api, snapshot));
        match self.read_from(snapshot.clone(), quickly).await {
            Err(Refused::OnDisk(_)) => {
                self.read_in(&self.lanes.old_blocks, snapshot, move |api, it| work(api, it)).await
            }
            answer => answer,
        }
    }

    /// The same for each of `items`, in order. Those that it does not get to are refused.
    pub(super) async fn look_up_each<T, U>(
        self: &Arc<Self>,
        snapshot: Arc<Snapshot>,
        items: Vec<T>,
        work: impl Fn(&Snapshot, &T) -> Reply<U> + Send + Sync + 'static,
    ) -> Vec<Reply<U>>
    where
        T: Send + Sync + 'static,
        U: Send + 'static,
    {
        let (count, deadline) = (items.len(), Instant::now() + LOOKUP_TIME);
        let one = Arc::new(move |snapshot: &Snapshot, at: usize| work(snapshot, &items[at]));
        let first = one.clone();
        let quickly = move |snapshot: &Snapshot, at| from_memory(|| first(snapshot, at));
        let mut answers =
            self.in_turns(&self.lanes.reads, &snapshot, count, deadline, quickly).await;

        let on_disk = answers.iter().enumerate().filter_map(|(at, answer)| match answer {
            Err(Refused::OnDisk(height)) => Some((*height, at)),
            _ => None,
        });
        // In the order of their blocks, so that each block is decoded once.
        let mut on_disk: Vec<_> = on_disk.collect();
        on_disk.sort_unstable();
        let (order, lane) = (on_disk.clone(), &self.lanes.old_blocks);
        let slowly = move |snapshot: &Snapshot, at: usize| one(snapshot, order[at].1);
        let late = self.in_turns(lane, &snapshot, on_disk.len(), deadline, slowly).await;
        on_disk.into_iter().zip(late).for_each(|((_, at), answer)| answers[at] = answer);
        answers
    }

    /// Which of `items` pass `test`, in `lane`. One that it cannot judge does not.
    pub(super) async fn sift<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        lane: &Lane,
        snapshot: &Arc<Snapshot>,
        items: Vec<T>,
        test: fn(&T, &Snapshot) -> Reply<bool>,
    ) -> Vec<bool> {
        let (count, deadline) = (items.len(), Instant::now() + LOOKUP_TIME);
        let one = move |snapshot: &Snapshot, at: usize| test(&items[at], snapshot);
        let found = self.in_turns(lane, snapshot, count, deadline, one).await;
        found.into_iter().map(|it| it.unwrap_or(false)).collect()
    }

    /// Runs `work` for each number below `count`.
    async fn in_turns<U: Send + 'static>(
        self: &Arc<Self>,
        lane: &Lane,
        snapshot: &Arc<Snapshot>,
        count: usize,
        deadline: Instant,
        work: impl Fn(&Snapshot, usize) -> Reply<U> + Send + Sync + 'static,
    ) -> Vec<Reply<U>> {
        let (work, mut answers) = (Arc::new(work), Vec::with_capacity(count));
        while answers.len() < count {
            let (work, first) = (work.clone(), answers.len());
            let turn = move |api: &Self, snapshot: &Snapshot| {
                let began = Instant::now();
                if began > deadline {
                    return Err(Refused::too_scattered());
                }
                let timely = (first..count).take_while(|&at| at == first || began.elapsed() < TURN);
                Ok(Vec::from_iter(timely.map(|at| api.rebuild_if_damaged(work(snapshot, at)))))
            };
            match self.read_in(lane, snapshot.clone(), turn).await {
                Ok(more) => answers.extend(more),
                Err(refused) => answers.resize_with(count, || Err(refused.clone())),
            }
        }
        answers
    }
}
