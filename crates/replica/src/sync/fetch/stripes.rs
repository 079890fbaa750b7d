//! Fetching the batches of blocks that are well behind the tip, from many peers at once.
//!
//! This is the quick way only. A block of which some part fails to come goes to the fetcher, which
//! tries one peer after another and counts the failures.

use std::collections::BTreeSet;

use marrowgate_types::{BlockHash, Height};
use rand::seq::SliceRandom;

use crate::chain::tree::Stage;
use crate::peers::Link;
use crate::sync::{Around, Syncer};
use crate::{Peer, Request};

/// The batches of the last blocks may still be on their way, and the peers' statuses are too old to
/// say who has them.
const LEAST_DEPTH: u64 = 2;

impl Syncer {
    /// The peers that are heard and claim to have logged the block at `height`.
    fn holders(&self, around: &Around<'_>, height: Height) -> Vec<Peer> {
        let holds = |link: &Link| {
            (link.status.oldest..=link.status.confirmed).contains(&height)
                && !link.is_quiet(around.io.params, around.io.uptime_ms)
        };
        let sources = around.peers.sources(around.io.is_producer());
        sources.filter(|(_, link)| holds(link)).map(|(peer, _)| peer).collect()
    }

    /// Asks for the missing batches of `block` as far as the pipes have room. Returns false if the
    /// block is not one to fetch this way.
    pub(super) fn stripe(&mut self, around: &mut Around<'_>, hash: BlockHash) -> bool {
        let tip = around.chain.target().map_or(0, |target| target.height.0);
        let Some(candidate) = around.chain.tree.get(hash) else { return false };
        let (height, Stage::Gathering(gathering)) = (candidate.block.height, &candidate.stage)
        else {
            return false;
        };
        if !candidate.certified || height.0 + LEAST_DEPTH > tip {
            return false;
        }
        let asked = self.fetcher.stripes.items().filter(|(block, _)| *block == hash);
        let asked: BTreeSet<u16> = asked.map(|&(_, position)| position).collect();
        let mut wanted = gathering.missing_positions();
        wanted.retain(|position| !asked.contains(position));
        let mut holders = self.holders(around, height);
        holders.shuffle(around.random);
        for &peer in &holders {
            let count = self.fetcher.stripes.room(peer, around.io.uptime_ms).min(wanted.len());
            if count > 0 {
                let positions: Vec<_> = wanted.drain(..count).collect();
                let items = positions.iter().map(|&position| (hash, position)).collect();
                let id = self.ask(
                    around,
                    peer,
                    Request::Batches { hash, height, positions, certified: true },
                );
                self.fetcher.stripes.asked(peer, id, items, around.io.uptime_ms);
            }
        }
        !holders.is_empty()
    }
}
