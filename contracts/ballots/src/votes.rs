//! Whose vote a key casts, and which of a member's votes stands.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Tally, Who};
use treasury_core::Added;
use treasury_core::identity::Person;
use treasury_core::layout::{Departure, Register, SECOND_RELEASE_UNTIL_MS, Seat};
use treasury_core::past::Purpose;

use crate::REGISTER;

/// By the ballot's number and the member's address in its roll.
#[collection]
const VOTES: Map<(u32, Address), Vote> = Map::new(b'v');

#[data]
pub(crate) struct Vote {
    pub(crate) choice: u8,
    pub(crate) cast: Added<Cast>,
}

/// Times are the signer's own, so only those of one key are compared. Otherwise a stolen key could
/// cast a vote that its owner's new key could never replace.
#[data]
#[derive(Copy)]
pub(crate) struct Cast {
    key_start: [u8; 8],
    pub(crate) time_ms: u64,
}

impl Cast {
    /// Only one key's dates are compared, so that a stolen key's cannot bind the next.
    pub(crate) fn is_by(&self, key: Address) -> bool {
        self.key_start == key.0.as_chunks().0[0]
    }
}

/// The register as it was when a ballot was opened.
pub(crate) struct Roll {
    pub(crate) ballot: u32,
    pub(crate) register: Register,
}

impl Roll {
    /// Records the caller's vote.
    pub(crate) fn record(&self, choice: u8, cast_ms: Option<u64>) {
        let context = context();
        let held_ms = Some(context.held_ms).filter(|&held_ms| held_ms < context.time_ms);
        let (key, key_start) = (context.caller, context.caller.0.as_chunks().0[0]);
        let voter = self.voter_with(key, held_ms, Purpose::Vote);
        let Some(voter) = voter.or_else(|| self.retired_voter(key, key_start)) else {
            self.refuse(key, held_ms)
        };
        let last = self.vote_of(&voter).and_then(|vote| Some((vote.choice, vote.cast.0?)));
        let last = last.filter(|(_, cast)| cast.is_by(key));
        let last_ms = last.map_or(0, |(_, cast)| cast.time_ms);
        let time_ms = cast_ms.unwrap_or(context.held_ms.max(last_ms));
        // Of two votes with one time, nothing tells which was signed later. The second to arrive is
        // refused, which a member who has just sent it sees, and a forgotten copy changes nothing.
        let is_tied = cast_ms == Some(last_ms) && last.is_some_and(|(other, _)| other != choice);
        require!(
            time_ms >= last_ms && !is_tied,
            "a later vote of this member stands, or one with the same time: vote again to change it"
        );
        let cast = Added(Some(Cast { key_start, time_ms }));
        VOTES.insert(&(self.ballot, voter.0), &Vote { choice, cast });
    }

    pub(crate) fn vote_of(&self, (address, _): &Seat) -> Option<Vote> {
        VOTES.get(&(self.ballot, *address))
    }

    /// The row to show for the member who has this id, or for whom this key votes. One that is in
    /// doubt takes no more votes, but the one that it has is counted.
    pub(crate) fn voter(&self, who: &Who) -> Option<Seat> {
        [Purpose::Vote, Purpose::Statement].into_iter().find_map(|purpose| match who {
            Who::Address(key) => self.voter_with(*key, None, purpose),
            Who::Id(_) => self.row_of(&REGISTER.person(who)?, purpose),
        })
    }

    /// The row of the member for whom `key` votes, in a call that has waited since `held_ms`.
    fn voter_with(&self, key: Address, held_ms: Option<u64>, purpose: Purpose) -> Option<Seat> {
        // Whoever came to the key while the call waited has no part in it.
        let handover = held_ms.and_then(|held_ms| REGISTER.handover(key, held_ms));
        let holder = handover.is_none().then(|| REGISTER.holding(&Who::Address(key))).flatten();
        let holder = holder.filter(|(_, it)| held_ms.is_none() || it.came_ms.0 < held_ms);
        if let Some((_, now)) = &holder
            && let Some(then) = self.register.holding(&Who::Address(key))
            && then.1.number() == now.number()
        {
            return Some(then);
        }
        let last = handover.or_else(|| REGISTER.departure(&key));
        let leavers_row = || self.row_of(&Person::departed(key, last.as_ref()?), purpose);
        let left_ms = last.as_ref().and_then(Departure::time_ms);
        if let Some(held_ms) = held_ms.filter(|&held_ms| Some(held_ms) <= left_ms)
            && let Some(seat) = leavers_row()
        {
            // They may have come to the key meanwhile too, by a handover that was not recorded.
            let is_recorded = || SECOND_RELEASE_UNTIL_MS.at(REGISTER.0).get() < Some(held_ms);
            return (seat.0 == key || is_recorded()).then_some(seat);
        }
        // Someone who has left keeps their vote, by the key that they left with and no earlier one.
        let has_no_other_key = |it: &Departure| match it.cause {
            Cause::Left => true,
            Cause::Removed => it.detail.0.is_some_and(|detail| detail.awaited_in.is_some()),
            Cause::Replaced | Cause::Moved => false,
        };
        let holder = holder.map(Person::seated);
        let holders_row = |purpose| self.row_of(holder.as_ref()?, purpose);
        holders_row(purpose).or_else(|| {
            let seat = last.as_ref().is_some_and(has_no_other_key).then(leavers_row)??;
            // A holder whose own row is in doubt does not get another's in its place.
            holders_row(Purpose::Statement).is_none().then_some(seat)
        })
    }

    /// The row of the member whose `key` the first release retired, for a vote that waited then.
    /// Nothing tells which came first, so the vote may be a thief's, and replaces only its like.
    fn retired_voter(&self, key: Address, key_start: [u8; 8]) -> Option<Seat> {
        let last =
            REGISTER.has_waited_since_first_release().then(|| REGISTER.departure(&key))??;
        let is_undated = last.cause.retires() && last.time_ms().is_none();
        let seat =
            is_undated.then(|| self.row_of(&Person::departed(key, &last), Purpose::Vote))??;
        let is_its_like = |vote: Vote| vote.cast.0.is_some_and(|cast| cast.key_start == key_start);
        self.vote_of(&seat).is_none_or(is_its_like).then_some(seat)
    }

    fn row_of(&self, person: &Person, purpose: Purpose) -> Option<Seat> {
        REGISTER.row_in(self.register, person, purpose)
    }

    fn refuse(&self, key: Address, held_ms: Option<u64>) -> ! {
        require!(
            self.voter_with(key, held_ms, Purpose::Statement).is_none(),
            "0.1.0 moved a member after the ballot opened, and kept no proof that this key is theirs. \
             If it is, the officers can move them to the old address and back"
        );
        match REGISTER.departure(&key).filter(|last| last.cause.retires()) {
            Some(Departure { id, .. }) => fail!(
                "this key was retired, and belongs to nobody now: member {id} votes with their new one"
            ),
            None => fail!("this key belongs to nobody who was a member when the ballot was opened"),
        }
    }

    /// This loop may span hundreds of blocks.
    pub(crate) fn count(&self, choices: u8) -> Tally {
        let choices = usize::from(choices);
        let mut tally = Tally { shares: vec![0; choices], voters: vec![0; choices] };
        for (address, shares) in self.register.shares() {
            if let Some(choice) = VOTES.heads::<u8>().get(&(self.ballot, address)) {
                tally.shares[usize::from(choice)] += u128::from(shares);
                tally.voters[usize::from(choice)] += 1;
            }
        }
        tally
    }
}
