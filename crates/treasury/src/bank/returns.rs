//! The rows that a bank has not paid.
//!
//! References are looked up in the fund's own rows, so they can be credited even if the record is lost.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_types::{Address, Amount};

use super::fund::{self, each_bank_row};
use super::payout::origin_now;
use super::{BankError, Entry, FileId, Fund, Payout, Record, Records, Reference, Result, files};
use crate::{
    Ahead, Banked, Digest, Due, Error, Fate, Order, Origin, Page, Part, Payment, PaymentKind,
    Reader, Row,
};

/// What a bank says that it has not paid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Returned {
    /// One payment.
    Row {
        /// Its end-to-end reference.
        reference: String,
        /// What came back, if the bank says.
        amount: Option<Amount>,
    },
    /// A whole file, by its message id or its name.
    File(String),
}

/// Rows of one payout that have come back.
#[derive(Debug, Clone)]
pub struct Returns {
    pub(super) origin: Origin,
    /// That of the payout's record date.
    pub(super) revision: u64,
    /// In the order of their addresses. Each has its reference as its note.
    entries: Vec<Entry>,
}

/// Whether `order` repeats a payout that a restore has lost.
pub fn is_put_back(order: &Order) -> bool {
    matches!(order.kind, PaymentKind::Banked(Banked { is_put_back: true, .. }))
}

/// Hands over each of the bank's rows of `order` with the number in its reference, while `visit` wants more.
pub(super) async fn each_numbered(
    fund: &impl Fund,
    order: &Order,
    mut visit: impl FnMut(u64, Row) -> bool,
) -> Result<()> {
    let (seal, mut place) = (order.kind.bank().unwrap_or_default().seal, 0);
    each_bank_row(fund, order, None, |row| {
        place += 1;
        let noted = || Reference::parse(seal, &row.note).map_or(0, |it| it.row);
        visit(if is_put_back(order) { noted() } else { place }, row)
    })
    .await
}

/// The numbers in the references of the rows of `order` that have been credited or paid again.
pub(super) async fn returned_rows(
    fund: &impl Fund,
    order: &Order,
    record: &Record,
) -> Result<BTreeSet<u64>> {
    let (addresses, mut rows) = (fund::returned(fund, &record.seal()).await?, BTreeSet::new());
    let mut note = |row, address: Address| {
        rows.extend(addresses.binary_search(&address).is_ok().then_some(row));
        rows.len() < addresses.len()
    };
    if is_put_back(order) {
        each_numbered(fund, order, |number, row| note(number, row.member.address)).await?;
    } else {
        for entry in record.bank_entries() {
            let (reference, _, entry) = entry?;
            if !note(reference.row, entry.address) {
                break;
            }
        }
    }
    Ok(rows)
}

/// The rows of the payout `of` whose credit has been uploaded and may yet be paid, or is paid but not final. Each
/// has the id of that credit. `fund` must show confirmed blocks.
pub async fn rows_being_credited(fund: &Reader, of: &str) -> Result<BTreeMap<u64, String>> {
    let (seal, mut rows) = (fund::paid(fund, of).await?.1.seal, BTreeMap::new());
    // In the order in which a credit moves on, so that none is missed on its way. The uploads add those that have
    // lapsed or are yet to be proposed, but a fund lists only its first thousand or so.
    let mut uploads = fund.uploads("").await?;
    uploads.retain(|it| it.order.kind.upload().is_some_and(|list| list.chunks == it.chunks));
    let (mut orders, ahead) =
        (Vec::from_iter(uploads.into_iter().map(|it| it.order)), Ahead::read(fund).await?);
    orders.extend(ahead.pending().chain(ahead.payments.iter().map(|it| &it.0)).cloned());
    orders.extend(fund::payouts(fund).await?.into_iter().map(|it| it.order));
    orders.retain(|it| it.kind.origin().is_some_and(|it| it.seal == seal));
    for (_, order) in orders.iter().enumerate().filter(|(at, it)| !orders[..*at].contains(it)) {
        let proposal = fund.proposal_of(order).await?.0;
        let paid = fund.payment(&order.id).await?;
        let is_alive = match &paid {
            Some(paid) => paid.order == *order,
            None => fund.recorded_fate(Part::Fund, proposal).await? != Fate::Revoked,
        };
        if is_alive {
            let note = |row: Row| {
                rows.extend(Reference::parse(seal, &row.note).map(|it| (it.row, order.id.clone())));
                Ok::<_, Error>(())
            };
            fund.each_row(order, paid.is_some(), note).await?;
        }
    }
    Ok(rows)
}

/// The references of the returns that a payment has credited or paid again.
async fn references_in(fund: &impl Fund, paid: &Payment) -> Result<BTreeSet<String>> {
    let (mut from, mut notes) =
        (paid.order.kind.origin().map(|_| None::<Address>), BTreeSet::new());
    while let Some(first) = from {
        let page: Page<Row> = fund.view("rows", &(&paid.order.id, first, None::<u32>)).await?;
        from = page.next.map(Some);
        notes.extend(page.items.into_iter().map(|it| it.note));
    }
    Ok(notes)
}

