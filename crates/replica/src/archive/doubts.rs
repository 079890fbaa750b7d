//! Blocks of disk format 1 whose receipts were corrected on the word of a CRC alone.
//!
//! Wider damage can imitate one flipped bit, and no hash covers a receipt. So such a block counts as
//! damaged: it is never packed or signed for, and its segment is fetched. If the peers cannot give
//! that, this is the only copy. The node then *concedes*, and serves the correction until they can.

use std::collections::BTreeMap;

use super::Archive;
use super::files::Part;
use super::shelf::Need;
use crate::io::Io;

/// How long the peers have to show a seal, which is less than a client waits, and then its stripes.
const SEAL_PATIENCE_MS: u64 = 5_000;
const STRIPE_PATIENCE_MS: u64 = 60_000;

/// Since when each doubted segment has been asked for.
pub(super) type Doubts = BTreeMap<u64, u64>;

impl Archive {
    /// Time counts only while the node `can_ask` its peers, and they have had time to make a seal.
    pub(super) fn settle_doubts(&mut self, io: &mut Io<'_>, can_ask: bool) {
        let (shelf, asked) = (&self.store.shelf, std::mem::take(&mut self.doubts));
        // After an upgrade the peers seal the old log at about the pace of this node.
        let is_timely = |&it: &u64| can_ask && it < self.frontier && self.upkeep.has_tried(it);
        for segment in shelf.doubted().into_iter().filter(is_timely) {
            let since_ms = asked.get(&segment).copied().unwrap_or(io.uptime_ms);
            let has_seal = shelf.cache.seal(segment).is_some() || shelf.stage(segment).is_some();
            let patience_ms = if has_seal { STRIPE_PATIENCE_MS } else { SEAL_PATIENCE_MS };
            if shelf.holds(segment, Part::Whole) {
                shelf.end_doubt(segment);
            } else if io.reached(since_ms + patience_ms) {
                tracing::warn!(
                    segment,
                    "no peer has a copy, so a corrected block is served as it is"
                );
                shelf.concede(segment);
            } else {
                self.doubts.insert(segment, since_ms);
                if !has_seal {
                    self.gatherer.want(Need::seal(segment), true, io.uptime_ms);
                }
            }
        }
    }
}
