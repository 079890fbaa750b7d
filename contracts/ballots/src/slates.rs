//! The candidates of elections, and their votes, which are too many for one record.
//!
//! Each name is checked as its chunk is loaded, so a whole slate has no two that look alike.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    CANDIDATES_PER_CHUNK, Digest, MAX_CANDIDATES, MAX_CHOICE_BYTES, Slate, SlateChunk, Tally,
    check_text, proves, skeleton,
};
use treasury_core::layout::{IdKey, key_of};
use treasury_core::page;

/// By the hash of a slate, and the chunk's index.
#[collection]
const CANDIDATES: Map<(Digest, u16), Vec<String>> = Map::new(b'C');
/// How many of a slate's candidates are in.
#[collection]
const LOADED: Map<Digest, u16> = Map::new(b'N');
#[collection]
const LOOKS: Map<(Digest, IdKey), ()> = Map::new(b'F');
/// By a ballot's number and a position: the votes of [`COUNTS_PER_RECORD`] of its candidates.
#[collection]
const COUNTS: Map<(u32, u16), Tally> = Map::new(b'V');
const COUNTS_PER_RECORD: usize = 250;

/// What a choice looks like. Fails the call if it is malformed, or if that look `is_taken`.
pub(crate) fn new_look(choice: &str, is_taken: impl Fn(&IdKey) -> bool) -> IdKey {
    if let Err(why) = check_text(choice, MAX_CHOICE_BYTES) {
        fail!("a choice {why}");
    }
    let look = key_of(skeleton(choice));
    require!(!is_taken(&look), "the choice {choice} is listed twice, or looks like another");
    look
}

pub(crate) fn load(slate: Slate, SlateChunk { index, names, proof }: SlateChunk) {
    let (key, all) = (hash_of(&slate), slate.candidates);
    require!((1..=MAX_CANDIDATES).contains(&all), "a slate has 1 to {MAX_CANDIDATES} candidates");
    let chunks = all.div_ceil(CANDIDATES_PER_CHUNK).into();
    let is_part = proves(&slate.root, chunks, index.into(), hash_of(&names), &proof)
        && names.len() == (all - index * CANDIDATES_PER_CHUNK).min(CANDIDATES_PER_CHUNK).into();
    require!(is_part, "the chunk is not part of this slate");
    if CANDIDATES.contains(&(key, index)) {
        return;
    }
    for name in &names {
        LOOKS.insert(&(key, new_look(name, |look| LOOKS.contains(&(key, *look)))), &());
    }
    LOADED.insert(&key, &(LOADED.get(&key).unwrap_or(0) + names.len() as u16));
    CANDIDATES.insert(&(key, index), &names);
}

pub(crate) fn is_whole(slate: Slate) -> bool {
    LOADED.get(&hash_of(&slate)) == Some(slate.candidates)
}

pub(crate) fn names(slate: Slate, skip: u32) -> Vec<String> {
    let chunks = is_whole(slate).then(|| CANDIDATES.iter_under(&hash_of(&slate)));
    page(chunks.into_iter().flatten().flat_map(|(_, names)| names).skip(skip as usize))
}

pub(crate) fn save_counts(ballot: u32, Tally { shares, voters }: &Tally) {
    let records = shares.chunks(COUNTS_PER_RECORD).zip(voters.chunks(COUNTS_PER_RECORD));
    for (position, (shares, voters)) in (0..).zip(records) {
        COUNTS.insert(&(ballot, position), &Tally { shares: shares.into(), voters: voters.into() });
    }
}

/// Adds the votes of a ballot's slate, if it has one, to its `tally`.
pub(crate) fn with_counts(ballot: u32, mut tally: Tally) -> Tally {
    for (_, Tally { shares, voters }) in COUNTS.iter_under(&ballot) {
        tally.shares.extend(shares);
        tally.voters.extend(voters);
    }
    tally
}
