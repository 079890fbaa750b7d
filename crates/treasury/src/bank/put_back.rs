//! Pays a payout again that a restore has lost, after the bank may have had its files.
//!
//! It keeps its id, its seal, its day and its amounts, whatever the shares are now. So its rows go up as a list. Those
//! who had coins get them again, and the bank's part goes into the pot again.

use std::collections::{BTreeMap, HashMap};

use marrowgate_types::Address;

use super::fund::numbers;
use super::returns::is_put_back;
use super::{BankError, Entry, Fund, Payout, Record, Records, Reference, Result, Returns};
use crate::list::IDS_PER_VIEW;
use crate::{Digest, Due, Error, ListRow, Order, Payee, Payment, Restarts, Upload};

/// The record of the lost payout `id`, and what pays it again. With `by_ids`, the treasurer vouches that each id
/// means the same person as it did, even if they have another number now.
pub async fn put_back(
    fund: &impl Fund,
    (records, restarts): (&Records, &Restarts),
    id: &str,
    by_ids: bool,
) -> Result<(Record, Payout)> {
    let lost = records.lost(fund).await?.into_iter().find(|it| it.0 == id);
    let record = records.open(id, lost.ok_or_else(|| BankError::NotLost(id.into()))?.1)?;
    if fund.view::<Option<Payment>>("payment", &id).await?.is_some() {
        return Err(BankError::PaidTwice(id.into()));
    }
    let mut payout = match record.header().due {
        Due::Returned(origin) => of_returns(fund, &record, origin.seal).await?,
        lost => {
            let (is_dividend, began_ms) = (lost != Due::Listed, records.began_ms(&record));
            // Only a fund that has a hold can record the day.
            let due = match fund.view::<Option<Digest>>("hold", &()).await {
                Ok(_) => Due::PutBack { began_ms, is_dividend },
                Err(error) if !error.is_failed_view() => return Err(error.into()),
                Err(_) if is_dividend => Due::ListedDividend,
                Err(_) => Due::Listed,
            };
            of_members(fund, (&record, restarts), due, by_ids).await?
        }
    };
    payout.is_put_back = true;
    Ok((record, payout))
}

/// Adds the record's next row at its present `address`.
fn add(payout: &mut Payout, last: &mut Reference, entry: &Entry, address: Address) {
    last.row += u64::from(entry.account.is_some());
    let note = entry.account.as_ref().map_or_else(|| entry.note.clone(), |_| last.to_string());
    payout.add(ListRow { address, note: note.as_bytes(), ..entry.row() });
}

async fn of_returns(fund: &impl Fund, record: &Record, origin: Digest) -> Result<Payout> {
    let (header, entries) = (record.header(), record.entries().collect::<Result<Vec<_>>>()?);
    let differs = || BankError::OtherRows(header.id.clone());
    let wanted =
        entries.iter().map(|it| Some((Reference::parse(origin, &it.note)?.row, Some(it.paid))));
    let wanted = wanted.collect::<Option<BTreeMap<_, _>>>().ok_or_else(differs)?;
    let returns = Returns::of_rows(fund, origin, wanted).await?;
    returns.require_open(fund).await?;
    let addresses = HashMap::<_, _>::from_iter(returns.entries().map(|it| (&it.note, it.address)));
    let (due, mut last) =
        (Due::Returned(returns.origin), Reference { seal: record.seal(), row: 0 });
    let mut payout = Payout::new(&header.id, header.amount, due, returns.revision, record.seal());
    for entry in &entries {
        add(&mut payout, &mut last, entry, *addresses.get(&entry.note).ok_or_else(differs)?);
    }
    Ok(payout)
}

async fn of_members(
    fund: &impl Fund,
    (record, restarts): (&Record, &Restarts),
    due: Due,
    by_ids: bool,
) -> Result<Payout> {
    let payees = async |ids: Vec<&str>| {
        fund.view::<(u64, Vec<Payee>)>("payees", &(None::<Order>, ids)).await
    };
    let (revision, mut last) =
        (payees(Vec::new()).await?.0, Reference { seal: record.seal(), row: 0 });
    let gross = record.entries().map(|it| Ok(it?.row().amount)).sum::<Result<_>>()?;
    let mut payout = Payout::new(&record.header().id, gross, due, revision, record.seal());
    let (mut entries, mut strangers, mut rekeyed) = (record.entries(), Vec::new(), Vec::new());
    let uploads: Vec<Upload> = fund.view("uploads", &record.header().id).await?;
    // If the chain still has its upload, it has the register of the record too.
    let is_of_this_history = uploads.iter().any(|it| {
        !is_put_back(&it.order) && it.order.kind.bank().is_some_and(|it| it.seal == record.seal())
    });
    while let batch @ [_, ..] = &*entries.by_ref().take(IDS_PER_VIEW).collect::<Result<Vec<_>>>()? {
        let (_, found) = payees(Vec::from_iter(batch.iter().map(|it| &*it.id))).await?;
        if found.len() != batch.len() {
            return Err(Error::BadReply("payees".into()).into());
        }
        let by_id = Vec::from_iter(batch.iter().zip(found).map(|(entry, payee)| match payee {
            Payee::At(address) | Payee::Latest(address) => Some(address),
            // A list may have named its member by their address.
            Payee::Unknown | Payee::Untraced => entry.id.parse().ok(),
        }));
        let both = batch
            .iter()
            .zip(&by_id)
            .flat_map(|(it, found)| [found.unwrap_or(it.address), it.address]);
        let numbers = numbers(fund, revision, both).await?;
        let vacant = batch.iter().zip(numbers.as_chunks().0).filter(|(_, [_, at])| at.is_none());
        let vacant = Vec::from_iter(vacant.map(|it| it.0.address));
        let former =
            if vacant.is_empty() { Vec::new() } else { fund.former_among(&vacant).await? };
        for ((entry, by_id), &[of_id, at_address]) in
            batch.iter().zip(by_id).zip(numbers.as_chunks().0)
        {
            // A restored register gives out numbers again, and before release 0.7.0 accounts too, but never a key.
            let is_theirs = |&number: &u64| {
                entry.address.as_member().is_none()
                    || (is_of_this_history && number == entry.number)
            };
            let by_key = at_address.filter(is_theirs).map(|_| entry.address);
            let by_id = by_id.filter(|_| of_id.is_some_and(|it| by_ids || it == entry.number));
            match by_key.or(by_id) {
                // The member has an older address than the record's, which may be a thief's.
                Some(address)
                    if at_address.is_none()
                        && !(by_ids
                            || former.contains(&entry.address)
                            || restarts.is_given_since_last_loss(address)) =>
                {
                    rekeyed.push(format!("{:?} at {}", entry.id, entry.address));
                }
                Some(address) => add(&mut payout, &mut last, entry, address),
                None if entry.row().amount.0 == 0 => {}
                None => strangers.push(format!("{:?}", entry.id)),
            }
        }
    }
    if !strangers.is_empty() {
        return Err(BankError::Strangers(strangers));
    }
    if rekeyed.is_empty() { Ok(payout) } else { Err(BankError::UnknownKeys(rekeyed)) }
}
