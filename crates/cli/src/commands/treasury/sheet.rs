//! `create` and `import`: from a member sheet to the register.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use marrowgate_client::Client;
use marrowgate_client::api::Level;
use marrowgate_treasury::{
    self as treasury, BadMembers, BatchPlan, Decision, Difference, IdSet, ImportPlan,
};
use marrowgate_treasury::{
    Reader, RestOfFirst, Review, Sender, Summary, Totals, Treasury, Vouched,
};
use marrowgate_types::{Address, Call};
use tokio::sync::Notify;

use super::books::Books;
use super::changes;
use super::desk::{Desk, SendArgs, await_what_was_read};
use super::in_line::{Whose, await_register};
use super::notes::Notes;
use super::reserve::Reservation;
use super::review::{self, Consent};
use super::sheet_file::{Leaving, Sheet};
use super::undo::{Wish, check_own_approvals, void_earlier};
use crate::Global;
use crate::progress::Progress;
use crate::send::{Session, WaitArgs};

pub(super) const PUBLIC: &str =
    "note: each member's id, address and shares become public for good. No other column is sent";
const BETWEEN_LOOKS_AT_A_LOCK: Duration = Duration::from_secs(5);
const CHUNKS: &str = "chunks of members";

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
    pub(super) treasury: Address,
    #[command(flatten)]
    pub(super) sheet: Sheet,
    /// The sheet has only the rows that change. `remove` as a row's shares removes its member
    #[arg(long)]
    changes: bool,
    #[command(flatten)]
    pub(super) leaving: Leaving,
    #[command(flatten)]
    pub(super) consent: Consent,
    /// The import that made this revision was a mistake: a row with no address brings back whom it removed
    #[arg(long, value_name = "REVISION")]
    pub(super) undo: Vec<u64>,
    #[arg(long, hide = true)]
    restore: bool,
    #[arg(long, hide = true)]
    same_people: bool,
    /// Each new id without an address is a new person, and not the corrected id of a member who is removed
    #[arg(long)]
    new_people: bool,
    /// It has no effect, since a sheet changes no address
    #[arg(long, hide = true)]
    despite_payout: bool,
    #[command(flatten)]
    pub(super) wait: WaitArgs,
}

impl Import {
    /// The words that make another command plan the import as this one did.
    fn arguments(&self) -> String {
        let undo = String::from_iter(self.undo.iter().map(|it| format!(" --undo {it}")));
        self.sheet.arguments()
            + &self.leaving.argument()
            + &undo
            + if self.new_people { " --new-people" } else { "" }
    }

    /// Stops at an option of earlier releases.
    fn check_options(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.restore,
            "nothing was sent: --restore is gone. To bring back whom a mistaken import removed, give the \
             revision that it printed as --undo. To undo a change of an id or an address, use `treasury \
             rename` or `treasury correct`"
        );
        anyhow::ensure!(
            !self.same_people,
            "nothing was sent: --same-people is gone, since a sheet changes no address. Give members their new \
             keys with `treasury rekey`, or their right addresses with `treasury correct`. Then import the sheet"
        );
        Ok(())
    }

    /// A dry run shows the rows that the importer is to vouch for, so it takes that as done.
    pub(super) fn vouched(&self) -> Vouched {
        Vouched { new_people: self.new_people || self.consent.dry_run }
    }
}

pub(super) async fn create(
    Create { mut sheet, wait }: Create,
    global: &Global,
) -> anyhow::Result<()> {
    let members = sheet.read()?;
    let session = Session::open(global, &wait).await?;
    eprintln!("{PUBLIC}");
    let (treasury, plan) = session
        .unless_stalled(&Notify::new(), treasury::found_for(sender(&session), &members))
        .await
        .map_err(|error| match error.downcast_ref() {
            Some(treasury::Error::BadMembers(_)) => error.context("nothing was sent"),
            _ => error,
        })?;
    eprintln!("deployed. If loading is interrupted, {}", remedy(treasury, &sheet.arguments()));
    let mut notes = Notes::default();
    notes.add("treasury", treasury.fund.to_string());
    notes
        .add("register", treasury.register.to_string())
        .add("ballots", treasury.ballots.to_string());
    let loading = with_progress(
        &session,
        treasury.register,
        CHUNKS,
        async |progress: &mut dyn FnMut(u64, u64)| {
            treasury::load_first(sender(&session), treasury, &plan, progress).await
        },
    );
    let (loaded, reservation) = tokio::join!(loading, Reservation::attempt(&session, treasury));
    let summary = loaded.with_context(|| stopped(treasury, &sheet.arguments()))?;
    describe_decision(Decision::Done(summary), treasury.fund, &mut notes);
    reservation.describe(treasury, &mut notes);
    notes.print(global)
}

