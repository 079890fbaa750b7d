//! Payouts of which a bank pays a part, and the rows that it returns.
//!
//! No account reaches the chain. An order names only the *seal*, which is the hash of a private record of
//! the rows and their accounts.

use marrowgate_sdk::prelude::*;

use crate::{Digest, List, Terms};

/// What the officers approve of such a payout, beside its amount.
#[data]
#[derive(Copy)]
pub struct Banked {
    /// What each member is due.
    pub due: Due,
    /// The uploaded rows. For [`Due::Shares`] they name those who get coins, and have no amounts.
    pub list: List,
    /// The bank's part. The payout fails unless its rows have that count and total.
    pub bank: BankPart,
    /// Whether it repeats a payout that a restore has lost. The note of each of the bank's rows is then its
    /// reference, since the rows may be in another order now.
    pub is_put_back: bool,
}

/// What a payout leaves to the bank. Those coins go into the pot of its seal.
#[data]
#[derive(Copy, Default)]
pub struct BankPart {
    /// The hash of the record, or zeros if the bank pays nobody.
    pub seal: Digest,
    /// How many members the bank pays.
    pub rows: u64,
    /// The sum of what it pays them.
    pub total: Amount,
}

/// Where the amounts of a [`Banked`] payout come from.
#[data]
#[derive(Copy)]
pub enum Due {
    /// A dividend. The bank pays each member who has a part and is not listed.
    Shares(Terms),
    /// A list, whose rows say who pays them.
    Listed,
    /// The same, for a dividend that was put back under rules 6.
    ListedDividend,
    /// A list of rows that the bank did not pay. Each has the address and the amount that it had then.
    Returned(Origin),
    /// A list or a dividend that is put back under rules 7 or later.
    PutBack {
        /// When the lost payout began, in milliseconds since 1970.
        began_ms: u64,
        /// Whether it was a dividend.
        is_dividend: bool,
    },
}

/// The payout whose rows have come back.
#[data]
#[derive(Copy)]
pub struct Origin {
    /// Its seal.
    pub seal: Digest,
    /// How many chunks its list has, which bounds the units that checking takes.
    pub chunks: u32,
    /// How much comes out of its pot. The rest has been withdrawn from there, and comes from the free coins.
    pub from_pot: Amount,
}
