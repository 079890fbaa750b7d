//! `dividend`, `grant` and `withdraw`.

use anyhow::bail;
use marrowgate_treasury::{
    Ahead, MAX_ID_BYTES, Order, Part, Payment, PaymentKind, ProposalId, on, strands,
};
use marrowgate_types::{Address, Amount, Call, TxId};

use super::books::Books;
use super::desk::SendArgs;
use super::notes::Notes;
use super::rows;
use super::trial::DryRun;
use crate::Global;
use crate::send::parse_coins;

#[derive(clap::Args)]
pub(super) struct Dividend {
    #[command(flatten)]
    send: SendArgs,
    /// The coins to share. Each member's part is rounded down, and the remainder stays
    amount: String,
    /// A name for this dividend, such as 2027-Q1. No name is ever paid twice
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    id: Option<String>,
    /// Send nothing. Print each member's amount as CSV, the remainder, fee and time, and
    /// what would stop it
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
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    id: Option<String>,
    /// Send nothing. Print the total, fee and time, and what would stop it
    #[arg(long)]
    dry_run: bool,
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
    let Dividend { send, amount, id, dry_run } = args;
    pay_all(&send, id, PaymentKind::Dividend, &amount, dry_run, global).await
}

pub(super) async fn grant(args: Grant, global: &Global) -> anyhow::Result<()> {
    let Grant { send, amount, id, dry_run } = args;
    pay_all(&send, id, PaymentKind::Grant, &amount, dry_run, global).await
}

async fn pay_all(
    send: &SendArgs,
    id: Option<String>,
    kind: PaymentKind,
    coins: &str,
    is_dry: bool,
    global: &Global,
) -> anyhow::Result<()> {
    // No order, whatever its id, is larger than one with this.
    let id = id.unwrap_or_else(|| "x".repeat(MAX_ID_BYTES));
    if !is_dry {
        return pay(send, id, kind, coins, global).await;
    }
    let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
    let order = Order { id, kind, amount: parse_coins(coins, &books.params)? };
    dry_run(&books, &order, send, global).await
}

async fn dry_run(
    books: &Books,
    order: &Order,
    send: &SendArgs,
    global: &Global,
) -> anyhow::Result<()> {
    let mut run =
        DryRun::of(books, approval(books, order, None).await?, &send.call, global).await?;
    let (members, decimals) = (books.reader.summary().await?.members, books.params.decimals);
    let ahead = Ahead::read(&books.reader).await?;
    if !ahead.is_balance_unknown {
        run.notes.add_money("balance", ahead.balance, decimals);
    }
    if let Some((other, call)) = ahead.like(order) {
        run.obstacles.push(taken_by(books, other, *call));
    } else if let Some((missing, words)) = shortfall(books, &ahead, order) {
        if !ahead.is_balance_unknown {
            run.notes.add_money("shortfall", missing, decimals);
        }
        run.obstacles.push(words);
    }
    // The fund answers a repeat with the first result, and does not fail it.
    if books.reader.payment(&order.id).await?.is_some_and(|paid| paid.order == *order) {
        run.obstacles.push(format!("{:?} was already paid: use a new id to pay again", order.id));
    }
    if order.kind == PaymentKind::Dividend {
        let dividend = books.reader.dry_run(order.amount).await?;
        return run.report(|notes| rows::print(&dividend, notes, books, global));
    }
    run.notes.add("members", members).add_money("paid", ahead.cost(order), decimals);
    run.report(|notes| notes.print(global))
}

/// Why the id of `order`, which `call` is paying, cannot be used again.
pub(super) fn taken_by(books: &Books, order: &Order, call: TxId) -> String {
    let order = summarise(order, books.params.decimals);
    format!("the {order} is under way, in transaction {call}: use a new id to pay again")
}

/// What the treasury will lack for `order` when its turn comes, also in words.
pub(super) fn shortfall(books: &Books, ahead: &Ahead, order: &Order) -> Option<(Amount, String)> {
    let missing = ahead.cost(order).saturating_sub(ahead.balance);
    let words = match ahead.payments.last() {
        _ if ahead.is_balance_unknown => {
            "it is unknown what the running grant will leave, since an \
            earlier release began it: wait for it to end"
                .into()
        }
        None => format!("the treasury is {} short", books.coins(missing)),
        Some((last, _)) => format!(
            "the treasury will be {} short, once it has paid the {}",
            books.coins(missing),
            summarise(last, books.params.decimals)
        ),
    };
    (missing > Amount::ZERO).then_some((missing, words))
}

/// The call that approves `order`, or a `proposal` of it. The basis is read first, so the call
/// lapses at its start if the register has outgrown its units.
pub(super) async fn approval(
    books: &Books,
    order: &Order,
    proposal: Option<ProposalId>,
) -> anyhow::Result<Call> {
    if let PaymentKind::Withdrawal { to } = order.kind
        && let Some(what) = strands(&books.client, to).await?
    {
        bail!("nothing was sent: {to} is {what}, and money that is paid to it is stranded");
    }
    let (reader, treasury) = (&books.reader, books.reader.treasury());
    let basis = reader.basis(treasury.fund).await?;
    let proposing = treasury.pay(order, reader.summary().await?.members);
    let max_units = proposing.max_units;
    let call = proposal.map_or(proposing, |id| treasury.approve(Part::Fund, id, 0));
    Ok(on(Call { max_units, ..call }, basis))
}

pub(super) async fn withdraw(args: Withdraw, global: &Global) -> anyhow::Result<()> {
    let Withdraw { send, address: to, amount: coins, id } = args;
    let kind = PaymentKind::Withdrawal { to };
    let desk = send.open(global).await?;
    let amount = desk.session.amount(&coins)?;
    let words = format!("withdraw {} from {} to {to}", desk.books.coins(amount), send.treasury);
    if let Some(id) = id {
        desk.session.take_over_note(words, &id).await?;
        let order = Order { id, kind, amount };
        return desk.pay(&order, approval(&desk.books, &order, None).await?).await;
    }
    // This comes first, since an earlier payment may have left too little for a trial of this one.
    let unnamed = desk.session.unnamed("withdrawal", words, None).await?;
    let order = Order { id: unnamed.name.clone(), kind, amount };
    desk.pay_unnamed(unnamed, &order, approval(&desk.books, &order, None).await?).await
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
    desk.pay(&order, approval(&desk.books, &order, None).await?).await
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
