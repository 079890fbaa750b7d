//! A treasury's books: every change of its money and every payment, with the balance after each.
//!
//! A deposit runs no code, so only an archive's history of the fund has it. The fund itself has each
//! payment's name and approvers. The history is always summed from the genesis, and must come to the
//! balance that the chain gives. So the opening balance is checked too.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, UNIX_EPOCH};

use borsh::BorshDeserialize;
use marrowgate_client::api::{AccountEntry, Change, LandedEvent, Level, Reason};
use marrowgate_types::{Address, Amount, Height, Timestamp, TxId};

use crate::batch::NAMES_PER_VIEW;
use crate::{CASH_OUT_MEMO, Error, Excerpt, Particulars, Payment, PaymentKind, Pot, Pots, Reader};

/// The columns, as [`Line::cells`] fills them.
pub const HEADINGS: [&str; 17] = [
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
    "tax",
    "equity",
    "by_bank",
    "bank_pots",
];
/// The kind of the first line, whose counterparty is the treasury itself.
pub const OPENING: &str = "opening";
/// The kind of the last line, whose height is the last that the books cover.
pub const CLOSING: &str = "closing";
/// The kind of money that came in other than by a transfer, as from a contract.
pub const RECEIVED: &str = "received";

/// All that the fund records of a payment.
#[derive(Debug, Clone, BorshDeserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Booked {
    pub payment: Payment,
    pub particulars: Option<Particulars>,
    pub title: Option<String>,
}

impl Booked {
    /// How it has changed the pots of [each kind](Pots::by_kind), in a fund that has these `pots`.
    pub fn pot_changes(&self, pots: &Pots) -> [Change; 3] {
        let Payment { order, height, .. } = &self.payment;
        let is_potted = pots.since_height.is_some_and(|since| since <= *height);
        let particulars = self.particulars.as_ref().filter(|_| is_potted);
        let (filled, taken) =
            (self.payment.by_bank(), order.kind.origin().map_or(Amount::ZERO, |it| it.from_pot));
        [Pot::Tax, Pot::Equity, Pot::Bank([0; 32])].map(|pot| match (order.kind, pot) {
            (kind, _) if kind.source().map(Pot::name) == Some(pot.name()) => {
                Change::Out(order.amount)
            }
            (PaymentKind::Earmark { into }, _) if into.name() == pot.name() => {
                Change::In(order.amount)
            }
            (_, Pot::Bank(_)) => {
                filled.checked_sub(taken).map_or_else(|| Change::Out(taken - filled), Change::In)
            }
            (_, Pot::Tax) => Change::In(particulars.map_or(Amount::ZERO, |it| it.withheld)),
            (_, Pot::Equity) => Change::In(particulars.map_or(Amount::ZERO, |it| it.retained)),
        })
    }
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

/// One change of the treasury's money, or a payment that made none.
#[derive(Debug, Clone)]
pub struct Line {
    /// The change, as the fund's history has it.
    pub entry: AccountEntry,
    /// The payment that it is, if any.
    pub booked: Option<Booked>,
    /// What the treasury held after it.
    pub balance: Amount,
    /// How it changed the pots of each kind.
    pub pots: [Change; 3],
    /// The officers who approved it, if it is a take-back of which the chain keeps them.
    pub taken_back_by: Vec<Address>,
}

impl Line {
    /// The line of a change that is no payment of the fund.
    pub fn of_entry(entry: AccountEntry, balance: Amount) -> Self {
        Self {
            entry,
            booked: None,
            balance,
            pots: [Change::In(Amount::ZERO); 3],
            taken_back_by: Vec::new(),
        }
    }

    /// The line of a payment that landed in this block and transaction, without its balance.
    pub fn of_payment(
        booked: Booked,
        pots: &Pots,
        height: Height,
        time: Timestamp,
        transaction: Option<TxId>,
    ) -> Self {
        let amount = match booked.payment.paid {
            // No amount is printed as -0.
            Amount::ZERO => Change::In(Amount::ZERO),
            paid => Change::Out(paid),
        };
        let (reason, counterparty, memo) = (Reason::Payment, None, None);
        let entry = AccountEntry { height, time, transaction, reason, amount, counterparty, memo };
        Self {
            pots: booked.pot_changes(pots),
            booked: Some(booked),
            ..Self::of_entry(entry, Amount::ZERO)
        }
    }

    /// Whether a member handed in coins, or got them back by a cancel. The fund wrote either's reference.
    fn is_of_cash_out(&self) -> bool {
        let AccountEntry { reason, amount, memo, .. } = &self.entry;
        matches!(
            (reason, amount),
            (Reason::Value, Change::In(_)) | (Reason::Payment, Change::Out(_))
        ) && memo.as_ref().is_some_and(|memo| memo.starts_with(CASH_OUT_MEMO))
    }

