//! Making a fresh copy of a node's files hold every final block, and the seals that vouch for them.
//!
//! Most nodes keep only a piece of old blocks, or none, so the rest comes from a running node. That
//! node is not trusted: its blocks are checked by their hashes, and their receipts by the seal.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_store::packing::unpack;
use marrowgate_types::Height;

use super::{Flaw, Setup, Source};
use crate::blocks::Packed;
use crate::build::{Draft, scrub, table_from_whole};
use crate::files::{Part, Stage};
use crate::{BlockStore, Seal};

/// A running node of the chain.
pub trait Remote {
    /// The final block at `height`, as it is [packed](BlockStore::pack), or why it could not be had.
    fn block(&mut self, height: Height) -> Result<Vec<u8>, String>;

    /// The seal of the segment with the block at `height`, if it can be had soon.
    fn seal(&mut self, height: Height) -> Option<Seal>;

    /// Whether the node knows of a holder of the block at `height`. This takes no waiting.
    fn offers(&mut self, height: Height) -> bool;
}

/// Adds to the copy on `disk` each complete segment that it lacks or has damaged, unless that was
/// given up. It leaves the copied files as they are, so the release that wrote them can still run
/// them. `due` is the final block that the node has told of, if it runs.
pub fn complete(
    disk: &Arc<dyn Disk>,
    setup: &Setup,
    due: Option<Height>,
    remote: &mut dyn Remote,
) -> Result<(), Flaw> {
    let mut source = Source::open("this node".into(), disk.clone(), setup)?;
    due.into_iter().for_each(|due| source.expect(due, None));
    source.tip()?;
    // That knows the later committees, whose seals the founders' keys would not explain.
    let setup = &source.setup;
    let blocks = BlockStore::open(disk, source.blocks.log().clone(), &setup.reader())?;
    let (last, segment_store) = (source.last(), &blocks.segment_store);
    let open = segment_store.segment_of(last.next());
    let (first, ends) = segment_store.heights_of(open).into_inner();
    for height in (first..=last.0).map(Height).filter(|_| !source.forgotten.contains(open)) {
        blocks.packed(height)?.ok_or(Flaw::TooEarly { height, ends: Height(ends) })?;
    }
    let mut copy = Copy { blocks: &blocks, setup, remote, may_have_seals: true };
    for segment in 0..open {
        let first = Height(*segment_store.heights_of(segment).start());
        if !source.forgotten.contains(segment) || copy.remote.offers(first) {
            match copy.add(segment) {
                Err(Flaw::Unfetched { .. }) if source.forgotten.contains(segment) => {}
                added => added?,
            }
        }
        // Others may be restored from older copies, so the whole stays until the pieces are counted anew.
        if let Some((seal, Stage::Shared)) = segment_store.own_seal(segment) {
            segment_store.save_seal(&seal, Stage::Sealed)?;
        }
    }
    Ok(())
}

struct Copy<'a> {
    blocks: &'a BlockStore,
    setup: &'a Setup,
    remote: &'a mut dyn Remote,
    /// Whether the last seal that was asked for came. If not, none is waited for that can be done without.
    may_have_seals: bool,
}

impl Copy<'_> {
    /// Gives a segment its whole and its seal. Blocks that are all in the log stay only there if
    /// no seal can be had.
    fn add(&mut self, segment: u64) -> Result<(), Flaw> {
        let segment_store = &self.blocks.segment_store;
        scrub(segment_store, segment);
        table_from_whole(segment_store, segment)?;
        let stage = segment_store.sound_stage(segment);
        let has_whole = stage.is_some() && segment_store.holds(segment, Part::Whole);
        let is_here = has_whole || self.is_readable(segment)?;
        let is_sealed = stage.is_some_and(Stage::is_sealed);
        let seal = if !is_sealed && (self.may_have_seals || !is_here) {
            self.fetch_seal(segment)
        } else {
            None
        };
        if !has_whole && (is_sealed || seal.is_some() || !is_here) {
            self.write_whole(segment, is_sealed || seal.is_some())?;
        }
        match seal.zip(segment_store.own_seal(segment)) {
            Some((seal, (own, _))) if seal.table == own.table => {
                let seal = Seal { is_verified_here: own.is_verified_here, ..seal };
                Ok(segment_store.save_seal(&seal, Stage::Sealed)?)
            }
            Some(_) if !is_here => {
                let height = Height(*segment_store.heights_of(segment).start());
                Err(Flaw::Unfetched { height, cause: "what came does not match its seal".into() })
            }
            _ => Ok(()),
        }
    }

    fn is_readable(&self, segment: u64) -> Result<bool, Flaw> {
        for height in self.blocks.segment_store.heights_of(segment) {
            if self.blocks.packed(Height(height))?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn fetch_seal(&mut self, segment: u64) -> Option<Seal> {
        let seal = self.remote.seal(Height(*self.blocks.segment_store.heights_of(segment).start()));
        let seal = seal.filter(|it| it.table.segment == segment && self.setup.is_signed(it));
        self.may_have_seals = seal.is_some();
        seal
    }

    /// With `has_seal`, a block that is unverified here is fetched too if it can be.
    fn write_whole(&mut self, segment: u64, has_seal: bool) -> Result<(), Flaw> {
        let segment_store = &self.blocks.segment_store;
        let mut draft = Draft::begin(segment_store, segment, true)?;
        for height in segment_store.heights_of(segment).map(Height) {
            let mut fetch =
                || self.remote.block(height).map(|bytes| Packed { bytes, is_verified: false });
            let unfetched = |cause| Flaw::Unfetched { height, cause };
            let packed = match self.blocks.packed(height)? {
                Some(own) if own.is_verified || !has_seal => own,
                Some(own) => fetch().unwrap_or(own),
                None => fetch().map_err(unfetched)?,
            };
            let block = unpack(segment_store.chain, &packed.bytes).ok();
            match block.filter(|it| it.reference.height == height) {
                Some(block) if draft.add(segment_store, &block.block, &packed)? => {}
                _ => return Err(unfetched("what came is not this chain's block".into())),
            }
        }
        Ok(draft.finish(segment_store)?)
    }
}
