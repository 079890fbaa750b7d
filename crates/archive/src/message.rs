//! What nodes say to each other about old blocks, and how each question is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_store::LogError;
use marrowgate_types::{Claim, Committees, Hash, Height, Peer, ProducerId, SecretKey, Signature};

use crate::blocks::BlockStore;
use crate::code::{self, Assurance, Piece, STRIPE_BYTES, Seal};
use crate::segments::{Item, Need, SegmentStore};
use crate::survey::Outline;

/// The most pieces in one answer. A piece is half a stripe at most, so they make 2 MiB at most.
const MAX_PIECES: usize = 16;

/// A message about the archive.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each case names its fields")]
pub enum ArchiveMessage {
    /// Between producers: what do you hold of this segment?
    Poll(u64),
    /// The answer, unless the sender has no table of the segment.
    Holding(u64, Option<Holding>),
    /// Between producers: which blocks do you have of this segment, which has no seal?
    Survey(u64),
    /// The hashes of each block's stripes, unless the sender cannot say yet or has a seal.
    Outlines(u64, Option<Vec<Outline>>),
    /// Asks for a seal or a stripe. A producer gets pieces unless it asks for the `whole`. A follower
    /// gets what its upstream holds or can fetch, and sooner if a client is waiting.
    Ask { item: Item, whole: bool, urgent: bool },
    /// What was asked for, or why not.
    Answer(Item, Supply),
}

/// A producer's word on one segment.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub(crate) digest: Hash,
    pub(crate) assurance: Assurance,
    pub(crate) signature: Signature,
    /// The pieces that are durable on its disk.
    pub pieces: BTreeSet<ProducerId>,
}

/// The answer to [`ArchiveMessage::Ask`].
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Supply {
    /// The sender does not have it, or is busy. An upstream is fetching it meanwhile.
    Nothing,
    /// A seal with enough signatures.
    Seal(Arc<Seal>),
    /// A stripe.
    Whole(Arc<Vec<u8>>),
    /// The sound pieces of a stripe that the sender has, which may be none.
    Pieces(BTreeMap<ProducerId, Piece>),
}

impl ArchiveMessage {
    /// Checks everything but the signatures and the hashes, and returns the signatures. `None` is for a
    /// message that no honest node sends, if it knows the same `committees`. A seal counts only from
    /// the `first_sealers` of its segment on, so that keys which have retired seal nothing new.
    pub fn claims(
        &self,
        committees: &Committees,
        first_sealers: impl FnOnce(u64) -> usize,
        from: Peer,
        is_producer: bool,
    ) -> Option<Vec<Claim>> {
        let colleague = from.producer().filter(|_| is_producer);
        match self {
            Self::Poll(_)
            | Self::Holding(_, None)
            | Self::Survey(_)
            | Self::Outlines(..)
            | Self::Ask { item: Item { block: Some(_), .. }, .. } => colleague.map(|_| Vec::new()),
            Self::Holding(_, Some(Holding { digest, assurance, signature, .. })) => colleague
                .and_then(|signer| {
                    code::claim(committees.latest(), (*digest, *assurance), (signer, *signature))
                })
                .map(|claim| vec![claim]),
            Self::Answer(item, Supply::Seal(seal)) => seal
                .claims(committees.all().get(first_sealers(seal.table.segment)..)?)
                .filter(|_| Need::seal(seal.table.segment).item == *item),
            Self::Ask { .. } | Self::Answer(..) => Some(Vec::new()),
        }
    }

    /// The segment that it is about.
    pub(crate) fn segment(&self) -> u64 {
        match self {
            Self::Poll(segment)
            | Self::Holding(segment, _)
            | Self::Survey(segment)
            | Self::Outlines(segment, _) => *segment,
            Self::Ask { item, .. } | Self::Answer(item, _) => item.segment,
        }
    }
}

/// This producer's word on a segment. Without a `key` it is unsigned, as only a simulator allows.
pub(crate) fn holding(
    segment_store: &SegmentStore,
    key: Option<&SecretKey>,
    segment: u64,
) -> Option<Holding> {
    let (seal, _) = segment_store.own_seal(segment)?;
    let (digest, assurance) = (seal.table.digest(), seal.assurance());
    let signature = key.map_or(Signature::ZERO, |key| {
        key.sign(&code::statement(segment_store.chain, digest, assurance))
    });
    Some(Holding { digest, assurance, signature, pieces: segment_store.sound_pieces(segment) })
}

/// A stripe of one block. Its other stripes are kept for the questions that follow, unless this
/// node's copy is unverified and a better one may come.
pub(crate) fn supply_loose(store: &BlockStore, item: Item) -> Result<Supply, LogError> {
    let segment_store = &store.segment_store;
    if let Some(stripe) = segment_store.cache.stripe(item) {
        return Ok(Supply::Whole(stripe));
    }
    let height =
        item.block.and_then(|index| segment_store.heights_of(item.segment).nth(index as usize));
    let Some(packed) = height.map(|it| store.packed(Height(it))).transpose()?.flatten() else {
        return Ok(Supply::Nothing);
    };
    let stripes: Vec<_> =
        packed.bytes.chunks(STRIPE_BYTES).map(|it| Arc::new(it.to_vec())).collect();
    if packed.is_verified {
        segment_store.cache.make_room_for_block(stripes.len());
        for (index, bytes) in (0..).zip(&stripes) {
            segment_store.cache.keep_stripe(Item { stripe: Some(index), ..item }, bytes.clone());
        }
    }
    let asked = item.stripe.and_then(|index| stripes.get(index as usize));
    Ok(asked.cloned().map_or(Supply::Nothing, Supply::Whole))
}

/// What this node can supply of `item`, or else what it would have to fetch first.
pub(crate) fn supply(
    segment_store: &SegmentStore,
    item: Item,
    whole: bool,
    pieces: bool,
) -> Result<Supply, Need> {
    let Some(index) = item.stripe else {
        return segment_store
            .signed_seal(item.segment)
            .map(Supply::Seal)
            .ok_or(Need::seal(item.segment));
    };
    let Some(need) = Need::stripe(&*segment_store.seal(item.segment)?, index) else {
        return Ok(Supply::Nothing);
    };
    let as_whole = || segment_store.stripe(need).map(Supply::Whole);
    let as_pieces = || {
        let held = pieces.then(|| segment_store.pieces(need))?.into_iter();
        let held: BTreeMap<_, _> = held.take(MAX_PIECES).collect();
        (!held.is_empty()).then_some(Supply::Pieces(held))
    };
    if whole { as_whole().or_else(as_pieces) } else { as_pieces().or_else(as_whole) }.ok_or(need)
}
