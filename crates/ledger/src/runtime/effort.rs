//! Effort: the time that a block's work would take if all of it were as slow as it can be made.
//!
//! A fee follows the usual cost of an operation, and may not depend on caches or cuts. So fees
//! cannot bound a block's time, and effort does. It is counted from the state and the block alone,
//! and is in no fee. A call for which none is left waits in its contract's line, which changes no
//! result, because a call begins when it runs. No first run is cut short, so a part of a block can
//! go past its offer by one.
//!
//! From rules 3 on it bounds a block's memory too: a run counts as no less than the bytes that it makes.
//! And it counts chunks: under rules 3 the *far* ones, which lookups take only where keys were chosen to
//! lie deep, and later all that a part of the block [visits](super::visits). Fees do
//! not cover all the far ones, so a run or a slice that has taken more than its fuel could pay for ends early.
//! From rules 5 on, so does a slice of a step that has made too many bytes.

use hashbrown::HashSet;
use marrowgate_types::{Fuel, Transaction, Units};
use marrowgate_vm::Spent;

use crate::Status;
use crate::rules::Rates;
use crate::runtime::footprint::{Footprint, OVERHEAD_BYTES, RECORD_COPIES};
use crate::runtime::lookups::{Lookups, Mark};
use crate::runtime::visits::Visits;
use crate::world::World;

/// A call that pays for all its depth uses more fuel than this for each far chunk.
pub(crate) const FUEL_PER_FAR_LOAD: u64 = 40;

/// That is 1 MB for a least step. Ordinary writes make a third of it at the most.
const STEP_BYTES_PER_FUEL: u64 = 8;

/// A count of effort, and the offer to the part of the block that is running.
#[derive(Clone)]
pub(crate) struct Effort {
    rates: &'static Rates,
    /// What a byte counts as on this chain.
    byte: u64,
    /// The same for a chunk.
    chunk: u64,
    counts_whole_sizes: bool,
    spent: u64,
    /// The count at which the offer is used up.
    until: u64,
    offered: u64,
    /// What loading modules has taken so far.
    loading: u64,
    /// The keys that have been counted. The effort bounds their number.
    seen: HashSet<Mark>,
    /// Unless bytes count as nothing. A call has it while it runs.
    pub(crate) footprint: Option<Footprint>,
    /// If the rules count chunks. A call has it while it runs.
    pub(crate) visits: Option<Visits>,
    /// What the bytes so far count as.
    on_bytes: u64,
    /// The same for bytes or chunks, which no estimate of a run foretells.
    unforeseen: u64,
    /// The far chunks of the run or slice that is to be counted next.
    pub(crate) far_loads: u64,
}

impl Effort {
    /// A count that begins at `spent`, with nothing on offer.
    pub(crate) fn new(world: &World, spent: u64) -> Self {
        let rates = &world.rulebook.rates;
        let byte = rates.byte_under(&world.charter.params);
        let (seen, footprint) = (HashSet::new(), (byte > 0).then(Footprint::default));
        let (until, offered, loading, on_bytes, unforeseen, far_loads) = Default::default();
        Self {
            rates,
            byte,
            chunk: rates.chunk_under(&world.charter.params),
            counts_whole_sizes: world.rulebook.calls.counts_whole_sizes,
            visits: world.rulebook.counts_chunks.then(Visits::default),
            spent,
            until,
            offered,
            loading,
            seen,
            footprint,
            on_bytes,
            unforeseen,
            far_loads,
        }
    }

    pub(crate) fn spent(&self) -> u64 {
        self.spent
    }

    pub(crate) fn loading(&self) -> u64 {
        self.loading
    }

    pub(crate) fn on_bytes(&self) -> u64 {
        self.on_bytes
    }

    pub(crate) fn unforeseen(&self) -> u64 {
        self.unforeseen
    }

    /// Offers this much to the next part of the block.
    pub(crate) fn offer(&mut self, nanoseconds: u64) {
        (self.until, self.offered) = (self.spent + nanoseconds, nanoseconds);
    }

    /// Makes what is left a quarter of the offer again, if it is less.
    pub(crate) fn restore_quarter(&mut self) {
        self.until = self.until.max(self.spent + self.offered / 4);
    }

    pub(crate) fn offered(&self) -> u64 {
        self.offered
    }

    /// What is left of the offer.
    pub(crate) fn left(&self) -> u64 {
        self.until.saturating_sub(self.spent)
    }

    /// The fuel of instructions that the rest of the offer covers.
    pub(crate) fn sure_fuel(&self) -> Fuel {
        Fuel(self.left() / self.rates.instruction)
    }

    /// The far chunks after which a run or a slice of this much fuel ends.
    pub(crate) fn most_far_loads(&self, offer: Fuel) -> u64 {
        if self.rates.chunk == 0 { u64::MAX } else { offer.0 / FUEL_PER_FAR_LOAD }
    }

