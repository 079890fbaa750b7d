//! `pot`: the board puts coins into a pot, or frees them.

use anyhow::{Context, ensure};
use marrowgate_treasury::{Order, PaymentKind, Pot};
use marrowgate_types::{Amount, Hash};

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
    /// `tax`, `equity`, or the name of a payout by bank
    pot: String,
    /// How much, in coins
    amount: String,
    /// A name for this. No name is ever used twice
    #[arg(long, value_name = "NAME")]
    id: String,
    #[command(flatten)]
    title: Title,
}

/// The pot with this `name`.
pub(super) async fn named(books: &Books, name: &str) -> anyhow::Result<Pot> {
    if let Some(fixed) = Pot::FIXED.into_iter().find(|it| it.name().eq_ignore_ascii_case(name)) {
        return Ok(fixed);
    }
    let bank = books.reader.payment(name).await?.and_then(|it| it.order.kind.bank());
    let unknown = || {
        format!(
            "nothing was sent: the pots are `tax` and `equity`, and no payout by bank is named {name:?}"
        )
    };
    bank.map(|it| Pot::Bank(it.seal)).with_context(unknown)
}

/// What follows "the pot". An order knows a payout's only by its seal.
pub(super) fn in_words(pot: Pot) -> String {
    match pot {
        Pot::Bank(seal) => format!("of the payout sealed {:.16}", Hash(seal).to_string()),
        fixed => fixed.name().into(),
    }
}

/// Notes the name of the payout whose pot or returns `order` concerns.
pub(super) async fn add_payout(
    books: &Books,
    order: &Order,
    notes: &mut Notes,
) -> anyhow::Result<()> {
    let seal = match (order.kind, order.kind.source()) {
        (PaymentKind::Earmark { into: Pot::Bank(seal) }, _) | (_, Some(Pot::Bank(seal))) => {
            Some(seal)
        }
        (kind, _) => kind.origin().map(|it| it.seal),
    };
    if let Some(seal) = seal
        && let Some(payment) = books.reader.bank_payout(&seal).await?
    {
        notes.add("payout", payment.order.id);
    }
    Ok(())
}

pub(super) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let is_added = matches!(args.command, Command::Add(_));
    let (Command::Add(shift) | Command::Release(shift)) = args.command;
    let Shift { send, pot, amount, id, title } = shift;
    let desk = send.open(global).await?;
    let pot = named(&desk.books, &pot).await?;
    let kind = if is_added {
        PaymentKind::Earmark { into: pot }
    } else {
        PaymentKind::Release { from: pot }
    };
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
        let mut by_payout = serde_json::Map::new();
        if pots.by_kind()[2] > Amount::ZERO {
            for order in books.reader.dividends().await?.into_iter().map(|it| it.order) {
                let Some(bank) = order.kind.bank() else { continue };
                if let held @ Amount(1..) = books.reader.pot(Pot::Bank(bank.seal)).await? {
                    notes.text.add("bank pot", format_args!("{}: {}", order.id, books.coins(held)));
                    by_payout.insert(order.id, serde_json::json!(held));
                }
            }
        }
        notes.json.insert("bank_pots".into(), by_payout.into());
    }
    Ok(())
}
