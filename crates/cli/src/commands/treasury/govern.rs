//! `proposals`, `approve` and `revoke`.

use anyhow::{Context, bail, ensure};
use borsh::BorshDeserialize;
use marrowgate_client::api::{Level, MotionFate};
use marrowgate_treasury::{
    Ballot, BallotAction, Batch, CashOutStage, Change, Decision, Fate, FundAction,
    MAX_BATCH_CHANGES, Member, Officers, Order, Part, PaymentKind, Proposal, ProposalId, Proposed,
    Reader, Recovery, RegisterAction, ShareTransfer, Summary, check_each_payable, deciding_call,
    proposed_batch, proposed_import, units,
};
use marrowgate_types::{Address, Call, Hash, Rules, encode};
use serde_json::json;

use super::agenda::Agenda;
use super::ballot_words::Poll;
use super::bank_payout::{self, Novelties};
use super::books::{Books, ReadArgs};
use super::desk::{Desk, SendArgs, await_what_was_read, under_way};
use super::notes::Notes;
use super::old_keys::{Despite, OldKeys};
use super::pay::Asked;
use super::review::{self, Consent, ROWS_SHOWN};
use super::slips;
use super::{
    amend, ballot, ballot_words, cash_out, changes, motions, pay, rescue, restate, rows, sheet,
    staff,
};
use crate::Global;
use crate::long_json::write_list;
use crate::show::{self, Fields};

const UNSEEN: &str = "the rows of this import are not published, or are not the ones that it loads. \
    Approve it by running `treasury import` with your own copy of the sheet";
const NOT_APPROVED: &str = "you have not approved this proposal, or had revoked it already, or it was \
    done first. Any approval of yours that is still on its way will not count";
const MAY_BE_PAID: &str = "If it was for a payment, run that command with the same --id, which \
    gives its result and never pays twice";

#[derive(clap::Args)]
pub(super) struct Proposals {
    #[command(flatten)]
    read: ReadArgs,
}

#[derive(clap::Args)]
pub(super) struct Approve {
    #[command(flatten)]
    which: Revoke,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    despite: Despite,
    #[command(flatten)]
    novelties: Novelties,
}

#[derive(clap::Args)]
pub(super) struct Revoke {
    #[command(flatten)]
    send: SendArgs,
    /// The proposal, as `treasury proposals` lists it
    proposal: Hash,
}

/// A proposal of any of the three contracts, in words.
struct Pending {
    part: Part,
    id: ProposalId,
    action: String,
    subject: Subject,
    approvers: Vec<Address>,
}

/// How the approval of a proposal is sent, and its result described.
enum Subject {
    Payment(Order),
    Import(RegisterAction),
    Batch(Batch),
    Recovery(Recovery),
    /// Any other action of the register.
    Other(RegisterAction),
    Amendment(Vec<Change>),
    Officers(Officers),
    Ballot(BallotAction),
}

impl Subject {
    /// Notes its title and its record date, if it has them, and what has made it impossible.
    async fn add_context(
        &self,
        books @ Books { reader, .. }: &Books,
        notes: &mut Notes,
    ) -> anyhow::Result<()> {
        let record = match self {
            Self::Payment(order) => {
                if let Some(title) = reader.title(order).await? {
                    notes.add("title", title);
                }
                if let Some(warning) = slips::warning(books, order).await? {
                    notes.add("warning", warning);
                }
                super::pot::add_payout(books, order, notes).await?;
                if let PaymentKind::Returns { hash, .. } = order.kind {
                    let returns = reader.returns(hash).await?;
                    cash_out::describe(books, &returns, &books.reader.bank_runs().await?, notes);
                    if returns.iter().any(|it| it.stage == CashOutStage::Returned) {
                        add_obstacle("one of these has been credited again already", notes);
                    }
                }
                Some(reader.prospect(order).await?).filter(|it| it.is_fixed).map(|it| it.record)
            }
            Self::Ballot(BallotAction::Withdraw { id }) => {
                if Poll::find(reader, id).await?.is_over {
                    add_obstacle("the ballot is closed", notes);
                } else if reader.has_votes(id).await? {
                    add_obstacle(ballot::HAS_VOTES, notes);
                }
                None
            }
            Self::Ballot(action) => reader.record_date(action).await?,
            Self::Amendment(changes) => {
                restate::describe_consequences(books, changes, notes).await?;
                None
            }
            Self::Batch(batch) => {
                let pieces = reader.pieces(batch.first, MAX_BATCH_CHANGES).await?;
                let changes = Vec::from_iter(pieces.into_iter().flat_map(|it| it.changes));
                restate::describe_consequences(books, &changes, notes).await?;
                None
            }
            _ => None,
        };
        if let Some(record) = record {
            notes.add_record_date(record);
        }
        Ok(())
    }
}

