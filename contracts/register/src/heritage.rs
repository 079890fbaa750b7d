//! Works out, once, what the first release's records of departures say of each id.
//!
//! Later departures replace those records, and only all of them together tell where an id was last.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::Cause;
use treasury_core::Added;
use treasury_core::layout::{
    ALIASES, Alias, Departure, Detail, FIRST_NUMBERS, FIRST_RELEASE_UNTIL_MS, FORMER, HOLDINGS,
    Holding, MAY_HIDE_REVOCATIONS, PASTS, SECOND_RELEASE_UNTIL_MS, TAKEN_OVER_MS, TERM, TRACES,
    Term, Trace, key_of,
};
use treasury_core::past::Past;

use crate::REGISTER;

/// A vote may have to decode these lists.
const MOST_ADDRESSES: usize = 6;

pub(crate) fn take_over() {
    let (summary, counts) = REGISTER.whole();
    SECOND_RELEASE_UNTIL_MS.set(&counts.changed_ms);
    TAKEN_OVER_MS.set(&context().time_ms);
    let Some(first_until_ms) = FIRST_RELEASE_UNTIL_MS.get() else { return };
    let had_a_board = |term: Term| term.number > 0 || term.officers.threshold > 1;
    if first_until_ms == context().time_ms && TERM.get().is_some_and(had_a_board) {
        MAY_HIDE_REVOCATIONS.set(&());
    }
    let last_import = summary.import.map(|import| import.revision);
    for (address, departure) in FORMER.iter().filter(|(_, it)| it.time_ms().is_some()) {
        note_dated(address, &departure, last_import);
    }
    for (address, departure) in FORMER.iter().filter(|(_, it)| it.time_ms().is_none()) {
        note(address, &departure, last_import);
    }
    let awaited_in = counts.inherited.then_some(counts.spell);
    for (address, departure) in FORMER.iter().filter(|(_, it)| it.detail.0.is_none()) {
        if departure.cause == Cause::Removed {
            settle(address, departure, awaited_in, last_import);
        }
    }
}

/// Finds where the first release left a member whom the second then moved or took out.
fn note_dated(address: Address, departure: &Departure, last_import: Option<u64>) {
    let number = departure.number();
    let known = PASTS.get(&number).and_then(|past| FORMER.get(&past.stayed_at?));
    if number >= FIRST_NUMBERS && known.is_none_or(|it| it.time_ms() > departure.time_ms()) {
        PASTS.insert(&number, &Past { stayed_at: Some(address), last_import, ..Past::default() });
    }
}

/// Whether a member may go back to the retired address that `last` left, though it was under another number.
pub(crate) fn has_lost_its_member(last: &Departure) -> bool {
    last.time_ms().is_none() && PASTS.get(&last.number()).is_some_and(|past| past.has_vanished())
}

/// Records the officers' word that the member with `number` had `address` under the first release.
pub(crate) fn vouch(number: u64, address: Address) {
    let past = PASTS.get(&number).unwrap_or_default();
    PASTS.insert(&number, &Past { vouched: Some(address), ..past });
}

/// Adds a departure to the past of its id.
fn note(address: Address, departure: &Departure, last_import: Option<u64>) {
    let number = departure.number();
    let mut past = PASTS.get(&number).unwrap_or_else(|| {
        let trace =
            || TRACES.get(&key_of(departure.id)).filter(|it| it.number == number && !it.is_guess);
        let present = REGISTER.row_of(number, &departure.id).map(|(address, _)| address);
        Past {
            stayed_at: present.or_else(|| Some(trace()?.address)),
            last_import,
            ..Past::default()
        }
    });
    let list = match (departure.cause, departure.detail.0) {
        _ if past.stayed_at == Some(address) => None,
        (Cause::Moved, _) => Some(&mut past.moved_from),
        (Cause::Removed, None) if HOLDINGS.contains(&address) => Some(&mut past.passed),
        (Cause::Removed, None) => Some(&mut past.vacant),
        _ => {
            past.was_replaced = true;
            None
        }
    };
    if let Some(list) = list.filter(|list| list.len() < MOST_ADDRESSES) {
        list.push(address);
    }
    PASTS.insert(&number, &past);
}

/// Records a removal as a leaving, or as a correction, if its id did not go on elsewhere. An import
/// that is half loaded may yet add the id again, in the spell `awaited_in`.
fn settle(
    address: Address,
    departure: Departure,
    awaited_in: Option<u64>,
    last_import: Option<u64>,
) {
    let (number, key) = (departure.number(), key_of(departure.id));
    let past = PASTS.get(&number).expect("every departure was noted");
    let (is_home, holder) = (past.home() == Some(address), HOLDINGS.get(&address));
    // An id that has a past was a member's before it came here, and so corrects nothing.
    let is_new = |it: &&Holding| it.number.0.is_none() && !PASTS.contains(&it.number());
    let corrected = holder.as_ref().filter(is_new).filter(|_| is_home).map(Holding::number);
    if past.stayed_at.is_some() || holder.is_some() && corrected.is_none() {
        return;
    }
    if let Some(new) = corrected {
        ALIASES.insert(&new, &vec![Alias { number, id: departure.id }]);
        PASTS.insert(&new, &Past { stayed_at: Some(address), last_import, ..Past::default() });
    }
    if is_home && TRACES.get(&key).is_none_or(|trace| trace.is_guess) {
        let is_back = corrected.is_some();
        TRACES.insert(&key, &Trace { number, address, awaited_in, is_back, is_guess: true });
    }
    let cause = if awaited_in.is_some() { Cause::Removed } else { Cause::Left };
    let detail = Added(Some(Detail { number, time_ms: 0, awaited_in }));
    FORMER.insert(&address, &Departure { cause, detail, ..departure });
}
