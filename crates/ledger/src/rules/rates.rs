//! What work counts as in a block's effort. The `worst` example holds the figures against a clock.

use marrowgate_types::{Params, Units};

/// The nanoseconds that each kind of work counts as. They are part of the rules: changing one
/// changes the block in which a call runs.
pub(crate) struct Rates {
    /// For each fuel of instructions.
    pub(crate) instruction: u64,
    /// For each fuel of host calls in a first run.
    pub(crate) host: u64,
    /// The same in a step.
    pub(crate) host_in_step: u64,
    /// For each payment in a step, in place of its fuel.
    pub(crate) payment_in_step: u64,
    /// For each fuel of a call's start that is for its memory and tables.
    pub(crate) start: u64,
    /// For each fuel of it that is for the module's size.
    pub(crate) size: u64,
    /// On top of the host's, for each account, and for each key unless chunks are counted.
    pub(crate) lookup: u64,
    /// The same for a key that this effort has counted before.
    pub(crate) repeated_lookup: u64,
    /// For each unit of the transactions' handling.
    pub(crate) handling: u64,
    /// For each byte of a module that is loaded.
    pub(crate) loading: u64,
    /// For each page that is frozen.
    pub(crate) page: u64,
    /// For each byte of storage that a run or a slice makes, if that is more than all its other work.
    byte: u64,
    /// The least that this falls to at [`Scale`], where transfers make more bytes too.
    least_byte: u64,
    /// For each chunk that is counted. If this is 0, far chunks end no run either.
    pub(crate) chunk: u64,
    /// The same for a chunk of contracts' storage on a chain without [`Scale`], whose nodes have small caches.
    unscaled_chunk: u64,
    /// For each credit that folding passes.
    pub(crate) credit: u64,
    /// For each row that lies among the credits that are folded.
    pub(crate) row: u64,
    /// Whether a chain at [`Scale`] whose slots are short counts the units that it has in 2 s.
    scales_by_time: bool,
}

impl Rates {
    pub(crate) fn scale(&self, params: &Params) -> Scale {
        let Scale(units) = Scale::of(params);
        match self.scales_by_time && units > Scale::USUAL_UNITS {
            true => Scale(units.max(units * Scale::USUAL_SLOT_MS / params.block_time_ms)),
            false => Scale(units),
        }
    }

    /// What a byte counts as on a chain with these parameters.
    pub(crate) fn byte_under(&self, params: &Params) -> u64 {
        self.scale(params).down(self.byte).max(self.least_byte)
    }

    /// The same for a chunk of contracts' storage.
    pub(crate) fn chunk_under(&self, params: &Params) -> u64 {
        self.scale(params).down(self.unscaled_chunk).max(self.chunk)
    }
}

/// How many times the default's `ordinary_units` a chain has, if it has more. Such a chain has chosen
/// larger blocks, and what effort allows it grows with them.
#[derive(Clone, Copy)]
pub(crate) struct Scale(u64);

impl Scale {
    const USUAL_UNITS: u64 = 5_000_000;
    const USUAL_SLOT_MS: u64 = 2_000;

    pub(crate) fn of(params: &Params) -> Self {
        Self(params.ordinary_units.0.max(Self::USUAL_UNITS))
    }

    /// The part of a block's weight that a chain without scale has no room for.
    pub(crate) fn excess(weight: Units) -> u64 {
        weight.0.saturating_sub(Self::USUAL_UNITS)
    }

    pub(crate) fn up(self, effort: u64) -> u64 {
        effort * self.0 / Self::USUAL_UNITS
    }

    pub(crate) fn down(self, effort: u64) -> u64 {
        effort * Self::USUAL_UNITS / self.0
    }
}

pub(super) const FIRST: Rates = Rates {
    instruction: 9,
    host: 3,
    host_in_step: 2,
    payment_in_step: 6_100,
    start: 2,
    size: 2,
    lookup: 9_000,
    repeated_lookup: 9_000,
    handling: 100,
    loading: 100,
    page: 10_000,
    byte: 0,
    least_byte: 0,
    chunk: 0,
    unscaled_chunk: 0,
    credit: 0,
    row: 0,
    scales_by_time: false,
};

pub(super) const SECOND: Rates = Rates {
    // Code in which the processor can foresee no instruction.
    instruction: 9,
    // Writes that go into a deep tree one by one.
    host: 3,
    // Memory of which every page is touched.
    start: 2,
    // Only loading depends on it.
    size: 0,
    // A bucket that is read from a file, checked and decoded.
    lookup: 9_000,
    repeated_lookup: 0,
    // Transfers among many accounts. Other transactions are weighed to match.
    handling: 100,
    // A module of the most awkward shape.
    loading: 100,
    // Reading a saved page, and hashing it again.
    page: 10_000,
    ..FIRST
};

pub(super) const THIRD: Rates = Rates {
    // A slot of 2 s then makes 62 MB, which is a quarter of what an ordinary disk writes meanwhile.
    byte: 32,
    least_byte: 32,
    // A branch that is read from a file, checked and decoded.
    chunk: 5_000,
    ..SECOND
};

pub(super) const FOURTH: Rates = Rates {
    // What the prices were set by. Cold chunks and deep ones are counted apart.
    host: 1,
    host_in_step: 1,
    // Adding it to a layer in order, and hashing that. Its price also pays for folding it.
    payment_in_step: 500,
    // A slot of 2 s then makes 167 MB, which is two thirds of what an ordinary disk writes meanwhile.
    least_byte: 12,
    // One that is read from a file, checked and decoded.
    chunk: 4_000,
    // The same, and making room for it in a full cache.
    unscaled_chunk: 7_000,
    // Reading a credit, and writing and hashing a new row.
    credit: 700,
    // Reading a row in order, and copying it.
    row: 300,
    ..THIRD
};

pub(super) const SIXTH: Rates = Rates { scales_by_time: true, ..FOURTH };