fn add_obstacle(why: &str, notes: &mut Notes) {
    notes.text.add("  but", format_args!("it cannot be made: {why}"));
    notes.json.insert("obstacle".into(), why.into());
}

pub(super) async fn proposals(args: Proposals, global: &Global) -> anyhow::Result<()> {
    let books = args.read.open(global).await?;
    let mut notes = Notes::default();
    notes.add("threshold", books.reader.officers().await?.threshold);
    let (mut list, (all, unlisted)) = (Vec::new(), pending(&books).await?);
    for Pending { id, action, subject, approvers, .. } in all {
        // Another order has taken its id, so it can never be approved.
        if let Subject::Payment(order) = &subject
            && books.reader.payment(&order.id).await?.is_some()
        {
            continue;
        }
        notes.text.add("proposal", Hash(id)).add("  for", &action);
        notes.text.add_each("  approved by", &approvers);
        let mut facts = Notes::default();
        subject.add_context(&books, &mut facts).await?;
        notes.text.append(std::mem::take(&mut facts.text));
        if let Subject::Batch(batch) = subject {
            let (_, text) = describe_batch(&books, batch, ROWS_SHOWN, &mut facts).await?;
            notes.text.append(text);
        } else if let Subject::Import(action) = subject {
            match proposed_import(&books.reader, &action).await? {
                Some(plan) => {
                    review::describe(plan.review(), ROWS_SHOWN, &mut notes.text);
                    review::note_import(&plan, &mut facts);
                }
                None => _ = notes.text.add("  but", UNSEEN),
            }
        }
        facts
            .add("proposal", json!(Hash(id)))
            .add("action", action)
            .add("approvers", json!(approvers));
        list.push(facts);
    }
    motions::list(&books, &mut notes, &mut list).await?;
    notes.text.add("pending", list.len());
    notes.long_json.insert("proposals", move |out| {
        write_list(out, &list, |out, facts| facts.long_json.write(&facts.json, out))
    });
    if !unlisted.is_empty() {
        notes.add("unlisted", why_unlisted(&unlisted));
    }
    notes.print(global)?;
    ensure!(unlisted.is_empty(), "the list is not whole: {}", why_unlisted(&unlisted));
    Ok(())
}

