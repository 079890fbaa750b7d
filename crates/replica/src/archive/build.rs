//! Writing a segment's files: from the log, or from stripes that are here or have been fetched.

use marrowgate_store::intact;
use marrowgate_store::packing::{packed_len, unpack};
use marrowgate_types::{Block, BlockHash, Height, Rules, encode};

use super::code::{STRIPE_BYTES, Seal, Stripe, Table};
use super::files::{Part, Partial, Stage, scan_whole};
use super::gather::MOST_STRIPES;
use super::shelf::{Need, Shelf};
use super::store::BlockStore;
use crate::LogError;

/// How many stripes ahead a fill asks for, and how many it writes in one job.
const FILL_STRIPES: u32 = MOST_STRIPES as u32;

/// Some files of one segment, written a stripe at a time.
struct Output {
    segment: u64,
    files: Vec<(Part, Partial)>,
}

impl Output {
    fn begin(shelf: &Shelf, segment: u64, parts: Vec<Part>) -> Result<Self, LogError> {
        let begin = |part| Ok((part, Partial::begin(shelf, segment, part)?));
        Ok(Self { segment, files: parts.into_iter().map(begin).collect::<Result<_, LogError>>()? })
    }

    fn append(&mut self, shelf: &Shelf, bytes: &[u8]) -> Result<Stripe, LogError> {
        let wanted: Vec<_> = self.files.iter().filter_map(|(part, _)| part.piece()).collect();
        let (stripe, pieces) = shelf.code.cut(bytes, &wanted);
        let mut pieces = pieces.iter().map(encode);
        for (part, file) in &mut self.files {
            match part {
                Part::Whole => file.append(bytes)?,
                _ => file.append(&pieces.next().expect("one was cut for each file"))?,
            }
        }
        Ok(stripe)
    }

    fn finish(self, shelf: &Shelf) -> Result<(), LogError> {
        self.files.into_iter().try_for_each(|(part, file)| {
            file.finish(&*shelf.disk).map(|()| shelf.add(self.segment, part))
        })
    }

    fn discard(self, shelf: &Shelf) -> Result<(), LogError> {
        self.files.into_iter().try_for_each(|(_, file)| file.discard(&*shelf.disk))
    }
}

/// A segment's table and the files that it lacks, while its blocks are added.
pub(super) struct Draft {
    output: Output,
    table: Table,
    /// Less than a stripe.
    unwritten: Vec<u8>,
    last: Option<BlockHash>,
    /// Whether this node vouches for every receipt so far.
    pub(super) is_verified: bool,
}

impl Draft {
    /// With `whole`, it writes that as well, whether or not this node keeps it.
    pub(super) fn begin(shelf: &Shelf, segment: u64, whole: bool) -> Result<Self, LogError> {
        let mut parts = shelf.lacking(segment);
        if whole && !parts.contains(&Part::Whole) {
            parts.push(Part::Whole);
        }
        let table = Table { segment, ends: Vec::new(), stripes: Vec::new() };
        let output = Output::begin(shelf, segment, parts)?;
        Ok(Self { output, table, unwritten: Vec::new(), last: None, is_verified: true })
    }

    /// How many blocks have been added.
    pub(super) fn blocks(&self) -> usize {
        self.table.ends.len()
    }

    /// Adds some of a block's bytes.
    pub(super) fn extend(&mut self, shelf: &Shelf, mut bytes: &[u8]) -> Result<(), LogError> {
        while let Some(rest) = bytes.split_off(..STRIPE_BYTES - self.unwritten.len()) {
            self.unwritten.extend_from_slice(rest);
            self.table.stripes.push(self.output.append(shelf, &self.unwritten)?);
            self.unwritten.clear();
        }
        self.unwritten.extend_from_slice(bytes);
        Ok(())
    }

    /// Notes that those were the last of `block`, and says whether it is a child of the one before.
    pub(super) fn end_block(&mut self, block: &Block) -> bool {
        self.table
            .ends
            .push((self.table.stripes.len() * STRIPE_BYTES + self.unwritten.len()) as u64);
        self.last.replace(block.hash()).is_none_or(|hash| hash == block.parent)
    }

    /// Adds the log's blocks up to `last`, and ends the segment if that is all of it. Otherwise it
    /// gives itself back, unless the log lacks a block.
    pub(super) fn grow(
        mut self,
        store: &BlockStore,
        last: Height,
    ) -> Result<Option<Self>, LogError> {
        let (shelf, segment) = (&store.shelf, self.table.segment);
        for height in shelf.heights_of(segment).skip(self.blocks()).map(Height) {
            if height > last {
                return Ok(Some(self));
            }
            let read = store.log.packed(height, |bytes| self.extend(shelf, bytes));
            let read = match read {
                Err(LogError::Unverified(_)) => {
                    shelf.note_unverified(segment);
                    None
                }
                read => intact(read)?,
            };
            if read.is_none() {
                shelf.want(segment, Part::Whole);
            }
            if read.flatten().is_none_or(|block| !self.end_block(&block)) {
                return self.discard(shelf).map(|()| None);
            }
        }
        self.finish(shelf)?;
        store.trim_log().map(|()| None)
    }

