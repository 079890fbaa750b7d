//! Secret votes: checking each as it is cast, adding them in one tally, and checking its decryption.
//!
//! Which vote of a member stands is decided as in an open ballot, where a secret one looks like an abstention.
//! A ballot's sums are written once, so trustees are never shown two tallies of it.

use marrowgate_ballot::opening::{Arithmetic, Part, shares_hold, totals_hold};
use marrowgate_ballot::vote::MAX_CHOICES;
use marrowgate_ballot::{MAX_TOTAL, ONE, Term, Word, factor_of};
use marrowgate_sdk::prelude::*;
use marrowgate_sdk::{VoteTerms, caller_was_rekeyed, origin, ristretto_sum, vote_check};
use marrowgate_treasury_types::{
    CastVote, Digest, MAX_PAGE, Meeting, Opening, SEALED_PREFIX, SealedTally, SecretBallot,
    vote_context,
};
use treasury_core::layout::Seat;

use crate::meetings;
use crate::votes::Depth;

#[collection]
pub(crate) const SECRETS: Map<String, SecretBallot> = Map::new(b'%');
/// By the ballot's number and the member's address in its roll.
#[collection]
const CAST: Map<(u32, Address), Cast> = Map::new(b'&');
/// The same for the votes that another key's has displaced.
#[collection]
const SET_ASIDE: Map<((u32, Address), Depth), Cast> = Map::new(b'<');
/// The rows for which another key has voted than the one in the roll, or an account whose key the board may have.
#[collection]
const REPLACED: Map<(u32, Address), ()> = Map::new(b',');
/// Those of them for which such an account has voted. A vote that comes back does not clear that.
#[collection]
const REKEYED: Map<(u32, Address), ()> = Map::new(b'^');
#[collection]
pub(crate) const SEALED: Map<String, SealedTally> = Map::new(SEALED_PREFIX);
/// By a ballot's id and a trustee's index.
#[collection]
pub(crate) const SHARES: Map<(String, u8), Vec<Digest>> = Map::new(b')');

/// A vote, and its ciphertexts.
type Cast = (CastVote, Vec<u8>);

/// So many votes fit one sum beside the total so far, by members and by shares.
const VOTES_AT_ONCE: [usize; 2] = [15, 9];

struct Host;

impl Arithmetic for Host {
    fn hash(bytes: &[u8]) -> Word {
        hash(bytes)
    }

    fn sum(terms: &[Term]) -> Option<Word> {
        ristretto_sum(terms)
    }
}

/// What members will seal their votes with. It fails the call unless this ballot can be secret.
pub(crate) fn prepare(opening: &Opening) -> SecretBallot {
    let Opening { rules, secrecy, roll, .. } = opening;
    let (meeting, choices) = (meetings::of(&secrecy.meeting), opening.choices());
    let why = "the trustees have not made their key yet: each must run `trustee join` until it is";
    let confirmed = meeting.confirmation().or_fail(why);
    meetings::require_current(&secrecy.meeting);
    require!(choices <= MAX_CHOICES.into(), "a secret ballot has at most {MAX_CHOICES} choices");
    require!(usize::from(rules.seats) <= choices, "there are more seats than choices");
    if rules.by_shares {
        // A coarser unit would leave only the largest holders' votes in the totals.
        let least = roll.shares.div_ceil(MAX_TOTAL.into()).max(1) as u64;
        require!(secrecy.vote_unit == least, "these shares need a --vote-unit of {least}");
    } else {
        require!(secrecy.vote_unit == 1, "only a vote by shares has a vote unit");
    }
    let context = opening.context(&context().contract, confirmed.transcript);
    SecretBallot { secrecy: secrecy.clone(), key: *confirmed.key, context }
}

/// Checks and keeps the vote of a row of the ballot with this id and number.
pub(crate) fn keep(
    ballot: (&String, u32),
    (seats, choices): (u8, u16),
    row: &Seat,
    mut vote: Vec<u8>,
) {
    let SecretBallot { key, context, secrecy } =
        SECRETS.get(ballot.0).or_fail("this ballot is not secret");
    meetings::require_current(&secrecy.meeting);
    let terms =
        VoteTerms { key, context: vote_context(&context, &row.0), choices: choices as u8, seats };
    require!(vote_check(&terms, &vote), "this is no valid vote of this member in this ballot");
    let (tracker, held_height) = (hash(&vote), origin().held_height);
    vote.truncate(size_of::<[Word; 2]>() * usize::from(choices));
    // With the identity as a first point, the proofs hold for any member's row.
    let is_sealed = vote.as_chunks::<64>().0.iter().all(|it| it[..32] != [0; 32]);
    require!(is_sealed, "this vote is sealed with no randomness");
    let (key, is_rekeyed) = ((ballot.1, row.0), caller_was_rekeyed());
    if is_rekeyed {
        REKEYED.insert(&key, &());
    }
    if is_rekeyed || marrowgate_sdk::context().caller != row.0 {
        REPLACED.insert(&key, &());
    }
    CAST.insert(&key, &(CastVote { tracker, shares: row.1.shares, held_height }, vote));
}

/// Removes a row's vote, which does not count.
pub(crate) fn forget(row: (u32, Address)) {
    CAST.remove(&row);
    REPLACED.remove(&row);
}

