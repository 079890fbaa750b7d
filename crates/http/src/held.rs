//! Holding a request for a transaction's status until there is news of it.
//!
//! One task reads each new block once, and wakes only the requests that it concerns. Waking only says
//! when to look again, so a missed block or a fork switch costs time and never misleads.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use marrowgate_api::Level;
use marrowgate_index::Snapshot;
use marrowgate_types::{Height, TxId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use super::reply::Reply;
use super::{Api, blocks};

/// After a jump over more blocks than this, every request looks for itself.
const MAX_BLOCKS: u64 = 16;
/// One block may wake more requests than the lane for reads has places. So many look at a time.
const TURNS: usize = 256;

/// The transactions that held requests ask about, by the level that they wait for.
pub(super) struct Waits {
    confirmed: Bells,
    finalized: Bells,
    pub(super) turns: Semaphore,
}

type Bells = Mutex<HashMap<TxId, watch::Sender<()>>>;

/// One request's place among the [`Waits`].
pub(super) struct Listening<'a> {
    bells: &'a Bells,
    id: TxId,
    bell: Option<watch::Receiver<()>>,
}

impl Listening<'_> {
    /// Returns once a block that may concern the transaction has come since the listening began.
    pub(super) async fn news(&mut self) {
        let bell = self.bell.as_mut().expect("only dropping takes it");
        bell.changed().await.expect("a bell stays while anyone listens");
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        let mut bells = self.bells.lock();
        self.bell = None;
        if bells.get(&self.id).is_some_and(watch::Sender::is_closed) {
            bells.remove(&self.id);
        }
    }
}

impl Waits {
    pub(super) fn new() -> Self {
        let (confirmed, finalized) = Default::default();
        Self { confirmed, finalized, turns: Semaphore::new(TURNS) }
    }

    fn bells(&self, level: Level) -> &Bells {
        match level {
            Level::Confirmed => &self.confirmed,
            Level::Final => &self.finalized,
        }
    }

    /// Call this before looking, so that no block falls between the two.
    pub(super) fn listen(&self, id: TxId, level: Level) -> Listening<'_> {
        let bells = self.bells(level);
        let bell = Some(bells.lock().entry(id).or_default().subscribe());
        Listening { bells, id, bell }
    }
}

/// Wakes the requests that wait for `level`, for ever.
pub(super) async fn ring<Never>(api: &Arc<Api>, level: Level) -> Never {
    let (mut latest, bells) = (api.history.watch(), api.waits.bells(level));
    let mut last = None;
    loop {
        let snapshot = latest.borrow_and_update().clone();
        let now = snapshot.as_ref().map(|it| it.height(level));
        let before = std::mem::replace(&mut last, now);
        if before != now && !bells.lock().is_empty() {
            let named = match (before, snapshot) {
                (Some(after), Some(snapshot))
                    if (after.0..=after.0 + MAX_BLOCKS).contains(&snapshot.height(level).0) =>
                {
                    let read = move |_: &Api, it: &Snapshot| named_after(it, after, level);
                    api.read_from(snapshot, read).await.ok()
                }
                _ => None,
            };
            let is_news = |id| named.as_ref().is_none_or(|named| named.contains(id));
            bells.lock().iter().filter(|it| is_news(it.0)).for_each(|it| it.1.send_replace(()));
        } else {
            drop(snapshot);
        }
        latest.changed().await.expect("the index outlives this");
    }
}

/// The transactions that the blocks of `level` above `after` have anything to say about.
fn named_after(snapshot: &Snapshot, after: Height, level: Level) -> Reply<HashSet<TxId>> {
    let mut named = HashSet::new();
    for height in after.0 + 1..=snapshot.height(level).0 {
        let outcome = &blocks::read(snapshot, Height(height), level)?.outcome;
        named.extend(outcome.receipts.iter().map(|it| it.id));
        named.extend(outcome.repeats.iter().map(|it| it.id));
    }
    Ok(named)
}
