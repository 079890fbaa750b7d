//! Fetching the batches of a block from many peers at once, each at the rate that it delivers.
//!
//! Stripes go only to peers whose status suggests that they have the block. Where that is a guess, or a
//! stripe has failed, the fetcher also tries one peer after another for a few batches, and counts the failures.

use marrowgate_types::{BlockHash, Height};
use rand::seq::SliceRandom;

use super::{absent, grace_ms};
use crate::chain::tree::Stage;
use crate::peers::Link;
use crate::sync::{Around, Syncer};
use crate::{Peer, Request};

/// The batches of the last blocks may still be on their way, and the peers' statuses are too old to
/// say who has them.
const LEAST_DEPTH: u64 = 2;
/// A producer that lacks more of such a block than this has probably been away while they were spread.
pub(super) const FEW_BYTES: u64 = 128 << 10;

/// Whether a block's batches are being fetched in stripes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Striping {
    No,
    /// From peers that claim to have logged it.
    FromHolders,
    /// From peers that are near it, and so are likely to have its batches.
    FromNeighbours,
}

impl Syncer {
    /// The peers that are heard and claim to have logged the block at `height` or to be within `slack` of it.
    fn holders(&self, around: &Around<'_>, height: Height, slack: u64) -> Vec<Peer> {
        let holds = |link: &Link| {
            (link.status.oldest.0..=link.status.confirmed.0.saturating_add(slack))
                .contains(&height.0)
                && !link.is_quiet(around.io.params, around.io.uptime_ms)
        };
        let sources = around.peers.sources(around.io.is_producer());
        sources.filter(|(_, link)| holds(link)).map(|(peer, _)| peer).collect()
    }

    /// Asks for the missing batches of `block` as far as the pipes have room, if it `may_ask`.
    pub(super) fn stripe(
        &mut self,
        around: &mut Around<'_>,
        hash: BlockHash,
        may_ask: bool,
    ) -> Striping {
        let tip = around.chain.target().map_or(0, |target| target.height.0);
        let Some(candidate) = around.chain.tree.get(hash) else { return Striping::No };
        let (height, Stage::Gathering(gathering)) = (candidate.block.height, &candidate.stage)
        else {
            return Striping::No;
        };
        let certified = candidate.certified;
        let is_deep = certified && height.0 + LEAST_DEPTH <= tip;
        let missing = absent(around, &candidate.block, gathering);
        let lacks_many = around.io.is_producer()
            && missing.len() > self.fetcher.batches.items_in(FEW_BYTES)
            && (certified || gathering.progress_ms + grace_ms(around) <= around.io.uptime_ms);
        let (striping, slack) = match (is_deep, lacks_many) {
            (true, _) => (Striping::FromHolders, 0),
            (false, true) => (Striping::FromNeighbours, LEAST_DEPTH),
            (false, false) => return Striping::No,
        };
        let mut wanted = self.fetcher.unasked(&candidate.block, missing, 0);
        // A block lists its large batches together, and a pipe counts on the usual size.
        wanted.shuffle(around.random);
        let mut holders = self.holders(around, height, slack);
        holders.shuffle(around.random);
        for &peer in holders.iter().filter(|_| may_ask) {
            let count = self.fetcher.batches.room(peer, around.io.uptime_ms).min(wanted.len());
            if count > 0 {
                let mut positions: Vec<_> = wanted.drain(..count).collect();
                positions.sort_unstable();
                self.ask(around, peer, Request::Batches { hash, height, positions, certified });
            }
        }
        if holders.is_empty() { Striping::No } else { striping }
    }
}
