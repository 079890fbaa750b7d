//! `marrowgate chain`: changing the producers, the parameters, the steward or the rules.

mod open_upgrades;
mod restart;
mod words;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::{ChainInfo, ErrorCode, TransactionInfo};
use marrowgate_ledger::Obstacle;
use marrowgate_node::{Profile, assign, genesis_params};
use marrowgate_types::{
    Action, Address, Change, ChangeStep, Epochs, Genesis, Hash, Height, Params, Producer,
};
use serde_json::json;
use tokio::time::{Instant, sleep};

use self::open_upgrades::Despite;
use self::words::{Progress, Report, Words};
use super::init::Card;
use crate::Global;
use crate::send::{Session, WaitArgs, connect};
use crate::show::{Fields, printable};

/// How long a command waits for what nodes do by themselves: this long, and so many slots.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENT_SLOTS: u32 = 10;
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the producers, the parameters and the proposals that are open
    Show,
    /// Propose one change with a producer's key, which also approves it
    Propose(Propose),
    /// Approve a proposal with a producer's key, in place of any that it approved before
    Approve {
        /// The id that `chain propose` printed
        proposal: Hash,
        #[command(flatten)]
        despite: Despite,
        #[command(flatten)]
        wait: WaitArgs,
    },
    /// Go on without producers that are gone for good, when too few are left to make blocks final
    #[command(subcommand)]
    Restart(restart::Command),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
#[command(group = clap::ArgGroup::new("other").conflicts_with_all(["set", "profile"]))]
struct Propose {
    /// Change a parameter, such as unit_price=2. It may be repeated
    #[arg(long, value_name = "PARAM=VALUE", group = "change")]
    set: Vec<String>,
    /// Take the block time and the budgets of a profile: default, fast or large
    #[arg(long, value_name = "NAME", group = "change")]
    profile: Option<Profile>,
    /// Give a seat to the node with this card, which must be running as a follower
    #[arg(long, value_name = "CARD.json", groups = ["change", "other"])]
    add: Option<PathBuf>,
    /// Take the seat of the producer with this name or key
    #[arg(long, value_name = "NAME", groups = ["change", "other"])]
    remove: Option<String>,
    /// Name the account that may make reservations
    #[arg(long, value_name = "ADDRESS", groups = ["change", "other"])]
    steward: Option<Address>,
    /// Move to this version of the rules, which this program must have
    #[arg(long, value_name = "VERSION", groups = ["change", "other"])]
    rules: Option<u16>,
    #[command(flatten)]
    despite: Despite,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.command {
        Command::Show => super::block_on(show(global)),
        Command::Propose(args) => super::block_on(propose(args, global)),
        Command::Approve { proposal, despite, wait } => {
            super::block_on(approve(proposal, &despite, &wait, global))
        }
        // It reads the continuous backup, which has a runtime of its own.
        Command::Restart(command) => restart::run(command, global),
    }
}

/// It works in a halt too, and then says that it is stale.
async fn show(global: &Global) -> anyhow::Result<()> {
    let client = connect(global).await?;
    let status = client.status().await?;
    let chain = if status.stale { client.last_known_chain().await } else { client.chain().await }?;
    let mut json = serde_json::to_value(&chain)?;
    let mut mark = "";
    if status.stale {
        (json["stale"], json["age_ms"]) = (true.into(), status.age_ms.into());
        mark = "STALE: the node is not current, so the chain may have changed since.\n";
    }
    global.print(&json, format_args!("{mark}{}", Report(&chain)))
}

fn seat_named<'a>(
    seats: impl Iterator<Item = (&'a String, Address)>,
    name: &str,
) -> anyhow::Result<Address> {
    let meant = seats.filter(|&(called, key)| called == name || name.parse() == Ok(key));
    match meant.collect::<Vec<_>>()[..] {
        [(_, key)] => Ok(key),
        [] => bail!("no producer is called {name:?}: `marrowgate chain show` lists them"),
        _ => bail!("several producers are called {name:?}: give the key of the one that you mean"),
    }
}

