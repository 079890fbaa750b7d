//! A treasury's books: every change of its money, with the balance after each.
//!
//! A deposit runs no code, so only an archive's history of the fund has it. The fund itself has each
//! payment's name and approvers. The history is always summed from the genesis, and must come to the
//! balance that the chain gives. So the opening balance is checked too.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, UNIX_EPOCH};

use borsh::BorshDeserialize;
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::{AccountEntry, Change, Level, Reason};
use marrowgate_types::{Address, Amount, Height, Timestamp, TxId};

use crate::batch::NAMES_PER_VIEW;
use crate::{CASH_OUT_MEMO, Error, Particulars, Payment, PaymentKind, Reader};

/// The columns, as [`Line::cells`] fills them.
pub const HEADINGS: [&str; 13] = [
    "time",
    "kind",
    "name",
    "amount",
    "balance",
    "withheld",
    "retained",
    "title",
    "counterparty",
    "approvers",
    "began",
    "transaction",
    "height",
];
/// The kind of the first line, whose counterparty is the treasury itself.
pub const OPENING: &str = "opening";
/// The kind of the last line, whose height is the last that the books cover.
pub const CLOSING: &str = "closing";
/// The kind of money that came in other than by a transfer, as from a contract.
pub const RECEIVED: &str = "received";

/// A payment's reference in a history is at most this much of its id.
const MEMO_BYTES: usize = 32;
const READS_AT_ONCE: usize = 16;

/// All that the fund records of a payment.
#[derive(Debug, Clone, BorshDeserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Booked {
    pub payment: Payment,
    pub particulars: Option<Particulars>,
    pub title: Option<String>,
}

/// A value in a row of the books or the totals.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Cell {
    /// Text, which may be empty.
    Text(String),
    /// Money that came in, went out, or is held.
    Money(Change),
}

impl Cell {
    /// As CSV has it, before any quoting.
    pub fn to_text(&self, decimals: u8) -> String {
        match self {
            Self::Text(text) => text.clone(),
            Self::Money(Change::In(amount)) => amount.to_coins(decimals),
            Self::Money(Change::Out(amount)) => format!("-{}", amount.to_coins(decimals)),
        }
    }

    pub(crate) fn of(text: Option<impl ToString>) -> Self {
        Self::Text(text.map(|it| it.to_string()).unwrap_or_default())
    }

    pub(crate) fn sum(amount: Amount) -> Self {
        Self::Money(Change::In(amount))
    }
}

/// One change of the treasury's money.
#[derive(Debug, Clone)]
pub struct Line {
    /// The change, as the fund's history has it.
    pub entry: AccountEntry,
    /// The payment that it is, if money went out.
    pub booked: Option<Booked>,
    /// What the treasury held after it.
    pub balance: Amount,
}

impl Line {
    /// Whether a member handed in coins, or got them back by a cancel. The fund wrote either's reference.
    fn is_of_cash_out(&self) -> bool {
        let AccountEntry { reason, amount, memo, .. } = &self.entry;
        matches!(
            (reason, amount),
            (Reason::Value, Change::In(_)) | (Reason::Payment, Change::Out(_))
        ) && memo.as_ref().is_some_and(|memo| memo.starts_with(CASH_OUT_MEMO))
    }