/// Keeps a row's vote, if it is secret, before one with another key replaces it.
pub(crate) fn set_aside(row: (u32, Address), depth: Depth) {
    if let Some(cast) = CAST.get(&row) {
        SET_ASIDE.insert(&(row, depth), &cast);
    }
}

/// Makes that the row's vote again.
pub(crate) fn bring_back(row: (u32, Address), depth: Depth, is_by_rolls_key: bool) {
    if let Some(cast) = SET_ASIDE.get(&(row, depth)) {
        CAST.insert(&row, &cast);
        if is_by_rolls_key && !REKEYED.contains(&row) {
            REPLACED.remove(&row);
        }
    }
}

pub(crate) fn tracker(row: (u32, Address), depth: Option<Depth>) -> Option<Digest> {
    let cast = depth.map_or_else(|| CAST.get(&row), |depth| SET_ASIDE.get(&(row, depth)));
    cast.map(|it| it.0.tracker)
}

/// A page of a ballot's votes by row, from the row after `after`.
pub(crate) fn page(ballot: u32, after: Option<Address>) -> Vec<(Address, CastVote)> {
    let all = CAST.heads::<CastVote>().iter_from(&(ballot, after.unwrap_or(Address([0; 32]))));
    let own = all.take_while(|(key, _)| key.0 == ballot).filter(|(key, _)| Some(key.1) != after);
    own.map(|(key, vote)| (key.1, vote)).take(MAX_PAGE as usize).collect()
}

/// Adds a ballot's votes times their weights. This loop may span thousands of blocks.
pub(crate) fn tally(ballot: u32, opening: &Opening, mut sealed: SealedTally) {
    sealed.replaced = REPLACED.iter_under(&ballot).count() as u64;
    let at_once = VOTES_AT_ONCE[usize::from(opening.rules.by_shares)];
    // For each point of a vote: the total so far, and then the terms that wait to be added.
    let mut columns = vec![[[ONE, [0; 32]]; 1 + VOTES_AT_ONCE[0]]; 2 * opening.choices()];
    let add = |columns: &mut [[Term; 1 + VOTES_AT_ONCE[0]]], waiting: usize| {
        for column in columns {
            column[0][1] = ristretto_sum(&column[..=waiting]).expect("each vote was checked");
        }
    };
    let mut waiting = 0;
    for ((_, row), (CastVote { tracker, shares, .. }, points)) in CAST.iter_under(&ballot) {
        sealed.count(&row, &tracker, shares, opening);
        waiting += 1;
        let factor = factor_of(opening.weight(shares));
        for (column, point) in columns.iter_mut().zip(points.as_chunks().0) {
            column[waiting] = [factor, *point];
        }
        if waiting == at_once {
            add(&mut columns, core::mem::take(&mut waiting));
        }
    }
    add(&mut columns, waiting);
    sealed.points = columns.iter().map(|column| column[0][1]).collect();
    SEALED.insert(&opening.id, &sealed);
}

/// A ballot's meeting, the caller's index in it, and the tally.
fn to_decrypt(id: &String) -> (Meeting, usize, SealedTally) {
    let secret = SECRETS.get(id).or_fail("no secret ballot with this id has been opened");
    let meeting = meetings::of(&secret.secrecy.meeting);
    let index = meetings::caller_in(&meeting.panel);
    (meeting, index, SEALED.get(id).or_fail("the ballot is not tallied yet"))
}

/// Takes the caller's shares, unless it has them or the totals.
pub(crate) fn take_shares(id: String, shares: Vec<Digest>) {
    let (meeting, index, mut sealed) = to_decrypt(&id);
    let public = meeting.confirmation().expect("a ballot's key is made").publics[index];
    let hold = shares_hold::<Host>(&sealed.statement(), &public, sealed.sums(), &shares);
    require!(hold, "the shares of trustee {} are false", index + 1);
    if sealed.totals.is_empty() && !sealed.decrypted_by.contains(&(index as u8)) {
        sealed.decrypted_by.push(index as u8);
        SEALED.insert(&id, &sealed);
        SHARES.insert(&(id, index as u8), &shares);
    }
}

/// Takes the totals, with a factor for each of the first trustees who have posted shares. Gives the tally,
/// unless it had them already.
pub(crate) fn take_totals(
    id: &String,
    factors: &[Digest],
    totals: Vec<u64>,
) -> Option<SealedTally> {
    let (meeting, _, mut sealed) = to_decrypt(id);
    let confirmed = meeting.confirmation().expect("a ballot's key is made");
    let first = sealed.decrypted_by.get(..meeting.panel.threshold.into());
    let first = first.or_fail("too few trustees have decrypted the tally");
    let shares = Vec::from_iter(first.iter().filter_map(|&at| SHARES.get(&(id.clone(), at))));
    let parts = first.iter().zip(factors).zip(&shares).map(|((&at, &factor), shares)| Part {
        factor,
        public: confirmed.publics[usize::from(at)],
        shares,
    });
    let hold = totals_hold::<Host>(confirmed.key, sealed.sums(), &Vec::from_iter(parts), &totals);
    require!(hold, "these are not the totals of the tally");
    core::mem::replace(&mut sealed.totals, totals).is_empty().then(|| {
        SEALED.insert(id, &sealed);
        sealed
    })
}
