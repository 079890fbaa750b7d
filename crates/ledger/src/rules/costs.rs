//! The price of everything that the host does for a contract.
//!
//! One fuel stands for about 1 ns of a node's work, later hashing and folding included. Prices
//! belong to a version of the rules, since they decide fees and state roots. A price depends on the
//! operation's arguments and on what the call pinned, and every operation fits an empty least step,
//! or else works only in a first run.

use marrowgate_types::Fuel;
pub use marrowgate_types::NONCE_WORD_UNITS;

/// A transaction up to this size pays nothing if another has used its nonce. Charging one takes a record
/// in the state of every transaction of its size, which transfers, votes and token calls must not cost.
pub const FREE_LOSER_BYTES: usize = 512;

/// A key costs more for each branch of its tree beyond these. Ten million keys lie about six deep,
/// but keys that are chosen for it can lie 500 deep.
pub const FREE_BRANCHES: usize = 16;

/// The price of a host call, beside the interpreter's own price for making it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Price {
    /// For each call.
    pub base: Fuel,
    /// For each 16 bytes. The product is rounded down.
    pub per_16_bytes: Fuel,
}

impl Price {
    const fn new(base: u64, per_16_bytes: u64) -> Self {
        Self { base: Fuel(base), per_16_bytes: Fuel(per_16_bytes) }
    }

    /// The part of the price that `bytes` add.
    pub const fn of_bytes(self, bytes: usize) -> Fuel {
        Fuel(self.per_16_bytes.0 * bytes as u64 / 16)
    }

    /// The whole price of a call that handles `bytes`.
    pub fn of(self, bytes: usize) -> Fuel {
        self.base + self.of_bytes(bytes)
    }
}

/// The price of a host call that works on points of a curve.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PointsPrice {
    /// For each call.
    pub base: Fuel,
    /// For each point.
    pub per_point: Fuel,
}

impl PointsPrice {
    /// The whole price of a call with so many points.
    pub const fn of(self, points: usize) -> Fuel {
        Fuel(self.base.0 + self.per_point.0 * points as u64)
    }
}

/// The price of `ristretto_sum`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SumPrice {
    /// All of it, if every factor is 1.
    pub points: PointsPrice,
    /// Once, if any is not.
    pub any_factors: Fuel,
    /// For each other factor of up to 64 bits.
    pub short: Fuel,
    /// For each larger one.
    pub long: Fuel,
}

/// The prices of one version of the rules. A call pays those that it pinned.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Prices {
    /// `input`, `context`, `origin`, `iter_close`, `debug`, and a view's `output`.
    pub copy: Price,
    /// `output`, `fail` and `event`. Every node keeps these bytes in a receipt.
    pub record: Price,
    /// `storage_get`, `iter_open`, `snapshot_open`, `is_contract`, `halt_at`, and `iter_next` on the contract's own storage,
    /// where any write makes the iterator look its place up again.
    pub read: Price,
    /// `iter_next` on a snapshot.
    pub scan: Price,
    /// `storage_set` and `storage_remove`.
    pub write: Price,
    /// `snapshot_keep`, which cannot share its work with other writes.
    pub keep: Price,
    /// `transfer`, `token_transfer` and `token_mint`: staging the credit, hashing it, and folding it later.
    pub transfer: Price,
    /// Looking up a token's balance or supply, which a contract's first use of a token does too.
    pub token_read: Fuel,
    /// `token_next`, if it goes on from the last one. Otherwise it costs a `token_read`.
    pub token_scan: Fuel,
    /// What each of an account's unfolded credits adds to those, beyond its first few.
    pub per_credit: Fuel,
    /// `mul_div`.
    pub mul_div: Price,
    /// `hash`.
    pub hash: Price,
    /// `sha256`.
    pub sha256: Price,
    /// `ed25519_verify`.
    pub ed25519: Price,
    /// `vote_check`.
    pub vote_check: PointsPrice,
    /// How much of a call's `vote_check`s comes on top of its first run.
    pub room_for_checks: Fuel,
    /// `ristretto_sum`.
    pub ristretto_sum: SumPrice,
    /// `call` and `view`, beside all that the other contract uses.
    pub call: Price,
    /// What each branch beyond [`FREE_BRANCHES`] adds to a read.
    pub read_per_branch: Fuel,
    /// What each such branch adds to a write.
    pub write_per_branch: Fuel,
    /// Whether a scan of a snapshot pays for the depth of every entry, and not only of its first.
    pub(crate) charges_scanned_depth: bool,
}

pub(super) const FIRST: Prices = Prices {
    copy: Price::new(20, 1),
    record: Price::new(100, 400),
    read: Price::new(1_000, 4),
    scan: Price::new(220, 4),
    write: Price::new(3_000, 128),
    keep: Price::new(8_000, 128),
    transfer: Price::new(3_050, 0),
    token_read: Fuel(3_000),
    token_scan: Fuel(400),
    per_credit: Fuel(220),
    mul_div: Price::new(100, 0),
    hash: Price::new(80, 16),
    sha256: Price::new(150, 48),
    ed25519: Price::new(50_000, 32),
    vote_check: PointsPrice { base: Fuel(40_000), per_point: Fuel(14_000) },
    room_for_checks: Fuel(5_000_000),
    ristretto_sum: SumPrice {
        points: PointsPrice { base: Fuel(7_000), per_point: Fuel(7_000) },
        any_factors: Fuel(28_000),
        short: Fuel(2_000),
        long: Fuel(6_000),
    },
    call: Price::new(2_000, 2),
    read_per_branch: Fuel(100),
    write_per_branch: Fuel(200),
    charges_scanned_depth: false,
};

pub(super) const THIRD: Prices = Prices { charges_scanned_depth: true, ..FIRST };

/// The prices that a new call pays.
pub const CURRENT: Prices = super::CURRENT.prices;