pub(super) async fn import(mut args: Import, global: &Global) -> anyhow::Result<()> {
    args.check_options()?;
    if args.changes {
        return changes::import(args, global).await;
    }
    let present = async || {
        let client = args.wait.connect(global).await?.at(Level::Confirmed);
        let (reader, mut ids) = (Reader::open(&client, args.treasury).await?, IdSet::default());
        reader.each_member(|member| ids.insert(&member.id), counting("ids read")).await?;
        Ok(ids)
    };
    let members = Arc::new(args.sheet.read_for_import(present).await?);
    let client = args.wait.connect(global).await?.at(Level::Confirmed);
    let books = Books::open(client, args.treasury).await?;
    if !args.consent.dry_run {
        await_register(&books, &args.wait, Whose::OfficersAndStaff).await?;
    }
    let Books { client, reader, .. } = books;
    if let Some(rest) = RestOfFirst::read(&reader, &members).await? {
        return resume_create(&args, global, reader.treasury(), &rest, members.totals()).await;
    }
    let planning = || {
        treasury::plan_import(
            &client,
            reader.treasury(),
            &members,
            &args.undo,
            args.vouched(),
            counting("members compared"),
        )
    };
    let mut plan = planning().await;
    if matches!(plan, Ok(None)) && !args.consent.dry_run {
        let session = Session::open(global, &args.wait).await?;
        void_earlier(&session, reader.treasury()).await?;
        plan = planning().await;
        if matches!(plan, Ok(None)) {
            check_own_approvals(&reader, session.signer.address(), Wish::Members).await?;
        }
    }
    if let Err(treasury::Error::BadMembers(BadMembers::Retired(retired))) = &plan {
        // Only the sheet knows the lines.
        args.sheet.check_retired(retired)?;
    }
    let mut notes = Notes::default();
    notes.add("treasury", args.treasury.to_string());
    let Some(plan) = plan? else {
        review::note(Difference::default(), &Review::unchanged(members.totals()), &mut notes);
        if !args.consent.dry_run {
            let decision = Decision::AlreadyDone(reader.summary().await?);
            await_what_was_read(&Session::open(global, &args.wait).await?, client.height()).await?;
            describe_decision(decision, args.treasury, &mut notes);
        }
        return notes.print(global);
    };
    // The rest of an approved import may have fewer removals left than were stated.
    if !plan.is_resumed() {
        args.leaving.check(plan.review(), args.consent.dry_run)?;
    }
    review::note_import(&plan, &mut notes);
    if args.consent.dry_run {
        review::describe(plan.review(), usize::MAX, &mut notes.text);
        return notes.print(global);
    }
    eprintln!("{PUBLIC}");
    args.consent.ask(&plan)?;
    let arguments = args.arguments();
    let send = SendArgs::plain(args.treasury, args.wait);
    let desk = send.open(global).await?;
    // A batch needs no loading after its last approval, so the others can give that in the console.
    let board = reader.officers().await?;
    let is_alone = board.threshold == 1 && board.addresses.contains(&desk.session.signer.address());
    let is_settled = reader.summary().await?.unfinished_import().is_none();
    match BatchPlan::of(&plan, true).filter(|_| is_settled && !is_alone) {
        Some(batch) => changes::send_import(&desk, &plan, &batch).await,
        None => {
            load(&desk.session, reader.treasury(), &plan, &arguments, &mut notes).await?;
            notes.print(global)
        }
    }
}

/// The rest of a `create` only adds members, perhaps millions, so their rows are counted and not listed.
async fn resume_create(
    args: &Import,
    global: &Global,
    treasury: Treasury,
    rest: &RestOfFirst<'_>,
    after: Totals,
) -> anyhow::Result<()> {
    let mut notes = Notes::default();
    notes.add("treasury", treasury.fund.to_string());
    let added = after.members.saturating_sub(rest.present.members);
    let review = Review { before: rest.present, after, ..Review::default() };
    review::note(Difference { added, ..Difference::default() }, &review, &mut notes);
    if !args.consent.dry_run {
        let session = Session::open(global, &args.wait).await?;
        let officers =
            Reader::new(&session.client.at(Level::Confirmed), treasury).officers().await?;
        let is_officer = officers.addresses.contains(&session.signer.address());
        anyhow::ensure!(
            is_officer,
            "nothing was sent: only an officer of the treasury may load its members"
        );
        let loading = async |progress: &mut dyn FnMut(u64, u64)| {
            rest.load(sender(&session), treasury, progress).await
        };
        let loaded = with_progress(&session, treasury.register, CHUNKS, loading).await;
        let summary = loaded.with_context(|| stopped(treasury, &args.arguments()))?;
        describe_decision(Decision::Done(summary), treasury.fund, &mut notes);
    }
    notes.print(global)
}

