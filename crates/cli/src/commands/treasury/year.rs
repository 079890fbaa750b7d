//! `books`, `totals` and `statements`: what a treasurer needs to close a year.

use anyhow::{bail, ensure};
use marrowgate_client::api::{Change, ErrorCode, INDEX_LAGS, Level};
use marrowgate_treasury::books::{self, Booked, Period};
use marrowgate_treasury::present_ids::PresentIds;
use marrowgate_treasury::totals::{self, MemberTotals};
use marrowgate_treasury::{Ahead, Error, Order, Reader, Row, bank, paid_to};
use marrowgate_types::{Address, Amount, Timestamp};

use super::books::Books;
use super::notes::Notes;
use super::stream::{Cell, Stream};
use crate::commands::entries::Dates;
use crate::progress::Progress;
use crate::send::connect;
use crate::{Global, show};

#[derive(clap::Args)]
pub(super) struct Args {
    /// The treasury's address
    treasury: Address,
    #[command(flatten)]
    dates: Dates,
}

impl Args {
    async fn open(&self, global: &Global) -> anyhow::Result<(Books, Period)> {
        let period = Period { from: self.dates.from, to: self.dates.to };
        ensure!(!period.range().is_empty(), "--from is after --to");
        Ok((Books::open(connect(global).await?.at(Level::Final), self.treasury).await?, period))
    }
}

/// An archive's index falls behind after a large payout, so this waits for as long as that advances.
async fn read_books(reader: &Reader, period: Period) -> Result<books::Books, Error> {
    let mut last_cause = String::new();
    loop {
        match books::Books::read(reader, period).await {
            Err(Error::Client(error)) if error.code() == Some(ErrorCode::NotReady) => {
                let message = error.to_string();
                let cause =
                    message.find(INDEX_LAGS).and_then(|at| message[at..].split_once(" of "));
                match cause.filter(|(cause, _)| *cause != last_cause) {
                    Some((cause, _)) => last_cause = cause.into(),
                    None => return Err(error.into()),
                }
                eprintln!("waiting for the archive: {last_cause}");
            }
            read => return read,
        }
    }
}

pub(super) async fn books(args: Args, global: &Global) -> anyhow::Result<()> {
    let (Books { reader, params, .. }, period) = args.open(global).await?;
    let (books, mut notes) = (read_books(&reader, period).await?, Notes::default());
    let sum = |is_counted: fn(&Change) -> bool| -> Amount {
        books.lines.iter().map(|line| line.entry.amount).filter(is_counted).map(Change::size).sum()
    };
    let particulars =
        || books.lines.iter().filter_map(|line| line.booked.as_ref()?.particulars.as_ref());
    for (name, amount) in [
        ("opening", books.opening),
        ("in", sum(|it| matches!(it, Change::In(_)))),
        ("out", sum(|it| matches!(it, Change::Out(_)))),
        ("closing", books.closing()),
        ("withheld", particulars().map(|it| it.withheld).sum()),
        ("retained", particulars().map(|it| it.retained).sum()),
        ("tax_pot", books.pots[1][0]),
        ("equity_pot", books.pots[1][1]),
        (
            "by_bank",
            books.lines.iter().filter_map(|it| Some(it.booked.as_ref()?.payment.by_bank())).sum(),
        ),
        ("bank_pots", books.pots[1][2]),
    ] {
        notes.add_money(name, amount, params.decimals);
    }
    if period.to.is_some() && books.period.to != period.to {
        notes.add(
            "unfinished",
            "the period is not over, so the books close at the latest final block",
        );
    }
    notes.json.insert("height".into(), books.height.0.into());
    let mut table = Stream::new(&books::HEADINGS, params.decimals, global);
    let printed = books.rows().try_for_each(|row| table.add(&row.each_ref().map(Cell::from)));
    table.finish(printed.map(|()| notes), global)
}

