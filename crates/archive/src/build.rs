//! Writing a segment's files: from the log, or from stripes that are here or have been fetched.

use marrowgate_store::packing::{packed_len, unpack};
use marrowgate_store::{LogError, intact};
use marrowgate_types::{Block, BlockHash, Height, Rules, encode};

use crate::blocks::{BlockStore, Packed};
use crate::code::{STRIPE_BYTES, Seal, Stripe, Table};
use crate::fetch::MOST_STRIPES;
use crate::files::{Part, Partial, Stage, scan_whole};
use crate::segments::{Need, SegmentStore};

/// How many stripes ahead a fill asks for, and how many it writes in one job.
const FILL_STRIPES: u32 = MOST_STRIPES as u32;

/// Some files of one segment, written a stripe at a time.
struct Output {
    segment: u64,
    files: Vec<(Part, Partial)>,
}

impl Output {
    fn begin(
        segment_store: &SegmentStore,
        segment: u64,
        parts: Vec<Part>,
    ) -> Result<Self, LogError> {
        let begin = |part| Ok((part, Partial::begin(segment_store, segment, part)?));
        Ok(Self { segment, files: parts.into_iter().map(begin).collect::<Result<_, LogError>>()? })
    }

    fn append(&mut self, segment_store: &SegmentStore, bytes: &[u8]) -> Result<Stripe, LogError> {
        let wanted: Vec<_> = self.files.iter().filter_map(|(part, _)| part.piece()).collect();
        let (stripe, pieces) = segment_store.code.cut(bytes, &wanted);
        let mut pieces = pieces.iter().map(encode);
        for (part, file) in &mut self.files {
            match part {
                Part::Whole => file.append(bytes)?,
                _ => file.append(&pieces.next().expect("one was cut for each file"))?,
            }
        }
        Ok(stripe)
    }

    fn finish(self, segment_store: &SegmentStore) -> Result<(), LogError> {
        self.files.into_iter().try_for_each(|(part, file)| {
            file.finish(&*segment_store.disk).map(|()| segment_store.add(self.segment, part))
        })
    }

    fn discard(self, segment_store: &SegmentStore) -> Result<(), LogError> {
        self.files.into_iter().try_for_each(|(_, file)| file.discard(&*segment_store.disk))
    }
}

/// A segment's table and the files that it lacks, while its blocks are added.
pub(crate) struct Draft {
    output: Output,
    table: Table,
    /// Less than a stripe.
    unwritten: Vec<u8>,
    last: Option<BlockHash>,
    /// Whether this node vouches for every receipt so far.
    is_verified: bool,
}

impl Draft {
    /// With `whole`, it writes that as well, whether or not this node keeps it.
    pub(crate) fn begin(
        segment_store: &SegmentStore,
        segment: u64,
        whole: bool,
    ) -> Result<Self, LogError> {
        let mut parts = segment_store.lacking(segment);
        if whole && !parts.contains(&Part::Whole) {
            parts.push(Part::Whole);
        }
        let table = Table { segment, ends: Vec::new(), stripes: Vec::new() };
        let output = Output::begin(segment_store, segment, parts)?;
        Ok(Self { output, table, unwritten: Vec::new(), last: None, is_verified: true })
    }

    /// How many blocks have been added.
    pub(crate) fn blocks(&self) -> usize {
        self.table.ends.len()
    }

    /// Adds a block, and says whether it is a child of the one before.
    pub(crate) fn add(
        &mut self,
        segment_store: &SegmentStore,
        block: &Block,
        packed: &Packed,
    ) -> Result<bool, LogError> {
        self.extend(segment_store, &packed.bytes)?;
        self.is_verified &= packed.is_verified;
        Ok(self.end_block(block))
    }

    /// Adds some of a block's bytes.
    fn extend(&mut self, segment_store: &SegmentStore, mut bytes: &[u8]) -> Result<(), LogError> {
        while let Some(rest) = bytes.split_off(..STRIPE_BYTES - self.unwritten.len()) {
            self.unwritten.extend_from_slice(rest);
            self.table.stripes.push(self.output.append(segment_store, &self.unwritten)?);
            self.unwritten.clear();
        }
        self.unwritten.extend_from_slice(bytes);
        Ok(())
    }

