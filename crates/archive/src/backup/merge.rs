//! Several backups as one chain.
//!
//! Each block is taken from whichever has it, and a stripe that none has whole is joined from their
//! pieces. They must all be of one branch, which the hashes of their blocks show.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use marrowgate_store::packing::unpack;
use marrowgate_store::{LoggedBlock, SegmentHash, intact};
use marrowgate_types::{BlockHash, Certificate, Hash, Height, Ranges, encode};

use super::succession::Succession;
use super::{Flaw, Source};
use crate::Seal;
use crate::blocks::Packed;
use crate::code::{Assurance, STRIPE_BYTES};
use crate::segments::{Need, SegmentStore};

/// Some sources, read up to the block that `tip` proves final.
pub(super) struct Merged {
    pub(super) sources: Vec<Source>,
    pub(super) tip: Option<Arc<Certificate>>,
}

/// One source's copy of a block.
pub(super) struct Found {
    pub(super) block: LoggedBlock,
    pub(super) packed: Packed,
    /// Which source it is from.
    source: usize,
}

type Logged<'a> = (&'a Source, Option<Arc<Certificate>>);

/// What some sources hold between them. Each set is of heights.
#[derive(Default)]
pub(super) struct Inventory {
    /// The blocks that can be read.
    pub(super) blocks: Ranges,
    /// Those whose receipts their source marks as unverified.
    pub(super) unverified: Ranges,
    /// Those whose receipts a seal vouches for, or the node that is being restored.
    pub(super) proved: Ranges,
    /// The complete segments.
    pub(super) segments: Vec<SegmentHash>,
    /// The packed size of each segment's blocks.
    pub(super) bytes: BTreeMap<u64, u64>,
}

/// The hashes of a segment's stripes, while its blocks are added.
#[derive(Default)]
struct StripeHashes {
    hashes: Vec<Hash>,
    rest: Vec<u8>,
}

impl StripeHashes {
    fn add(&mut self, bytes: &[u8]) {
        self.rest.extend_from_slice(bytes);
        let (stripes, rest) = self.rest.as_chunks::<STRIPE_BYTES>();
        self.hashes.extend(stripes.iter().map(|stripe| Hash::of(stripe)));
        self.rest.drain(..self.rest.len() - rest.len());
    }

    fn finish(mut self) -> Vec<Hash> {
        self.hashes.extend((!self.rest.is_empty()).then(|| Hash::of(&self.rest)));
        self.hashes
    }
}

impl Merged {
    pub(super) fn new(sources: Vec<Source>, tip: Option<Arc<Certificate>>) -> Self {
        Self { sources, tip }
    }

    /// All of `sources`, up to the last block that any proves final. One whose own state is lost may
    /// not know who signed its certificates, and learns that from the blocks and states of all.
    pub(super) fn whole(sources: Vec<Source>) -> Result<Self, Flaw> {
        let mut merged = Self::new(sources, None);
        for index in 0..merged.sources.len() {
            let succession = merged.succession_for(&merged.sources[index])?;
            merged.sources[index].judge_by(succession);
        }
        let tips = merged.sources.iter().filter_map(Source::best_certificate);
        merged.tip = tips.max_by_key(|it| it.block.height).cloned();
        Ok(merged)
    }

    fn succession_for(&self, source: &Source) -> Result<Succession, Flaw> {
        let (mut succession, epoch) = (source.succession.clone(), source.claimed_epoch());
        let known = self.sources.iter().flat_map(|it| &it.succession.handovers);
        known.filter(|it| it.epoch() <= epoch).for_each(|it| succession.offer(&source.setup, it));
        let read = |height| {
            let segment = self.layout().segment_of(Height(height));
            if height == *self.layout().heights_of(segment).start() {
                self.sources.iter().try_for_each(|it| it.mend_table(segment))?;
            }
            Ok(self.block(Height(height))?.map(|it| it.block.block))
        };
        succession.search(&source.setup, epoch, (1..=self.newest().last().0).map(read))?;
        Ok(succession)
    }

