//! Piecing together a final segment that too few producers hold in full to seal.
//!
//! A producer that finds no seal asks the others for an *outline* of each block that they have: the
//! hashes of its packed bytes, outcome and state root included. It fetches those that they agree on,
//! makes the table itself, and can then sign it.
//!
//! They agree on a block if as many as make a seal give one outline. They also agree if a final
//! quorum has answered and all who have the block give the same. A final quorum ran that block, so
//! the two have an honest producer in common unless lies and lost disks are more than finality
//! survives. Disk format 1 let honest producers delete blocks, so its segments need the first rule,
//! except at a producer that began on an empty disk with its operator's word for the others'.
//! What too few have is also left to [salvage](super::salvage).

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_store::packing::unpack;
use marrowgate_types::{Height, ProducerId, Rules};

use super::build::Draft;
use super::code::{STRIPE_BYTES, Stripe};
use super::files::{Part, Stage};
use super::share::Judge;
use super::shelf::Need;
use super::store::{BlockStore, Lookup};
use super::talk::Talk;
use crate::io::Io;
use crate::{JobKind, LogError, LoggedBlock, Message, Peer};

/// How long a survey waits for its last answers. Each may have to pack a whole segment.
const SURVEY_MS: u64 = 30_000;

/// The outline of each block of a segment, which is empty where the block is lacking.
pub(super) type Outlines = Vec<Vec<Stripe>>;

/// What this producer has of a final segment. One that is sealed, or that its log is about to give
/// a table, needs no survey.
pub(super) fn outlines(store: &BlockStore, segment: u64) -> Result<Option<Outlines>, LogError> {
    let shelf = &store.shelf;
    // A log that has failed to give a table, perhaps for a read error that has passed, is read again.
    let awaits_table = store.is_logged(segment) && !shelf.is_wanted(segment, Part::Whole);
    if shelf.stage(segment).map_or(awaits_table, Stage::is_sealed) {
        return Ok(None);
    }
    let outline = |height| {
        let packed = store.packed(Height(height))?.unwrap_or_default();
        Ok(packed.chunks(STRIPE_BYTES).map(Stripe::uncoded).collect())
    };
    shelf.heights_of(segment).map(outline).collect::<Result<_, _>>().map(Some)
}

/// One segment's question to all, while it waits for their answers.
pub(super) struct Survey {
    segment: u64,
    awaited: BTreeSet<Peer>,
    until_ms: u64,
    answers: BTreeMap<ProducerId, Outlines>,
}

impl Survey {
    pub(super) fn begin(io: &mut Io<'_>, segment: u64, others: &[Peer]) -> Self {
        io.send(others.to_vec(), &Message::Archive(Talk::Survey(segment)));
        let (awaited, until_ms) = (others.iter().copied().collect(), io.uptime_ms + SURVEY_MS);
        Self { segment, awaited, until_ms, answers: BTreeMap::new() }
    }

    pub(super) fn take(&mut self, from: Peer, segment: u64, outlines: Option<Outlines>) {
        if segment == self.segment && self.awaited.remove(&from) {
            self.answers.extend(from.producer().zip(outlines));
        }
    }

    pub(super) fn has_ended(&self, io: &mut Io<'_>) -> bool {
        self.awaited.is_empty() || io.reached(self.until_ms)
    }

    /// Has the segment patched, if the answers agree on every block. It is forgone if all have answered,
    /// and disk format 1 has left too few copies of some block.
    pub(super) fn conclude(self, io: &mut Io<'_>, judge: &Judge) {
        let (Self { segment, mut answers, .. }, judge) = (self, judge.clone());
        let work = move || {
            answers.extend(outlines(&judge.store, segment)?.map(|own| (judge.me, own)));
            let patch = Patch::agreed(&judge, segment, &answers);
            let (seats, is_short) =
                (judge.store.shelf.code.pieces, patch.as_ref().is_none_or(|patch| patch.is_thin));
            let has_too_few = is_short && answers.len() == seats;
            let is_forgone = has_too_few.then(|| began_in_format_1(&judge.store, segment));
            Ok((patch, is_short && answers.len() > seats / 2, is_forgone.transpose()?))
        };
        super::run(io, JobKind::Archive, work, move |archive, (patch, is_short, is_forgone)| {
            if is_short {
                archive.salvage.extend(segment + 1);
            }
            patch.into_iter().for_each(|patch| archive.upkeep.patch(segment, patch));
            match is_forgone {
                Some(Lookup::Found(true)) => archive.upkeep.forgone.note(segment),
                // The next survey finds it here.
                Some(Lookup::Elsewhere(needs)) => archive.recall(needs, archive.now_ms),
                Some(Lookup::Found(false)) | None => {}
            }
        });
    }
}