pub(super) async fn approve(args: Approve, global: &Global) -> anyhow::Result<()> {
    let Approve { which, consent, despite, novelties } = args;
    let desk = which.send.open(global).await?;
    let agenda = Agenda::read(&desk.books).await?;
    if let Some(open) = agenda.pending().find(|it| it.id == which.proposal) {
        return motions::approve(desk, &agenda, open, consent.dry_run).await;
    }
    // A payout's proposal lapses if the register changes, though the payout that it began runs on.
    let paying = desk.treasury.approve(Part::Fund, which.proposal.0, 0);
    if !consent.dry_run
        && let Some(running) = desk.books.running_as(&paying, desk.session.signer.address()).await?
    {
        return desk.follow_payment(under_way(running)).await;
    }
    let (all, unlisted) = pending(&desk.books).await?;
    let Some(Pending { part, id, action, subject, .. }) =
        all.into_iter().find(|pending| pending.id == which.proposal.0)
    else {
        return report_done(&desk, which.proposal.0, &unlisted, consent.dry_run).await;
    };
    let mut notes = Notes::default();
    notes.add("action", &*action);
    subject.add_context(&desk.books, &mut notes).await?;
    if !consent.dry_run {
        eprintln!("approving: {}", show::printable(&action));
        restate::print_consequences(&notes);
    }
    let call = desk.treasury.approve(part, id, 0);
    match subject {
        Subject::Import(action) => {
            let plan = proposed_import(&desk.books.reader, &action).await?;
            let plan = plan.with_context(|| format!("nothing was sent: {UNSEEN}"))?;
            let newcomers = plan.review().rows.iter().filter_map(|it| it.after().cloned());
            let checked = check_each_payable(&desk.books.client, newcomers).await;
            checked.context("nothing was sent")?;
            if consent.dry_run {
                review::note_import(&plan, &mut notes);
                review::describe(plan.review(), usize::MAX, &mut notes.text);
                return notes.print(global);
            }
            consent.ask(&plan)?;
            sheet::approve(&desk, call, &plan).await
        }
        Subject::Batch(batch) if consent.dry_run => {
            let (_, text) = describe_batch(&desk.books, batch, usize::MAX, &mut notes).await?;
            notes.text.append(text);
            notes.print(global)
        }
        Subject::Batch(batch) => approve_batch(&desk, (batch, call), (&consent, despite)).await,
        Subject::Payment(order) if consent.dry_run => {
            rehearse_payment(&desk, (id, &order), notes).await
        }
        Subject::Ballot(
            BallotAction::OpenWith { question, rules, .. }
            | BallotAction::OpenSecret { question, rules, .. },
        ) if consent.dry_run => {
            let choices = desk.books.reader.choices(&question, &rules).await?;
            notes.text.add_each("choice", &choices);
            notes.json.insert("choices".into(), choices.into());
            notes.print(global)
        }
        _ if consent.dry_run => notes.print(global),
        Subject::Payment(order) => {
            pay::await_payees(&desk.books, order.kind, &which.send).await?;
            if order.kind.bank().is_some() {
                novelties.check(&desk.books, &order, global).await?;
            }
            desk.pay(&order, pay::approval(&desk.books, &order, Asked::Proposal(id)).await?).await
        }
        Subject::Recovery(recovery) => rescue::approve_recovery(&desk, recovery, call).await,
        Subject::Amendment(changes) => {
            restate::check_addresses(&desk.books, &changes).await?;
            if notes.json.contains_key("warning") {
                consent.confirm("it gives a member an address that is retired or a leaver's")?;
            }
            let old_keys = OldKeys::of_changes(&desk.books, &changes, despite).await?;
            changes::check(&desk.books, &RegisterAction::Amend(changes)).await?;
            let sent = desk.run(desk.on_basis(call).await?).await?;
            desk.report(&sent, desk.if_taken(sheet::describe))?;
            old_keys.check_again(&desk.books, &sent).await
        }
        Subject::Officers(officers) => {
            amend::check_board(&desk.books, &officers, desk.session.signer.address()).await?;
            desk.decide(call, amend::describe_board(&officers)).await
        }
        Subject::Other(action) => {
            super::losses::check_action(&desk.books, &action, global).await?;
            changes::check(&desk.books, &action).await?;
            desk.decide(call, sheet::describe).await
        }
        Subject::Ballot(BallotAction::Withdraw { id }) => {
            ballot::check_withdrawal(&desk.books, &id).await?;
            ballot::decide(&desk, call).await
        }
        Subject::Ballot(_) => {
            ballot::await_corrections(&desk, &which.send).await?;
            ballot::decide(&desk, call).await
        }
    }
}