    /// A cell for each of [`HEADINGS`].
    pub fn cells(&self) -> [Cell; 17] {
        let Self {
            entry: AccountEntry { height, time, transaction, reason, amount, counterparty, memo },
            booked,
            balance,
            pots,
            taken_back_by,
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
            Some(PaymentKind::Withdrawal { to } | PaymentKind::Draw { to, .. }) => {
                ("withdrawal", Some(to))
            }
            Some(PaymentKind::Earmark { .. } | PaymentKind::Release { .. }) => ("pot", None),
            Some(PaymentKind::Grant) => ("grant", None),
            Some(kind) if kind.origin().is_some() => ("returns", None),
            Some(kind) if kind.is_dividend() => ("dividend", None),
            Some(_) => ("list", None),
        };
        let listed = |all: &[Address]| Vec::from_iter(all.iter().map(Address::to_string)).join(" ");
        let approvers = match (particulars, payment) {
            (Some(it), _) => listed(&it.approvers),
            // Earlier releases did not record them.
            (None, Some(_)) => "unknown".into(),
            (None, None) => listed(taken_back_by),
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
            Cell::Text(approvers),
            Cell::of(payment.map(|it| in_words(Timestamp(it.time_ms)))),
            Cell::of(*transaction),
            Cell::of(Some(height)),
            Cell::Money(pots[0]),
            Cell::Money(pots[1]),
            Cell::sum(payment.map_or(Amount::ZERO, Payment::by_bank)),
            Cell::Money(pots[2]),
        ]
    }
}

fn changed(held: Amount, change: Change) -> Result<Amount, Error> {
    let next = match change {
        Change::In(amount) => held.checked_add(amount),
        Change::Out(amount) => held.checked_sub(amount),
    };
    next.ok_or(Error::BooksDoNotAddUp)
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
    /// What the pots of each kind held at the start of the period, and at its end.
    pub pots: [[Amount; 3]; 2],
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
        let (opening, pots, lines) = Default::default();
        let mut books = Self { fund, period, height, opening, pots, lines };
        for entry in entries {
            balance = changed(balance, entry.amount)?;
            if entry.height <= held.height {
                balance_then = balance;
            }
            if entry.time < *range.start() {
                books.opening = balance;
            } else if range.contains(&entry.time) {
                books.lines.push(Line::of_entry(entry, balance));
            }
        }
        if height < held.height || balance_then != held.balance {
            return Err(Error::BooksDoNotAddUp);
        }
        let now = client.block(height).await?.time;
        books.period.to = Some(period.to.map_or(now, |to| to.min(now)));
        books.enter_payments(&reader).await?;
        books.name_taken_back(&reader).await?;
        books.enter_approvers_of_take_backs(&reader).await?;
        Ok(books)
    }

    /// One transaction can empty hundreds of accounts, and is read once.
    async fn enter_approvers_of_take_backs(&mut self, reader: &Reader) -> Result<(), Error> {
        for lines in self.lines.chunk_by_mut(|a, b| a.entry.transaction == b.entry.transaction) {
            let AccountEntry { reason: Reason::TakenBack, transaction: Some(id), .. } =
                lines[0].entry
            else {
                continue;
            };
            let count = reader.client().transaction(id).await?.and_then(|it| it.motion);
            let approvers = count.ok_or(Error::BooksDoNotAddUp)?.taken_back_by;
            lines.iter_mut().for_each(|line| line.taken_back_by.clone_from(&approvers));
        }
        Ok(())
    }

    /// Gives money that came from an unclaimed account the id of its member as a reference.
    async fn name_taken_back(&mut self, reader: &Reader) -> Result<(), Error> {
        let entries = self.lines.iter_mut().map(|line| &mut line.entry);
        let mut entries = Vec::from_iter(entries.filter(|it| it.reason == Reason::TakenBack));
        for entries in entries.chunks_mut(NAMES_PER_VIEW) {
            let accounts = Vec::from_iter(entries.iter().filter_map(|it| it.counterparty));
            let name = names_of_taken_back(reader.excerpt(&[], &accounts).await?);
            entries.iter_mut().for_each(|entry| entry.memo = entry.counterparty.map(&name));
        }
        Ok(())
    }