    /// A cell for each of [`HEADINGS`].
    pub fn cells(&self) -> [Cell; 13] {
        let Self {
            entry: AccountEntry { height, time, transaction, reason, amount, counterparty, memo },
            booked,
            balance,
        } = self;
        let (payment, particulars) = (
            booked.as_ref().map(|it| &it.payment),
            booked.as_ref().and_then(|it| it.particulars.as_ref()),
        );
        let (kind, other) = match payment.map(|it| it.order.kind) {
            None if *reason == Reason::Transfer => ("deposit", *counterparty),
            None if self.is_of_cash_out() && *reason == Reason::Value => {
                ("cash-out", *counterparty)
            }
            None if self.is_of_cash_out() => ("cancelled", *counterparty),
            Some(PaymentKind::Returns { .. }) => ("returns", None),
            None => (RECEIVED, *counterparty),
            Some(PaymentKind::Withdrawal { to }) => ("withdrawal", Some(to)),
            Some(PaymentKind::Dividend | PaymentKind::DividendWith(_)) => ("dividend", None),
            Some(PaymentKind::Grant) => ("grant", None),
            Some(PaymentKind::List(_)) => ("list", None),
        };
        let approvers = match particulars {
            Some(it) => Some(Vec::from_iter(it.approvers.iter().map(Address::to_string)).join(" ")),
            // Earlier releases did not record them.
            None => payment.map(|_| "unknown".into()),
        };
        [
            Cell::of(Some(in_words(*time))),
            Cell::of(Some(kind)),
            Cell::of(payment.map(|it| &it.order.id).or(memo.as_ref())),
            Cell::Money(*amount),
            Cell::sum(*balance),
            Cell::sum(particulars.map_or(Amount::ZERO, |it| it.withheld)),
            Cell::sum(particulars.map_or(Amount::ZERO, |it| it.retained)),
            Cell::of(booked.as_ref().and_then(|it| it.title.as_ref())),
            Cell::of(other),
            Cell::of(approvers),
            Cell::of(payment.map(|it| in_words(Timestamp(it.time_ms)))),
            Cell::of(*transaction),
            Cell::of(Some(height)),
        ]
    }
}

fn in_words(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.0)).to_string()
}

/// A stretch of time in whole seconds, of which both ends count. It may lack either.
#[derive(Debug, Clone, Copy, Default)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Period {
    pub from: Option<Timestamp>,
    pub to: Option<Timestamp>,
}

impl Period {
    /// Its first and last milliseconds.
    pub fn range(self) -> RangeInclusive<Timestamp> {
        let second = |time: Timestamp| time.0 - time.0 % 1_000;
        Timestamp(self.from.map_or(0, second))
            ..=Timestamp(self.to.map_or(u64::MAX, |to| second(to) + 999))
    }
}

/// The books of one period.
#[derive(Debug, Clone)]
pub struct Books {
    /// The treasury.
    pub fund: Address,
    /// The period, which ends with the last final block if it was not over by then.
    pub period: Period,
    /// The last final block when they were read.
    pub height: Height,
    /// What the treasury held at the start of the period.
    pub opening: Amount,
    /// The changes, in order.
    pub lines: Vec<Line>,
}

impl Books {
    /// Reads the final books from an archive.
    pub async fn read(reader: &Reader, period: Period) -> Result<Self, Error> {
        let (client, fund) = (reader.client().at(Level::Final), reader.treasury().fund);
        let (reader, range) = (Reader::new(&client, reader.treasury()), period.range());
        let held = client.account(fund).await?;
        let (entries, height) = client.entries_between(fund, Period::default().range()).await?;
        let (mut balance, mut balance_then) = (Amount::ZERO, Amount::ZERO);
        let mut books = Self { fund, period, height, opening: Amount::ZERO, lines: Vec::new() };
        for entry in entries {
            let next = match entry.amount {
                Change::In(amount) => balance.checked_add(amount),
                Change::Out(amount) => balance.checked_sub(amount),
            };
            balance = next.ok_or(Error::BooksDoNotAddUp)?;
            if entry.height <= held.height {
                balance_then = balance;
            }
            if entry.time < *range.start() {
                books.opening = balance;
            } else if range.contains(&entry.time) {
                books.lines.push(Line { entry, booked: None, balance });
            }
        }
        if height < held.height || balance_then != held.balance {
            return Err(Error::BooksDoNotAddUp);
        }
        let now = client.block(height).await?.time;
        books.period.to = Some(period.to.map_or(now, |to| to.min(now)));
        books.name_payments(&reader).await?;
        books.name_taken_back(&reader).await?;
        Ok(books)
    }

