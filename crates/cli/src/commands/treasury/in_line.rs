//! Waiting for calls that a block holds, and that the state does not show yet.
//!
//! A change of the register takes effect when its call lands. A command that read the register before then would
//! plan by rows that are about to go, so it waits for the changes that run or wait when it begins.

use std::time::{Duration, Instant};

use anyhow::ensure;
use marrowgate_types::{Address, Height, Rules};
use tokio::time::sleep;

use super::books::Books;
use crate::send::WaitArgs;

const POLL: Duration = Duration::from_millis(200);

/// Whose calls a command waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Whose {
    /// Only they can change an address. Strangers can outbid the staff's calls, so no payment waits for those.
    Officers,
    OfficersAndStaff,
}

/// Waits until the calls that now run or wait at the register have ended.
pub(super) async fn await_register(
    books @ Books { reader, .. }: &Books,
    wait: &WaitArgs,
    whose: Whose,
) -> anyhow::Result<()> {
    let mut senders = reader.officers().await?.addresses;
    if whose == Whose::OfficersAndStaff {
        senders.extend(reader.staff().await?.into_iter().map(|(address, _)| address));
    }
    let open = async || reader.open_calls_at(reader.treasury().register, &senders).await;
    let earlier = open().await?;
    let Some(first) = earlier.first() else { return Ok(()) };
    let have_ended = async || Ok(open().await?.is_disjoint(&earlier));
    until(books, wait, &format!("a change of the register, transaction {first}"), have_ended).await
}

/// Before rules 7 an officer's call passes the members' that wait at the fund, whatever it does. So this waits for those.
pub(super) async fn await_members_calls(books: &Books, wait: &WaitArgs) -> anyhow::Result<()> {
    let fund = books.reader.treasury().fund;
    let is_clear = async || Ok(!is_busy(books, fund).await?);
    if books.has_rules(Rules::SEVENTH).await? || is_clear().await? {
        return Ok(());
    }
    until(books, wait, "the calls at the treasury, which may cancel cash-outs", is_clear).await
}

/// Whether a new call to `contract` would wait.
pub(super) async fn is_busy(
    Books { client, .. }: &Books,
    contract: Address,
) -> anyhow::Result<bool> {
    Ok(client.account(contract).await?.locked
        || client.lines().await?.lines.iter().any(|line| line.contract == contract))
}

async fn until(
    books: &Books,
    wait: &WaitArgs,
    awaited: &str,
    has_ended: impl AsyncFn() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    eprintln!("waiting for {awaited}");
    let (began, mut last_block) = (Instant::now(), (Height::ZERO, Instant::now()));
    while !has_ended().await? {
        if books.client.height() > last_block.0 {
            last_block = (books.client.height(), Instant::now());
        }
        ensure!(
            wait.is_patient(began.elapsed(), last_block.1.elapsed(), &books.params),
            "nothing was done, since this command must wait for {awaited}: run it again later"
        );
        sleep(POLL).await;
    }
    Ok(())
}
