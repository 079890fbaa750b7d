//! Holding a request until a block has news of its transaction.
//!
//! One task reads each new block once, and wakes only the requests that it concerns. It hands over the
//! receipt of a transaction that has ended. Any other waking only says when to look again, so a missed
//! block or a fork switch costs time and never misleads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use marrowgate_api::limits::{HOLD_MS, LONGEST_HOLD_MS, SUSPECT_AGE_MS};
use marrowgate_api::{Demand, IfBehind, Level};
use marrowgate_index::Snapshot;
use marrowgate_ledger::Receipt;
use marrowgate_os::moment;
use marrowgate_types::{Height, TxId};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::freshness::{AWAITS_WORD, Freshness, not_ready};
use super::reply::Reply;
use super::{Api, blocks};

/// After a jump over more blocks than this, every request looks for itself.
const MAX_BLOCKS: u64 = 16;
/// One block may wake more requests than the lane for reads has places. So many look at a time.
const TURNS: usize = 256;
/// New requests wait for no more than this many of a block's receipts.
const RECEIPTS_AT_ONCE: usize = 256;
/// How often a request that waits for the node looks at it. Waking all at once would set it back again.
const CATCH_UP_LOOK: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Hold {
    /// Holds the reply until a block of this level has changed the transaction's status.
    pub(super) until: Option<Level>,
    /// The longest time for that. By default 5,000, and at most 25,000.
    hold_ms: Option<u64>,
    /// What a node does that is behind: it refuses at once, or waits to catch up for as long as the hold.
    #[param(inline)]
    if_behind: Option<IfBehind>,
}

impl Hold {
    pub(super) fn longest(self) -> Duration {
        Duration::from_millis(self.hold_ms.unwrap_or(HOLD_MS).min(LONGEST_HOLD_MS))
    }

    /// Does what `if_behind` asks, before the request has cost anything.
    pub(super) async fn admit(self, api: &Api, demand: Demand, may_wait: bool) -> Reply<()> {
        match self.if_behind {
            Some(IfBehind::Refuse) => {
                let freshness = api.freshness();
                let is_suspect = freshness.health().age_ms >= SUSPECT_AGE_MS;
                let ailment =
                    freshness.ailment().or_else(|| is_suspect.then(|| AWAITS_WORD.into()));
                ailment.map_or(Ok(()), |it| Err(not_ready(&it).into()))
            }
            Some(IfBehind::Wait) if may_wait => {
                let came = moment();
                let meets =
                    |it: Freshness| it.is_current(moment()) && it.require(demand, came).is_ok();
                let caught_up = async {
                    while !meets(api.freshness()) {
                        sleep(CATCH_UP_LOOK).await;
                    }
                };
                Box::pin(api.stop.run_until_cancelled(timeout(self.longest(), caught_up))).await;
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

/// How a transaction ended, in the block at `height` of the `snapshot`'s chain.
pub(super) struct Ended {
    pub(super) receipt: Receipt,
    pub(super) height: Height,
    pub(super) snapshot: Arc<Snapshot>,
}

/// The transactions that held requests ask about, by the level that they wait for.
pub(super) struct Waits {
    confirmed: Bells,
    finalized: Bells,
    pub(super) turns: Semaphore,
}

type Bells = Mutex<HashMap<TxId, watch::Sender<Option<Arc<Ended>>>>>;

/// One request's place among the [`Waits`].
pub(super) struct Listening<'a> {
    bells: &'a Bells,
    id: TxId,
    bell: Option<watch::Receiver<Option<Arc<Ended>>>>,
}

impl Listening<'_> {
    /// Returns once a block that may concern the transaction has come since the listening began.
    pub(super) async fn news(&mut self) -> Option<Arc<Ended>> {
        let bell = self.bell.as_mut().expect("only dropping takes it");
        bell.changed().await.expect("a bell stays while anyone listens");
        bell.borrow().clone()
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

    /// Call this before looking or submitting, so that no block falls between the two.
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
        let now = snapshot.as_ref().map(|it| it.tip(level).block);
        let before = std::mem::replace(&mut last, now);
        if before != now && !bells.lock().is_empty() {
            let has_rung = match (before.map(|it| it.height), snapshot) {
                (Some(after), Some(snapshot))
                    if (after.0 + 1..=after.0 + MAX_BLOCKS).contains(&snapshot.height(level).0) =>
                {
                    // A reply's headers are to name a height no lower than its block's.
                    let has_it = |it: &Freshness| it.height_at(level) >= snapshot.height(level);
                    _ = api.freshness.subscribe().wait_for(has_it).await;
                    let shared = snapshot.clone();
                    let read = move |api: &Api, _: &Snapshot| tell(api, &shared, after, level);
                    api.read_from(snapshot, read).await.is_ok()
                }
                _ => false,
            };
            if !has_rung {
                bells.lock().values().for_each(|bell| _ = bell.send_replace(None));
            }
        } else {
            drop(snapshot);
        }
        latest.changed().await.expect("the index outlives this");
    }
}

/// Rings for the transactions that the blocks of `level` above `after` have anything to say about.
fn tell(api: &Api, snapshot: &Arc<Snapshot>, after: Height, level: Level) -> Reply<()> {
    let bells = api.waits.bells(level);
    for height in (after.0 + 1..=snapshot.height(level).0).map(Height) {
        let outcome = &blocks::read(snapshot, height, level)?.outcome;
        for receipts in outcome.receipts.chunks(RECEIPTS_AT_ONCE) {
            let bells = bells.lock();
            for (receipt, bell) in receipts.iter().filter_map(|it| Some((it, bells.get(&it.id)?))) {
                let ended =
                    || Ended { receipt: receipt.clone(), height, snapshot: snapshot.clone() };
                bell.send_replace(receipt.ended().then(ended).map(Arc::new));
            }
        }
        for repeats in outcome.repeats.chunks(RECEIPTS_AT_ONCE) {
            let bells = bells.lock();
            // A repeat may be a copy of one that has just ended, so that receipt stays.
            repeats.iter().filter_map(|it| bells.get(&it.id)).for_each(|it| it.send_modify(|_| ()));
        }
    }
    Ok(())
}
