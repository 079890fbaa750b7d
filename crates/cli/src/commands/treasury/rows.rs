//! `export` and `dividend --dry-run`: a row for each member.
//!
//! Standard output gets the CSV and nothing else, so the totals go to standard error.

use std::io::{self, ErrorKind};

use anyhow::Context;
use marrowgate_treasury::{Dividend, DividendRow, Order, Payment, paid_to};

use super::books::{Books, ReadArgs};
use super::notes::Notes;
use super::stream::{Cell, Stream};
use super::{list_rows, pay};
use crate::Global;

#[derive(clap::Args)]
pub(super) struct Export {
    #[command(flatten)]
    read: ReadArgs,
    /// The dividend or the list
    #[arg(long, value_name = "NAME")]
    id: String,
}

/// A dividend that withholds nothing has only the first four.
const FIELDS: [&str; 6] = ["member", "address", "shares", "amount", "withheld", "paid"];

pub(super) async fn export(Export { read, id }: Export, global: &Global) -> anyhow::Result<()> {
    let books = read.open(global).await?;
    let mut notes = Notes::default();
    if let Some(Payment { order, .. }) = books.reader.payment(&id).await?
        && let Some(list) = order.kind.list()
    {
        notes.add("order", pay::summarise(&order, books.params.decimals));
        return list_rows::print(&books, (&order, list), true, notes, global).await;
    }
    print(&books.reader.rows(&id).await?, notes, &books, global)
}

/// Prints the rows that a dividend or an uploaded list would pay.
pub(super) async fn print_to_pay(
    books: &Books,
    order: &Order,
    notes: Notes,
    global: &Global,
) -> anyhow::Result<()> {
    match order.kind.list() {
        Some(list) => list_rows::print(books, (order, list), false, notes, global).await,
        None => print(&books.reader.dry_run(order).await?, notes, books, global),
    }
}

pub(super) fn print(
    dividend: &Dividend,
    mut notes: Notes,
    books: &Books,
    global: &Global,
) -> anyhow::Result<()> {
    let (&Dividend { amount, paid, withheld, remainder, terms, .. }, decimals) =
        (dividend, books.params.decimals);
    notes
        .add("members", dividend.rows().len())
        .add("total_shares", dividend.total_shares.to_string());
    let withholds = terms.withheld_ppm > 0;
    if global.json {
        if withholds {
            notes.add_money("withheld", withheld, decimals);
        }
        for (name, money) in [("amount", amount), ("paid", paid), ("remainder", remainder)] {
            notes.add_money(name, money, decimals);
        }
        let fields = if withholds { 6 } else { 4 };
        let mut table = Stream::new(&FIELDS[..fields], decimals, global);
        let printed =
            dividend.rows().try_for_each(|DividendRow { id, address, shares, portion }| {
                let (address, shares) = (paid_to(address), shares.to_string());
                let [id, address, shares] = [id, &address, &shares].map(Cell::Text);
                let [amount, withheld, paid] =
                    [portion.paid + portion.withheld, portion.withheld, portion.paid]
                        .map(Cell::Money);
                table.add(&[id, address, shares, amount, withheld, paid][..fields])
            });
        return table.finish(printed.map(|()| notes), global);
    }
    match dividend.write_csv(decimals, io::stdout().lock()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
        written => written.context("cannot write to standard output")?,
    }
    let [amount, paid, remainder] = [amount, paid, remainder].map(|money| books.coins(money));
    let withheld =
        if withholds { format!(" + withheld {}", books.coins(withheld)) } else { String::new() };
    notes
        .text
        .add("amount", format_args!("{amount} = paid {paid}{withheld} + remainder {remainder}"));
    eprintln!("{}", notes.text);
    Ok(())
}
