//! The segments of which disk format 1 left too few copies to seal, so that no node can get its share.
//!
//! That format deleted the oldest blocks first, so one number says where they end. A segment before it
//! is *forgone* at a node that has no file of it. It is still asked for now and then, but nobody waits
//! for it. A producer finds the number by a survey or from the word of as many as make a seal, and a
//! follower from its upstream. It is saved, so that no later start waits either. It never passes a
//! segment that some producer has a seal of, since a later one may have too few copies through damage.

use std::collections::BTreeSet;

use marrowgate_disk::Format;
use marrowgate_types::Height;

use super::Archive;
use super::notes::Note;
use super::store::BlockStore;
use crate::Place;
use crate::io::Io;
use crate::peers::Peers;

const NOTE: Note = Note { name: "forgone", format: Format { magic: *b"MGFG", version: 1 } };

#[derive(Default)]
pub(crate) struct Forgone {
    below: u64,
    /// What this node's own surveys have found.
    surveyed: u64,
    segments: BTreeSet<u64>,
}

impl Forgone {
    pub(super) fn load(store: &BlockStore) -> Self {
        Self { below: NOTE.load(store), ..Self::default() }
    }

    pub(crate) fn below(&self) -> u64 {
        self.below
    }

    pub(crate) fn count(&self) -> usize {
        self.segments.len()
    }

    /// Takes a segment that a survey has found to be forgone.
    pub(super) fn note(&mut self, segment: u64) {
        self.surveyed = self.surveyed.max(segment + 1);
    }

    /// Says whether a segment that lacked something is forgone, as its files are now.
    pub(super) fn review(&mut self, store: &BlockStore, segment: u64) -> bool {
        let is_forgone = segment < self.below
            && store.shelf.parts(segment).is_empty()
            && !store.is_logged(segment);
        _ = if is_forgone { self.segments.insert(segment) } else { self.segments.remove(&segment) };
        is_forgone
    }
}

impl Archive {
    pub(crate) fn forgone(&self) -> &Forgone {
        &self.upkeep.forgone
    }

    /// The first block of the first segment that this node, or one that it gets history from, has a seal of.
    pub(crate) fn first_sealed(&self) -> Option<Height> {
        self.first_sealed.map(|it| Height(*self.store.shelf.heights_of(it).start()))
    }

    /// What this node tells the others of that. A producer speaks only of its own seals, so that no
    /// false word goes round for ever.
    pub(crate) fn first_sealed_told(&self) -> Option<u64> {
        if self.judge.is_some() { self.store.shelf.first_sealed() } else { self.first_sealed }
    }

    pub(super) fn hear_of_forgone(&mut self, io: &mut Io<'_>, peers: &Peers) {
        let (shelf, forgone) = (&self.store.shelf, &mut self.upkeep.forgone);
        let above = peers
            .links
            .iter()
            .filter(|(it, link)| it.producer().is_some() || link.gets == Place::Fed);
        let sealed = above.filter_map(|(_, link)| link.status.first_sealed);
        self.first_sealed =
            sealed.chain(shelf.first_sealed()).min().filter(|&it| it < self.frontier);
        let heard = if shelf.me.is_some() {
            let others = peers.links.iter().filter(|(peer, _)| peer.producer().is_some());
            let claims = others.map(|(_, link)| link.status.forgone_below);
            let mut claims: Vec<_> = claims.filter(|&it| it > forgone.below).collect();
            claims.sort_unstable();
            claims.into_iter().nth_back(shelf.code.vouchers - 1)
        } else {
            peers.upstream().map(|(_, link)| link.status.forgone_below)
        };
        let below = heard.unwrap_or(0).min(self.frontier).max(forgone.surveyed).max(forgone.below);
        let below = self.first_sealed.map_or(below, |sealed| below.min(sealed));
        let was = std::mem::replace(&mut forgone.below, below);
        if below == was {
            return;
        }
        self.upkeep.reconsider(&self.store);
        // One upstream's word is not worth keeping.
        if shelf.me.is_none() {
            return;
        }
        NOTE.save(io, &self.store, &below);
        if below > was {
            tracing::warn!(
                "too few producers kept the blocks up to {} under release 0.1.0 to seal them. Unless \
                 some node gives every one of them, they last only as long as the disks or backups \
                 of those that have them",
                below * shelf.segment_blocks
            );
        }
    }
}
