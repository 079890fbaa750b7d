//! `stop` and `recover`: what the officers do together when something has gone wrong.

use anyhow::{Context, ensure};
use marrowgate_client::api::CallRequest;
use marrowgate_treasury::{Decision, NO_UNPAID_RECOVERY, Recovery, Summary};
use marrowgate_types::{Address, Amount, Call, TxId};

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
    let recovery = stranded(&desk.books).await?;
    ensure!(total(recovery) > Amount::ZERO, "the register and the ballots hold nothing");
    approve_recovery(&desk, recovery, desk.treasury.recover(recovery)).await
}

/// The recovery of all that the register and the ballots hold.
pub(super) async fn stranded(books: &Books) -> anyhow::Result<Recovery> {
    let treasury = books.reader.treasury();
    let (from_register, from_ballots) =
        (books.balance(treasury.register).await?, books.balance(treasury.ballots).await?);
    Ok(Recovery { to: treasury.fund, from_register, from_ballots })
}

pub(super) fn total(recovery: Recovery) -> Amount {
    Amount(recovery.from_register.0.saturating_add(recovery.from_ballots.0))
}

/// A recovery in a few words.
pub(super) fn summarise(books: &Books, recovery: Recovery) -> String {
    let (coins, to) = (books.coins(total(recovery)), recovery.to);
    let whose = if to == books.reader.treasury().fund { "" } else { "NOT " };
    format!("recover {coins} of stranded money to {to}, which is {whose}the treasury")
}

/// Sends an approval of a recovery. The last has the register pay, and then the ballots.
pub(super) async fn approve_recovery(
    desk: &Desk<'_>,
    recovery: Recovery,
    approval: Call,
) -> anyhow::Result<()> {
    let approved = desk.confirm(desk.on_basis(approval).await?).await?;
    if !marrowgate_treasury::is_taken::<Summary>(&approved) {
        return desk
            .report(&desk.session.join(approved.id).await?, desk.if_taken(|_: Summary, _| ()));
    }
    finish_recovery(desk, recovery).await
}

/// Whether the ballots have yet to pay their part of the latest recovery.
pub(super) async fn is_unfinished(books: &Books) -> anyhow::Result<bool> {
    let call = books.reader.treasury().recover_from_ballots();
    // Only an officer gets as far as the answer.
    let caller = books.reader.officers().await?.addresses.first().copied();
    let request = CallRequest { caller, ..CallRequest::new(&call.method, call.input) };
    let failure = books.client.simulate(call.contract, &request).await?.failure;
    Ok(!failure.is_some_and(|it| it.message.contains(NO_UNPAID_RECOVERY)))
}

/// Has the ballots pay their part of a recovery that the register has made.
pub(super) async fn finish_recovery(desk: &Desk<'_>, recovery: Recovery) -> anyhow::Result<()> {
    let describe = |amount, notes: &mut Notes| {
        notes.add_money("recovered", amount, desk.books.params.decimals);
    };
    let paying = desk.run(desk.treasury.recover_from_ballots()).await?;
    // A like call was ahead of this one, as that of a command which timed out may be.
    if paying.failure.as_ref().is_some_and(|it| it.message.contains(NO_UNPAID_RECOVERY)) {
        return desk.report_earlier(None, describe, total(recovery)).await;
    }
    desk.report(&paying, |_: Amount, notes| {
        desk.if_taken(describe)(Decision::Done(total(recovery)), notes);
    })
}