    /// Gives money that came from an unclaimed account the id of its member as a reference.
    async fn name_taken_back(&mut self, reader: &Reader) -> Result<(), Error> {
        let entries = self.lines.iter_mut().map(|line| &mut line.entry);
        let mut entries = Vec::from_iter(entries.filter(|it| it.reason == Reason::TakenBack));
        for entries in entries.chunks_mut(NAMES_PER_VIEW) {
            let accounts = Vec::from_iter(entries.iter().filter_map(|it| it.counterparty));
            let known = reader.excerpt(&[], &accounts).await?;
            let former = known.former.into_iter().map(|it| (it.address, it.id));
            let ids: HashMap<_, _> =
                former.chain(known.members.into_iter().map(|it| (it.address, it.id))).collect();
            for entry in entries {
                let id = entry.counterparty.and_then(|it| ids.get(&it));
                entry.memo =
                    Some(id.map_or("taken back".into(), |id| format!("taken back from {id}")));
            }
        }
        Ok(())
    }

    async fn name_payments(&mut self, reader: &Reader) -> Result<(), Error> {
        let by_id = |booked: Booked| (booked.payment.order.id.clone(), booked);
        let mut payments =
            HashMap::<_, _>::from_iter(reader.payments().await?.into_iter().map(by_id));
        let is_payment = |line: &&mut Line| {
            let is_named = || line.entry.memo.as_ref().is_some_and(|it| payments.contains_key(it));
            matches!(line.entry.amount, Change::Out(_)) && (!line.is_of_cash_out() || is_named())
        };
        let lines = Vec::from_iter(self.lines.iter_mut().filter(is_payment));
        let asked = Vec::from_iter(
            lines.iter().map(|line| id_of(reader, line.entry.memo.clone(), line.entry.transaction)),
        );
        let ids: Vec<_> = stream::iter(asked).buffered(READS_AT_ONCE).try_collect().await?;
        for (line, id) in lines.into_iter().zip(ids) {
            let booked =
                payments.remove(&id).filter(|it| it.payment.paid == line.entry.amount.size());
            line.booked = Some(booked.ok_or(Error::BooksDoNotAddUp)?);
        }
        Ok(())
    }

    /// What the treasury held at the end of the period.
    pub fn closing(&self) -> Amount {
        self.lines.last().map_or(self.opening, |line| line.balance)
    }

    /// Every row: the opening balance, each line, and the closing balance.
    pub fn rows(&self) -> impl Iterator<Item = [Cell; 13]> {
        let edge = |kind: &str, time: Option<Timestamp>, balance, height: Option<Height>| {
            HEADINGS.map(|heading| match heading {
                "time" => Cell::of(time.map(in_words)),
                "kind" => Cell::of(Some(kind)),
                "name" => Cell::of(Some(format!("{kind} balance"))),
                "amount" | "withheld" | "retained" => Cell::sum(Amount::ZERO),
                "balance" => Cell::sum(balance),
                "counterparty" => Cell::of(Some(self.fund)),
                _ => Cell::of(height.filter(|_| heading == "height")),
            })
        };
        let opening = edge(OPENING, self.period.from, self.opening, None);
        let closing = edge(CLOSING, self.period.to, self.closing(), Some(self.height));
        [opening].into_iter().chain(self.lines.iter().map(Line::cells)).chain([closing])
    }
}

/// The id of the payment that has this reference, or else that this transaction made. Earlier releases gave
/// no reference, and a long one may have been cut short.
async fn id_of(
    reader: &Reader,
    memo: Option<String>,
    transaction: Option<TxId>,
) -> Result<String, Error> {
    // A character takes up to four bytes.
    if let Some(id) = memo.filter(|it| it.len() + 4 <= MEMO_BYTES) {
        return Ok(id);
    }
    let info = reader.client().transaction(transaction.ok_or(Error::BooksDoNotAddUp)?).await?;
    let paid = info.into_iter().flat_map(|it| it.events).find(|event| event.name == "Paid");
    let payment = paid.and_then(|event| borsh::from_slice::<Payment>(&event.data).ok());
    Ok(payment.ok_or(Error::BooksDoNotAddUp)?.order.id)
}
