//! Effort: the time that a block's work would take if all of it were as slow as it can be made.
//!
//! A fee follows the usual cost of an operation, and may not depend on caches or cuts. So fees
//! cannot bound a block's time, and effort does. It is counted from the state and the block alone,
//! and is in no fee. A call for which none is left waits in its contract's line, which changes no
//! result, because a call begins when it runs. No run is cut short, so a part of a block can go
//! past its offer by one run. Continuations take effort only for their code and pages, since
//! `block_units` bounds their fuel.
//!
//! The figures are nanoseconds, and the `worst` example holds them against a clock. They are part
//! of the protocol: changing one changes the block in which a call runs.

use marrowgate_types::{Params, Units};
use marrowgate_vm::Spent;

/// What a block may take for each of its `ordinary_units`: 1.2 s by default.
const BLOCK_PER_ORDINARY_UNIT: u64 = 240;
/// Whatever the code and pages of continuations took, calls get one part in this many of a block's effort.
const LEAST_SHARE: u64 = 8;

/// Of the effort that is left when their turn comes, calls that wait for a place may take one part
/// in this many, and released calls one in that many.
pub(crate) const PLACES_SHARE: u64 = 4;
pub(crate) const RELEASE_SHARE: u64 = 2;

/// If fewer calls than this were released ahead of the slot, the rest follow the new transactions,
/// as far as effort lasts. It clears 50,000 in 15 blocks. More would delay those transactions.
pub(crate) const OWED_RELEASES: u64 = 4_096;

/// What a ready line may use, beside loading, before the next has its turn: about one slowest first run.
const TURN: u64 = 1_000_000;

/// Code in which the processor can foresee no instruction.
const INSTRUCTION_PER_FUEL: u64 = 9;
/// Writes that go into a deep tree one by one.
const HOST_PER_FUEL: u64 = 3;
/// On top of that, for each key or account: its bucket is read from a file, checked and decoded.
const LOOKUP: u64 = 9_000;
/// Memory of which every page is touched.
const START_PER_FUEL: u64 = 2;
/// Transfers among many accounts. Other transactions are weighed to match.
const HANDLING_PER_UNIT: u64 = 100;
/// Taking a call out of its line, refunding it, and its receipt.
const RELEASE: u64 = 16_000;
const RELEASE_PER_INPUT_BYTE: u64 = 8;
/// A module of the most awkward shape.
const LOADING_PER_BYTE: u64 = 100;
/// Reading a saved page, and hashing it again.
const PAGE: u64 = 10_000;

/// Nanoseconds at the worst.
#[derive(Clone, Copy)]
pub(crate) struct Effort(u64);

impl Effort {
    /// A chain that lets its continuations take longer than the usual bound lets its calls do so.
    fn of_block(params: &Params) -> Self {
        let continuations = INSTRUCTION_PER_FUEL * params.block_units.to_fuel().0;
        Self(continuations.max(BLOCK_PER_ORDINARY_UNIT * params.ordinary_units.0))
    }

    pub(crate) fn of_run(Spent { start, host, instructions }: Spent, lookups: u64) -> Self {
        let host = HOST_PER_FUEL * host.0 + LOOKUP * lookups;
        Self(START_PER_FUEL * start.0 + host + INSTRUCTION_PER_FUEL * instructions.0)
    }

    pub(crate) fn of_handling(units: Units) -> Self {
        Self(HANDLING_PER_UNIT * units.0)
    }

    pub(crate) fn of_release(input_bytes: usize) -> Self {
        Self(RELEASE + RELEASE_PER_INPUT_BYTE * input_bytes as u64)
    }

    pub(crate) fn of_freezing(pages: usize) -> Self {
        Self(PAGE * pages as u64)
    }
}

/// An estimate of the blocks that it takes to release `count` calls that each prepay `max_units`.
pub(crate) fn blocks_to_release(params: &Params, count: u64, max_units: Units) -> u64 {
    let each = RELEASE + HOST_PER_FUEL * max_units.min(params.step_units).to_fuel().0;
    let blocks_of_effort = count.saturating_mul(each) / Effort::of_block(params).0;
    // Light calls get only the share that runs ahead of the slot.
    blocks_of_effort.max((RELEASE_SHARE * blocks_of_effort).min(count / OWED_RELEASES))
}

/// What is left of one block's effort.
#[derive(Clone)]
pub(crate) struct Efforts {
    left: u64,
    /// How much of that is kept for the later parts of the block.
    kept: u64,
    /// What loading modules has taken so far.
    loading: u64,
}

impl Efforts {
    pub(crate) fn new(params: &Params) -> Self {
        Self { left: Effort::of_block(params).0, kept: 0, loading: 0 }
    }

    /// Steps that are due run whatever they take, and must not shut calls out.
    pub(crate) fn keep_some_for_calls(&mut self, params: &Params) {
        self.left = self.left.max(Effort::of_block(params).0 / LEAST_SHARE);
    }

    /// Offers the next part of the block one in `parts` of what is left.
    pub(crate) fn offer_one_in(&mut self, parts: u64) {
        self.kept = self.left - self.left / parts;
    }

    pub(crate) fn is_on_offer(&self) -> bool {
        self.left > self.kept
    }

    pub(crate) fn spend(&mut self, effort: Effort) {
        self.left = self.left.saturating_sub(effort.0);
    }

    pub(crate) fn spend_on_loading(&mut self, code_bytes: u64) {
        let effort = LOADING_PER_BYTE * code_bytes;
        self.loading += effort;
        self.spend(Effort(effort));
    }
}

/// Measures out the turns of ready lines.
///
/// Loading a module cannot be cut short, and can take 26 turns. So a turn is longer by its own
/// loading, or by the mean loading of the turns before it if that is more. Otherwise lines with
/// large modules would take nearly everything.
pub(crate) struct Round {
    turns: u64,
    loading_before: u64,
    mean_loading: u64,
    at_turn_start: Efforts,
}

impl Round {
    pub(crate) fn new(now: &Efforts) -> Self {
        Self { turns: 0, loading_before: now.loading, mean_loading: 0, at_turn_start: now.clone() }
    }

    pub(crate) fn start_turn(&mut self, now: &Efforts) {
        self.mean_loading = (now.loading - self.loading_before) / self.turns.max(1);
        self.turns += 1;
        self.at_turn_start = now.clone();
    }

    pub(crate) fn turn_goes_on(&self, now: &Efforts) -> bool {
        let start = &self.at_turn_start;
        let length = TURN + self.mean_loading.max(now.loading - start.loading);
        now.is_on_offer() && start.left - now.left < length
    }
}
