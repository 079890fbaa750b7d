//! Whose each key is. A key has one owner at a time: the member to whom the board last gave it, leaving out
//! those whose row it has since corrected away from it.
//!
//! So undoing a slip gives the key back to whoever had it before. A vote counts only if its key is its member's
//! when the ballot ends, which the ballots read from the changes of owner that are noted here.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::Cause;
use treasury_core::Id;
use treasury_core::layout::{DENIALS, FORMER, HOLDINGS, KEY_STATEMENTS};
use treasury_core::moments::Moment;

/// How many mistaken gifts of one key can be undone without naming its owner.
const MAX_CLAIMANTS: usize = 4;

/// By a key whose owner has ever changed: the members to whom it was given. The last one owns it.
#[collection]
const CLAIMANTS: Map<Address, Vec<Claimant>> = Map::new(b'N');

#[data]
#[derive(Copy)]
struct Claimant {
    number: u64,
    id: Id,
}

/// The board says that `key` is or was that of the member with `number`.
pub(crate) fn give(key: Address, number: u64, id: Id, moment: Moment) {
    restate(key, number, Some(Claimant { number, id }), moment);
}

/// The board says that `key` never was that of the member with `number`.
pub(crate) fn take_back(key: Address, number: u64, moment: Moment) {
    restate(key, number, None, moment);
}

fn restate(key: Address, number: u64, claim: Option<Claimant>, moment: Moment) {
    let mut claimants = CLAIMANTS.get(&key).unwrap_or_else(|| by_rows(&key));
    let before = claimants.last().copied();
    claimants.retain(|it| it.number != number);
    claimants.extend(claim);
    let after = claimants.last().map(|it| it.number);
    if after == before.map(|it| it.number) {
        return;
    }
    CLAIMANTS.insert(&key, &claimants.split_off(claimants.len().saturating_sub(MAX_CLAIMANTS)));
    let note = |number, is_theirs| {
        KEY_STATEMENTS.insert(&(number, (moment, key)), &(is_theirs, moment));
    };
    if let Some(Claimant { number, id }) = before {
        note(number, false);
        DENIALS.insert(&(context().height, number), &id);
    }
    if let Some(number) = after.filter(|it| KEY_STATEMENTS.iter_under(it).next().is_some()) {
        note(number, true);
    }
}

/// The claimants of a key that has no record: whoever left with it or lost it, and then whoever has it.
fn by_rows(key: &Address) -> Vec<Claimant> {
    let last = FORMER.get(key).filter(|it| it.cause() != Cause::Removed);
    let last = last.map(|it| Claimant { number: it.number(), id: it.id });
    let holder = HOLDINGS.get(key).map(|it| Claimant { number: it.number(), id: it.id });
    last.into_iter().chain(holder).collect()
}
