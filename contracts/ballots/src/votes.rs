//! Whose vote a key casts, and which of a member's votes stands.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Member, Tally, Who};
use treasury_core::Added;
use treasury_core::identity::Person;
use treasury_core::layout::{Departure, Register};

use crate::REGISTER;

/// By the ballot's number and the member's address in its roll.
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
        let Some(voter) = self.voter_with(context.caller, held_ms) else { refuse(&context.caller) };
        let key_start = context.caller.0.as_chunks().0[0];
        let last = self.vote_of(&voter).and_then(|vote| Some((vote.choice, vote.cast.0?)));
        let last = last.filter(|(_, cast)| cast.key_start == key_start);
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
        VOTES.insert(&(self.ballot, voter.address), &Vote { choice, cast });
    }

    pub(crate) fn vote_of(&self, voter: &Member) -> Option<Vote> {
        VOTES.get(&(self.ballot, voter.address))
    }

    /// The row of the member who has this id, or for whom this key votes.
    pub(crate) fn voter(&self, who: &Who) -> Option<Member> {
        match who {
            Who::Address(key) => self.voter_with(*key, None),
            Who::Id(_) => self.row_of(REGISTER.person(who)?),
        }
    }

    /// The row of the member for whom `key` votes, in a call that has waited since `held_ms`.
    fn voter_with(&self, key: Address, held_ms: Option<u64>) -> Option<Member> {
        // Whoever came to the key while the call waited has no part in it.
        let handover = held_ms.and_then(|held_ms| REGISTER.handover(key, held_ms));
        let holder = handover.is_none().then(|| REGISTER.holding(&Who::Address(key))).flatten();
        let holder = holder.map(|(_, holding)| holding);
        if let Some(now) = &holder
            && let Some((_, then)) = self.register.holding(&Who::Address(key))
            && then.number() == now.number()
        {
            return Some(Member { id: then.id, address: key, shares: then.shares });
        }
        let last = handover.or_else(|| REGISTER.departure(&key));
        let left_meanwhile = |it: &&Departure| {
            it.detail.0.zip(held_ms).is_some_and(|(detail, held_ms)| held_ms <= detail.time_ms)
        };
        // Someone who has left keeps their vote, by the key that they left with and no earlier one.
        let has_no_other_key = |it: &&Departure| match REGISTER.cause(it) {
            Cause::Left => true,
            Cause::Removed => it.detail.0.is_some_and(|detail| detail.awaited_in.is_some()),
            Cause::Replaced | Cause::Moved => false,
        };
        let claims = [
            last.as_ref().filter(left_meanwhile).map(Person::departed),
            holder.as_ref().map(Person::holding),
            last.as_ref().filter(has_no_other_key).map(Person::departed),
        ];
        claims.into_iter().flatten().find_map(|person| self.row_of(person))
    }

    fn row_of(&self, person: Person) -> Option<Member> {
        self.register.find(&REGISTER.names(person))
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

fn refuse(key: &Address) -> ! {
    match REGISTER.departure(key).filter(|last| last.cause.retires()) {
        Some(Departure { id, .. }) => {
            fail!(
                "this key was retired, and belongs to nobody now: member {id} votes with their new one"
            )
        }
        None => fail!("this key belongs to nobody who was a member when the ballot was opened"),
    }
}