impl Propose {
    fn change(&self, chain: &ChainInfo) -> anyhow::Result<Change> {
        if let Some(card) = &self.add {
            let Card { name, key, .. } = Card::read(card)?;
            return Ok(Change::AddProducer(Producer { name, key }));
        }
        if let Some(name) = &self.remove {
            let seats = chain.producers.iter().map(|it| (&it.name, it.key));
            return Ok(Change::RemoveProducer(seat_named(seats, name)?));
        }
        if let Some(steward) = self.steward {
            ensure!(steward != chain.steward, "{steward} is the steward already");
            return Ok(Change::Steward(steward));
        }
        if let Some(wanted) = self.rules {
            let (rules, latest) = (chain.rules.next(), marrowgate_node::latest_rules());
            ensure!(
                wanted == rules.number(),
                "the chain has rules {}, and can move only to rules {rules}",
                chain.rules
            );
            ensure!(
                rules <= latest,
                "this program lacks rules {rules}: propose with one that has them"
            );
            return Ok(Change::Rules { rules, release: env!("CARGO_PKG_VERSION").into() });
        }
        let mut params = chain.params.clone();
        if let Some(profile) = self.profile {
            let Params { block_time_ms, block_units, ordinary_units, .. } =
                genesis_params(profile, None, &[])?;
            params = Params { block_time_ms, block_units, ordinary_units, ..params };
        }
        Ok(Change::Params(Box::new(assign(&params, &self.set)?)))
    }
}

/// The chain once `is_so` holds, or as it is when that has taken too long.
async fn chain_when(
    session: &Session<'_>,
    is_so: impl Fn(&ChainInfo) -> bool,
) -> anyhow::Result<ChainInfo> {
    let slot = Duration::from_millis(session.params.block_time_ms);
    let deadline = Instant::now() + PATIENCE + PATIENT_SLOTS * slot;
    loop {
        let chain = session.client.chain().await?;
        if is_so(&chain) || Instant::now() >= deadline {
            return Ok(chain);
        }
        sleep(POLL).await;
    }
}

/// The chain's epochs, but for their slots. They let a change be refused before it is signed, since
/// a node's refusal of a signed one leaves open whether another node has taken it.
fn epochs_of(genesis: &Genesis, chain: &ChainInfo) -> anyhow::Result<Epochs> {
    let begun = chain.changes.iter().filter(|it| it.first_height.is_some());
    (1..).map(Height).zip(begun).try_fold(Epochs::new(genesis), |epochs, (height, it)| {
        if matches!(it.change, Change::Params(_)) {
            it.change.check(epochs.current()).context("the node shows a change that cannot be")?;
        }
        Ok(epochs.followed_by(height, genesis.time, &it.change))
    })
}

/// Says so if finality would depend on a newcomer alone, whose node may have died since it last spoke.
async fn warn_of_margin(session: &Session<'_>, chain: &ChainInfo, change: &Change) {
    let Some(open) = chain.proposals.iter().find(|it| it.change == *change) else { return };
    let Ok(seen) = session.client.producers().await else { return };
    let healthy = chain.final_quorum.saturating_add_signed(seen.margin as isize);
    if change.newcomer().is_some() && healthy < open.ready_needed {
        eprintln!(
            "warning: {healthy} producers are healthy, and {} will be needed. If the newcomer is not \
             running, nothing will be final, and it cannot be removed again",
            open.ready_needed
        );
    }
}

fn remind_of_admission(change: &Change) {
    if matches!(change, Change::RemoveProducer(_)) {
        eprintln!(
            "Without its seat, that node gets blocks only from nodes whose `peers.admit` lists its key. If it is to \
             follow or to keep a continuous backup, admit it first. If its key may be stolen, take it off every list"
        );
    }
}

async fn propose(args: Propose, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &args.wait).await?;
    // A change that is decided takes effect within a block or two, and this one must build on it.
    let chain = chain_when(&session, |it| it.changes.len() as u64 == it.epoch).await?;
    let change = args.change(&chain)?;
    let genesis = session.client.genesis().await?;
    let epochs = epochs_of(genesis, &chain)?;
    let present = epochs.current();
    let checked = change.check(present).and(change.check_price(present.params.unit_price, genesis));
    checked.context("this change is refused, and nothing was sent")?;
    args.despite.check(&session.client, &change).await?;
    eprintln!("proposing to {}", Words(&chain, &change));
    remind_of_admission(&change);
    take(&session, global.sender()?, &chain, ChangeStep::Propose { epoch: chain.stamp(), change })
        .await
}