    /// Notes that those were the last of `block`, and says whether it is a child of the one before.
    fn end_block(&mut self, block: &Block) -> bool {
        self.table
            .ends
            .push((self.table.stripes.len() * STRIPE_BYTES + self.unwritten.len()) as u64);
        self.last.replace(block.hash()).is_none_or(|hash| hash == block.parent)
    }

    /// Adds the log's blocks up to `last`, and ends the segment if that is all of it. Otherwise it
    /// gives itself back, unless the log lacks a block.
    pub(crate) fn grow(
        mut self,
        store: &BlockStore,
        last: Height,
    ) -> Result<Option<Self>, LogError> {
        let (segment_store, segment) = (&store.segment_store, self.table.segment);
        for height in segment_store.heights_of(segment).skip(self.blocks()).map(Height) {
            if height > last {
                return Ok(Some(self));
            }
            let read = store.log.packed(height, |bytes| self.extend(segment_store, bytes));
            let read = match read {
                // No other producer can give a better copy.
                Err(LogError::Unverified(_)) if segment_store.is_alone() => {
                    let block = intact(store.log.any_block(height))?.flatten();
                    block.iter().try_for_each(|it| self.extend(segment_store, &store.pack(it)))?;
                    self.is_verified = false;
                    block.map(|it| Some(it.block))
                }
                Err(LogError::Unverified(_)) => {
                    segment_store.note_unverified(segment);
                    None
                }
                read => intact(read)?,
            };
            if read.is_none() {
                segment_store.want(segment, Part::Whole);
            }
            if read.flatten().is_none_or(|block| !self.end_block(&block)) {
                return self.discard(segment_store).map(|()| None);
            }
        }
        self.finish(segment_store)?;
        store.trim_log().map(|()| None)
    }

    /// Adds all the blocks of the segment's whole, and ends the segment if they are sound.
    fn finish_from_whole(mut self, segment_store: &SegmentStore) -> Result<(), LogError> {
        let (segment, mut unread) = (self.table.segment, Vec::new());
        let (mut heights, mut is_sound) = (segment_store.heights_of(segment), Ok(true));
        intact(scan_whole(&*segment_store.disk, segment, |stripe| {
            unread.extend_from_slice(stripe);
            while let (Ok(true), Some(len)) = (&is_sound, packed_len(&unread)) {
                let packed: Vec<_> = unread.drain(..len).collect();
                let block = unpack(segment_store.chain, &packed).ok().map(|it| it.block);
                let block = block.filter(|it| heights.next() == Some(it.height.0));
                // The lost table may have said that receipts of disk format 1 are unverified.
                self.is_verified &= block.as_ref().is_none_or(|it| it.rules > Rules::FIRST);
                is_sound = self
                    .extend(segment_store, &packed)
                    .map(|()| block.is_some_and(|it| self.end_block(&it)));
            }
        }))?;
        if is_sound? && heights.is_empty() {
            self.finish(segment_store)
        } else {
            self.discard(segment_store)
        }
    }

    /// Keeps the files, unless a seal says otherwise of the segment.
    pub(crate) fn finish(self, segment_store: &SegmentStore) -> Result<(), LogError> {
        let Self { mut output, mut table, unwritten, is_verified, .. } = self;
        if !unwritten.is_empty() {
            table.stripes.push(output.append(segment_store, &unwritten)?);
        }
        let (seal, stage) = match segment_store.own_seal(table.segment) {
            // A whole is made again only after some loss, so it stays until the pieces are counted anew.
            Some((seal, stage)) if seal.table == table => {
                let is_verified_here = seal.is_verified_here || is_verified;
                (Seal { is_verified_here, ..seal }, stage.min(Stage::Sealed))
            }
            // Receipts that have been computed again take the place of unverified ones.
            Some((seal, stage)) if is_verified && !seal.is_verified() => {
                let pieces = segment_store
                    .parts(table.segment)
                    .into_iter()
                    .filter(|it| it.piece().is_some());
                [Part::Seal(stage)]
                    .into_iter()
                    .chain(pieces)
                    .try_for_each(|it| segment_store.remove(table.segment, it))?;
                segment_store.cache.clear();
                (Seal::unsigned(table, true), Stage::Tabled)
            }
            _ if segment_store.sound_stage(table.segment) < Some(Stage::Sealed) => {
                (Seal::unsigned(table, is_verified), Stage::Tabled)
            }
            _ => return output.discard(segment_store),
        };
        output.finish(segment_store)?;
        segment_store.save_seal(&seal, stage)
    }

