//! `members`: the whole register, as a sheet that `import` reads.

use anyhow::ensure;
use marrowgate_treasury::{Member, Order, PaymentKind, Row};
use marrowgate_types::Amount;

use super::books::ReadArgs;
use super::notes::Notes;
use super::record_date::{self, Named};
use super::stream::{Cell, Stream};
use crate::Global;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    read: ReadArgs,
    /// The members and shares of this record date, with their present addresses [default: those of now]
    #[arg(long, value_name = "NAME")]
    record: Option<String>,
}

pub(super) async fn run(Args { read, record }: Args, global: &Global) -> anyhow::Result<()> {
    let (books, mut notes) = (read.open(global).await?, Notes::default());
    let reader = match Named::find(&books, record.as_deref()).await? {
        Some(Named { date, .. }) => {
            record_date::describe(date, &mut notes);
            books.reader.by_record_date(date)
        }
        None => {
            let is_whole = books.reader.summary().await?.unfinished_import().is_none();
            ensure!(
                is_whole,
                "the register is half loaded: try again when the import has finished"
            );
            books.reader.clone()
        }
    };
    let mut table = Stream::new(&["member", "address", "shares", "number"], 0, global);
    let (mut members, mut total_shares) = (0u64, 0u128);
    let print = |Row { member: Member { id, address, shares }, number, .. }| {
        (members, total_shares) = (members + 1, total_shares + u128::from(shares));
        let cells = [id, address.to_string(), shares.to_string(), number.to_string()];
        table.add(&cells.each_ref().map(|it| Cell::Text(it)))
    };
    // A grant has a row for every member, and its pages are all of one revision or fail.
    let everyone = Order { id: String::new(), kind: PaymentKind::Grant, amount: Amount(1) };
    let printed = reader.each_row(&everyone, false, print).await;
    notes.add("members", members).add("total_shares", total_shares.to_string());
    table.finish(printed.map(|()| notes), global)
}