/// Whether the first block that this node has in `segment`, or else the next, has the first rules.
fn began_in_format_1(store: &BlockStore, segment: u64) -> Result<Lookup<bool>, LogError> {
    let heights = store.shelf.heights_of(segment);
    let next = Height(heights.end() + 1);
    let height = heights.map(Height).find(|&height| store.holds(height)).unwrap_or(next);
    Ok(store.summary(height)?.map(|it| it.block.rules == Rules::FIRST))
}

/// Making a segment's files from blocks that come one by one.
pub(super) struct Patch {
    segment: u64,
    outlines: Outlines,
    /// Whether fewer than make a seal stand behind some block, and the operator does not either.
    is_thin: bool,
    draft: Option<Draft>,
}

impl Patch {
    fn agreed(
        judge: &Judge,
        segment: u64,
        answers: &BTreeMap<ProducerId, Outlines>,
    ) -> Option<Self> {
        let (shelf, mut is_thin) = (&judge.store.shelf, false);
        let agreed = |index: usize| {
            let given =
                || answers.values().filter_map(|it| it.get(index).filter(|it| !it.is_empty()));
            let backers = |outline| given().filter(|&it| it == outline).count();
            given().find(|&it| backers(it) >= shelf.code.vouchers).cloned().or_else(|| {
                is_thin = !judge.store.trusts_copies;
                let is_undisputed = |&it: &_| backers(it) == given().count();
                given()
                    .next()
                    .filter(is_undisputed)
                    .filter(|_| answers.len() >= judge.final_quorum)
                    .cloned()
            })
        };
        let outlines = (0..shelf.segment_blocks as usize).map(agreed).collect::<Option<_>>()?;
        Some(Self { segment, outlines, is_thin, draft: None })
    }

    /// Writes the next block if it is at hand, and says what is needed next. `None` is the end.
    pub(super) fn step(&mut self, store: &BlockStore) -> Result<Option<Vec<Need>>, LogError> {
        let shelf = &store.shelf;
        if self.draft.is_none() {
            match self.is_anchored(store)? {
                Lookup::Found(true) => self.draft = Some(Draft::begin(shelf, self.segment, true)?),
                Lookup::Found(false) => return Ok(None),
                Lookup::Elsewhere(needs) => return Ok(Some(needs).filter(|it| !it.is_empty())),
            }
        }
        let next = self.draft.as_ref().map_or(0, Draft::blocks);
        let found = match self.block(store, next)? {
            Lookup::Found(found) => found,
            Lookup::Elsewhere(needs) => return Ok(Some(needs)),
        };
        let mut draft = self.draft.take().expect("it was begun above");
        found.iter().try_for_each(|(_, packed)| draft.extend(shelf, packed))?;
        if found.is_none_or(|(block, _)| !draft.end_block(&block.block)) {
            return draft.discard(shelf).map(|()| None);
        }
        if draft.blocks() == self.outlines.len() {
            return draft.finish(shelf).map(|()| None);
        }
        self.draft = Some(draft);
        Ok(Some(Vec::new()))
    }

    pub(super) fn abandon(self, store: &BlockStore) -> Result<(), LogError> {
        self.draft.map_or(Ok(()), |draft| draft.discard(&store.shelf))
    }

    /// Whether the last block is the one that this node's chain goes on from, and may be taken.
    fn is_anchored(&self, store: &BlockStore) -> Result<Lookup<bool>, LogError> {
        let height = Height(*store.shelf.heights_of(self.segment).end());
        let ours = match store.hash(height)? {
            Lookup::Found(hash) => hash,
            Lookup::Elsewhere(needs) => return Ok(Lookup::Elsewhere(needs)),
        };
        Ok(self.block(store, self.outlines.len() - 1)?.map(|last| {
            last.is_some_and(|(last, _)| {
                last.reference.hash == ours && (last.block.rules > Rules::FIRST || !self.is_thin)
            })
        }))
    }

    /// The segment's block number `index` and its bytes, unless they make no block.
    fn block(
        &self,
        store: &BlockStore,
        index: usize,
    ) -> Result<Lookup<Option<Unpacked>>, LogError> {
        let (shelf, outline) = (&store.shelf, &self.outlines[index]);
        let height = Height(shelf.heights_of(self.segment).start() + index as u64);
        let need = |(part, &stripe)| Need::loose(self.segment, index as u32, part, stripe);
        let needs: Vec<_> = (0..).zip(outline).map(need).collect();
        let packed = match store.packed(height)? {
            Some(own) => own,
            None => match shelf.gather(needs.iter().copied()) {
                Lookup::Found(fetched) => fetched,
                Lookup::Elsewhere(needs) => return Ok(Lookup::Elsewhere(needs)),
            },
        };
        let is_agreed =
            packed.chunks(STRIPE_BYTES).map(Stripe::uncoded).eq(outline.iter().copied());
        let block = is_agreed.then(|| unpack(shelf.chain, &packed).ok()).flatten();
        Ok(Lookup::Found(block.map(|block| (block, packed))))
    }
}

type Unpacked = (LoggedBlock, Vec<u8>);
