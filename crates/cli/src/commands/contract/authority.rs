//! `stop`, `authority`, `reserve` and `unreserve`: what only a contract's authority or the chain's
//! steward may do. All work while the contract is locked.

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::{JsonAction, Level};
use marrowgate_types::{Action, Address, Rules, TxId};
use serde_json::json;

use crate::Global;
use crate::send::{Session, WaitArgs};

#[derive(clap::Args)]
pub(super) struct Stop {
    /// The contract
    address: Address,
    /// The running call [default: whichever locks the contract now]
    transaction: Option<TxId>,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(super) struct SetAuthority {
    /// The contract
    address: Address,
    /// An account, or a contract whose board then decides
    #[arg(required_unless_present = "nobody")]
    authority: Option<Address>,
    /// Give the authority up for good
    #[arg(long, conflicts_with = "authority")]
    nobody: bool,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(super) struct Reserve {
    /// The contracts that share the place, such as a treasury's three
    #[arg(value_name = "ADDRESS", required = true)]
    addresses: Vec<Address>,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(super) struct Unreserve {
    /// Any of the reservation's contracts
    address: Address,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(super) async fn stop(args: Stop, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &args.wait).await?;
    let live = session.client.at(Level::Confirmed).contract(args.address).await?.computation;
    let computation = live
        .filter(|&live| args.transaction.is_none_or(|named| named == live))
        .context("nothing was sent, because no such call is running in this contract")?;
    stop_computation(&session, args.address, computation).await
}

/// Asks that a computation be ended, and says whether enough of its contract's authority have.
pub(crate) async fn stop_computation(
    session: &Session<'_>,
    contract: Address,
    computation: TxId,
) -> anyhow::Result<()> {
    let info = session.send(Action::Stop { contract, computation }).await?;
    let stopped = info.stop.as_ref().map(|count| count.approvals >= count.threshold);
    session.report(&info, json!({ "stopped": stopped }))
}

pub(super) async fn set_authority(args: SetAuthority, global: &Global) -> anyhow::Result<()> {
    let (contract, authority) = (args.address, args.authority.filter(|_| !args.nobody));
    let session = Session::open(global, &args.wait).await?;
    if let Some(upgrade) = running_upgrade(&session, contract).await? {
        bail!(
            "nothing was sent, because the upgrade {upgrade} is running: wait for its end, or end \
             it with `marrowgate contract stop`"
        );
    }
    session.send_and_report(Action::SetAuthority { contract, authority }).await?;
    // Later rules undo an upgrade whose authority has changed.
    if session.client.chain().await?.rules <= Rules::FOURTH
        && let Some(upgrade) = running_upgrade(&session, contract).await?
    {
        bail!(
            "the upgrade {upgrade} began first, and will still land unless its sender cancels it"
        );
    }
    Ok(())
}

/// The computation that locks the contract, unless it is known to be no upgrade.
async fn running_upgrade(session: &Session<'_>, contract: Address) -> anyhow::Result<Option<TxId>> {
    let latest = session.client.at(Level::Confirmed);
    let info = latest.contract(contract).await?;
    let Some(id) = info.computation.filter(|_| info.upgraders.is_some()) else { return Ok(None) };
    let action = latest.signed_transaction(id).await?.map(|it| it.transaction.action);
    Ok(matches!(action, None | Some(JsonAction::Upgrade { .. })).then_some(id))
}

pub(super) async fn reserve(args: Reserve, global: &Global) -> anyhow::Result<()> {
    as_steward(Action::Reserve { contracts: args.addresses }, &args.wait, global).await
}

pub(super) async fn unreserve(args: Unreserve, global: &Global) -> anyhow::Result<()> {
    as_steward(Action::Unreserve { contract: args.address }, &args.wait, global).await
}

async fn as_steward(action: Action, wait: &WaitArgs, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, wait).await?;
    let steward = session.client.chain().await?.steward;
    ensure!(
        session.signer.address() == steward,
        "nothing was sent, because only the chain's steward may do this: use the key of {steward}"
    );
    session.send_and_report(action).await
}
