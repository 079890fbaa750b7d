//! `import --changes` and `move-shares`, and how any change of the register is put to the board.

use std::collections::BTreeSet;

use anyhow::{Context, bail};
use marrowgate_client::api::TransactionInfo;
use marrowgate_treasury::{
    BEYOND_REGISTRAR, Basis, BatchPlan, Difference, Error, ImportPlan, MAX_BATCH_CHANGES, Proposal,
    RegisterAction, Review, Role, ShareTransfer, Totals, plan_changes,
};

use super::books::Books;
use super::desk::{Desk, SendArgs};
use super::in_line::{Whose, await_register};
use super::notes::Notes;
use super::review;
use super::sheet::{self, Import, PUBLIC, sender, with_progress};
use super::undo::{Wish, check_own_approvals, void_earlier};
use crate::{Global, show};

#[derive(clap::Args)]
pub(super) struct MoveShares {
    #[command(flatten)]
    send: SendArgs,
    /// The id of the member who gives them up
    from: String,
    /// The id of the member who gets them
    to: String,
    /// How many shares
    shares: u64,
    /// A name for this transfer, such as the number of its form. No name is ever used twice
    #[arg(long, value_name = "NAME")]
    id: String,
}

pub(super) async fn move_shares(args: MoveShares, global: &Global) -> anyhow::Result<()> {
    let MoveShares { send, from, to, shares, id } = args;
    let action = RegisterAction::MoveShares(ShareTransfer { id, from, to, shares });
    put(&send.open(global).await?, &action, |_| ()).await
}

pub(super) async fn import(mut args: Import, global: &Global) -> anyhow::Result<()> {
    let vouched = args.vouched();
    let (wished, send) = (args.sheet.read_changes()?, SendArgs::plain(args.treasury, args.wait));
    let books = Books::confirmed(&send.wait.connect(global).await?, args.treasury).await?;
    if !args.consent.dry_run {
        await_register(&books, &send.wait, Whose::OfficersAndStaff).await?;
    }
    let planning = async || match plan_changes(&books.reader, &wished, &args.undo, vouched).await {
        Err(Error::Sheet(mistakes)) => args.sheet.named(Err(mistakes)),
        planned => planned.context("nothing was sent"),
    };
    let (mut plan, summary) = (planning().await?, books.reader.summary().await?);
    let totals = Totals { members: summary.members, shares: summary.total_shares };
    let unchanged = Review { before: totals, after: totals, ..Review::default() };
    let (difference, shown) = plan
        .as_ref()
        .map_or((Difference::default(), &unchanged), |it| (it.difference(), it.review()));
    args.sheet.check_totals(shown, &wished)?;
    if plan.is_some() {
        args.leaving.check(shown, args.consent.dry_run)?;
    }
    if args.consent.dry_run {
        let mut notes = Notes::default();
        review::note(difference, shown, &mut notes);
        review::describe(shown, usize::MAX, &mut notes.text);
        return notes.print(global);
    }
    let desk = send.open(global).await?;
    if plan
        .as_ref()
        .is_none_or(|plan| !kept_ids(plan, wished.iter().map(|row| &*row.id)).is_empty())
    {
        void_earlier(&desk.session, desk.treasury).await?;
        plan = planning().await?;
        if let Some(review) = plan.as_ref().map(ImportPlan::review) {
            args.sheet.check_totals(review, &wished)?;
            args.leaving.check(review, false)?;
        }
    }
    let Some(plan) = plan else {
        let ids = Vec::from_iter(wished.iter().map(|row| &*row.id));
        check_own_approvals(&books.reader, desk.session.signer.address(), Wish::RowsOf(&ids))
            .await?;
        let describe = |summary, notes: &mut Notes| {
            review::note(Difference::default(), &unchanged, notes);
            sheet::describe(summary, notes);
        };
        return desk.report_earlier(None, describe, summary).await;
    };
    let kept = kept_ids(&plan, wished.iter().map(|row| &*row.id));
    if !kept.is_empty() {
        check_own_approvals(&books.reader, desk.session.signer.address(), Wish::OtherRowsOf(&kept))
            .await?;
    }
    let batch = BatchPlan::of(&plan, false).with_context(|| {
        format!(
            "nothing was sent: that is over {MAX_BATCH_CHANGES} changes. Split the file, or import the whole sheet"
        )
    })?;
    eprintln!("{PUBLIC}");
    args.consent.ask(&plan)?;
    send_import(&desk, &plan, &batch).await
}

/// Those of a sheet's `ids` whose rows `plan` leaves as they are.
fn kept_ids<'a>(plan: &ImportPlan, ids: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    let rows = plan.review().rows.iter();
    let changed = BTreeSet::from_iter(
        rows.flat_map(|row| [row.before(), row.after()].map(|it| it.map(|it| it.id.clone())))
            .flatten(),
    );
    ids.filter(|&id| !changed.contains(id)).collect()
}

