//! Piecing together a final segment that too few producers hold in full to seal.
//!
//! A producer that finds no seal asks the others for an *outline* of each block that they have: the
//! hashes of its packed bytes, outcome and state root included. It fetches those that they agree on,
//! makes the table itself, and can then sign it.
//!
//! Blocks prove themselves by their hashes, but receipts do not. So the receipts count as verified only
//! if as many producers as make a seal vouch for one outline. Fewer will do once a final quorum has
//! answered, among them all who claim any of the blocks, and nobody disagrees. The segment is then
//! shared all the same, and its receipts are marked as unverified.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_store::packing::unpack;
use marrowgate_store::{LogError, LoggedBlock};
use marrowgate_types::{Height, Peer, ProducerId};

use crate::blocks::{BlockStore, Lookup, Packed};
use crate::build::Draft;
use crate::code::{STRIPE_BYTES, Stripe};
use crate::context::{Context, TaskKind};
use crate::files::{Part, Stage};
use crate::holdings::Holders;
use crate::message::ArchiveMessage;
use crate::segments::Need;
use crate::share::Signer;

/// How long a survey waits for its last answers. Each may have to pack a whole segment.
const SURVEY_MS: u64 = 30_000;

/// What a producer has of one block.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// The hashes of its packed bytes. There are none if it lacks the block.
    stripes: Vec<Stripe>,
    /// Whether it vouches for the receipts.
    is_verified: bool,
}

impl Outline {
    fn of(packed: &Packed) -> Self {
        let stripes = packed.bytes.chunks(STRIPE_BYTES).map(Stripe::uncoded).collect();
        Self { stripes, is_verified: packed.is_verified }
    }
}

/// The outline of each block of a segment.
pub(crate) type Outlines = Vec<Outline>;

/// What this producer has of a final segment. One that is sealed, or that its log is about to give
/// a table, needs no survey.
pub(crate) fn outlines(store: &BlockStore, segment: u64) -> Result<Option<Outlines>, LogError> {
    let segment_store = &store.segment_store;
    // A log that has failed to give a table, perhaps for a read error that has passed, is read again.
    let awaits_table = store.is_logged(segment) && !segment_store.is_wanted(segment, Part::Whole);
    if segment_store.stage(segment).map_or(awaits_table, Stage::is_sealed) {
        return Ok(None);
    }
    let outline =
        |height| Ok(store.packed(Height(height))?.map(|it| Outline::of(&it)).unwrap_or_default());
    segment_store.heights_of(segment).map(outline).collect::<Result<_, _>>().map(Some)
}

/// One segment's question to all, while it waits for their answers.
pub(crate) struct Survey {
    pub(crate) segment: u64,
    awaited: BTreeSet<Peer>,
    until_ms: u64,
    answers: BTreeMap<ProducerId, Outlines>,
}

impl Survey {
    pub(crate) fn begin(context: &mut Context, segment: u64, others: &[Peer]) -> Self {
        context.send(others.to_vec(), ArchiveMessage::Survey(segment));
        let (awaited, until_ms) = (others.iter().copied().collect(), context.uptime_ms + SURVEY_MS);
        Self { segment, awaited, until_ms, answers: BTreeMap::new() }
    }

    pub(crate) fn take(&mut self, from: Peer, segment: u64, outlines: Option<Outlines>) {
        if segment == self.segment && self.awaited.remove(&from) {
            self.answers.extend(from.producer().zip(outlines));
        }
    }

    pub(crate) fn has_ended(&self, context: &mut Context) -> bool {
        self.awaited.is_empty() || context.reached(self.until_ms)
    }

    /// Has the segment patched, if the answers agree on every block.
    pub(crate) fn conclude(self, context: &mut Context, signer: &Signer, holders: &Holders) {
        let (Self { segment, mut answers, .. }, signer) = (self, signer.clone());
        let heights = signer.store.segment_store.heights_of(segment);
        let claimants = holders.0.iter().filter(|(_, it)| it.blocks.overlaps(heights.clone()));
        let have_all_answered =
            claimants.filter_map(|(peer, _)| peer.producer()).all(|id| answers.contains_key(&id));
        let work = move || {
            answers.extend(outlines(&signer.store, segment)?.map(|own| (signer.me, own)));
            let may_be_few = have_all_answered && answers.len() >= signer.final_quorum();
            let patch = Patch::agreed(&signer, segment, &answers, may_be_few);
            let (answers, agree) = (answers.len(), patch.is_some());
            tracing::debug!(segment, answers, have_all_answered, agree, "a survey has ended");
            Ok(patch)
        };
        context.run(TaskKind::Upkeep, work, move |archive, patch| {
            patch.into_iter().for_each(|patch| archive.fills.patch(segment, patch));
        });
    }
}