/// The payouts that began in `period`. It is an error if one of them is not final yet.
async fn settled_payouts(reader: &Reader, period: Period) -> anyhow::Result<Vec<Booked>> {
    let client = reader.client().at(Level::Confirmed);
    let latest = Reader::new(&client, reader.treasury());
    // Read in the order in which a payout moves on, so that none is missed on its way.
    let mut running = client.computations().await?.computations.into_iter();
    let mut unfinished = None;
    if let Some(call) = running.find(|it| it.contract == reader.treasury().fund)
        && let Some(order) = Ahead::read(&latest).await?.running.map(|it| it.order)
        && totals::is_income(order.kind)
        && period.range().contains(&client.block(call.started_height).await?.time)
    {
        unfinished = Some(order.id);
    }
    let landed = totals::counted(latest.payments().await?, period);
    let settled = totals::counted(reader.payments().await?, period);
    let mut ids = unfinished.into_iter().chain(landed.into_iter().map(|it| it.payment.order.id));
    match ids.find(|id| settled.iter().all(|it| it.payment.order.id != *id)) {
        Some(id) => bail!(
            "the totals would lack the payout {id:?}, which began in this period and is unfinished: run \
             this again once it is final"
        ),
        None => Ok(settled),
    }
}

pub(super) async fn totals(args: Args, global: &Global) -> anyhow::Result<()> {
    let (books, period) = args.open(global).await?;
    let Books { reader, params, .. } = &books;
    let payments = settled_payouts(reader, period).await?;
    let row_counts = payments
        .iter()
        .map(|it| it.payment.order.kind.list().map_or(it.payment.members, |list| list.rows));
    let (mut totals, mut progress, mut read, all) =
        (MemberTotals::default(), Progress::new(), 0, row_counts.sum());
    for booked in &payments {
        let add = |row| {
            read += 1;
            if read % 10_000 == 0 {
                progress.count("rows read", read.min(all), all);
            }
            anyhow::Ok(totals.add(booked, &row)?)
        };
        reader.each_row(&booked.payment.order, true, add).await?;
        totals.check(booked)?;
    }
    drop(progress);
    let ids = PresentIds::read(reader, totals.members()).await?;
    let (mut table, mut notes, mut members) =
        (Stream::new(&totals::HEADINGS, params.decimals, global), Notes::default(), 0u64);
    let printed = totals
        .rows(|number, id| ids.of(number, id))
        .inspect(|_| members += 1)
        .try_for_each(|row| table.add(&row.each_ref().map(Cell::from)));
    let names = Vec::from_iter(payments.iter().map(|it| &*it.payment.order.id));
    notes.text.add("payments", names.join(", "));
    notes.json.insert("payments".into(), names.into());
    notes.add("members", members).add_money(
        "paid",
        payments.iter().map(|it| it.payment.received()).sum(),
        params.decimals,
    );
    super::pot::describe(&books, &mut notes).await?;
    table.finish(printed.map(|()| notes), global)
}

const STATEMENT_HEADINGS: [&str; 12] = [
    "member", "number", "payment", "kind", "time", "shares", "amount", "withheld", "retained",
    "paid", "paid_to", "note",
];

pub(super) async fn statements(args: Args, global: &Global) -> anyhow::Result<()> {
    let (Books { reader, params, .. }, period) = args.open(global).await?;
    let (payments, mut notes) = (settled_payouts(&reader, period).await?, Notes::default());
    let (mut table, mut lines) = (Stream::new(&STATEMENT_HEADINGS, params.decimals, global), 0u64);
    let printed = async {
        for Booked { payment, .. } in &payments {
            let (order, time) =
                (&payment.order, show::time(Timestamp(payment.began_ms())).to_string());
            let kind = if order.kind.is_dividend() { "dividend" } else { "list" };
            let print = |Row { member, amount: paid, withheld, retained, note, number }| {
                lines += 1;
                let (number, shares, to) =
                    (number.to_string(), shares_in(order, member.shares), paid_to(member.address));
                let texts = [&*member.id, &number, &order.id, kind, &time, &shares].map(Cell::Text);
                let money = [paid + withheld + retained, withheld, retained, paid].map(Cell::Money);
                let cells = texts.into_iter().chain(money).chain([&*to, &note].map(Cell::Text));
                table.add(&Vec::from_iter(cells))
            };
            reader.each_row(order, true, print).await?;
        }
        anyhow::Ok(())
    };
    let printed = printed.await;
    let paid = payments.iter().map(|it| it.payment.received()).sum();
    notes.add("lines", lines).add_money("paid", paid, params.decimals);
    table.finish(printed.map(|()| notes), global)
}

/// The shares by which a row was paid. Those of a payout that was put back are not recorded.
fn shares_in(order: &Order, shares: u64) -> String {
    if bank::is_put_back(order) { String::new() } else { shares.to_string() }
}
