//! `create` and `import`: from a member sheet to the register.

use std::path::PathBuf;

use anyhow::Context;
use marrowgate_client::api::Level;
use marrowgate_treasury::sheet::Layout;
use marrowgate_treasury::{
    self as treasury, BadMembers, Decision, Difference, Former, ImportPlan, Member,
};
use marrowgate_treasury::{Reader, Replaced, Sender, Summary, Treasury};
use marrowgate_types::Address;
use serde_json::json;
use tokio::sync::Notify;

use super::notes::Notes;
use crate::Global;
use crate::progress::Progress;
use crate::send::{Session, WaitArgs, connect};

/// How many changes of address are spelt out for people. JSON has them all.
const MOVES_SHOWN: usize = 20;

#[derive(clap::Args)]
struct Sheet {
    /// ALL the members, as CSV or .xlsx with the columns member, address and shares
    #[arg(value_name = "SHEET")]
    path: PathBuf,
    /// The heading of the column of ids, if it is not "member"
    #[arg(long, value_name = "HEADING")]
    member_column: Option<String>,
    /// The heading of the column of addresses, if it is not "address"
    #[arg(long, value_name = "HEADING")]
    address_column: Option<String>,
    /// The heading of the column of shares, if it is not "shares"
    #[arg(long, value_name = "HEADING")]
    shares_column: Option<String>,
    /// The worksheet to read, if several list members
    #[arg(long, value_name = "NAME")]
    worksheet: Option<String>,
}

#[derive(clap::Args)]
pub(super) struct Create {
    #[command(flatten)]
    sheet: Sheet,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(super) struct Import {
    /// The treasury's address
    treasury: Address,
    #[command(flatten)]
    sheet: Sheet,
    /// Send nothing. Count the members that would be added, changed and removed
    #[arg(long)]
    dry_run: bool,
    /// Undo a mistaken import: accept addresses that an import replaced, though not those a move did
    #[arg(long)]
    restore: bool,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(super) async fn create(Create { sheet, wait }: Create, global: &Global) -> anyhow::Result<()> {
    let plan = ImportPlan::first(&read(&sheet, &[])?)?;
    let session = Session::open(global, &wait).await?;
    let treasury =
        session.unless_stalled(&Notify::new(), treasury::deploy(sender(&session))).await?;
    eprintln!("deployed. If loading is interrupted, {}", remedy(treasury, &sheet));
    let mut notes = Notes::default();
    notes.add("treasury", treasury.fund.to_string());
    notes
        .add("register", treasury.register.to_string())
        .add("ballots", treasury.ballots.to_string());
    load(&session, treasury, &plan, &sheet, &mut notes).await?;
    notes.print(global)
}

pub(super) async fn import(args: Import, global: &Global) -> anyhow::Result<()> {
    let members = read(&args.sheet, &[])?;
    let client = connect(global).await?.at(Level::Confirmed);
    let reader = Reader::open(&client, args.treasury).await?;
    let replaced = if args.restore { Replaced::Restore } else { Replaced::Refuse };
    let plan = treasury::plan_import(&client, reader.treasury(), &members, replaced).await;
    if let Err(treasury::Error::BadMembers(BadMembers::Retired(retired))) = &plan {
        // Only the sheet knows the lines.
        read(&args.sheet, retired)?;
    }
    let plan = plan?;
    let Difference { added, removed, changed, retired, restored } =
        plan.as_ref().map(ImportPlan::difference).unwrap_or_default();
    let mut notes = Notes::default();
    notes.add("treasury", args.treasury.to_string());
    notes.add("added", added).add("changed", changed).add("removed", removed);
    notes.add("retired", retired).add("restored", restored);
    describe_moves(&plan.iter().flat_map(ImportPlan::moves).collect::<Vec<_>>(), &mut notes);
    match plan {
        _ if args.dry_run => {}
        None => {
            let unchanged = Decision::AlreadyDone(reader.summary().await?);
            describe_decision(unchanged, args.treasury, &mut notes);
        }
        Some(plan) => {
            eprintln!("adding {added} members, changing {changed} and removing {removed}");
            let session = Session::open(global, &args.wait).await?;
            load(&session, reader.treasury(), &plan, &args.sheet, &mut notes).await?;
        }
    }
    notes.print(global)
}

/// Names whose money will go elsewhere.
fn describe_moves(moves: &[&Member], notes: &mut Notes) {
    let shown = moves.iter().take(MOVES_SHOWN).map(|it| format!("{:?} to {}", it.id, it.address));
    let rest = moves.len().checked_sub(MOVES_SHOWN).filter(|&rest| rest > 0);
    notes.text.add_each("moved", shown.chain(rest.map(|rest| format!("and {rest} more"))));
    let all = moves.iter().map(|it| json!({ "member": it.id, "address": it.address }));
    notes.json.insert("moved".into(), all.collect());
}

fn read(sheet: &Sheet, retired: &[Former]) -> anyhow::Result<Vec<Member>> {
    let name = sheet.path.display();
    let bytes = std::fs::read(&sheet.path).with_context(|| format!("cannot read {name}"))?;
    let columns = [&sheet.member_column, &sheet.address_column, &sheet.shares_column];
    let layout = Layout { columns: columns.map(Clone::clone), worksheet: sheet.worksheet.clone() };
    treasury::sheet::read_with(&bytes, &layout, retired)
        .with_context(|| format!("nothing was sent, because of {name}"))
}

fn sender<'a>(session: &'a Session) -> Sender<'a> {
    Sender { client: &session.client, signer: &session.signer, wait: session.wait() }
}

fn remedy(treasury: Treasury, sheet: &Sheet) -> String {
    format!("resume with `marrowgate treasury import {} {}`", treasury.fund, sheet.path.display())
}

async fn load(
    session: &Session<'_>,
    treasury: Treasury,
    plan: &ImportPlan,
    sheet: &Sheet,
    notes: &mut Notes,
) -> anyhow::Result<()> {
    let (mut progress, moved, mut most_done) = (Progress::new(), Notify::new(), 0);
    let loading = treasury::import(sender(session), treasury, plan, |done, total| {
        if done > most_done {
            most_done = done;
            moved.notify_one();
        }
        progress.count("chunks of members", done, total);
    });
    let decision = session.unless_stalled(&moved, loading).await.with_context(|| {
        format!("the import stopped. When the cause is mended, {}", remedy(treasury, sheet))
    })?;
    describe_decision(decision, treasury.fund, notes);
    Ok(())
}

fn describe_decision(decision: Decision<Summary>, treasury: Address, notes: &mut Notes) {
    if let Some(summary) = notes.add_decision(decision, treasury) {
        describe(summary, notes);
    }
}

pub(super) fn describe(summary: Summary, notes: &mut Notes) {
    notes.add("members", summary.members).add("total_shares", summary.total_shares.to_string());
    notes.json.insert("half_loaded".into(), summary.unfinished_import().is_some().into());
    if let Some(import) = summary.unfinished_import() {
        let (loaded, chunks) = (import.loaded, import.chunks);
        let remedy = "an officer must run `marrowgate treasury import` with the sheet";
        notes.text.add("half loaded", format_args!("{loaded} of {chunks} chunks: {remedy}"));
    }
}
