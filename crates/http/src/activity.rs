//! The latest blocks in figures.
//!
//! Each block is counted once, while it is fresh in the cache, so a request reads no block however
//! large they are and however many clients watch.

use std::collections::VecDeque;
use std::sync::Arc;

use marrowgate_api::limits::ACTIVITY_BLOCKS;
use marrowgate_api::{Activity, BlockActivity, Level};
use marrowgate_index::Snapshot;
use marrowgate_types::{BlockHash, Height, Timestamp};
use parking_lot::Mutex;
use serde::Deserialize;
use utoipa::IntoParams;

use super::reply::{Reply, json};
use super::request::Query;
use super::{Api, App, blocks};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Latest {
    /// At most so many blocks, and the latest.
    limit: Option<usize>,
}

/// The size of each of the latest confirmed blocks, and how long it took to become final.
#[utoipa::path(get, path = "/v1/activity", params(Latest),
    responses((status = OK, body = Activity)))]
pub(super) async fn activity(api: App, Query(Latest { limit }): Query<Latest>) -> Reply {
    let snapshot = api.snapshot()?;
    let height = snapshot.height(Level::Confirmed);
    // The record follows a fork switch a moment after the snapshot does.
    let stands = |(hash, block): &&(BlockHash, BlockActivity)| {
        block.height <= height && snapshot.recent(block.height).is_none_or(|it| it.hash == *hash)
    };
    let mut blocks: Vec<_> =
        api.activity.0.lock().iter().take_while(stands).map(|&(_, it)| it).collect();
    blocks.drain(..blocks.len().saturating_sub(limit.unwrap_or(ACTIVITY_BLOCKS)));
    Ok(json(&Activity { height, blocks }))
}

/// Consecutive blocks of the confirmed chain, oldest first.
#[derive(Default)]
pub(super) struct Recorder(Mutex<VecDeque<(BlockHash, BlockActivity)>>);

/// Keeps the record level with the chain, for ever.
pub(super) async fn record<Never>(api: &Arc<Api>) -> Never {
    let mut latest = api.history.watch();
    let mut seen_final = None;
    loop {
        latest.changed().await.expect("the history outlives its watchers");
        let (snapshot, now) = (latest.borrow_and_update().clone(), marrowgate_os::now());
        let Some(snapshot) = snapshot else {
            seen_final = None;
            continue;
        };
        let last_final = snapshot.height(Level::Final);
        // A read that is refused is made up for with the next snapshot.
        let _ = api.read_from(snapshot, |api, snapshot| api.activity.follow(snapshot)).await;
        if let Some(earlier) = seen_final.replace(last_final) {
            api.activity.became_final(earlier, last_final, now);
        }
    }
}

impl Recorder {
    fn follow(&self, snapshot: &Snapshot) -> Reply<()> {
        let tip = snapshot.height(Level::Confirmed);
        let first = self.rewind(snapshot).map_or(tip.max(Height(1)), Height::next);
        for height in (first.0..=tip.0).map(Height) {
            let logged = blocks::read(snapshot, height, Level::Confirmed)?;
            let block = BlockActivity {
                height,
                time: logged.block.time,
                producer: logged.block.producer,
                transactions: logged.outcome.included().count() as u64,
                parked: logged.outcome.parked().count() as u64,
                steps: logged.block.continuations.len() as u64,
                final_after_ms: None,
            };
            let mut blocks = self.0.lock();
            if blocks.len() == ACTIVITY_BLOCKS {
                blocks.pop_front();
            }
            blocks.push_back((logged.reference.hash, block));
        }
        Ok(())
    }

    /// Drops what a fork switch has undone or a jump has left far behind. Gives the last height kept.
    fn rewind(&self, snapshot: &Snapshot) -> Option<Height> {
        let tip = snapshot.height(Level::Confirmed);
        let is_stale = |(hash, block): &mut (BlockHash, BlockActivity)| {
            snapshot.recent(block.height).is_none_or(|ours| ours.hash != *hash)
                || block.height.0 + ACTIVITY_BLOCKS as u64 <= tip.0
        };
        let mut blocks = self.0.lock();
        while blocks.pop_back_if(is_stale).is_some() {}
        blocks.back().map(|(_, block)| block.height)
    }

    fn became_final(&self, after: Height, last: Height, now: Timestamp) {
        for (_, block) in self.0.lock().iter_mut() {
            if after < block.height && block.height <= last {
                block.final_after_ms = Some(now.ms_since(block.time));
            }
        }
    }
}
