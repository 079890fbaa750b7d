//! Holds a record against the rows that the fund works out for its order.
//!
//! The fund checks only the count and the total of the bank's part. So without this, a record could move money
//! from one row to another.

use std::collections::HashMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_types::{Address, Amount};

use super::drafting::each_stored;
use super::fund::each_bank_row;
use super::{BankError, Entry, Fund, Payout, Record, Reference, Result};
use crate::{Banked, Due, Error, Order, Page, PaymentKind, Row};

/// So many rows are compared in turn, and so many such stretches at once.
const STRETCH_ROWS: usize = 30_000;
const STRETCHES_AT_ONCE: usize = 4;

/// Fails unless the bank's rows in `record` are those of the uploaded or paid `order`, and fit their format.
pub async fn verify(fund: &impl Fund, order: &Order, record: &Record) -> Result<()> {
    let differs = || BankError::OtherRows(order.id.clone());
    let PaymentKind::Banked(Banked { bank, is_put_back, .. }) = order.kind else {
        return Err(differs());
    };
    if is_drafted_from_storage(fund, order, record).await? {
        return Ok(());
    }
    let (check, mut found) = (record.header().instruction.checker()?, (0, Amount::ZERO));
    let mut entries = record.bank_entries().map(|entry| {
        let (reference, account, entry) = entry?;
        check(&entry.id, entry.paid, &account)?;
        found = (reference.row, found.1 + entry.paid);
        Ok((reference, entry))
    });
    let is_same = if is_put_back {
        has_rows_put_back(fund, order, entries).await?
    } else {
        let stretches = std::iter::from_fn(|| {
            let stretch = entries.by_ref().take(STRETCH_ROWS).map(|it| it.map(|(_, entry)| entry));
            Some(stretch.collect::<Result<Vec<_>>>())
                .filter(|it| !it.as_ref().is_ok_and(Vec::is_empty))
        });
        let compared = stream::iter(stretches).map(async |it| has_stretch(fund, order, it?).await);
        compared.buffered(STRETCHES_AT_ONCE).try_all(async |is_same| is_same).await?
    };
    let adds_up = (record.seal(), found) == (bank.seal, (bank.rows, bank.total));
    (is_same && adds_up).then_some(()).ok_or_else(differs)
}

/// Whether the register still is that of a dividend's record date, and the record has just the rows that its storage
/// gives, and these make just this order. That spares a node most of its work. If not, the fund's views decide.
async fn is_drafted_from_storage(fund: &impl Fund, order: &Order, record: &Record) -> Result<bool> {
    let Some(terms) = order.kind.terms() else { return Ok(false) };
    let Page::<Row> { revision, .. } = fund.view("bank_rows", &(order, None::<Address>)).await?;
    let (check, mut entries) = (record.header().instruction.checker()?, record.entries());
    let mut payout =
        Payout::new(&order.id, order.amount, Due::Shares(terms), revision, record.seal());
    let compare = |stored: Entry| {
        let mut entry = entries.next().ok_or(Error::RowsDoNotAddUp)??;
        payout.add(entry.row());
        entry.account.take().iter().try_for_each(|it| check(&entry.id, entry.paid, it))?;
        (entry == stored).then_some(()).ok_or_else(|| Error::RowsDoNotAddUp.into())
    };
    let is_same =
        matches!(each_stored(fund, (order.amount, terms), revision, compare).await, Ok(None));
    Ok(is_same
        && entries.next().is_none()
        && payout.plan(fund.first_run().await?)?.order() == order)
}

async fn has_stretch(fund: &impl Fund, order: &Order, stretch: Vec<Entry>) -> Result<bool> {
    let mut rest = stretch.iter().peekable();
    each_bank_row(fund, order, Some(stretch[0].address), |row| {
        let is_same = |it: &&Entry| {
            (it.address, it.number, it.paid) == (row.member.address, row.number, row.amount)
        };
        rest.next_if(is_same).is_some() && rest.peek().is_some()
    })
    .await?;
    Ok(rest.peek().is_none())
}

/// A restore may have given a member another address, number or id, but one of them is still the record's.
async fn has_rows_put_back(
    fund: &impl Fund,
    order: &Order,
    mut entries: impl Iterator<Item = Result<(Reference, Entry)>>,
) -> Result<bool> {
    let (seal, mut rows) = (order.kind.bank().unwrap_or_default().seal, HashMap::new());
    each_bank_row(fund, order, None, |Row { member, amount, note, number, .. }| {
        let row = Reference::parse(seal, &note).map(|it| it.row);
        rows.extend(
            row.map(|row| (row, (member.address, member.id.into_boxed_str(), number, amount))),
        );
        true
    })
    .await?;
    entries.try_fold(true, |are_same, entry| {
        let (reference, it) = entry?;
        let is_same = rows.get(&reference.row).is_some_and(|(address, id, number, amount)| {
            *amount == it.paid && (*address == it.address || **id == it.id || *number == it.number)
        });
        Ok(are_same && is_same)
    })
}