    pub(super) fn last(&self) -> Height {
        self.tip.as_ref().map_or(Height::ZERO, |tip| tip.block.height)
    }

    /// Gives the segments' geometry, which is the same in every source.
    pub(super) fn layout(&self) -> &SegmentStore {
        &self.sources[0].blocks.segment_store
    }

    /// The segments that have a block up to the last.
    pub(super) fn segments(&self) -> std::ops::Range<u64> {
        0..self.last().0.div_ceil(self.layout().segment_blocks)
    }

    /// The heights of a segment's blocks, up to the last.
    pub(super) fn heights_of(&self, segment: u64) -> RangeInclusive<u64> {
        let (first, last) = self.layout().heights_of(segment).into_inner();
        first..=last.min(self.last().0)
    }

    /// The sources that show the block at `height` to be final.
    pub(super) fn reaching(&self, height: Height) -> impl Iterator<Item = (usize, &Source)> {
        self.sources.iter().enumerate().filter(move |(_, source)| height <= source.last())
    }

    /// The best seal of a segment that any source has.
    pub(super) fn seal(&self, segment: u64) -> Option<Arc<Seal>> {
        let ends = Height(*self.layout().heights_of(segment).end());
        let seals = self.reaching(ends).filter_map(|(_, source)| source.seal(segment));
        seals.max_by_key(|seal| seal.signed == Assurance::Receipts)
    }

    /// The best copy of the block at `height`: a verified one, and among those the node's own.
    pub(super) fn block(&self, height: Height) -> Result<Option<Found>, Flaw> {
        Ok(self.best(self.copies(height)?))
    }

    fn best(&self, copies: Vec<Found>) -> Option<Found> {
        copies.into_iter().max_by_key(|it| (it.packed.is_verified, self.sources[it.source].is_own))
    }

    /// The best true certificate that some source's log has for a block, if any log has that block.
    pub(super) fn logged(&self, height: Height) -> Result<Option<Option<Arc<Certificate>>>, Flaw> {
        let logged = self.certificates(height)?.into_iter();
        let true_ones = logged.map(|(source, it)| it.filter(|it| source.setup.holds(it)));
        Ok(true_ones.max_by_key(|it| it.as_ref().map(|it| it.phase)))
    }

    /// The certificate of the last block among `heights` that some source's log proves final.
    pub(super) fn last_certified(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<Arc<Certificate>>, Flaw> {
        for height in heights.rev().map(Height) {
            for (source, certificate) in self.certificates(height)? {
                if let Some(proof) = certificate.filter(|it| source.setup.proves_final(it))
                    && self.block(height)?.is_some_and(|it| it.block.reference == proof.block)
                {
                    return Ok(Some(proof));
                }
            }
        }
        Ok(None)
    }

    /// Each source whose log has a block, with the certificate that it has for it.
    fn certificates(&self, height: Height) -> Result<Vec<Logged<'_>>, Flaw> {
        let mut found = Vec::new();
        for (_, source) in self.reaching(height) {
            let header = intact(source.blocks.log().header(height))?.flatten();
            found.extend(header.map(|it| (source, it.certificate)));
        }
        Ok(found)
    }

    fn copies(&self, height: Height) -> Result<Vec<Found>, Flaw> {
        let (chain, mut copies) = (self.layout().chain, Vec::new());
        let mut add = |source, packed: Packed| {
            let block =
                unpack(chain, &packed.bytes).ok().filter(|it| it.reference.height == height);
            let block =
                block.map(|block| LoggedBlock { is_unverified: !packed.is_verified, ..block });
            copies.extend(block.map(|block| Found { block, packed, source }));
            copies.len()
        };
        let mut count = 0;
        for (index, source) in self.reaching(height) {
            source.blocks.packed(height)?.into_iter().for_each(|packed| count = add(index, packed));
        }
        if count == 0 {
            let mut joined =
                self.reaching(height).filter_map(|(at, it)| Some((at, self.join(it, height)?)));
            joined.next().map(|(index, packed)| add(index, packed));
        }
        Ok(copies)
    }

