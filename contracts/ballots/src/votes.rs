//! Which of a member's votes stands, and their sum.
//!
//! Votes can reach the chain in any order. So each names the votes that its signer saw, and replaces
//! no other of that key. A vote with a new key replaces any with the old, which may be a thief's.
//!
//! A row's vote is the latest one whose key is that member's, by what the board has said when the ballot ends.
//! What it says later does not matter, since it could otherwise change a result that it has seen.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Count, LastVote, MAX_CHOICES, Tally};
use treasury_core::Added;
use treasury_core::identity::Person;
use treasury_core::layout::{DENIALS, KEY_STATEMENTS, Seat};

use crate::roll::Roll;
use crate::{REGISTER, secret};

/// By the ballot's number and the member's address in its roll.
#[collection]
const VOTES: Map<(u32, Address), Vote> = Map::new(b'v');

/// The votes that one with another key has replaced, the latest first. They count if that key proves to be another's.
#[collection]
const DISPLACED: Map<((u32, Address), Depth), Vote> = Map::new(b'>');

/// The place of a vote in [`DISPLACED`]. It counts down.
pub(crate) type Depth = u32;

/// Stands for the choice of a vote that lists its marks.
const LISTED: u8 = u8::MAX;
const ABSTAINS: u8 = u8::MAX - 1;

#[data]
pub(crate) struct Vote {
    /// It comes first, so that a tally reads no more of most votes.
    choice: u8,
    cast: Added<Cast>,
    name: Added<LastVote>,
    marks: Added<Vec<u16>>,
    /// The accounts of a treasury all begin alike.
    key_end: Added<[u8; 8]>,
}

#[data]
#[derive(Copy)]
struct Cast {
    key_start: [u8; 8],
    /// It orders only the votes that waited at the move to rules 4.
    time_ms: u64,
}

impl Vote {
    pub(crate) fn choice(&self) -> Option<u8> {
        Some(self.choice).filter(|&choice| choice < ABSTAINS)
    }

    pub(crate) fn marks(self) -> Vec<u16> {
        self.marks.0.unwrap_or_else(|| {
            if self.choice == ABSTAINS { vec![] } else { vec![self.choice.into()] }
        })
    }

    pub(crate) fn name(&self) -> LastVote {
        self.name.0.unwrap_or(LastVote::OLD)
    }

    /// Whether it may have been cast with `key`. Earlier releases recorded less of that.
    fn may_be_by(&self, key: &Address) -> bool {
        let [start, end] = ends_of(key);
        self.cast.0.is_none_or(|it| it.key_start == start)
            && self.key_end.0.is_none_or(|it| it == end)
    }
}

/// Whether the key that `is_key` picks had ceased to be that of the member in `seat` at `time_ms`.
pub(crate) fn is_disowned(seat: &Seat, is_key: &dyn Fn(&Address) -> bool, time_ms: u64) -> bool {
    let number = REGISTER.link_of(seat).unwrap_or(seat.1.number());
    let changes = KEY_STATEMENTS.at(REGISTER.0).iter_under(&number);
    let own = changes.filter(|it| is_key(&it.0.1.1));
    let own = own.take_while(|(_, (_, moment))| REGISTER.time_of(*moment) <= time_ms);
    own.last().is_some_and(|(_, (is_theirs, _))| !is_theirs)
}

/// The vote that counts for a row if the ballot ends at `end_ms`, and its depth if it was displaced.
pub(crate) fn counted(roll: &Roll, seat: &Seat, end_ms: u64) -> Option<(Vote, Option<Depth>)> {
    let counts = |vote: &Vote| {
        vote.cast.0.is_none() || !is_disowned(seat, &|key| vote.may_be_by(key), end_ms)
    };
    let latest = of(roll, seat)?;
    if counts(&latest) {
        return Some((latest, None));
    }
    let found = DISPLACED.iter_under(&(roll.ballot, seat.0)).find(|(_, vote)| counts(vote));
    found.map(|((_, depth), vote)| (vote, Some(depth)))
}

fn ends_of(key: &Address) -> [[u8; 8]; 2] {
    [0, 3].map(|part| key.0.as_chunks().0[part])
}

/// The members who have ceased to own a key since a roll's record date, or since its ballot opened at `height`. It
/// may repeat one. A change that began before the opening may have landed after it.
pub(crate) fn denied_since(roll: &Roll, height: u64) -> impl Iterator<Item = Person> {
    let began = REGISTER.next_change_began(roll.register.summary().revision);
    let denials = DENIALS.at(REGISTER.0).iter_from(&(began.map_or(height, |it| it.min(height)), 0));
    denials.map(|((_, number), id)| Person { number, id, address: None, is_followed: true })
}