/// Prints the rows of a proposed `order`, and fails as its approval would.
async fn rehearse_payment(
    desk: &Desk<'_>,
    (id, order): (ProposalId, &Order),
    notes: Notes,
) -> anyhow::Result<()> {
    match order.kind.has_rows() {
        true if order.kind.bank().is_some() => {
            bank_payout::print_to_pay(&desk.books, order, notes, desk.global).await?
        }
        true => rows::print_to_pay(&desk.books, order, notes, desk.global).await?,
        false => notes.print(desk.global)?,
    }
    // Anyone may read the rows, but only an officer's approval can be tried.
    let officers = desk.books.reader.officers().await?.addresses;
    if !officers.contains(&desk.session.signer.address()) {
        return Ok(());
    }
    desk.rehearse(order, pay::approval(&desk.books, order, Asked::Proposal(id)).await?).await
}

/// Notes a batch's facts for programs, and returns it with up to `most` of its rows in words.
async fn describe_batch(
    books: &Books,
    batch: Batch,
    most: usize,
    facts: &mut Notes,
) -> anyhow::Result<(Option<Proposed>, Fields)> {
    let (proposed, mut text) = (proposed_batch(&books.reader, &batch).await?, Fields::default());
    match &proposed {
        Some(Proposed { plan: Some(plan), .. }) => {
            review::describe(plan.review(), most, &mut text);
            review::note(plan.difference(), plan.review(), facts);
        }
        // Nothing says which of these matter most, so all are shown.
        Some(Proposed { changes, .. }) => {
            _ = text.add_each("change", changes.iter().map(change_in_words))
        }
        None => {}
    }
    if let Some(why) = books.reader.obstacle(&RegisterAction::Batch(batch), None).await? {
        text.add("  but", format_args!("it cannot be made: {why}"));
        facts.json.insert("obstacle".into(), why.into());
    }
    Ok((proposed, text))
}

async fn approve_batch(
    desk: &Desk<'_>,
    (batch, call): (Batch, Call),
    (consent, despite): (&Consent, Despite),
) -> anyhow::Result<()> {
    let (books, action) = (&desk.books, RegisterAction::Batch(batch));
    changes::check(books, &action).await?;
    let proposed = proposed_batch(&books.reader, &batch).await?;
    let Proposed { changes, plan } =
        proposed.context("nothing was sent: its rows are not all uploaded")?;
    restate::check_addresses(books, &changes).await?;
    let old_keys = OldKeys::of_changes(books, &changes, despite).await?;
    match &plan {
        Some(plan) => consent.ask(plan)?,
        None => {
            consent.confirm("these changes are not those of any sheet, so read each of them")?
        }
    }
    let call = desk.on_basis(Call { max_units: units::register_action(&action), ..call }).await?;
    let (sent, describe) = (desk.run(call).await?, desk.if_taken(sheet::describe));
    desk.report(&sent, |decision, notes| {
        plan.iter().for_each(|plan| review::note(plan.difference(), plan.review(), notes));
        describe(decision, notes);
    })?;
    old_keys.check_again(books, &sent).await
}

