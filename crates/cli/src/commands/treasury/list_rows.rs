//! The rows of a list, printed as they are read and checked against its totals.

use anyhow::ensure;
use marrowgate_treasury::{Error, List, Order, Row, paid_to};
use marrowgate_types::Amount;

use super::books::Books;
use super::notes::Notes;
use super::stream::{Cell, Stream};
use crate::Global;

/// `treasury pay` reads this back as the same list.
const HEADINGS: [&str; 7] = ["member", "address", "amount", "withheld", "retained", "paid", "note"];

/// Prints what a list has paid if it `is_paid`, and otherwise what it would.
pub(super) async fn print(
    books: &Books,
    (order, list): (&Order, List),
    is_paid: bool,
    mut notes: Notes,
    global: &Global,
) -> anyhow::Result<()> {
    let decimals = books.params.decimals;
    let (mut table, mut count, mut sums) =
        (Stream::new(&HEADINGS, decimals, global), 0, [0u128; 3]);
    let print = |row: Row| {
        let money = [row.gross(), row.withheld, row.retained];
        sums = std::array::from_fn(|at| sums[at].saturating_add(money[at].0));
        count += 1;
        let ([amount, withheld, retained], address) =
            (money.map(Cell::Money), paid_to(row.member.address));
        let [id, address, note] = [&*row.member.id, &address, &row.note].map(Cell::Text);
        table.add(&[id, address, amount, withheld, retained, Cell::Money(row.amount), note])
    };
    let outcome = books.reader.each_row(order, is_paid, print).await.and_then(|()| {
        let stated = [order.amount, list.withheld, list.retained];
        ensure!((count, sums.map(Amount)) == (list.rows, stated), Error::RowsDoNotAddUp);
        notes.add("count", count);
        for (name, sum) in ["amount", "withheld", "retained"].into_iter().zip(stated) {
            notes.add_money(name, sum, decimals);
        }
        notes.add_money("paid", order.net(), decimals);
        Ok(notes)
    });
    table.finish(outcome, global)
}
