//! Which of a member's votes stands, and their sum.
//!
//! Votes can reach the chain in any order. So each names the votes that its signer saw, and replaces
//! no other of that key. A vote with a new key replaces any with the old, which may be a thief's.
//!
//! A vote does not count if the board says afterwards that its key was never that member's. Only what it has
//! said by the ballot's end matters, since it could otherwise change a result that it has seen.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Count, LastVote, MAX_CHOICES, Tally};
use treasury_core::Added;
use treasury_core::identity::Person;
use treasury_core::layout::{DENIALS, KEY_STATEMENTS, Seat};

use crate::REGISTER;
use crate::roll::Roll;

/// By the ballot's number and the member's address in its roll.
#[collection]
const VOTES: Map<(u32, Address), Vote> = Map::new(b'v');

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

    /// Whether the board, by `until_ms`, has since denied that its key was that of the member in `seat`.
    pub(crate) fn is_denied(&self, seat: &Seat, until_ms: u64) -> bool {
        let number = REGISTER.link_of(seat).unwrap_or(seat.1.number());
        let first = (number, (self.name().held_height, Address([0; 32])));
        let mut is_theirs = true;
        for ((of, (_, key)), (stated, time_ms)) in KEY_STATEMENTS.at(REGISTER.0).iter_from(&first) {
            if of != number || time_ms > until_ms {
                break;
            } else if self.cast.0.is_some() && self.may_be_by(&key) {
                is_theirs = stated;
            }
        }
        !is_theirs
    }
}

fn ends_of(key: &Address) -> [[u8; 8]; 2] {
    [0, 3].map(|part| key.0.as_chunks().0[part])
}

/// The members of whom the board has denied a key since the block `height`. It may repeat one.
pub(crate) fn denied_since(height: u64) -> impl Iterator<Item = Person> {
    let denials = DENIALS.at(REGISTER.0).iter_from(&(height, 0));
    denials.map(|((_, number), id)| Person { number, id, address: None, is_followed: true })
}

/// Removes the votes that do not count from a ballot that opened at `height`, and ended at `ended_ms`.
/// Gives their number.
pub(crate) fn drop_denied(roll: &Roll, height: u64, ended_ms: u64) -> u64 {
    let mut struck = 0;
    for person in denied_since(height) {
        if let Some(seat) = REGISTER.row_in(roll.register, &person).seat()
            && of(roll, &seat).is_some_and(|it| it.is_denied(&seat, ended_ms))
        {
            VOTES.remove(&(roll.ballot, seat.0));
            crate::secret::forget(roll.ballot, seat.0);
            struck += 1;
        }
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

/// The vote that stands for a row of the roll.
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
    let last = of(roll, &voter).filter(|it| it.may_be_by(&context.caller));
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
