//! `dividend`, `grant` and `withdraw`.

use marrowgate_treasury::{Order, Payment, PaymentKind};
use marrowgate_types::Address;

use super::desk::SendArgs;
use super::notes::Notes;
use super::rows;
use crate::Global;

#[derive(clap::Args)]
pub(super) struct Dividend {
    #[command(flatten)]
    send: SendArgs,
    /// The coins to share. Each member's part is rounded down, and the remainder stays
    amount: String,
    /// A name for this dividend, such as 2027-Q1. No name is ever paid twice
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    id: Option<String>,
    /// Send nothing. Print each member's amount as CSV, and the remainder, fee and time
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub(super) struct Grant {
    #[command(flatten)]
    send: SendArgs,
    /// The coins that each member gets
    amount: String,
    /// A name for this grant. No name is ever paid twice
    #[arg(long, value_name = "NAME")]
    id: String,
}

#[derive(clap::Args)]
pub(super) struct Withdraw {
    #[command(flatten)]
    send: SendArgs,
    /// Who receives the money
    address: Address,
    /// How much, in coins
    amount: String,
    /// A name for this withdrawal. No name is ever paid twice [default: a new one]
    #[arg(long, value_name = "NAME")]
    id: Option<String>,
}

pub(super) async fn dividend(args: Dividend, global: &Global) -> anyhow::Result<()> {
    match args.id.filter(|_| !args.dry_run) {
        Some(id) => pay(&args.send, id, PaymentKind::Dividend, &args.amount, global).await,
        None => rows::dry_run(&args.send, &args.amount, global).await,
    }
}

pub(super) async fn grant(args: Grant, global: &Global) -> anyhow::Result<()> {
    pay(&args.send, args.id, PaymentKind::Grant, &args.amount, global).await
}

pub(super) async fn withdraw(args: Withdraw, global: &Global) -> anyhow::Result<()> {
    let id = match args.id {
        Some(id) => id,
        None => {
            let id = format!("withdrawal-{:016x}", getrandom::u64().map_err(anyhow::Error::msg)?);
            eprintln!("to repeat this without paying twice, add --id {id}");
            id
        }
    };
    pay(&args.send, id, PaymentKind::Withdrawal { to: args.address }, &args.amount, global).await
}

async fn pay(
    send: &SendArgs,
    id: String,
    kind: PaymentKind,
    coins: &str,
    global: &Global,
) -> anyhow::Result<()> {
    let desk = send.open(global).await?;
    let order = Order { id, kind, amount: desk.session.amount(coins)? };
    let call = desk.treasury.pay(&order, desk.books.reader.summary().await?.members);
    desk.pay(&order, call).await
}

/// An order in a few words.
pub(super) fn summarise(Order { id, kind, amount }: &Order, decimals: u8) -> String {
    let coins = amount.to_coins(decimals);
    match kind {
        PaymentKind::Dividend => format!("dividend {id:?} of {coins}"),
        PaymentKind::Grant => format!("grant {id:?} of {coins} to each member"),
        PaymentKind::Withdrawal { to } => format!("withdrawal {id:?} of {coins} to {to}"),
    }
}

pub(super) fn describe(payment: &Payment, decimals: u8, notes: &mut Notes) {
    let Payment { order, paid, members, .. } = payment;
    notes.text.add("order", summarise(order, decimals));
    notes.add_money("paid", *paid, decimals);
    if order.kind == PaymentKind::Dividend {
        notes.add_money("remainder", order.amount.saturating_sub(*paid), decimals);
    }
    if !matches!(order.kind, PaymentKind::Withdrawal { .. }) {
        notes.add("members", *members);
    }
}
