//! Which of a member's votes stands, and their sum.
//!
//! Votes can reach the chain in any order. So each names the votes that its signer saw, and replaces
//! no other of that key. A vote with a new key replaces any with the old, which may be a thief's.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{LastVote, Tally};
use treasury_core::Added;
use treasury_core::layout::Seat;

use crate::roll::Roll;

/// By the ballot's number and the member's address in its roll.
#[collection]
const VOTES: Map<(u32, Address), Vote> = Map::new(b'v');

#[data]
pub(crate) struct Vote {
    pub(crate) choice: u8,
    cast: Added<Cast>,
    name: Added<LastVote>,
}

#[data]
#[derive(Copy)]
struct Cast {
    key_start: [u8; 8],
    /// It orders only the votes that waited at the move to rules 4.
    time_ms: u64,
}

impl Vote {
    pub(crate) fn name(&self) -> LastVote {
        self.name.0.unwrap_or(LastVote::OLD)
    }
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

/// Records the caller's vote.
pub(crate) fn record(roll: &Roll, choice: u8, replaces: Replaces) {
    let (voter, context, origin) = (roll.caller(), context(), origin());
    let key_start = context.caller.0.as_chunks().0[0];
    let last = of(roll, &voter).filter(|it| it.cast.0.is_none_or(|it| it.key_start == key_start));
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
    VOTES.insert(&(roll.ballot, voter.0), &Vote { choice, cast, name });
}

/// This loop may span hundreds of blocks.
pub(crate) fn count(roll: &Roll, choices: u8) -> Tally {
    let choices = usize::from(choices);
    let mut tally = Tally { shares: vec![0; choices], voters: vec![0; choices] };
    for (address, shares) in roll.register.shares() {
        if let Some(choice) = VOTES.heads::<u8>().get(&(roll.ballot, address)) {
            tally.shares[usize::from(choice)] += u128::from(shares);
            tally.voters[usize::from(choice)] += 1;
        }
    }
    tally
}
