//! `pot`: the board puts coins into a pot, or frees them.

use anyhow::ensure;
use marrowgate_treasury::{Order, PaymentKind, Pot};

use super::books::Books;
use super::desk::SendArgs;
use super::notes::Notes;
use super::pay::{self, Asked, Title};
use crate::Global;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Put some of the treasury's coins into a pot, such as tax that is still owed
    Add(Shift),
    /// Take coins out of a pot, so that any payment may spend them
    Release(Shift),
}

#[derive(clap::Args)]
struct Shift {
    #[command(flatten)]
    send: SendArgs,
    /// `tax` or `equity`
    #[arg(value_parser = parse)]
    pot: Pot,
    /// How much, in coins
    amount: String,
    /// A name for this. No name is ever used twice
    #[arg(long, value_name = "NAME")]
    id: String,
    #[command(flatten)]
    title: Title,
}

pub(super) fn parse(name: &str) -> Result<Pot, &'static str> {
    let known = Pot::FIXED.into_iter().find(|it| it.name().eq_ignore_ascii_case(name));
    known.ok_or("the pots are `tax` and `equity`")
}

pub(super) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let (kind, Shift { send, amount, id, title, .. }) = match args.command {
        Command::Add(it) => (PaymentKind::Earmark { into: it.pot }, it),
        Command::Release(it) => (PaymentKind::Release { from: it.pot }, it),
    };
    let desk = send.open(global).await?;
    let order = Order { id, kind, amount: desk.session.amount(&amount)? };
    desk.pay(&order, pay::approval(&desk.books, &order, Asked::Anew(&title)).await?).await
}

/// Stops if `order` names a pot and the fund has none yet. Warns if it holds back what no pot will keep.
pub(super) async fn check(books: &Books, order: &Order) -> anyhow::Result<()> {
    let names_one =
        order.kind.source().is_some() || matches!(order.kind, PaymentKind::Earmark { .. });
    let holds_back = match order.kind {
        PaymentKind::DividendWith(terms) => terms.withheld_ppm > 0,
        PaymentKind::List(list) => list.withheld.0 > 0 || list.retained.0 > 0,
        _ => false,
    };
    if (names_one || holds_back) && books.reader.pots().await?.is_none() {
        let why = "this treasury has no pots until the chain has moved to rules 6";
        ensure!(!names_one, "nothing was sent: {why}");
        eprintln!(
            "warning: {why}. Then put what this holds back into one, with `treasury pot add`"
        );
    }
    Ok(())
}

/// Notes what each pot holds now.
pub(super) async fn describe(books: &Books, notes: &mut Notes) -> anyhow::Result<()> {
    if let Some(pots) = books.reader.pots().await? {
        notes.add_money("tax_pot", pots.tax, books.params.decimals);
        notes.add_money("equity_pot", pots.equity, books.params.decimals);
    }
    Ok(())
}
