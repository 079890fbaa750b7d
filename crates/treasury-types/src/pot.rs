//! Pots: coins in the fund that ordinary payments cannot spend.

use marrowgate_sdk::prelude::*;

/// Only an order that names a pot takes coins out of it. The fund stores each under its hash, so a
/// further kind, or one with a name, needs no conversion.
#[data]
#[derive(Copy)]
pub enum Pot {
    /// What dividends and lists have withheld.
    Tax,
    /// What lists have retained.
    Equity,
}

impl Pot {
    /// Those that every treasury has.
    pub const FIXED: [Self; 2] = [Self::Tax, Self::Equity];

    /// What commands and books call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tax => "tax",
            Self::Equity => "equity",
        }
    }
}

/// What the pots hold.
#[data]
#[derive(Default)]
pub struct Pots {
    /// The sum of all pots.
    pub total: Amount,
    /// What the pot for tax holds.
    pub tax: Amount,
    /// What the pot for equity holds.
    pub equity: Amount,
    /// The block in which the first payment began that filled one. Earlier releases filled none.
    pub since_height: Option<u64>,
}
