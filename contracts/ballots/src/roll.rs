//! For which row of a ballot's roll a key votes.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Who};
use treasury_core::identity::{Claim, Person};
use treasury_core::layout::{
    Departure, HANDOVERS, LATEST, MOVES, Register, SECOND_RELEASE_UNTIL_MS, Seat,
};

use crate::{REGISTER, votes};

/// The register as it was when a ballot was opened.
pub(crate) struct Roll {
    pub(crate) ballot: u32,
    pub(crate) register: Register,
}

impl Roll {
    /// The row for which the caller votes. Fails the call unless one is known to be theirs.
    pub(crate) fn caller(&self) -> Seat {
        let context = context();
        let held_ms = Some(context.held_ms).filter(|&held_ms| held_ms < context.time_ms);
        match self.claim_of_key(context.caller, held_ms) {
            Claim::Own(seat) => seat,
            Claim::Unknown => fail!(
                "it is unknown for whom this key votes in this ballot, since an earlier release \
                 recorded too little. If its member had another id or address when it was proposed, \
                 the officers can say so with `treasury link`. Then vote again"
            ),
            Claim::Absent => refuse(context.caller),
        }
    }

    /// The row of the member who has this id, or for whom this key votes.
    pub(crate) fn claim_of(&self, who: &Who) -> Claim {
        match who {
            Who::Address(key) => self.claim_of_key(*key, None),
            Who::Id(_) => REGISTER.person(who).map_or(Claim::Absent, |it| self.row_of(&it)),
        }
    }

    /// The row for which `key` votes, in a call that has waited since `held_ms`.
    fn claim_of_key(&self, key: Address, held_ms: Option<u64>) -> Claim {
        // Whoever came to the key while the call waited has no part in it.
        let handover = held_ms.and_then(|held_ms| REGISTER.handover(key, held_ms));
        let holder = handover.is_none().then(|| REGISTER.holding(&Who::Address(key))).flatten();
        let time_of = |moment| REGISTER.time_of(moment);
        let holder =
            holder.filter(|(_, it)| held_ms.is_none() || it.came_ms.0.map(time_of) < held_ms);
        let mut found = None;
        if let Some((_, now)) = &holder
            && let Some(then) = self.register.holding(&Who::Address(key))
            && then.1.number() == now.number()
        {
            // Someone who has come to the key since the first release may only share the row's id.
            if (then.1.number.0.is_some() || now.number.0.is_none())
                && REGISTER.link_of(&then).is_none()
            {
                return Claim::Own(then);
            }
            found = Some(then);
        }
        let last = handover.or_else(|| REGISTER.departure(&key));
        let leavers_row = |last| self.row_of(&Person::departed(key, last));
        // A block's calls share one time, so a vote in the block that retires its key may have come too late.
        let left_since = |last: &&Departure| {
            held_ms.is_some_and(|ms| {
                Some(ms + u64::from(last.cause.retires())) <= last.moment().map(time_of)
            })
        };
        match last.as_ref().filter(left_since).map(leavers_row) {
            // They may have come to the key meanwhile too, by a handover that was not recorded.
            Some(Claim::Own(seat)) if seat.0 != key && waited_without_handovers(held_ms) => {
                return Claim::Unknown;
            }
            Some(Claim::Absent) | None => {}
            Some(claim) => return claim,
        }
        // Someone who has left keeps their vote, by the key that they left with and no earlier one.
        let leaver = last.as_ref().filter(|last| has_no_other_key(last));
        let is_in_a_row = holder.is_some();
        match holder.map(|it| REGISTER.row_knowing(self.register, &Person::seated(it), found)) {
            // The first release recorded a leaver whose id was reused as it did a change of address.
            None if leaver.is_none() && last.as_ref().is_some_and(may_have_left) => Claim::Unknown,
            None if last.as_ref().is_none_or(|it| it.cause.retires()) => Claim::Absent,
            None | Some(Claim::Absent) => match leaver.map(leavers_row) {
                None | Some(Claim::Absent) => self.earlier_leavers_row(key, held_ms),
                Some(claim) if is_in_a_row => unless_disowned(claim, key, held_ms),
                Some(claim) => claim,
            },
            // The first release may have given them the key while the call waited.
            Some(Claim::Own(_)) if REGISTER.has_waited_since_first_release() => Claim::Unknown,
            Some(claim) => claim,
        }
    }

    /// The row of the latest to have left the register with `key`, which others have had and given up since.
    #[cold]
    fn earlier_leavers_row(&self, key: Address, held_ms: Option<u64>) -> Claim {
        let mut claim = Claim::Absent;
        for ((_, came), left) in HANDOVERS.at(REGISTER.0).iter_under(&key) {
            let last_key = || MOVES.at(REGISTER.0).get(&(left.number(), LATEST)).unwrap_or(key);
            if held_ms.is_none_or(|ms| REGISTER.time_of(came) < ms)
                && has_no_other_key(&left)
                && last_key() == key
                && let person = Person::departed(key, &left)
                && let Claim::Absent = REGISTER.row_in(REGISTER, &person)
                && let found @ (Claim::Own(_) | Claim::Unknown) = self.row_of(&person)
            {
                claim = found;
            }
        }
        unless_disowned(claim, key, held_ms)
    }

    fn row_of(&self, person: &Person) -> Claim {
        REGISTER.row_in(self.register, person)
    }
}

/// A leaver's key does not vote for them once the board has given it to another, since that would not count.
#[cold]
fn unless_disowned(claim: Claim, key: Address, held_ms: Option<u64>) -> Claim {
    let time_ms = held_ms.unwrap_or(u64::MAX);
    match claim {
        Claim::Own(seat) if votes::is_disowned(&seat, &|it| *it == key, time_ms) => Claim::Absent,
        claim => claim,
    }
}

/// Whether the call waited under a release that did not record when an address changed hands.
fn waited_without_handovers(held_ms: Option<u64>) -> bool {
    held_ms <= SECOND_RELEASE_UNTIL_MS.at(REGISTER.0).get()
        || REGISTER.has_waited_since_first_release()
}

fn has_no_other_key(last: &Departure) -> bool {
    last.cause() == Cause::Left
}

fn may_have_left(last: &Departure) -> bool {
    last.cause == Cause::Removed && last.moment().is_none()
}

fn refuse(key: Address) -> ! {
    match REGISTER.departure(&key).filter(|last| last.cause.retires()) {
        Some(last) if last.moment().is_none() && REGISTER.has_waited_since_first_release() => {
            fail!(
                "this key was retired, and it is unknown whether that was before this vote or after it: \
             member {} can vote with their new one",
                last.id
            )
        }
        Some(Departure { id, .. }) => fail!(
            "this key was retired, and belongs to nobody now: member {id} votes with their new one"
        ),
        None => {
            fail!("this key belongs to nobody who was a member when the ballot was first proposed")
        }
    }
}
