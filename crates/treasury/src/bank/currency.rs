//! The one currency that a treasury's coin is worth a unit of.
//!
//! The board names it when it offers cash-outs. Otherwise it is that of the last cash-out or payout by bank. Only a
//! payout's record has its currency.

use super::fund::{payouts, sealed};
use super::{BankError, Record, Records, Result};
use crate::{CashOut, Digest, Due, Payment, Reader};

/// What a payout must be in.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Currency {
    /// Anything, since this is the treasury's first.
    Open,
    /// That of earlier payouts whose records are not at hand, or of an offer that has ended unused.
    Unknown,
    /// The one with this ISO 4217 code.
    Known(String),
}

impl Currency {
    /// That of a new payout, or of one that pays returns of the payout with the seal `origin`.
    pub async fn of(fund: &Reader, records: &Records, origin: Option<Digest>) -> Result<Self> {
        let (earlier, mut found, cash_out) = match origin {
            Some(seal) => (Vec::from_iter(sealed(fund, &seal).await?), Self::Open, None),
            None => match fund.cash_out_offer().await? {
                (Some(terms), _) => return Ok(Self::Known(terms.currency)),
                (None, 0) => (payouts(fund).await?, Self::Open, None),
                (None, _) => (payouts(fund).await?, Self::Unknown, last_cash_out(fund).await?),
            },
        };
        let since_ms = cash_out.as_ref().map_or(0, |it| it.time_ms);
        for Payment { order, .. } in
            earlier.into_iter().rev().filter(|it| it.began_ms() >= since_ms)
        {
            // Returns keep the currency of their payout, even after the board has changed it.
            let is_own = origin.is_some() || order.kind.origin().is_none();
            let Some(bank) = order.kind.bank().filter(|_| is_own) else { continue };
            match records.open(&order.id, bank.seal) {
                Ok(record) => return Ok(Self::Known(record.header().instruction.currency.clone())),
                Err(BankError::NoRecord(..)) => found = Self::Unknown,
                Err(error) => return Err(error),
            }
        }
        Ok(cash_out.map_or(found, |it| Self::Known(it.currency)))
    }

    /// Fails if `record` is known to be in another than it must be.
    pub async fn check(fund: &Reader, records: &Records, record: &Record) -> Result<()> {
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

/// The list can be read only forwards, so its end is found by doubling and then halving.
async fn last_cash_out(fund: &Reader) -> Result<Option<CashOut>> {
    let (mut last, mut known, mut beyond) = (None, 0, u64::MAX);
    while known < beyond {
        let after = known.midpoint(beyond).min(known.saturating_mul(2));
        match fund.cash_outs(Some(after)).await?.pop() {
            Some((found, _)) => (known, last) = (found.number, Some(found)),
            None => beyond = after,
        }
    }
    Ok(last)
}