    /// A block by `source`'s table, from the stripes and pieces of all sources.
    fn join(&self, source: &Source, height: Height) -> Option<Packed> {
        let own = &source.blocks.segment_store;
        let stores = || self.sources.iter().map(|source| &source.blocks.segment_store);
        let find = |need: Need| {
            let stripe = need.stripe?;
            stores().find_map(|it| it.stored_stripe(need)).or_else(|| {
                let pieces = stores().flat_map(|it| it.pieces(need));
                own.code.join(stripe, pieces.map(|(id, piece)| (id, piece.bytes)).collect())
            })
        };
        for need in source.blocks.archived_bytes(height).err()? {
            own.cache.keep_stripe(need.item, Arc::new(find(need)?));
        }
        source.blocks.archived_bytes(height).ok()
    }

    /// Reads every block, and checks that they are one chain that leads to the tip.
    pub(super) fn inventory(&self) -> Result<Inventory, Flaw> {
        let (mut inventory, mut link) = (Inventory::default(), Link::at_genesis(self));
        for segment in self.segments() {
            self.sources.iter().try_for_each(|source| source.mend_table(segment))?;
            let (heights, mut stripes) = (self.heights_of(segment), StripeHashes::default());
            for height in heights.clone().map(Height) {
                let copies = self.copies(height)?;
                link.check(self, height, &copies)?;
                let Some(Found { packed, source, .. }) = self.best(copies) else { continue };
                inventory.blocks.set(height.0, true);
                inventory.unverified.set(height.0, !packed.is_verified);
                inventory.proved.set(height.0, packed.is_verified && self.sources[source].is_own);
                *inventory.bytes.entry(segment).or_default() += packed.bytes.len() as u64;
                stripes.add(&packed.bytes);
            }
            if inventory.blocks.covers(self.layout().heights_of(segment)) {
                let hashes = stripes.finish();
                if let Some(seal) = self.seal(segment).filter(|it| it.signed == Assurance::Receipts)
                    && seal.table.stripes.iter().map(|it| &it.hash).eq(&hashes)
                {
                    inventory.proved.extend([heights.clone()]);
                }
                let (first_height, hash) = (Height(*heights.start()), Hash::of(&encode(&hashes)));
                inventory.segments.push(SegmentHash { first_height, hash });
            }
        }
        Ok(inventory)
    }

    /// The heights of the blocks whose certificate is false in some source.
    pub(super) fn miscertified(&self) -> Result<Ranges, Flaw> {
        let is_false =
            |(source, it): &Logged<'_>| it.as_ref().is_some_and(|it| !source.setup.holds(it));
        let mut heights = Ranges::default();
        for height in 1..=self.last().0 {
            heights.set(height, self.certificates(Height(height))?.iter().any(is_false));
        }
        Ok(heights)
    }

    /// The source that goes furthest.
    pub(super) fn newest(&self) -> &Source {
        self.sources.iter().max_by_key(|it| (it.last(), it.is_own)).expect("there is a source")
    }

