//! The segments of which disk format 1 left too few copies to seal, so that no node can get its share.
//!
//! That format deleted the oldest blocks first, so one number says where they end. A segment before it
//! is *forgone* at a node that has no file of it. It is still asked for now and then, but nobody waits
//! for it. A producer finds the number by a survey or from the word of as many as make a seal, and a
//! follower from its upstream. It is saved, so that no later start waits either.

use std::collections::BTreeSet;

use marrowgate_disk::{Format, load_record, save_record};
use marrowgate_types::encode;

use super::store::BlockStore;
use super::{Archive, run};
use crate::JobKind;
use crate::io::Io;
use crate::peers::Peers;

const NAME: &str = "forgone";
const FORMAT: Format = Format { magic: *b"MGFG", version: 1 };

#[derive(Default)]
pub(crate) struct Forgone {
    below: u64,
    /// What this node's own surveys have found.
    surveyed: u64,
    segments: BTreeSet<u64>,
}

impl Forgone {
    /// A number that cannot be read is found out again.
    pub(super) fn load(store: &BlockStore) -> Self {
        let saved = load_record(&*store.shelf.disk, NAME, FORMAT).unwrap_or_else(|error| {
            tracing::warn!(%error, "passing over a damaged or unreadable file");
            None
        });
        let below = saved.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or(0);
        Self { below, ..Self::default() }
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

    pub(super) fn hear_of_forgone(&mut self, io: &mut Io<'_>, peers: &Peers) {
        let (shelf, forgone) = (&self.store.shelf, &mut self.upkeep.forgone);
        let heard = if shelf.me.is_some() {
            let others = peers.links.iter().filter(|(peer, _)| peer.producer().is_some());
            let claims = others.map(|(_, link)| link.status.forgone_below);
            let mut claims: Vec<_> = claims.filter(|&it| it > forgone.below).collect();
            claims.sort_unstable();
            claims.into_iter().nth_back(shelf.code.vouchers - 1)
        } else {
            peers.upstream().map(|(_, link)| link.status.forgone_below)
        };
        let below = heard.unwrap_or(0).min(self.frontier).max(forgone.surveyed);
        if below <= forgone.below {
            return;
        }
        forgone.below = below;
        self.upkeep.reconsider(&self.store);
        // One upstream's word is not worth keeping.
        if shelf.me.is_some() {
            tracing::warn!(
                "too few producers kept the blocks up to {} under release 0.1.0 for them to be shared \
                 out. They last only as long as the disks or backups of those that have them",
                below * shelf.segment_blocks
            );
            let disk = shelf.disk.clone();
            let save = move || Ok(save_record(&*disk, NAME, FORMAT, &encode(&below))?);
            run(io, JobKind::Archive, save, |_, ()| {});
        }
    }
}