impl Returns {
    /// Finds what has been `returned` of the payout `of`. Only a whole file needs the payout's record.
    pub async fn find(
        fund: &impl Fund,
        records: &Records,
        of: &str,
        returned: &[Returned],
    ) -> Result<Self> {
        let seal = fund::paid(fund, of).await?.1.seal;
        let unknown = |text: &String| BankError::UnknownReference(of.into(), text.clone());
        let (mut wanted, mut spans) = (BTreeMap::new(), None);
        for named in returned {
            let (rows, amount) = match named {
                Returned::Row { reference, amount } => {
                    let row =
                        Reference::parse(seal, reference).ok_or_else(|| unknown(reference))?.row;
                    (row..=row, *amount)
                }
                Returned::File(name) => {
                    let number = FileId::parse(seal, name).ok_or_else(|| unknown(name))?.number;
                    let spans = match &spans {
                        Some(spans) => spans,
                        None => &*spans.insert(files::spans(&records.open(of, seal)?)?),
                    };
                    (spans.get(number as usize - 1).ok_or_else(|| unknown(name))?.0.clone(), None)
                }
            };
            for row in rows {
                if wanted.insert(row, amount).is_some() {
                    return Err(BankError::RepeatedReference(Reference { seal, row }.to_string()));
                }
            }
        }
        Self::of_rows(fund, seal, wanted).await
    }

    /// All the rows that the payout `of` has left to the bank. This needs no record.
    pub async fn all(fund: &impl Fund, of: &str) -> Result<Self> {
        let bank = fund::paid(fund, of).await?.1;
        Self::of_rows(fund, bank.seal, (1..=bank.rows).map(|row| (row, None)).collect()).await
    }

    /// Finds the rows with these numbers in their references, each of which must have any amount that it comes with.
    pub(super) async fn of_rows(
        fund: &impl Fund,
        seal: Digest,
        mut wanted: BTreeMap<u64, Option<Amount>>,
    ) -> Result<Self> {
        let (order, _) = origin_now(fund, seal, Amount::ZERO).await?;
        let (mut entries, mut misstated) = (Vec::new(), None);
        each_numbered(fund, &order, |number, row| {
            if let Some(stated) = wanted.remove(&number) {
                let note = Reference { seal, row: number }.to_string();
                if stated.is_some_and(|it| it != row.amount) {
                    misstated = Some(note.clone());
                }
                entries.push(Entry {
                    note,
                    withheld: Amount::ZERO,
                    retained: Amount::ZERO,
                    ..row.into()
                });
            }
            !wanted.is_empty()
        })
        .await?;
        if let Some(&row) = wanted.keys().next() {
            return Err(BankError::UnknownReference(order.id, Reference { seal, row }.to_string()));
        } else if let Some(reference) = misstated {
            return Err(BankError::OtherAmount(reference));
        } else if entries.is_empty() {
            return Err(BankError::NoReturns);
        }
        let (_, origin) = origin_now(fund, seal, entries.iter().map(|it| it.paid).sum()).await?;
        Ok(Self { origin, revision: order.kind.upload().map_or(0, |it| it.revision), entries })
    }

    /// The seal of their payout.
    pub fn seal(&self) -> Digest {
        self.origin.seal
    }

    /// Each row, with its reference as its note.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    /// In their own order, which a restore does not change.
    pub(super) fn references(&self) -> BTreeSet<&str> {
        self.entries().map(|it| &*it.note).collect()
    }

    /// The sum of the rows.
    pub fn total(&self) -> Amount {
        self.entries().map(|it| it.paid).sum()
    }

    /// Fails if any of them has been credited or paid again.
    pub async fn require_open(&self, fund: &impl Fund) -> Result<()> {
        let returned = fund::returned(fund, &self.origin.seal).await?;
        let closed = self.entries().filter(|it| returned.binary_search(&it.address).is_ok());
        let closed = Vec::from_iter(closed.map(|it| it.note.clone()));
        if closed.is_empty() { Ok(()) } else { Err(BankError::ReturnedBefore(closed)) }
    }

    /// Leaves out those that a payment other than `id` has credited or paid again, and gives their references.
    /// It fails if none is left.
    pub async fn leave_out_closed(&mut self, fund: &impl Fund, id: &str) -> Result<Vec<String>> {
        let returned = fund::returned(fund, &self.origin.seal).await?;
        let own = match fund.view::<Option<Payment>>("payment", &id).await? {
            Some(paid) => references_in(fund, &paid).await?,
            None => BTreeSet::new(),
        };
        let is_closed =
            |it: &mut Entry| returned.binary_search(&it.address).is_ok() && !own.contains(&it.note);
        let closed = Vec::from_iter(self.entries.extract_if(.., is_closed).map(|it| it.note));
        if self.entries.is_empty() {
            return Err(BankError::ReturnedBefore(closed));
        }
        self.origin.from_pot = self.origin.from_pot.min(self.total());
        Ok(closed)
    }

    /// The payment with this `id`, if it has credited just these rows in coins. It fails if that did anything else.
    pub async fn credited_as(&self, fund: &impl Fund, id: &str) -> Result<Option<Payment>> {
        let Some(paid) = fund.view::<Option<Payment>>("payment", &id).await? else {
            return Ok(None);
        };
        let is_same = paid.order.kind.bank().is_none()
            && references_in(fund, &paid).await?.iter().eq(self.references());
        if is_same { Ok(Some(paid)) } else { Err(Error::PaidOtherwise(id.into()).into()) }
    }

    /// The payout, named `id`, that credits them all in coins.
    pub fn in_coins(&self, id: &str) -> Payout {
        let mut payout =
            Payout::new(id, self.total(), Due::Returned(self.origin), self.revision, [0; 32]);
        self.entries().for_each(|it| payout.add(it.row()));
        payout
    }
}