    pub(crate) fn discard(self, segment_store: &SegmentStore) -> Result<(), LogError> {
        self.output.discard(segment_store)
    }
}

/// Makes a segment's table again from its whole, if the one is lost and the other is here.
pub(crate) fn table_from_whole(segment_store: &SegmentStore, segment: u64) -> Result<(), LogError> {
    if segment_store.holds(segment, Part::Whole) && segment_store.sound_stage(segment).is_none() {
        Draft::begin(segment_store, segment, false)?.finish_from_whole(segment_store)?;
    }
    Ok(())
}

/// Getting what this node lacks of a segment without the log.
pub(crate) struct Fill {
    segment: u64,
    begun: Option<(Seal, Stage, Output)>,
    written: u32,
}

impl Fill {
    pub(crate) fn new(segment: u64) -> Self {
        Self { segment, begun: None, written: 0 }
    }

    /// Writes what is at hand, and says what it needs next. `None` is the end.
    pub(crate) fn step(
        &mut self,
        segment_store: &SegmentStore,
    ) -> Result<Option<Vec<Need>>, LogError> {
        let segment = self.segment;
        let (seal, stage, mut output) = match self.begun.take() {
            Some(begun) => begun,
            None => {
                let fetched =
                    || Some((Seal::clone(&*segment_store.cache.seal(segment)?), Stage::Sealed));
                let own = segment_store.own_seal(segment);
                let own = own.filter(|it| it.1 > Stage::Tabled || segment_store.is_producer());
                let Some((seal, stage)) = own.or_else(fetched) else {
                    return Ok(Some(vec![Need::seal(segment)]));
                };
                (
                    seal,
                    stage,
                    Output::begin(segment_store, segment, segment_store.lacking(segment))?,
                )
            }
        };
        for _ in 0..FILL_STRIPES {
            let Some(need) = Need::stripe(&seal, self.written).filter(|_| !output.files.is_empty())
            else {
                output.finish(segment_store)?;
                if segment_store.sound_stage(segment) != Some(stage) {
                    segment_store.save_seal(&seal, stage)?;
                }
                return Ok(None);
            };
            let Some(bytes) = segment_store.stripe(need) else {
                // Of a damaged whole, only the stripes that fail are fetched.
                let ahead = if segment_store.parts(segment).contains(&Part::Whole) {
                    1
                } else {
                    FILL_STRIPES
                };
                let needs =
                    (self.written..self.written + ahead).map_while(|it| Need::stripe(&seal, it));
                let needs = needs.collect();
                self.begun = Some((seal, stage, output));
                return Ok(Some(needs));
            };
            output.append(segment_store, &bytes)?;
            self.written += 1;
        }
        self.begun = Some((seal, stage, output));
        Ok(Some(Vec::new()))
    }

    pub(crate) fn abandon(self, segment_store: &SegmentStore) -> Result<(), LogError> {
        self.begun.map_or(Ok(()), |(_, _, output)| output.discard(segment_store))
    }
}

/// Reads all that is held of a segment, so that damage is met, and gives its size.
pub(crate) fn scrub(segment_store: &SegmentStore, segment: u64) -> u64 {
    let Some((seal, _)) = segment_store.own_seal(segment) else { return 0 };
    let size = |need| {
        let pieces = segment_store.pieces(need).into_values().map(|piece| piece.bytes);
        pieces.chain(segment_store.stored_stripe(need)).map(|bytes| bytes.len() as u64).sum::<u64>()
    };
    (0..).map_while(|index| Need::stripe(&seal, index)).map(size).sum()
}