    /// The bytes after which a slice of a step with this much fuel ends.
    pub(crate) fn most_step_bytes(&self, offer: Fuel) -> Option<u64> {
        self.counts_whole_sizes.then(|| STEP_BYTES_PER_FUEL.saturating_mul(offer.0))
    }

    pub(crate) fn is_on_offer(&self) -> bool {
        self.left() > 0
    }

    pub(crate) fn spend(&mut self, nanoseconds: u64) {
        self.spent += nanoseconds;
    }

    /// Counts the time of a run or a slice, or else the bytes that it has made, and says whether
    /// the bytes or the chunks were the most of it.
    fn spend_time_or_bytes(&mut self, nanoseconds: u64) -> bool {
        let on_bytes = self.byte * self.footprint.as_mut().map_or(0, Footprint::take_bytes);
        let far_loads = std::mem::take(&mut self.far_loads);
        let on_depth = self.chunk * self.visits.as_mut().map_or(far_loads, Visits::take_chunks);
        self.on_bytes += on_bytes;
        self.unforeseen += on_bytes.max(on_depth);
        self.spend((nanoseconds + on_depth).max(on_bytes));
        on_bytes.max(on_depth) > nanoseconds
    }

    pub(crate) fn spend_on_run(&mut self, spent: Spent, for_size: Fuel, lookups: &Lookups) {
        let (rates, for_size) = (self.rates, for_size.min(spent.start));
        let start = rates.size * for_size.0 + rates.start * (spent.start - for_size).0;
        let repeated = lookups.marks.iter().filter(|&&mark| !self.seen.insert(mark)).count() as u64;
        let count = if self.visits.is_some() { lookups.accounts } else { lookups.count };
        let lookups = rates.lookup * (count - repeated) + rates.repeated_lookup * repeated;
        self.spend_time_or_bytes(
            start + lookups + rates.host * spent.host.0 + rates.instruction * spent.instructions.0,
        );
    }

    /// A step's payments and scans go through their trees in order, so only single keys count as
    /// lookups. `host` leaves out the fuel of the payments.
    pub(crate) fn spend_on_slice(
        &mut self,
        Spent { host, instructions, .. }: Spent,
        payments: u64,
        marks: &[Mark],
    ) -> bool {
        let (rates, new) =
            (self.rates, marks.iter().filter(|&&mark| self.seen.insert(mark)).count());
        let host = rates.host_in_step * host.0 + rates.payment_in_step * payments;
        self.spend_time_or_bytes(
            rates.instruction * instructions.0 + host + rates.lookup * new as u64,
        )
    }

    /// Bounds the memory of a count that no block's effort ends.
    pub(crate) fn forget_keys_beyond(&mut self, most: usize) {
        if self.seen.len() > most {
            self.seen.clear();
        }
    }

    /// Counts the handling of a block's transactions.
    pub(crate) fn spend_on_handling(&mut self, transactions: &[&Transaction]) {
        let units: Units = transactions.iter().map(|it| it.handling()).sum();
        self.spend(self.rates.handling * units.0);
    }

    /// Counts a call's receipt with its failure's stack. What every receipt has is covered by the time
    /// that a call counts as, but adds to the bytes that end a block's extensions.
    pub(crate) fn spend_on_receipt(&mut self, status: &Status) {
        self.on_bytes += if self.counts_whole_sizes { self.byte * OVERHEAD_BYTES } else { 0 };
        if let Status::Failed(failure) = status {
            self.spend_on_receipt_bytes(borsh::object_length(&failure.stack).unwrap_or_default());
        }
    }

    /// Counts a further part of a receipt that no run has counted as it made it.
    pub(crate) fn spend_on_receipt_bytes(&mut self, bytes: usize) {
        if self.counts_whole_sizes {
            let on_bytes = self.byte * RECORD_COPIES * bytes as u64;
            self.on_bytes += on_bytes;
            self.unforeseen += on_bytes;
            self.spend(on_bytes);
        }
    }

    /// Counts the credits of unfinished payouts that lay in the way to contracts' balances.
    pub(crate) fn spend_on_staged_credits(&mut self, count: u64) {
        self.spend(if self.counts_whole_sizes { self.rates.row * count } else { 0 });
    }

    /// A frozen call holds on to the storage that it reads.
    pub(crate) fn spend_on_freezing(&mut self, pages: u64) {
        self.footprint.iter_mut().for_each(Footprint::hold_versions);
        self.spend(self.rates.page * pages);
    }

    pub(crate) fn spend_on_loading(&mut self, code_bytes: u64) {
        self.loading += self.rates.loading * code_bytes;
        self.spend(self.rates.loading * code_bytes);
    }
}
