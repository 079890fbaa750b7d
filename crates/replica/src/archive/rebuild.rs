//! Whether a producer is still getting its share of history back, so that no other disk may be lost yet.
//!
//! That follows from its files alone, so a restart in the middle changes nothing. It ends when the share
//! is here, or nobody has given what is lacking for a while. What it has given up is saved as *excused*, so
//! that no later start waits for it again, until one such segment comes after all.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_disk::Format;
use marrowgate_types::Height;

use super::Archive;
use super::files::Part;
use super::notes::Note;
use super::store::BlockStore;
use crate::io::Io;
use crate::peers::Peers;

/// A segment is no longer awaited once tries at it have waited this long in vain.
const SEGMENT_PATIENCE_MS: u64 = 12_000;
/// Nor is any, while the tries since the last success have.
const TOTAL_PATIENCE_MS: u64 = 30_000;
const NOTE: Note = Note { name: "excused", format: Format { magic: *b"MGEX", version: 1 } };

#[derive(Default)]
pub(super) struct Rebuild {
    /// The segments of which the share must come from others, each with the time spent in vain.
    awaited: BTreeMap<u64, u64>,
    fruitless_ms: u64,
    excused: BTreeSet<u64>,
    is_unsaved: bool,
}

impl Rebuild {
    pub(super) fn load(store: &BlockStore) -> Self {
        let mut excused: BTreeSet<u64> = NOTE.load(store);
        let count = excused.len();
        excused.retain(|&segment| lacks_share(store, segment));
        Self { is_unsaved: excused.len() < count, excused, ..Self::default() }
    }

    pub(super) fn save(&mut self, io: &mut Io<'_>, store: &BlockStore) {
        if std::mem::take(&mut self.is_unsaved) {
            NOTE.save(io, store, &self.excused);
        }
    }

    fn excuse(&mut self, segments: impl IntoIterator<Item = u64>) {
        segments.into_iter().for_each(|segment| self.is_unsaved |= self.excused.insert(segment));
    }

    /// Takes a final segment that has come to lack something.
    pub(super) fn consider(&mut self, store: &BlockStore, segment: u64) {
        if lacks_share(store, segment) {
            self.awaited.entry(segment).or_default();
        }
    }

    /// Takes a segment whose files may have been written.
    pub(super) fn review(&mut self, store: &BlockStore, segment: u64) {
        if lacks_share(store, segment) {
            return;
        }
        if self.awaited.remove(&segment).is_some() {
            self.fruitless_ms = 0;
        }
        if self.excused.contains(&segment) {
            self.excused.retain(|it| *it != segment && !self.awaited.contains_key(it));
            self.is_unsaved = true;
        }
    }

    /// Takes a segment that is not worth waiting for.
    pub(super) fn forget(&mut self, segment: u64) {
        self.awaited.remove(&segment);
    }

    /// Notes that nobody has given anything of a segment for so long.
    pub(super) fn failed(&mut self, segment: u64, waited_ms: u64) {
        let Some(spent_ms) = self.awaited.get_mut(&segment) else { return };
        *spent_ms += waited_ms;
        self.fruitless_ms += waited_ms;
        if *spent_ms >= SEGMENT_PATIENCE_MS {
            tracing::warn!(
                segment,
                "no node that is linked can give this producer its share of a segment"
            );
            self.awaited.remove(&segment);
            self.excuse([segment]);
        }
        if self.fruitless_ms >= TOTAL_PATIENCE_MS {
            self.excuse(Vec::from_iter(self.awaited.keys().copied()));
        }
    }
}

/// Whether this is a producer whose disk has neither the segment's blocks nor its own piece of them.
fn lacks_share(store: &BlockStore, segment: u64) -> bool {
    let (shelf, held) = (&store.shelf, store.shelf.parts(segment));
    let is_held = |me| held.contains(&Part::Piece(me)) || held.contains(&Part::Whole);
    shelf.me.is_some_and(|me| !is_held(me)) && !store.is_logged(segment)
}

impl Archive {
    pub(crate) fn is_rebuilding(&self, peers: &Peers) -> bool {
        let (shelf, Rebuild { awaited, fruitless_ms, excused, .. }) =
            (&self.store.shelf, &self.upkeep.rebuild);
        let first = |segment| Height(*shelf.heights_of(segment).start());
        // The newest blocks can be fetched only once their segment is sealed. They are safe meanwhile
        // if as many others have them in their logs as make a seal, and more than one.
        let is_at_risk = |segment: u64| {
            let holders = || {
                peers.matching(|peer, link| {
                    peer.producer().is_some() && link.status.has_logged(first(segment))
                })
            };
            segment + 1 < self.frontier || holders().len() < shelf.code.vouchers.max(2)
        };
        let has_skipped = *self.store.log.heights().start() > first(self.frontier);
        // A lone producer has no other to wait for, so only an archive's word is worth waiting for.
        let has_sources = shelf.code.pieces > 1 || !peers.toward_archives().is_empty();
        shelf.me.is_some()
            && has_sources
            && (has_skipped && is_at_risk(self.frontier)
                || *fruitless_ms < TOTAL_PATIENCE_MS
                    && awaited.keys().any(|&it| !excused.contains(&it) && is_at_risk(it)))
    }
}
