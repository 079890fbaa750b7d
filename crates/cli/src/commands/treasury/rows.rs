//! `export` and `dividend --dry-run`: a row for each member.
//!
//! Standard output gets the CSV and nothing else, so the totals go to standard error.

use std::io::{self, ErrorKind};

use anyhow::Context;
use marrowgate_treasury::{Dividend, Row};
use marrowgate_types::{Address, Amount};
use serde::Serialize;
use serde_json::{Map, Value};

use super::books::{Books, ReadArgs};
use super::notes::Notes;
use crate::Global;

#[derive(clap::Args)]
pub(super) struct Export {
    #[command(flatten)]
    read: ReadArgs,
    /// The dividend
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
}

pub(super) async fn export(Export { read, id }: Export, global: &Global) -> anyhow::Result<()> {
    let books = read.open(global).await?;
    print(&books.reader.rows(&id).await?, Notes::default(), &books, global)
}

pub(super) fn print(
    dividend: &Dividend,
    mut notes: Notes,
    books: &Books,
    global: &Global,
) -> anyhow::Result<()> {
    let (&Dividend { amount, paid, remainder, .. }, decimals) = (dividend, books.params.decimals);
    notes
        .add("members", dividend.rows.len())
        .add("total_shares", dividend.total_shares.to_string());
    if global.json {
        for (name, money) in [("amount", amount), ("paid", paid), ("remainder", remainder)] {
            notes.add_money(name, money, decimals);
        }
        let rows = dividend.rows.iter().map(|Row { member, amount }| JsonRow {
            member: &member.id,
            address: member.address,
            shares: member.shares.to_string(),
            amount: *amount,
        });
        return global.print(&Json { totals: notes.json, rows: rows.collect() }, "");
    }
    match dividend.write_csv(decimals, io::stdout().lock()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
        written => written.context("cannot write to standard output")?,
    }
    let [amount, paid, remainder] = [amount, paid, remainder].map(|money| books.coins(money));
    notes.text.add("amount", format_args!("{amount} = paid {paid} + remainder {remainder}"));
    eprintln!("{}", notes.text);
    Ok(())
}
