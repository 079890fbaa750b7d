//! What goes to the fund of a bank payout: its list, and its order.

use marrowgate_types::{Amount, Units};

use super::fund::sealed;
use super::{BankError, Fund, Header, Record, Result};
use crate::{
    BankPart, Banked, Digest, Due, ListPlan, ListRow, Listed, Order, Origin, PaymentKind, Pot,
};

/// A payout without its accounts.
pub struct Payout {
    id: String,
    amount: Amount,
    due: Due,
    revision: u64,
    bank: BankPart,
    pub(super) is_put_back: bool,
    listed: Listed,
}

impl Payout {
    pub(super) fn new(id: &str, amount: Amount, due: Due, revision: u64, seal: Digest) -> Self {
        let (bank, listed) = (BankPart { seal, ..BankPart::default() }, Listed::default());
        Self { id: id.into(), amount, due, revision, bank, is_put_back: false, listed }
    }

    /// That of a record.
    pub async fn of(fund: &impl Fund, record: &Record) -> Result<Self> {
        let Header { ref id, amount, due, revision, .. } = *record.header();
        let due = match due {
            Due::Returned(origin) => Due::Returned(origin_now(fund, origin.seal, amount).await?.1),
            other => other,
        };
        let mut payout = Self::new(id, amount, due, revision, record.seal());
        record.entries().try_for_each(|entry| entry.map(|it| payout.add(it.row())))?;
        Ok(payout)
    }

    pub(super) fn add(&mut self, mut row: ListRow<'_>) {
        if row.by_bank {
            self.bank.rows += 1;
            self.bank.total += row.paid().unwrap_or_default();
        }
        if let Due::Shares(_) = self.due {
            if row.by_bank || row.paid() == Some(Amount::ZERO) {
                return;
            }
            (row.amount, row.withheld) = (Amount::ZERO, Amount::ZERO);
        }
        self.listed.push(0, "", row);
        self.listed.state(row.address);
    }

    /// Its upload and its order, on a chain whose first runs have that many units.
    pub fn plan(&self, first_run: Units) -> Result<ListPlan<'_>> {
        let Self { ref id, amount, due, revision, bank, is_put_back, ref listed } = *self;
        let plan = ListPlan::addressed(id, listed, revision, first_run)?;
        let kind = PaymentKind::Banked(Banked { due, list: plan.list(), bank, is_put_back });
        Ok(plan.for_order(Order { id: id.clone(), kind, amount }))
    }
}

/// The order that has this `seal`, and how returns of that `amount` would draw on its pot now.
pub(super) async fn origin_now(
    fund: &impl Fund,
    seal: Digest,
    amount: Amount,
) -> Result<(Order, Origin)> {
    let order = sealed(fund, &seal).await?.ok_or(BankError::OriginIsLost)?.order;
    let held: Amount = fund.view("pot", &Pot::Bank(seal)).await?;
    let chunks = order.kind.upload().map_or(0, |it| it.chunks);
    Ok((order, Origin { seal, chunks, from_pot: held.min(amount) }))
}