/// Gives the result of a proposal that is not pending, if its action is known to have been taken.
async fn report_done(
    desk: &Desk<'_>,
    id: ProposalId,
    unlisted: &[Part],
    is_dry: bool,
) -> anyhow::Result<()> {
    let (reader, officer) = (&desk.books.reader, desk.session.signer.address());
    if let Some(payment) = reader.payment_of(id).await? {
        return desk.report_paid(payment).await;
    }
    // The same action has the same id if it is proposed again, so an earlier call's result proves nothing.
    if reader.was_taken(id).await? {
        if let Some(recovery) = reader.recovery_of(id).await?
            && rescue::is_unfinished(&desk.books).await?
        {
            if is_dry {
                let mut notes = Notes::default();
                notes
                    .add("action", format!("finish: {}", rescue::summarise(&desk.books, recovery)));
                return notes.print(desk.global);
            }
            ensure!(
                reader.officers().await?.addresses.contains(&officer),
                "nothing was sent: this recovery is approved, but the ballots still hold their part, \
                 and this key is no officer's. An officer must run this command, or `treasury recover`"
            );
            return rescue::finish_recovery(desk, recovery).await;
        }
        let summary = reader.summary().await?;
        ensure!(
            summary.unfinished_import().is_none(),
            "this was approved, but the register is half loaded: `treasury import` with the sheet \
             resumes it"
        );
        let call = deciding_call::<Summary>(reader, officer, id).await?;
        return desk.report_earlier(call, sheet::describe, summary).await;
    }
    if let Some(call) = deciding_call::<Ballot>(reader, officer, id).await?
        && let Some(Ok(Decision::<Ballot>::Done(ballot))) =
            call.output.as_deref().map(borsh::from_slice)
    {
        let facts = ballot::facts(desk, &ballot.id).await?;
        return desk.report_earlier(Some(call), |_, notes| notes.append(facts), ballot).await;
    }
    if motions::is_done(desk, Hash(id)).await? {
        return desk.report_earlier(None, |(), _| (), ()).await;
    }
    ensure!(unlisted.is_empty(), "this proposal cannot be shown: {}", why_unlisted(unlisted));
    match reader.fate(id).await?.0 {
        Fate::Done => desk.report_earlier(None, |(), _| (), ()).await,
        Fate::Unknown => {
            bail!("{}. {MAY_BE_PAID}", fate_in_words(&desk.books, id, Fate::Unknown).await?)
        }
        fate => bail!(fate_in_words(&desk.books, id, fate).await?),
    }
}

/// Why a proposal that was not listed as pending cannot be approved or revoked.
async fn fate_in_words(books: &Books, id: ProposalId, fate: Fate) -> anyhow::Result<&'static str> {
    Ok(match fate {
        Fate::Pending => "this proposal has only just been made: run the command again",
        Fate::Running => {
            "an approval of this is running, and may be carrying it out: only `treasury stop` ends that"
        }
        Fate::Done => "it is too late, because this has been carried out",
        Fate::Revoked if books.reader.was_replaced(id).await? => {
            "no such proposal is pending: the board approved this import, and replaced it by another before it \
             was wholly loaded"
        }
        Fate::Revoked if books.client.genesis().await?.first_rules() < Rules::SIXTH => {
            "no such proposal is pending: it was revoked, or was an import that another replaced before rules 6"
        }
        Fate::Revoked => "no such proposal is pending: it was revoked, and was not carried out",
        Fate::Lapsed => {
            "no such proposal is pending: it has lapsed, because the officers or the members whom it concerns \
             have changed, a call was cancelled or stopped, or the chain was upgraded"
        }
        Fate::Unknown => {
            "no such proposal is pending, and none is on record. Before rules 5 that may mean that it was \
             revoked or has lapsed, or that it was a ballot's or from before 0.3.0 and has been carried out. \
             `marrowgate treasury proposals` lists those that are pending"
        }
    })
}

pub(super) async fn revoke(args: Revoke, global: &Global) -> anyhow::Result<()> {
    let desk = args.send.open(global).await?;
    let agenda = Agenda::read(&desk.books).await?;
    if let Some(open) = agenda.find(args.proposal) {
        return motions::revoke(desk, &agenda, open).await;
    }
    let (id, (all, unlisted)) = (args.proposal.0, pending(&desk.books).await?);
    // Only its end shows whether a running approval is the last. If it is not, or fails, this one counts.
    if let (Fate::Running, Some(part)) = desk.books.reader.fate(id).await? {
        let sent = desk.queue(desk.treasury.revoke_all(part, id)).await?;
        let why = fate_in_words(&desk.books, id, Fate::Running).await?;
        bail!(
            "{why}. Your revocation, transaction {}, counts if this is still pending then",
            sent.id
        );
    }
    let (part, action) = match all.into_iter().find(|pending| pending.id == id) {
        Some(Pending { part, action, .. }) => (part, action),
        None => (holder(&desk, id, &unlisted).await?, args.proposal.to_string()),
    };
    let sent = desk.send_anew(desk.treasury.revoke_all(part, id)).await?;
    let found_none = sent.output.as_deref() == Some(&encode(&false));
    ensure!(!found_none, NOT_APPROVED);
    desk.report(&sent, |_: bool, notes| _ = notes.add("revoked", action))
}

