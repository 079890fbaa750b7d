//! What work counts as in a block's effort. The `worst` example holds the figures against a clock.

/// The nanoseconds that each kind of work counts as. They are part of the rules: changing one
/// changes the block in which a call runs.
pub(crate) struct Rates {
    /// For each fuel of instructions.
    pub(crate) instruction: u64,
    /// For each fuel of host calls.
    pub(crate) host: u64,
    /// For each fuel of a call's start that is for its memory and tables.
    pub(crate) start: u64,
    /// For each fuel of it that is for the module's size.
    pub(crate) size: u64,
    /// On top of the host's, for each key or account.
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
    pub(crate) byte: u64,
    /// For each far chunk. If this is 0, they end no run either.
    pub(crate) far_load: u64,
}

pub(super) const FIRST: Rates = Rates {
    instruction: 9,
    host: 3,
    start: 2,
    size: 2,
    lookup: 9_000,
    repeated_lookup: 9_000,
    handling: 100,
    loading: 100,
    page: 10_000,
    byte: 0,
    far_load: 0,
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
    byte: 0,
    far_load: 0,
};

pub(super) const THIRD: Rates = Rates {
    // A slot of 2 s then makes 62 MB, which is a quarter of what an ordinary disk writes meanwhile.
    byte: 32,
    // A branch that is read from a file, checked and decoded.
    far_load: 5_000,
    ..SECOND
};