    /// Checks that each source ends on the newest one's branch, where no chain of hashes has shown it.
    ///
    /// A node that has fetched its pieces knows no hashes of old blocks, but its seals show the same up to
    /// a segment's end. Such a source is read only that far, and the result says whether there is one.
    /// Only a restore that `is_partial` passes over complete segments in this way.
    pub(super) fn relate(&mut self, inventory: &Inventory, is_partial: bool) -> Result<bool, Flaw> {
        let mut cuts = Vec::new();
        let newest = self.newest();
        let held = newest.blocks.held();
        for (index, source) in
            self.sources.iter().enumerate().filter(|it| !std::ptr::eq(it.1, newest))
        {
            let Some(end) = source.best_certificate().map(|it| it.block) else { continue };
            let (one, other) = (source.name.clone(), newest.name.clone());
            let reached =
                held.clone().without(&(0..=end.height.0).into()).first().unwrap_or(self.last().0);
            match newest.blocks.log().hash(end.height) {
                Some(hash) if hash != end.hash => {
                    return Err(Flaw::Branches { one, other, height: end.height });
                }
                None if !inventory.blocks.covers(end.height.0 + 1..=reached)
                    && !self.leads_to_a_seal(inventory, end.height) =>
                {
                    // The node's own data is never taken back, so all of it must be of the branch.
                    let complete = 0..self.layout().segment_of(end.height.next());
                    let tried = complete.rev().take(if is_partial { usize::MAX } else { 1 });
                    let cut = self.sealed_alike(inventory, tried).filter(|_| !source.is_own);
                    let unrelated = Flaw::Unrelated { one, other };
                    let Some(cut) = cut else { return Err(unrelated) };
                    if end.height.0 - cut.0 >= self.layout().segment_blocks {
                        tracing::warn!("passing over its blocks after {cut}: {unrelated}");
                    }
                    cuts.push((index, cut));
                }
                _ => {}
            }
        }
        cuts.iter().for_each(|&(index, last)| self.sources[index].end_at(last));
        Ok(!cuts.is_empty())
    }

    /// Whether the blocks after `height` lead without a gap to a segment that the newest source has sealed.
    fn leads_to_a_seal(&self, inventory: &Inventory, height: Height) -> bool {
        let is_reached =
            |it: &u64| inventory.blocks.covers(height.0 + 1..=*self.layout().heights_of(*it).end());
        let later = self.layout().segment_of(height.next())..self.segments().end;
        self.sealed_alike(inventory, later.take_while(is_reached)).is_some()
    }

    /// The end of the first of `segments` of which the newest source has a seal, if that is of those very blocks.
    fn sealed_alike(
        &self,
        inventory: &Inventory,
        mut segments: impl Iterator<Item = u64>,
    ) -> Option<Height> {
        let (segment, seal) = segments.find_map(|it| Some((it, self.newest().seal(it)?)))?;
        let (first, last) = self.layout().heights_of(segment).into_inner();
        let stripes = Vec::from_iter(seal.table.stripes.iter().map(|it| it.hash));
        let sealed = SegmentHash { first_height: Height(first), hash: Hash::of(&encode(&stripes)) };
        inventory.segments.contains(&sealed).then_some(Height(last))
    }
}

/// The hash of the block before the one that is being read, and the source that gave it.
struct Link(Option<(BlockHash, usize)>);

impl Link {
    fn at_genesis(merged: &Merged) -> Self {
        Self(Some((merged.sources[0].setup.genesis.hash(), 0)))
    }

    /// Checks that all copies and certificates at `height` are of one block, a child of the last.
    fn check(&mut self, merged: &Merged, height: Height, copies: &[Found]) -> Result<(), Flaw> {
        let clash = |one: usize, other: usize, height| match one == other {
            true => Flaw::Unlinked(height),
            false => {
                let [one, other] = [one, other].map(|it| merged.sources[it].name.clone());
                Flaw::Branches { one, other, height }
            }
        };
        if let Some(((parent, giver), child)) = self.0.zip(copies.first())
            && child.block.block.parent != parent
        {
            return Err(clash(giver, child.source, Height(height.0 - 1)));
        }
        let certified = merged.sources.iter().enumerate().flat_map(|(index, source)| {
            let here = source.certificates.iter().filter(move |it| it.block.height == height);
            here.map(move |it| (it.block.hash, index))
        });
        let mut claims =
            copies.iter().map(|it| (it.block.reference.hash, it.source)).chain(certified);
        self.0 = claims.next();
        match self.0.and_then(|first| Some((first, claims.find(|it| it.0 != first.0)?))) {
            Some((first, other)) => Err(clash(first.1, other.1, height)),
            None => Ok(()),
        }
    }
}