    /// Gives each payment of the period its line. One that kept everything back has moved no money, so
    /// the history lacks it.
    async fn enter_payments(&mut self, reader: &Reader) -> Result<(), Error> {
        let is_out = |line: &Line| matches!(line.entry.amount, Change::Out(_));
        let outgoing = self.lines.iter().enumerate().filter(|(_, line)| is_out(line));
        let outgoing =
            HashMap::<_, _>::from_iter(outgoing.map(|(at, it)| (it.entry.transaction, at)));
        let mut cashless = Vec::new();
        let landed = landed_payments(reader).await?;
        let pots = reader.pots().await?.unwrap_or_default();
        for (LandedEvent { height, transaction, .. }, booked) in landed {
            self.count_pots(reader, height, booked.pot_changes(&pots)).await?;
            let (amount, transaction) = (Change::Out(booked.payment.paid), Some(transaction));
            if let Some(&at) =
                outgoing.get(&transaction).filter(|&&at| self.lines[at].entry.amount == amount)
            {
                self.lines[at].pots = booked.pot_changes(&pots);
                self.lines[at].booked = Some(booked);
            } else if amount.size() == Amount::ZERO && height <= self.height {
                let time = reader.client().block(height).await?.time;
                if self.period.range().contains(&time) {
                    cashless.push(Line::of_payment(booked, &pots, height, time, transaction));
                }
            }
        }
        for line in cashless {
            let at = self.lines.partition_point(|it| it.entry.height <= line.entry.height);
            let balance = self.lines[..at].last().map_or(self.opening, |it| it.balance);
            self.lines.insert(at, Line { balance, ..line });
        }
        let is_explained = |it: &Line| !is_out(it) || it.booked.is_some() || it.is_of_cash_out();
        self.lines.iter().all(is_explained).then_some(()).ok_or(Error::BooksDoNotAddUp)
    }

    /// Counts the `changes` of a payment that landed in the block `height`.
    async fn count_pots(
        &mut self,
        reader: &Reader,
        height: Height,
        changes: [Change; 3],
    ) -> Result<(), Error> {
        if height > self.height || changes.iter().all(|it| it.size() == Amount::ZERO) {
            return Ok(());
        }
        let (time, range) = (reader.client().block(height).await?.time, self.period.range());
        let counts = [time < *range.start(), time <= *range.end()];
        for (pots, _) in self.pots.iter_mut().zip(counts).filter(|it| it.1) {
            for (held, change) in pots.iter_mut().zip(changes) {
                *held = changed(*held, change)?;
            }
        }
        Ok(())
    }

    /// What the treasury held at the end of the period.
    pub fn closing(&self) -> Amount {
        self.lines.last().map_or(self.opening, |line| line.balance)
    }

    /// Every row: the opening balance, each line, and the closing balance.
    pub fn rows(&self) -> impl Iterator<Item = [Cell; 17]> {
        let edge = |kind: &str,
                    time: Option<Timestamp>,
                    balance,
                    [tax, equity, bank]: [Amount; 3],
                    height: Option<Height>| {
            HEADINGS.map(|heading| match heading {
                "time" => Cell::of(time.map(in_words)),
                "kind" => Cell::of(Some(kind)),
                "name" => Cell::of(Some(format!("{kind} balance"))),
                "amount" | "withheld" | "retained" | "by_bank" => Cell::sum(Amount::ZERO),
                "balance" => Cell::sum(balance),
                "tax" => Cell::sum(tax),
                "equity" => Cell::sum(equity),
                "bank_pots" => Cell::sum(bank),
                "counterparty" => Cell::of(Some(self.fund)),
                _ => Cell::of(height.filter(|_| heading == "height")),
            })
        };
        let opening = edge(OPENING, self.period.from, self.opening, self.pots[0], None);
        let closing =
            edge(CLOSING, self.period.to, self.closing(), self.pots[1], Some(self.height));
        [opening].into_iter().chain(self.lines.iter().map(Line::cells)).chain([closing])
    }
}

/// What the books call money that was taken back from each account of an `excerpt`.
pub fn names_of_taken_back(excerpt: Excerpt) -> impl Fn(Address) -> String {
    let former = excerpt.former.into_iter().map(|it| (it.address, it.id));
    let ids: HashMap<_, _> =
        former.chain(excerpt.members.into_iter().map(|it| (it.address, it.id))).collect();
    move |account| {
        ids.get(&account).map_or("taken back".into(), |id| format!("taken back from {id}"))
    }
}

/// Every payment that the fund records, with the event that says where it landed, in that order.
async fn landed_payments(reader: &Reader) -> Result<Vec<(LandedEvent, Booked)>, Error> {
    let by_id = |booked: Booked| (booked.payment.order.id.clone(), booked);
    let mut recorded = HashMap::<_, _>::from_iter(reader.payments().await?.into_iter().map(by_id));
    let (fund, mut cursor, mut landed) = (reader.treasury().fund, None, Vec::new());
    while !recorded.is_empty() {
        let heights = Height::ZERO..=Height(u64::MAX);
        let page =
            reader.client().contract_events(fund, Some("Paid"), heights, cursor.as_deref()).await?;
        for event in page.events {
            let payment = borsh::from_slice::<Payment>(&event.data.0).ok();
            landed
                .extend(payment.and_then(|it| recorded.remove(&it.order.id)).map(|it| (event, it)));
        }
        if !page.more && !recorded.is_empty() {
            return Err(Error::BooksDoNotAddUp);
        }
        cursor = Some(page.cursor);
    }
    Ok(landed)
}