/// Making a segment's files from blocks that come one by one.
pub(crate) struct Patch {
    segment: u64,
    /// The agreed ones. One is verified if as many producers as make a seal vouch for it.
    outlines: Outlines,
    draft: Option<Draft>,
}

impl Patch {
    /// The blocks that `answers` agree on, if that is all of them. With `may_be_few`, one producer's
    /// copy is enough unless an equally good one differs.
    fn agreed(
        signer: &Signer,
        segment: u64,
        answers: &BTreeMap<ProducerId, Outlines>,
        may_be_few: bool,
    ) -> Option<Self> {
        let segment_store = &signer.store.segment_store;
        let agreed = |index: usize| {
            let given = answers.values().filter_map(|it| it.get(index));
            let mut given: Vec<_> = given.filter(|it| !it.stripes.is_empty()).collect();
            if given.iter().any(|it| it.is_verified) {
                given.retain(|it| it.is_verified);
            }
            let backers = |outline| given.iter().filter(|&it| it == outline).count();
            given
                .iter()
                .find(|&it| backers(it) >= segment_store.seal_quorum())
                .map(|&it| it.clone())
                .or_else(|| {
                    let only =
                        given.first().filter(|&it| may_be_few && backers(it) == given.len())?;
                    Some(Outline { stripes: only.stripes.clone(), is_verified: false })
                })
        };
        let outlines =
            (0..segment_store.segment_blocks as usize).map(agreed).collect::<Option<_>>()?;
        Some(Self { segment, outlines, draft: None })
    }

    /// Writes the next block if it is at hand, and says what is needed next. `None` is the end.
    pub(crate) fn step(&mut self, store: &BlockStore) -> Result<Option<Vec<Need>>, LogError> {
        let segment_store = &store.segment_store;
        if self.draft.is_none() {
            match self.is_anchored(store)? {
                Lookup::Found(true) => {
                    self.draft = Some(Draft::begin(segment_store, self.segment, true)?)
                }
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
        let added = found.map(|(it, packed)| draft.add(segment_store, &it.block, &packed));
        if added.transpose()? != Some(true) {
            return draft.discard(segment_store).map(|()| None);
        }
        if draft.blocks() == self.outlines.len() {
            return draft.finish(segment_store).map(|()| None);
        }
        self.draft = Some(draft);
        Ok(Some(Vec::new()))
    }

    pub(crate) fn abandon(self, store: &BlockStore) -> Result<(), LogError> {
        self.draft.map_or(Ok(()), |draft| draft.discard(&store.segment_store))
    }

    /// Whether the last block is the one that this node's chain goes on from.
    fn is_anchored(&self, store: &BlockStore) -> Result<Lookup<bool>, LogError> {
        let height = Height(*store.segment_store.heights_of(self.segment).end());
        let ours = match store.hash(height)? {
            Lookup::Found(hash) => hash,
            Lookup::Elsewhere(needs) => return Ok(Lookup::Elsewhere(needs)),
        };
        Ok(self
            .block(store, self.outlines.len() - 1)?
            .map(|last| last.is_some_and(|(last, _)| last.reference.hash == ours)))
    }

    /// The segment's block number `index` and its bytes, unless they make no block.
    fn block(
        &self,
        store: &BlockStore,
        index: usize,
    ) -> Result<Lookup<Option<Unpacked>>, LogError> {
        let (segment_store, outline) = (&store.segment_store, &self.outlines[index]);
        let height = Height(segment_store.heights_of(self.segment).start() + index as u64);
        let need = |(part, &stripe)| Need::loose(self.segment, index as u32, part, stripe);
        let own = store.packed(height)?.filter(|own| Outline::of(own).stripes == outline.stripes);
        let mut packed = match own {
            Some(own) => own,
            None => match segment_store.gather((0..).zip(&outline.stripes).map(need)) {
                Lookup::Found(bytes) => Packed { bytes, is_verified: false },
                Lookup::Elsewhere(needs) => return Ok(Lookup::Elsewhere(needs)),
            },
        };
        packed.is_verified |= outline.is_verified;
        let is_agreed = Outline::of(&packed).stripes == outline.stripes;
        let block = is_agreed.then(|| unpack(segment_store.chain, &packed.bytes).ok()).flatten();
        Ok(Lookup::Found(block.map(|block| (block, packed))))
    }
}

type Unpacked = (LoggedBlock, Packed);
