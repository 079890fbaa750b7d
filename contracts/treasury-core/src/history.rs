//! Tells a basis of this history from one that was read in blocks which a restart has lost.
//!
//! Two histories can reach the same revision, term and count of cancels by other events, but not at the same
//! time, since one is lost before the other begins. So a basis carries a *stamp*, which is no earlier than
//! the events that it names. If the event that has its number here is later, its signer saw another.

use marrowgate_sdk::cancelled_ms;
use marrowgate_treasury_types::Basis;

use crate::layout::{Register, TERM_MS};

/// A tick of the stamps' clock is 2,048 ms, so that its 31 bits last until 2109.
const TICK_BITS: u32 = 11;

/// The stamp of a time. That of no time, for an event from before rules 6, is the least.
pub(crate) fn stamp(time_ms: Option<u64>) -> u32 {
    (time_ms.unwrap_or(0) >> TICK_BITS) as u32 | Basis::FIRST.revocations
}

/// The stamp of the latest event that gave the register this `revision`, the contract this count of `cancels`,
/// or the officers their present term.
pub(crate) fn latest_event(register: Register, revision: u64, cancels: u32) -> u32 {
    let revised = register.revised_ms(revision);
    let cancelled = cancels.checked_sub(1).and_then(|count| cancelled_ms(count.into()));
    stamp(revised.max(cancelled).max(TERM_MS.at(register.0).get()))
}
