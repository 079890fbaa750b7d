//! The *sample* of a batch: the producers, drawn by its hash, who check it first and give the first receipts.

use crate::Peer;

/// A sample has at least this many producers.
const LEAST_SAMPLE: usize = 15;

/// How many producers `peer` answers for about `name`: none if it is not in the sample.
pub(crate) fn stands_for(peer: Peer, name: [u8; 32], producers: usize) -> usize {
    let stride = peer.producer().map_or(1, |_| (producers / LEAST_SAMPLE).max(1));
    let turn = peer.producer().map_or(0, |id| id.index()) + usize::from(name[0]);
    if turn.is_multiple_of(stride) { stride } else { 0 }
}
