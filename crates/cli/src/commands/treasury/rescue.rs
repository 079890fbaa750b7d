//! `stop` and `recover`: what the officers do together when something has gone wrong.

use anyhow::{Context, ensure};
use marrowgate_treasury::Summary;
use marrowgate_types::{Address, Amount, TxId};

use super::books::Books;
use super::desk::{Desk, SendArgs};
use super::notes::Notes;
use crate::Global;
use crate::commands::contract::authority;
use crate::send::{Session, WaitArgs};

#[derive(clap::Args)]
pub(super) struct Stop {
    /// The treasury's address
    treasury: Address,
    /// The payout or tally, as `treasury show` names it [default: the one that is running]
    transaction: Option<TxId>,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(super) struct Recover {
    #[command(flatten)]
    send: SendArgs,
}

pub(super) async fn stop(args: Stop, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &args.wait).await?;
    let books = Books::confirmed(&session.client, args.treasury).await?;
    let mut running = books.all_running().await?;
    running.retain(|live| args.transaction.is_none_or(|id| id == live.id));
    let ids: Vec<_> = running.iter().map(|live| live.id).collect();
    ensure!(ids.len() <= 1, "several calls are running: name one of {ids:?}");
    let live = running.pop().context(
        "no such call is running in this treasury. One that waits can be stopped once it runs",
    )?;
    authority::stop_computation(&session, live.contract, live.id).await
}

pub(super) async fn recover(Recover { send }: Recover, global: &Global) -> anyhow::Result<()> {
    let desk = send.open(global).await?;
    ensure!(
        stranded(&desk.books).await? > Amount::ZERO,
        "the register and the ballots hold nothing"
    );
    approve_recovery(&desk, desk.treasury.recover(desk.treasury.fund)).await
}

/// What was sent to the register and the ballots by mistake.
pub(super) async fn stranded(books: &Books) -> anyhow::Result<Amount> {
    let treasury = books.reader.treasury();
    Ok(books.balance(treasury.register).await? + books.balance(treasury.ballots).await?)
}

/// Sends an approval of a recovery. The last empties the register, and then has the ballots follow.
pub(super) async fn approve_recovery(
    desk: &Desk<'_>,
    approval: marrowgate_types::Call,
) -> anyhow::Result<()> {
    let (books, decimals) = (&desk.books, desk.books.params.decimals);
    let in_register = books.balance(desk.treasury.register).await?;
    let approved = desk.confirm(desk.on_basis(approval).await?).await?;
    let recovered = |in_ballots: Amount, notes: &mut Notes| {
        notes.add("decision", "done").add_money("recovered", in_register + in_ballots, decimals);
    };
    if desk.is_taken::<Summary>(&approved) {
        desk.send(desk.treasury.recover_from_ballots(), recovered).await
    } else {
        desk.report(&desk.session.join(approved.id).await?, desk.if_taken(|_: Summary, _| ()))
    }
}