/// Sends `call`, which approves `plan`, and loads the import if that was the last approval.
pub(super) async fn approve(desk: &Desk<'_>, call: Call, plan: &ImportPlan) -> anyhow::Result<()> {
    let session = &desk.session;
    let approval = desk.confirm(desk.on_basis(call).await?).await?;
    let mut loaded = None;
    if treasury::is_taken::<Summary>(&approval) {
        let loading = async |progress: &mut dyn FnMut(u64, u64)| {
            treasury::load_import(sender(session), desk.treasury, plan, progress).await
        };
        let stopped = "the import is approved, but loading stopped: `treasury import` with the sheet resumes it, given the proposer's options, such as --undo";
        loaded = Some(
            with_progress(session, desk.treasury.register, CHUNKS, loading)
                .await
                .context(stopped)?,
        );
    }
    let describe = desk.if_taken(|begun, notes| describe(loaded.unwrap_or(begun), notes));
    desk.report(&session.join(approval.id).await?, |decision, notes| {
        review::note_import(plan, notes);
        describe(decision, notes);
    })
}

fn counting(label: &str) -> impl FnMut(u64, u64) {
    let mut progress = Progress::new();
    move |done, total| progress.count(label, done, total)
}

pub(super) fn sender<'a>(session: &'a Session) -> Sender<'a> {
    Sender { client: &session.client, signer: &session.signer, wait: session.wait() }
}

fn remedy(treasury: Treasury, arguments: &str) -> String {
    format!("resume with `marrowgate treasury import {} {arguments}`", treasury.fund)
}

fn stopped(treasury: Treasury, arguments: &str) -> String {
    format!("the import stopped. When the cause is mended, {}", remedy(treasury, arguments))
}

async fn load(
    session: &Session<'_>,
    treasury: Treasury,
    plan: &ImportPlan,
    arguments: &str,
    notes: &mut Notes,
) -> anyhow::Result<()> {
    let loading = async |progress: &mut dyn FnMut(u64, u64)| {
        treasury::import(sender(session), treasury, plan, progress).await
    };
    let decision = with_progress(session, treasury.register, CHUNKS, loading)
        .await
        .with_context(|| stopped(treasury, arguments))?;
    describe_decision(decision, treasury.fund, notes);
    Ok(())
}

/// Shows how `work` advances, and gives up only if it stalls. It has not while a call that locks its
/// `contract` advances.
pub(super) async fn with_progress<T>(
    session: &Session<'_>,
    contract: Address,
    label: &str,
    work: impl AsyncFnOnce(&mut dyn FnMut(u64, u64)) -> Result<T, treasury::Error>,
) -> anyhow::Result<T> {
    let (mut progress, moved, mut most_done) = (Progress::new(), Notify::new(), 0);
    let mut hear = |done, total| {
        if done > most_done {
            most_done = done;
            moved.notify_one();
        }
        progress.count(label, done, total);
    };
    tokio::select! {
        done = session.unless_stalled(&moved, work(&mut hear)) => done,
        never = watch_lock(&session.client, contract, &moved) => match never {},
    }
}

async fn watch_lock(client: &Client, contract: Address, moved: &Notify) -> Infallible {
    let mut last = None;
    loop {
        tokio::time::sleep(BETWEEN_LOOKS_AT_A_LOCK).await;
        let running = client.computations().await.into_iter().flat_map(|it| it.computations);
        let own = running.filter(|it| it.contract == contract).map(|it| (it.id, it.units)).next();
        if own.is_some() && std::mem::replace(&mut last, own) != own {
            moved.notify_one();
        }
    }
}

fn describe_decision(decision: Decision<Summary>, treasury: Address, notes: &mut Notes) {
    if let Some(summary) = notes.add_decision(decision, treasury) {
        describe(summary, notes);
    }
}

pub(super) fn describe(summary: Summary, notes: &mut Notes) {
    notes.add("members", summary.members).add("total_shares", summary.total_shares.to_string());
    notes.add("revision", summary.revision);
    notes.json.insert("half_loaded".into(), summary.unfinished_import().is_some().into());
    if let Some(import) = summary.unfinished_import() {
        let (loaded, chunks) = (import.loaded, import.chunks);
        let remedy = "an officer must run `marrowgate treasury import` with the sheet";
        notes.text.add("half loaded", format_args!("{loaded} of {chunks} chunks: {remedy}"));
    }
}