/// Which of the contracts that cannot list their proposals has this officer's approval of `id`.
async fn holder(desk: &Desk<'_>, id: ProposalId, unlisted: &[Part]) -> anyhow::Result<Part> {
    for &part in unlisted {
        if desk.refusal_of(desk.treasury.revoke(part, id)).await?.is_none() {
            return Ok(part);
        }
    }
    let (fate, part) = desk.books.reader.fate(id).await?;
    let await_finality = async || {
        let waited = await_what_was_read(&desk.session, desk.books.client.height()).await;
        waited.context("nothing was sent: a confirmed block has done this, but it is not final yet")
    };
    // What an old final state has stays final.
    let final_state = desk.books.client.at(Level::Final).allow_stale();
    let settled = Reader::new(&final_state, desk.treasury);
    match (fate, part) {
        (Fate::Pending | Fate::Running, Some(part)) => return Ok(part),
        (Fate::Done, Some(part)) => {
            if !matches!(settled.recorded_fate(part, id).await, Ok(Fate::Done)) {
                await_finality().await?;
            }
            let Some(paid) = desk.books.reader.payment_of(id).await? else {
                bail!("nothing was sent: it is too late, because this change has been made");
            };
            let order = pay::summarise(&paid.order, desk.books.params.decimals);
            bail!("nothing was sent: it is too late, because the {order} has been paid");
        }
        _ => {}
    }
    if motions::is_done(desk, Hash(id)).await? {
        let fate = final_state.motion_fate(desk.treasury.register, Hash(id)).await;
        if !matches!(fate, Ok(Some(MotionFate::Done))) {
            await_finality().await?;
        }
        bail!("nothing was sent: it is too late, because this has been carried out");
    }
    let why = fate_in_words(&desk.books, id, fate).await?;
    bail!(
        "nothing was sent: {why}. To take back a first approval that is still on its way, `cancel` it"
    )
}

fn why_unlisted(parts: &[Part]) -> String {
    let parts = format!("{parts:?}").to_lowercase();
    format!(
        "the proposals of {parts} are too large to list. Approve one by running the command that \
         proposed it. A change of officers clears them"
    )
}

