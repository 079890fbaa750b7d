//! `export` and `dividend --dry-run`: a row for each member.
//!
//! Standard output gets the CSV and nothing else, so the totals go to standard error.

use std::io::{self, ErrorKind};

use anyhow::Context;
use marrowgate_treasury::{Dividend, Order, Payment, PaymentKind, Row};
use marrowgate_types::{Address, Amount};
use serde::Serialize;
use serde_json::{Map, Value};

use super::books::{Books, ReadArgs};
use super::notes::Notes;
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

#[derive(Serialize)]
struct Json<'a> {
    #[serde(flatten)]
    totals: Map<String, Value>,
    rows: Vec<JsonRow<'a>>,
}

#[derive(Serialize)]
struct JsonRow<'a> {
    member: &'a str,
    address: Address,
    shares: String,
    amount: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    withheld: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    paid: Option<Amount>,
}

pub(super) async fn export(Export { read, id }: Export, global: &Global) -> anyhow::Result<()> {
    let books = read.open(global).await?;
    let mut notes = Notes::default();
    if let Some(Payment { order, .. }) = books.reader.payment(&id).await?
        && let PaymentKind::List(list) = order.kind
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
    match order.kind {
        PaymentKind::List(list) => {
            list_rows::print(books, (order, list), false, notes, global).await
        }
        _ => print(&books.reader.dry_run(order).await?, notes, books, global),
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
        .add("members", dividend.rows.len())
        .add("total_shares", dividend.total_shares.to_string());
    let withholds = terms.withheld_ppm > 0;
    if global.json {
        if withholds {
            notes.add_money("withheld", withheld, decimals);
        }
        for (name, money) in [("amount", amount), ("paid", paid), ("remainder", remainder)] {
            notes.add_money(name, money, decimals);
        }
        let rows = dividend.rows.iter().map(|row @ Row { member, .. }| JsonRow {
            member: &member.id,
            address: member.address,
            shares: member.shares.to_string(),
            amount: row.gross(),
            withheld: withholds.then_some(row.withheld),
            paid: withholds.then_some(row.amount),
        });
        return global.print(&Json { totals: notes.json, rows: rows.collect() }, "");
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
