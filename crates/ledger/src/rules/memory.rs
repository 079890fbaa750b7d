//! The memory that calls may have beyond the genesis's, and the pages that a block may touch.

use marrowgate_types::{Fuel, Params, Units};

pub(crate) const MIB: u64 = 1 << 20;

/// The numbers of one version of the rules that has large memory.
pub(crate) struct LargeMemory {
    /// The most that one call may have.
    pub(crate) most_mib: u16,
    /// What all computations together may have beyond an ordinary call's. One that takes the place
    /// of a reservation has its memory whatever is left.
    pub(crate) pool_bytes: u64,
    /// A call pays at least this for each MiB that it asks for, so that holding 2 MiB of the pool
    /// costs what taking a place does. Growing into the memory costs a little more.
    pub(crate) least_units_per_mib: Units,
    /// The least of a step's offer that one touched page takes.
    page_fuel: Fuel,
    /// However many units a block has, its spare ones touch no more pages than this for each
    /// millisecond of a slot, which is a quarter of what an ordinary disk writes.
    pages_per_ms: u64,
}

pub(super) const FOURTH: LargeMemory = LargeMemory {
    most_mib: marrowgate_types::MAX_MEMORY_MIB,
    pool_bytes: 1024 * MIB,
    least_units_per_mib: Units(1_000),
    page_fuel: Fuel(1_280),
    pages_per_ms: 8,
};

impl LargeMemory {
    /// The pages that the steps of one block may touch. That is 3,906 at the default genesis, and
    /// no fewer at any other.
    pub(crate) fn block_pages(&self, params: &Params) -> u64 {
        let pages_of = |params: &Params| params.block_units.to_fuel().0 / self.page_fuel.0;
        let pages = pages_of(params).min(self.pages_per_ms * params.block_time_ms);
        pages.max(pages_of(&Params::default()))
    }

    /// What one touched page takes of a step's offer.
    pub(crate) fn page_fuel(&self, params: &Params) -> Fuel {
        Fuel(params.block_units.to_fuel().0 / self.block_pages(params)).max(self.page_fuel)
    }

    /// The pages that a step with this offer may touch. A least step has 97 at any genesis.
    pub(crate) fn allowance(&self, params: &Params, offer: Fuel) -> u64 {
        let least = Params::default().step_units.to_fuel().0 / self.page_fuel.0;
        least.max(offer.0 / self.page_fuel(params).0)
    }
}