/// The proposals, and the contracts whose own cannot be listed, so that junk in one blocks no other.
async fn pending(books: &Books) -> anyhow::Result<(Vec<Pending>, Vec<Part>)> {
    async fn of<A: BorshDeserialize>(
        Books { reader, .. }: &Books,
        part: Part,
        unlisted: &mut Vec<Part>,
    ) -> anyhow::Result<Vec<Proposal<A>>> {
        match reader.proposals_of(reader.treasury().address_of(part)).await {
            Err(error) if error.is_failed_view() => unlisted.push(part),
            listed => return Ok(listed?),
        }
        Ok(Vec::new())
    }

    fn in_words<A>(
        part: Part,
        proposals: Vec<Proposal<A>>,
        words: impl Fn(A) -> (String, Subject),
    ) -> impl Iterator<Item = Pending> {
        proposals.into_iter().map(move |Proposal { id, action, approvers }| {
            let (action, subject) = words(action);
            Pending { part, id, action, subject, approvers }
        })
    }

    let mut unlisted = Vec::new();
    let all = marrowgate_treasury::Proposals {
        fund: of(books, Part::Fund, &mut unlisted).await?,
        register: of(books, Part::Register, &mut unlisted).await?,
        ballots: of(books, Part::Ballots, &mut unlisted).await?,
    };
    let payments = in_words(Part::Fund, all.fund, |FundAction { order, .. }| {
        (pay::summarise(&order, books.params.decimals), Subject::Payment(order))
    });
    let changes = in_words(Part::Register, all.register, |action| match action {
        RegisterAction::Import { root, chunks, .. } => {
            let words = format!("import of {chunks} chunks with the root {}", Hash(root));
            (words, Subject::Import(action))
        }
        RegisterAction::Amend(changes) => {
            let words = changes.iter().map(change_in_words).collect::<Vec<_>>().join("; ");
            (words, Subject::Amendment(changes))
        }
        RegisterAction::SetOfficers(officers) => {
            let words = format!("new officers: {} of {:?}", officers.threshold, officers.addresses);
            (words, Subject::Officers(officers))
        }
        RegisterAction::Batch(batch) => {
            let what =
                if batch.is_whole { "import of a whole sheet" } else { "import of some rows" };
            (format!("{what}, in {} changes", batch.changes), Subject::Batch(batch))
        }
        RegisterAction::MoveShares(ShareTransfer { ref id, ref from, ref to, shares }) => (
            format!("transfer {id:?} of {shares} shares from {from:?} to {to:?}"),
            Subject::Other(action),
        ),
        RegisterAction::OfferCashOuts { ref terms, .. } => {
            (cash_out::offer_in_words(books, terms.as_ref()), Subject::Other(action))
        }
        RegisterAction::Appoint { address, role, .. } => {
            (staff::in_words(address, role), Subject::Other(action))
        }
        RegisterAction::Reconcile { timeline } => {
            (super::losses::in_words(timeline), Subject::Other(action))
        }
        RegisterAction::AppointTrustees(ref panel) => {
            (super::trustee::in_words(panel), Subject::Other(action))
        }
        RegisterAction::Recover(recovery) => {
            (rescue::summarise(books, recovery), Subject::Recovery(recovery))
        }
    });
    let ballots = in_words(Part::Ballots, all.ballots, |action| {
        (ballot_words::summarise(&action), Subject::Ballot(action))
    });
    Ok((payments.chain(changes).chain(ballots).collect(), unlisted))
}

pub(super) fn change_in_words(change: &Change) -> String {
    match change {
        Change::Add(new) => {
            format!("add {:?} at {} with {} shares", new.id, new.address, new.shares)
        }
        Change::Remove { id } | Change::Leave { id } => format!("remove {id:?}"),
        Change::SetShares { id, shares } => format!("give {id:?} {shares} shares in all"),
        Change::Move { id, address } => {
            format!("move {id:?} to {address}, as the same person with a new key")
        }
        Change::Rename { id, new_id } => format!("rename {id:?} to {new_id:?}"),
        Change::Correct { id, address } => format!(
            "correct the address of {id:?} to {address}, as the present one was never theirs"
        ),
        Change::Lose { id, address } => format!("state that {address} is a lost key of {id:?}"),
        Change::Readmit { number, member: Member { id, address, shares } } => {
            format!("readmit member number {number} as {id:?}, at {address} with {shares} shares")
        }
        Change::MoveBack { id, from, address } => {
            format!("move {id:?} from {from} BACK to {address}, which is retired")
        }
        Change::Retire { address } => format!("retire {address}"),
        Change::Restore { address } => format!("bring BACK {address}, which an import retired"),
        Change::Link { id, old_id, old_address } => {
            let rows = format!("the rows that 0.1.0 kept for {old_id:?} at {old_address}");
            id.as_ref().map_or(format!("unlink {rows}"), |id| format!("link {id:?} to {rows}"))
        }
    }
}