/// Leaves each row the vote that counts, in a ballot that opened at `height` and ended at `end_ms`. Gives the
/// number of rows whose latest vote does not.
pub(crate) fn drop_denied(roll: &Roll, height: u64, end_ms: u64) -> u64 {
    let mut struck = 0;
    for person in denied_since(roll, height) {
        let Some(seat) = REGISTER.row_in(roll.register, &person).seat() else { continue };
        let row = (roll.ballot, seat.0);
        match counted(roll, &seat, end_ms) {
            Some((vote, Some(depth))) => {
                VOTES.insert(&row, &vote);
                secret::bring_back(row, depth, vote.may_be_by(&seat.0));
            }
            None if VOTES.contains(&row) => {
                VOTES.remove(&row);
                secret::forget(row);
            }
            _ => continue,
        }
        struck += 1;
    }
    struck
}

/// Which votes of its key a new vote may replace.
pub(crate) enum Replaces {
    /// Those with these nonces.
    Named(Vec<u64>),
    /// For a call that waited at the move to rules 4: those before its signer's time, or any.
    Before(Option<u64>),
}

/// The latest vote for a row of the roll.
pub(crate) fn of(roll: &Roll, (address, _): &Seat) -> Option<Vote> {
    VOTES.get(&(roll.ballot, *address))
}

/// Whether anyone has voted in a ballot.
pub(crate) fn any(ballot: u32) -> bool {
    VOTES.heads::<u8>().iter_under(&ballot).next().is_some()
}

/// Records the caller's vote, and gives their row.
pub(crate) fn record(roll: &Roll, marks: Vec<u16>, replaces: Replaces) -> Seat {
    let (choice, marks) = match marks[..] {
        [only] if usize::from(only) < MAX_CHOICES => (only as u8, Added(None)),
        [] => (ABSTAINS, Added(None)),
        _ => (LISTED, Added(Some(marks))),
    };
    let (voter, context, origin) = (roll.caller(), context(), origin());
    let [key_start, key_end] = ends_of(&context.caller);
    let mut last = of(roll, &voter);
    if let Some(displaced) = last.take_if(|it| !it.may_be_by(&context.caller)) {
        let row = (roll.ballot, voter.0);
        let depth = DISPLACED.iter_under(&row).next().map_or(Depth::MAX, |(key, _)| key.1) - 1;
        DISPLACED.insert(&(row, depth), &displaced);
        secret::set_aside(row, depth);
    }
    let last_ms = last.as_ref().and_then(|it| it.cast.0).map_or(0, |cast| cast.time_ms);
    let (may_replace, time_ms) = match replaces {
        Replaces::Named(nonces) => (last.is_none_or(|it| nonces.contains(&it.name().nonce)), 0),
        Replaces::Before(None) => (true, context.held_ms.max(last_ms)),
        Replaces::Before(Some(ms)) => {
            (last.is_none_or(|it| ms > last_ms || (ms, choice) == (last_ms, it.choice)), ms)
        }
    };
    require!(
        may_replace,
        "another vote of this member stands, which this one does not name: vote again to change it"
    );
    let cast = Added(Some(Cast { key_start, time_ms }));
    let name = Added(Some(LastVote { nonce: origin.nonce, held_height: origin.held_height }));
    let key_end = Added(Some(key_end));
    VOTES.insert(&(roll.ballot, voter.0), &Vote { choice, cast, name, marks, key_end });
    voter
}

/// The votes by choice, the turnout and the abstentions. This loop may span hundreds of blocks.
pub(crate) fn count(roll: &Roll, (seats, choices): (u8, u16)) -> (Tally, Count, Count) {
    let mut counts = vec![Count::default(); choices.into()];
    let (mut turnout, mut abstained) = (Count::default(), Count::default());
    let voter = |shares: u64| Count { members: 1, shares: shares.into() };
    if seats == 1 && counts.len() <= MAX_CHOICES {
        for (address, shares) in roll.register.shares() {
            if let Some(choice) = VOTES.heads::<u8>().get(&(roll.ballot, address)) {
                add(counts.get_mut(usize::from(choice)).unwrap_or(&mut abstained), voter(shares));
            }
        }
        counts.iter().chain([&abstained]).for_each(|count| add(&mut turnout, *count));
    } else {
        for (address, shares) in roll.register.shares() {
            let Some(marks) = VOTES.get(&(roll.ballot, address)).map(Vote::marks) else { continue };
            add(&mut turnout, voter(shares));
            if marks.is_empty() {
                add(&mut abstained, voter(shares));
            }
            marks.into_iter().for_each(|mark| add(&mut counts[usize::from(mark)], voter(shares)));
        }
    }
    let (shares, voters) = counts.iter().map(|count| (count.shares, count.members)).unzip();
    (Tally { shares, voters }, turnout, abstained)
}

/// No sum exceeds that of the whole roll, which fits.
#[inline(always)]
fn add(sum: &mut Count, more: Count) {
    sum.members = sum.members.wrapping_add(more.members);
    sum.shares = sum.shares.wrapping_add(more.shares);
}
