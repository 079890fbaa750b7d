//! `marrowgate contract upgrade`.
//!
//! Every member of a board runs the same command. It sends that member's approval, or the upgrade
//! itself once the others have approved, so running it again never upgrades twice.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use marrowgate_abi::{Interface, PastMigrations, declares_board, migration};
use marrowgate_client::api::{Bytes, ContractInfo, ErrorCode, Level, Upgraders};
use marrowgate_client::{Client, Wait};
use marrowgate_types::{Action, Address, Amount, Call, Hash, MAX_MEMORY_MIB, Rules, Units};
use serde_json::{Value, json};
use tokio::sync::Notify;

use super::{parse_arguments, read_module, storage};
use crate::Global;
use crate::send::{CallArgs, Session, WaitArgs};
use crate::show;

#[derive(clap::Args)]
pub(super) struct Upgrade {
    /// The contract
    address: Address,
    /// The new module
    #[arg(value_name = "FILE.wasm", required_unless_present = "withdraw")]
    file: Option<PathBuf>,
    /// The migration's arguments, as a JSON object
    #[arg(value_name = "JSON", value_parser = parse_arguments)]
    arguments: Option<Value>,
    /// Its input as bytes, for a module that does not describe its interface
    #[arg(long, value_name = "HEX", conflicts_with = "arguments")]
    #[arg(value_parser = |text: &str| hex::decode(text).map(Bytes))]
    input: Option<Bytes>,
    /// The migration to run [default: the one that the contract has never had, if there is any]
    #[arg(long, value_name = "METHOD")]
    migration: Option<String>,
    /// Run no migration, whatever the module has
    #[arg(long, conflicts_with_all = ["migration", "arguments", "input"])]
    no_migration: bool,
    /// Go on although this collection is renamed, retyped or dropped, and the migration is not seen to
    /// read it. Give it once for each collection
    #[arg(long, value_name = "COLLECTION")]
    accept: Vec<String>,
    /// Take back your approval of an upgrade that has not begun
    #[arg(long, conflicts_with = "file")]
    withdraw: bool,
    #[command(flatten)]
    units: CallArgs,
    /// The most memory that the migration may have, in MiB [default: what it needs in simulation and
    /// a margin, or with --max-units what every call has]
    #[arg(long, value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_MEMORY_MIB)))]
    max_memory_mib: Option<u16>,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(super) async fn run(args: Upgrade, global: &Global) -> anyhow::Result<()> {
    let code = args.file.as_deref().map(read_module).transpose()?;
    let (session, contract) = (Session::open(global, &args.wait).await?, args.address);
    let (latest, me) = (session.client.at(Level::Confirmed), session.signer.address());
    let info = latest.contract(contract).await?;
    let Some(code) = code else {
        upgraders(&info, me)?;
        return session.send_and_report(Action::ApproveUpgrade { contract, digest: None }).await;
    };
    let (old, code_hash) = (latest.code(contract).await?, Hash::of(&code));
    let replaces = Hash::of(&old);
    let owes_authority = declares_board(&code)? && info.authority != Some(contract);
    if code_hash == replaces {
        // This may correct an upgrade that waits, or is still on its way.
        let withdraws = upgraders(&info, me).is_ok() && latest.chain().await?.rules >= Rules::SIXTH;
        if withdraws {
            let sent = session.send(Action::ApproveUpgrade { contract, digest: None }).await?;
            sent.failure
                .map_or(Ok(()), |why| bail!("an upgrade of yours may still land: {why}"))?;
        }
        let text = match owes_authority && empower_board(&session, contract).await? {
            true => "The contract has this code already, and its board now holds the authority.",
            false if withdraws => {
                "The contract has this code already, so nothing was sent but a withdrawal of any other upgrade of yours."
            }
            false => "The contract has this code already, so nothing was sent.",
        };
        await_code(&session, contract, code_hash).await?;
        let json = json!({ "address": contract, "code_hash": code_hash, "upgraded": true });
        return global.print(&json, text);
    }
    let board = upgraders(&info, me)?;
    if owes_authority && latest.chain().await?.rules <= Rules::FOURTH {
        check_board_can_take_over(&info, me, declares_board(&old)?)?;
    }
    let call = args.migration(&latest, &old, &code).await?;
    storage::check(&latest, &call, (&old, &code), &args.accept).await?;
    if !call.method.is_empty() {
        eprintln!("the upgrade runs the migration {:?}", call.method);
    }
    let digest = call.upgrade_digest(replaces, code_hash);
    let approvals = |board: &Upgraders| {
        1 + board.approvals.iter().filter(|it| it.digest == digest && it.member != me).count()
    };
    // A member should not approve what fails, and so this comes first.
    let action = Action::Upgrade { call, replaces, code, max_memory_mib: args.max_memory_mib };
    let action = session.prepare(action, &args.units).await?;
    if approvals(board) < board.threshold.into() {
        let approval = Action::ApproveUpgrade { contract, digest: Some(digest) };
        let sent = session.send(approval).await?;
        // Another member may have approved at the same time.
        let info = latest.contract(contract).await?;
        let board = upgraders(&info, me)?;
        let (approvals, threshold) = (approvals(board), board.threshold);
        if sent.failure.is_some() || approvals < threshold.into() {
            let mut text = show::transaction(&sent, session.params.decimals);
            text.add("approvals", format_args!("{approvals} of {threshold}, for {digest}"))
                .add("next", "other members of the board run the same command within 30 days");
            let json = json!({ "upgraded": false, "approvals": approvals, "threshold": threshold, "digest": digest });
            return session.report_as(&sent, json, text);
        }
        // The upgrade must name the turn that follows the approval's.
        session
            .client
            .wait(sent.id, Wait { level: Level::Confirmed, ..session.wait() }, |_| ())
            .await?;
    }
    let mut sent = session.send(action).await?;
    if owes_authority {
        sent = session.client.wait(sent.id, session.wait(), |_| ()).await?;
        if sent.failure.is_none() {
            empower_board(&session, contract).await?;
        }
    }
    let mut text = show::transaction(&sent, session.params.decimals);
    let upgraded = sent.status.has_ended() && sent.failure.is_none();
    text.add_each("code", upgraded.then_some(code_hash));
    session.report_as(&sent, json!({ "upgraded": upgraded, "code_hash": code_hash }), text)
}

/// Waits until an earlier command's upgrade has come as far as `--wait` says.
async fn await_code(session: &Session<'_>, contract: Address, code: Hash) -> anyhow::Result<()> {
    let client = &session.client;
    let waiting = async {
        // The final state may have had this code before, if the upgrade goes back to it.
        let seen = client.at(Level::Confirmed).contract(contract).await?.height;
        loop {
            let info = client.at(session.wait().level).contract(contract).await;
            match info {
                Ok(info) if info.height >= seen => return anyhow::Ok(info.code_hash),
                Err(error) if error.code() != Some(ErrorCode::NotFound) => bail!(error),
                _ => {
                    tokio::time::sleep(Duration::from_millis(session.params.block_time_ms / 2))
                        .await
                }
            }
        }
    };
    let found = session.unless_stalled(&Notify::new(), waiting).await;
    let found =
        found.context("the outcome is unknown: a block has this upgrade, but it is not final")?;
    ensure!(found == code, "nothing was sent, and the contract's code has changed meanwhile");
    Ok(())
}

/// The migration that has never been in the contract's code, if the `new` module has one.
async fn choose_migration(
    client: &Client,
    contract: Address,
    (old, new): (&[u8], &[u8]),
) -> anyhow::Result<Option<String>> {
    let unclear = |why: &dyn std::fmt::Display| {
        anyhow::anyhow!(
            "nothing was sent, because {why}: give --migration METHOD or --no-migration"
        )
    };
    let choose = |past| migration(past, old, new).map_err(|why| unclear(&why));
    let mut past = PastMigrations::default();
    if choose(PastMigrations::default()).is_ok_and(|it| it.is_none()) {
        return Ok(None);
    }
    for upgrade in 0..=u16::MAX {
        match client.replaced_code(contract, upgrade).await {
            Ok(Some(code)) => past.add(&code),
            Ok(None) => return choose(past),
            Err(error) if error.code() == Some(ErrorCode::NotFound) => break,
            Err(error) => return Err(error).context("nothing was sent"),
        }
    }
    Err(unclear(&"this node cannot say which migrations have run, as none of 0.4.0 can"))
}

/// Rules 4 leave the authority where it is when an upgrade adds a board, and only an account can hand it on.
fn check_board_can_take_over(
    info: &ContractInfo,
    me: Address,
    has_board: bool,
) -> anyhow::Result<()> {
    let (contract, is_mine) = (info.address, info.authority == Some(me));
    ensure!(
        !(has_board && is_mine),
        "nothing was sent, because the contract's board must decide this. Hand it the authority with \
         `marrowgate contract authority {contract} {contract}`"
    );
    ensure!(
        has_board || is_mine,
        "nothing was sent, because the new module declares a board, and under this chain's rules \
         another contract's board cannot hand the authority on to it"
    );
    Ok(())
}

/// Hands the authority to the contract's own board if the signer still holds it, and says whether they did.
async fn empower_board(session: &Session<'_>, contract: Address) -> anyhow::Result<bool> {
    let handing = async {
        let holder = session.client.at(Level::Confirmed).contract(contract).await?.authority;
        if holder != Some(session.signer.address()) {
            return Ok(false);
        }
        let sent =
            session.send(Action::SetAuthority { contract, authority: Some(contract) }).await?;
        sent.failure.map_or(Ok(true), |failure| bail!("{failure}"))
    };
    handing.await.context("the contract's board does not hold the authority yet: run this again")
}

/// Those who may upgrade the contract, provided that `me` is one of them.
fn upgraders(info: &ContractInfo, me: Address) -> anyhow::Result<&Upgraders> {
    let board = info.upgraders.as_ref().context(
        "nothing was sent, because the contract was not deployed with --upgradable, so its code \
         can never change",
    )?;
    ensure!(
        board.members.contains(&me),
        "nothing was sent, because only the contract's authority may upgrade it, and {me} is not \
         part of it"
    );
    Ok(board)
}

impl Upgrade {
    /// The migration's call, without its units and tip.
    async fn migration(&self, client: &Client, old: &[u8], new: &[u8]) -> anyhow::Result<Call> {
        let method = match &self.migration {
            None if self.no_migration => None,
            None => choose_migration(client, self.address, (old, new)).await?,
            named => named.clone(),
        };
        let input = match (&method, &self.input, &self.arguments, Interface::of_module(new)?) {
            (None, None, None, _) | (Some(_), None, None, None) => Vec::new(),
            (None, ..) => bail!("nothing was sent, because no migration would take that input"),
            (_, Some(input), ..) => input.to_vec(),
            (Some(name), _, arguments, Some(interface)) => {
                interface.method(name)?.encode_input(arguments.as_ref().unwrap_or(&Value::Null))?
            }
            _ => bail!("this module does not describe its interface: use --input"),
        };
        let (contract, method) = (self.address, method.unwrap_or_default());
        Ok(Call {
            contract,
            method,
            input,
            value: Amount::ZERO,
            max_units: Units::ZERO,
            tip: Amount::ZERO,
        })
    }
}