async fn approve(
    proposal: Hash,
    despite: &Despite,
    wait: &WaitArgs,
    global: &Global,
) -> anyhow::Result<()> {
    let session = Session::open(global, wait).await?;
    let mut chain = session.client.chain().await?;
    if Progress::of(&chain, proposal).is_decided() {
        return report(&session, &chain, proposal, None).await;
    }
    let change =
        chain.proposals.iter().find(|it| it.proposal == proposal).map(|it| it.change.clone());
    let change = change.context(
        "no such proposal is open. One lapses after a week, and when any change is decided. \
         `marrowgate chain show` lists those that are",
    )?;
    // So the words are those of the change that is approved, whatever the node says.
    let id = change.id(session.client.chain_id().await?, chain.stamp());
    ensure!(id == proposal, "the node shows another change under this id: ask another node");
    despite.check(&session.client, &change).await?;
    eprintln!("approving to {}", Words(&chain, &change));
    remind_of_admission(&change);
    if change.newcomer().is_some() {
        let has_spoken = |it: &ChainInfo| !Progress::of(it, proposal).lacks_newcomer();
        chain = chain_when(&session, has_spoken).await?;
        ensure!(has_spoken(&chain), "nothing was sent, because {}", Obstacle::NewcomerNotReady);
    }
    warn_of_margin(&session, &chain, &change).await;
    take(&session, global.sender()?, &chain, ChangeStep::Approve { proposal }).await
}

async fn take(
    session: &Session<'_>,
    key: Address,
    before: &ChainInfo,
    step: ChangeStep,
) -> anyhow::Result<()> {
    let proposal = step.proposal(session.client.chain_id().await?);
    let seat = before.producers.iter().find(|it| it.key == key);
    let seat = seat.with_context(|| format!("nothing was sent, because {}", Obstacle::NoSeat))?;
    for other in before.proposals.iter().filter(|it| it.proposal != proposal) {
        if other.approvals.contains(&seat.id) {
            eprintln!("this takes back your approval to {}", Words(before, &other.change));
        }
    }
    let sent = session.send(Action::Change(step)).await;
    let code =
        sent.as_ref().err().and_then(|it| it.downcast_ref::<marrowgate_client::Error>()?.code());
    let has_failed = sent.as_ref().is_ok_and(|info| info.failure.is_some());
    // The approvals of others may have been enough meanwhile.
    if (has_failed || code == Some(ErrorCode::CannotChange))
        && Progress::of(&session.client.chain().await?, proposal).is_decided()
    {
        return report(session, before, proposal, None).await;
    }
    report(session, before, proposal, Some(sent?)).await
}

/// Says how far the proposal has come, after waiting for the nodes if it needs only them.
async fn report(
    session: &Session<'_>,
    before: &ChainInfo,
    proposal: Hash,
    sent: Option<TransactionInfo>,
) -> anyhow::Result<()> {
    if let Some(failure) = sent.as_ref().and_then(|info| info.failure.as_ref()) {
        bail!("it failed: {}", printable(&failure.to_string()));
    }
    let height = sent.as_ref().map_or(before.height, |info| info.height);
    let is_at_rest =
        |it: &ChainInfo| it.height >= height && !Progress::of(it, proposal).is_moving();
    let chain = chain_when(session, |it| session.is_hasty() || is_at_rest(it)).await?;
    let progress = Progress::of(&chain, proposal);
    let mut text = Fields::default();
    text.add("proposal", proposal).add("state", &progress);
    let fields = json!({
        "proposal": proposal,
        "state": progress.name(),
        "height": chain.height,
        "epoch": chain.epoch,
    });
    match sent {
        Some(info) => session.report_as(&info, fields, text),
        None => session.print(&fields, text),
    }
}
