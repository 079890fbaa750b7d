//! The one currency that a treasury's coin is worth a unit of.
//!
//! The board names it when it offers cash-outs. Otherwise it is that of the last payout by bank, which only its
//! record has.

use super::fund::{payouts, sealed};
use super::{BankError, Fund, Record, Records, Result};
use crate::{CashOutTerms, Digest, Due, Payment};

/// What a payout must be in.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Currency {
    /// Anything, since this is the treasury's first.
    Open,
    /// That of earlier payouts, whose records are not at hand.
    Unknown,
    /// The one with this ISO 4217 code.
    Known(String),
}

impl Currency {
    /// That of a new payout, or of one that pays returns of the payout with the seal `origin`.
    pub async fn of(fund: &impl Fund, records: &Records, origin: Option<Digest>) -> Result<Self> {
        let earlier = match origin {
            Some(seal) => Vec::from_iter(sealed(fund, &seal).await?),
            None => match fund.view::<Option<CashOutTerms>>("cash_out_terms", &()).await? {
                Some(terms) => return Ok(Self::Known(terms.currency)),
                None => payouts(fund).await?,
            },
        };
        let mut found = Self::Open;
        for Payment { order, .. } in earlier.into_iter().rev() {
            // Returns keep the currency of their payout, even after the board has changed it.
            let is_own = origin.is_some() || order.kind.origin().is_none();
            let Some(bank) = order.kind.bank().filter(|_| is_own) else { continue };
            match records.open(&order.id, bank.seal) {
                Ok(record) => return Ok(Self::Known(record.header().instruction.currency.clone())),
                Err(BankError::NoRecord(..)) => found = Self::Unknown,
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    /// Fails if `record` is known to be in another than it must be.
    pub async fn check(fund: &impl Fund, records: &Records, record: &Record) -> Result<()> {
        let (header, own) = (record.header(), record.header().instruction.currency.clone());
        let origin = if let Due::Returned(it) = header.due { Some(it.seal) } else { None };
        match Self::of(fund, records, origin).await? {
            Self::Known(known) if known != own => Err(match origin {
                Some(_) => BankError::ReturnedInOther(known, own),
                None => BankError::OtherCurrency(known, own),
            }),
            _ => Ok(()),
        }
    }
}