    /// Adds all the blocks of the segment's whole, and ends the segment if they are sound.
    fn finish_from_whole(mut self, shelf: &Shelf) -> Result<(), LogError> {
        let (segment, mut unread) = (self.table.segment, Vec::new());
        let (mut heights, mut is_sound) = (shelf.heights_of(segment), Ok(true));
        intact(scan_whole(&*shelf.disk, segment, |stripe| {
            unread.extend_from_slice(stripe);
            while let (Ok(true), Some(len)) = (&is_sound, packed_len(&unread)) {
                let packed: Vec<_> = unread.drain(..len).collect();
                let block = unpack(shelf.chain, &packed).ok().map(|it| it.block);
                let block = block.filter(|it| heights.next() == Some(it.height.0));
                // The lost table may have said that receipts of disk format 1 are unverified.
                self.is_verified &= block.as_ref().is_none_or(|it| it.rules > Rules::FIRST);
                is_sound = self
                    .extend(shelf, &packed)
                    .map(|()| block.is_some_and(|it| self.end_block(&it)));
            }
        }))?;
        if is_sound? && heights.is_empty() { self.finish(shelf) } else { self.discard(shelf) }
    }

    /// Keeps the files, unless a seal says otherwise of the segment.
    pub(super) fn finish(self, shelf: &Shelf) -> Result<(), LogError> {
        let Self { mut output, mut table, unwritten, is_verified, .. } = self;
        if !unwritten.is_empty() {
            table.stripes.push(output.append(shelf, &unwritten)?);
        }
        let (seal, stage) = match shelf.own_seal(table.segment) {
            // A whole is made again only after some loss, so it stays until the pieces are counted anew.
            Some((seal, stage)) if seal.table == table => {
                let is_verified_here = seal.is_verified_here || is_verified;
                (Seal { is_verified_here, ..seal }, stage.min(Stage::Sealed))
            }
            _ if shelf.sound_stage(table.segment) < Some(Stage::Sealed) => {
                (Seal::unsigned(table, is_verified), Stage::Tabled)
            }
            _ => return output.discard(shelf),
        };
        output.finish(shelf)?;
        shelf.save_seal(&seal, stage)
    }

    pub(super) fn discard(self, shelf: &Shelf) -> Result<(), LogError> {
        self.output.discard(shelf)
    }
}

/// Makes a segment's table again from its whole, if the one is lost and the other is here.
pub(super) fn table_from_whole(shelf: &Shelf, segment: u64) -> Result<(), LogError> {
    if shelf.holds(segment, Part::Whole) && shelf.sound_stage(segment).is_none() {
        Draft::begin(shelf, segment, false)?.finish_from_whole(shelf)?;
    }
    Ok(())
}

/// Getting what this node lacks of a segment without the log.
pub(super) struct Fill {
    segment: u64,
    begun: Option<(Seal, Stage, Output)>,
    written: u32,
}

impl Fill {
    pub(super) fn new(segment: u64) -> Self {
        Self { segment, begun: None, written: 0 }
    }

    /// Writes what is at hand, and says what it needs next. `None` is the end.
    pub(super) fn step(&mut self, shelf: &Shelf) -> Result<Option<Vec<Need>>, LogError> {
        let segment = self.segment;
        let (seal, stage, mut output) = match self.begun.take() {
            Some(begun) => begun,
            None => {
                let fetched = || Some((Seal::clone(&*shelf.cache.seal(segment)?), Stage::Sealed));
                let own = shelf.own_seal(segment);
                let own = own.filter(|it| it.1 > Stage::Tabled || shelf.me.is_some());
                let Some((seal, stage)) = own.or_else(fetched) else {
                    return Ok(Some(vec![Need::seal(segment)]));
                };
                (seal, stage, Output::begin(shelf, segment, shelf.lacking(segment))?)
            }
        };
        for _ in 0..FILL_STRIPES {
            let Some(need) = Need::stripe(&seal, self.written).filter(|_| !output.files.is_empty())
            else {
                output.finish(shelf)?;
                if shelf.sound_stage(segment) != Some(stage) {
                    shelf.save_seal(&seal, stage)?;
                }
                return Ok(None);
            };
            let Some(bytes) = shelf.stripe(need) else {
                // Of a damaged whole, only the stripes that fail are fetched.
                let ahead =
                    if shelf.parts(segment).contains(&Part::Whole) { 1 } else { FILL_STRIPES };
                let needs =
                    (self.written..self.written + ahead).map_while(|it| Need::stripe(&seal, it));
                let needs = needs.collect();
                self.begun = Some((seal, stage, output));
                return Ok(Some(needs));
            };
            output.append(shelf, &bytes)?;
            self.written += 1;
        }
        self.begun = Some((seal, stage, output));
        Ok(Some(Vec::new()))
    }

    pub(super) fn abandon(self, shelf: &Shelf) -> Result<(), LogError> {
        self.begun.map_or(Ok(()), |(_, _, output)| output.discard(shelf))
    }
}

/// Reads all that is held of a segment, so that damage is met, and gives its size.
pub(super) fn scrub(shelf: &Shelf, segment: u64) -> u64 {
    let Some((seal, _)) = shelf.own_seal(segment) else { return 0 };
    let size = |need| {
        let pieces = shelf.pieces(need).into_values().map(|piece| piece.bytes);
        pieces.chain(shelf.stored_stripe(need)).map(|bytes| bytes.len() as u64).sum::<u64>()
    };
    (0..).map_while(|index| Need::stripe(&seal, index)).map(size).sum()
}
