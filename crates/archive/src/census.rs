//! Finding the segments of which the producers have too few different pieces.
//!
//! A producer's holdings say that it has some piece of a segment, but not which or how many. So where
//! that may not be enough, those who claim one are polled. Only an answer from each of them settles it.

use std::collections::BTreeSet;

use marrowgate_types::{Peer, Ranges};

use crate::Archive;
use crate::context::Context;
use crate::message::{ArchiveMessage, Holding};
use crate::seat::Pieces;

/// How long a count waits for its answers, and the least time from one round of counts to the next.
const WAIT_MS: u64 = 2_000;

struct Count {
    segment: u64,
    awaited: BTreeSet<Peer>,
    until_ms: u64,
    pieces: Pieces,
}

#[derive(Default)]
pub(crate) struct Census {
    /// The segments that were found to have too few pieces.
    pub(crate) scarce: Ranges,
    uncounted: Ranges,
    count: Option<Count>,
    next_round_ms: u64,
}

impl Census {
    /// Takes an answer. One without a sound piece settles nothing, since a damaged file is still read.
    pub(crate) fn take(&mut self, from: Peer, segment: u64, holding: Option<&Holding>) {
        if let Some(count) = self.count.as_mut().filter(|count| count.segment == segment)
            && let Some(holding) = holding.filter(|holding| !holding.pieces.is_empty())
            && count.awaited.remove(&from)
        {
            count.pieces.extend(&holding.pieces);
        }
    }

    /// Drops what it knows of the `segments` that a holder has just come to offer.
    pub(crate) fn reopen(&mut self, segments: &Ranges) {
        self.scarce = std::mem::take(&mut self.scarce).without(segments);
        self.count.take_if(|count| segments.contains(count.segment));
    }
}

impl Archive {
    /// Counts the pieces of the doubtful segments that this producer lacks, one at a time.
    pub(crate) fn count_pieces(&mut self, context: &mut Context) {
        let Self { census, holders, fills, store, .. } = self;
        let store = &store.segment_store;
        let has_ended = |it: &mut Count| it.awaited.is_empty() || context.reached(it.until_ms);
        if let Some(Count { segment, awaited, pieces, .. }) = census.count.take_if(has_ended) {
            census.scarce.set(segment, awaited.is_empty() && pieces.len() < store.code.needed);
        }
        if census.count.is_some() || fills.segments.is_empty() {
            return;
        }
        if census.uncounted.is_empty() && context.reached(census.next_round_ms) {
            census.next_round_ms = context.uptime_ms + WAIT_MS;
            let doubtful = fills.segments.clone().without(&holders.restorable(store));
            census.uncounted = (doubtful.with(&fills.failed()).within(&holders.sealed()))
                .without(&store.complete_in(&holders.blocks(1)))
                .without(&census.scarce);
        }
        let Some(segment) = census.uncounted.first() else { return };
        census.uncounted.set(segment, false);
        let claimants = holders.0.iter().filter(|(_, it)| it.sealed.contains(segment));
        let awaited: BTreeSet<_> =
            claimants.map(|(&peer, _)| peer).filter(|peer| peer.producer().is_some()).collect();
        context.send(awaited.iter().copied().collect(), ArchiveMessage::Poll(segment));
        let (until_ms, pieces) = (context.uptime_ms + WAIT_MS, store.sound_pieces(segment));
        census.count = Some(Count { segment, awaited, until_ms, pieces });
    }
}