/// Sends the batch of `plan`.
pub(super) async fn send_import(
    desk: &Desk<'_>,
    plan: &ImportPlan,
    batch: &BatchPlan,
) -> anyhow::Result<()> {
    send_batch(desk, batch, |notes| review::note(plan.difference(), plan.review(), notes))
        .await
        .map(drop)
}

/// Uploads a batch, and makes or proposes it.
pub(super) async fn send_batch(
    desk: &Desk<'_>,
    batch: &BatchPlan,
    note: impl FnOnce(&mut Notes),
) -> anyhow::Result<TransactionInfo> {
    let (Desk { session, books: Books { reader, .. }, .. }, own) = (desk, batch.batch);
    let any_piece = batch.calls(desk.treasury).next().context("a batch has a piece")?;
    if let Some(why) = desk.refusal_of(any_piece).await? {
        bail!("nothing was sent: {}", show::printable(&why));
    }
    let uploading = async |progress: &mut dyn FnMut(u64, u64)| {
        batch.upload(sender(session), reader, progress).await
    };
    let uploaded =
        with_progress(session, desk.treasury.register, "parts of the changes uploaded", uploading)
            .await;
    uploaded.context("nothing has changed, and the upload stopped: the same command resumes it")?;
    let mut action = RegisterAction::Batch(own);
    // Another officer may have proposed the same changes before some other member changed.
    for Proposal { action: other, .. } in reader.proposals_of(desk.treasury.register).await? {
        if matches!(other, RegisterAction::Batch(it) if (it.first, it.is_whole) == (own.first, own.is_whole))
            && reader.obstacle(&other, None).await?.is_none()
        {
            action = other;
        }
    }
    let sent = put_now(desk, &action).await?;
    report(desk, &sent, |notes| {
        notes.add("treasury", desk.treasury.fund.to_string());
        note(notes);
    })?;
    Ok(sent)
}

/// Takes `action` as a registrar if this key may, and otherwise proposes it, unless it could not be taken.
pub(super) async fn put(
    desk: &Desk<'_>,
    action: &RegisterAction,
    note: impl FnOnce(&mut Notes),
) -> anyhow::Result<()> {
    report(desk, &put_now(desk, action).await?, note)
}

async fn put_now(desk: &Desk<'_>, action: &RegisterAction) -> anyhow::Result<TransactionInfo> {
    // Read first, so that the call lapses if its members change after the trial.
    let basis = desk.books.reader.basis(desk.treasury.register).await?;
    put_on(desk, action, basis).await
}

/// [`put`] for an action that lapses if its members have changed since they were read at this `revision`.
///
/// An earlier run of the same command may be what has changed them. So a failure is not reported if
/// `report_if_so` then finds the register as it was asked to be. Otherwise it gives the transaction.
pub(super) async fn put_since(
    desk: &Desk<'_>,
    action: &RegisterAction,
    revision: u64,
    report_if_so: impl AsyncFn() -> anyhow::Result<bool>,
) -> anyhow::Result<Option<TransactionInfo>> {
    let basis = desk.books.reader.basis(desk.treasury.register).await?;
    let sent = put_on(desk, action, Basis { revision, ..basis }).await;
    let is_unsent = |error: &anyhow::Error| error.to_string().starts_with("nothing was sent");
    let has_failed = sent.as_ref().map_or_else(is_unsent, |it| it.failure.is_some());
    let has_changed =
        async || desk.books.reader.summary().await.is_ok_and(|it| it.revision != revision);
    if has_failed && has_changed().await && report_if_so().await? {
        return Ok(None);
    }
    let sent = sent?;
    report(desk, &sent, |_| ()).map(|()| Some(sent))
}

async fn put_on(
    desk: &Desk<'_>,
    action: &RegisterAction,
    basis: Basis,
) -> anyhow::Result<TransactionInfo> {
    let (reader, signer) = (&desk.books.reader, desk.session.signer.address());
    check(&desk.books, action).await?;
    let mut call = desk.treasury.propose_to_register(action);
    if let Some(Role::Registrar(_)) = reader.post(signer).await?.role {
        match reader.obstacle(action, Some(signer)).await? {
            None => call = desk.treasury.enter(action),
            Some(why) => {
                let why = why.find(BEYOND_REGISTRAR).map_or(&*why, |at| &why[at..]);
                eprintln!("{}", show::printable(why));
            }
        }
    }
    desk.run(marrowgate_treasury::on(call, basis)).await
}

fn report(
    desk: &Desk<'_>,
    sent: &TransactionInfo,
    note: impl FnOnce(&mut Notes),
) -> anyhow::Result<()> {
    let describe = desk.if_taken(sheet::describe);
    desk.report(sent, |decision, notes| {
        note(notes);
        describe(decision, notes);
    })
}

/// Stops if the board's last approval of `action` would fail.
pub(super) async fn check(books: &Books, action: &RegisterAction) -> anyhow::Result<()> {
    let obstacle = books.reader.obstacle(action, None).await?;
    obstacle.map_or(Ok(()), |why| bail!("nothing was sent: {}", show::printable(&why)))
}
