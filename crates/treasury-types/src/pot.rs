//! Pots: coins in the fund that ordinary payments cannot spend.

use marrowgate_sdk::prelude::*;

use crate::Digest;

/// Only an order that names a pot takes coins out of it.
#[data]
#[derive(Copy)]
pub enum Pot {
    /// What dividends and lists have withheld.
    Tax,
    /// What lists have retained.
    Equity,
    /// What the payout with this seal has left to the bank.
    Bank(Digest),
}

impl Pot {
    /// Those that every treasury has.
    pub const FIXED: [Self; 2] = [Self::Tax, Self::Equity];

    /// What commands and books call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tax => "tax",
            Self::Equity => "equity",
            Self::Bank(_) => "bank",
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

impl Pots {
    /// What the pots for tax and equity hold, and those of all bank payouts together.
    pub fn by_kind(&self) -> [Amount; 3] {
        [
            self.tax,
            self.equity,
            Amount(self.total.0.saturating_sub(self.tax.0).saturating_sub(self.equity.0)),
        ]
    }
}
