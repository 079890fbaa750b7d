//! Putting an order about members' accounts to the board, and saying what came of it.
//!
//! The ledger counts these approvals, and not the treasury's contracts. To officers they are proposals
//! like any other, which `proposals`, `approve` and `revoke` also handle.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::{MotionCount, MotionFate, OpenMotion, TransactionInfo};
use marrowgate_treasury::{Decision, Who, account_number};
use marrowgate_types::{Action, Address, Amount, Hash, Motion, Order, Rules, Timestamp, TxId};
use serde_json::json;

use super::agenda::Agenda;
use super::books::Books;
use super::desk::{Desk, await_what_was_read};
use super::notes::Notes;
use crate::send::{Session, WaitArgs};
use crate::{Global, show};

/// A description names this many accounts, and counts the rest.
const NAMED_MEMBERS: usize = 5;

/// The arguments of a command that sends a motion.
#[derive(clap::Args)]
pub(super) struct BoardArgs {
    /// The treasury's address
    pub(super) treasury: Address,
    #[command(flatten)]
    wait: WaitArgs,
}

/// A treasury's board, as one of its officers reaches it.
pub(super) struct Board<'a> {
    pub(super) session: Session<'a>,
    pub(super) books: Books,
    pub(super) register: Address,
    /// The chain's time when the command began.
    pub(super) now: Timestamp,
}

impl BoardArgs {
    pub(super) async fn open<'a>(&self, global: &'a Global) -> anyhow::Result<Board<'a>> {
        Board::open(Session::open(global, &self.wait).await?, self.treasury).await
    }
}

impl<'a> Board<'a> {
    async fn open(mut session: Session<'a>, treasury: Address) -> anyhow::Result<Self> {
        // What comes of a motion is known only once a block holds it.
        session.wait_for_a_block();
        let books = Books::confirmed(&session.client, treasury).await?;
        let is_officer =
            books.reader.officers().await?.addresses.contains(&session.signer.address());
        ensure!(is_officer, "nothing was sent: only an officer of the treasury may do this");
        let register = books.reader.treasury().register;
        let now = books.client.guardian(register).await?.time;
        Ok(Self { session, books, register, now })
    }

    /// The number of the account of a member, who is named by their id or by that account.
    pub(super) async fn number_of(&self, member: &str) -> anyhow::Result<u32> {
        let address = match self.books.reader.member(&Who::Id(member.into())).await? {
            Some(found) => found.address,
            None => member.parse().ok().with_context(|| {
                format!(
                    "the register has no member {member:?}: name one who has left by their address"
                )
            })?,
        };
        account_number(self.register, address).filter(|&number| number > 0).with_context(|| {
            format!(
                "{member:?} has an address of their own, and no account of this treasury's. \
                 `marrowgate treasury move TREASURY MEMBER new` gives them one"
            )
        })
    }

    /// The same for an account that is to get a key. One that the register has never had may yet go to anyone.
    pub(super) async fn number_for_key(&self, member: &str) -> anyhow::Result<u32> {
        let number = self.number_of(member).await?;
        let address = Address::of_member(self.register, number);
        ensure!(
            self.books.reader.identity(&Who::Address(address)).await?.is_some(),
            "nothing was sent, because no member has had the account {address} yet: first approve the \
             move or the import that gives it"
        );
        Ok(number)
    }

    /// Approves `order`, as a new motion unless one that is open has it.
    pub(super) async fn propose(&self, order: Order) -> anyhow::Result<Notes> {
        let agenda = Agenda::read(&self.books).await?;
        let motion = agenda.motion(order, self.now);
        self.say(&motion, Some(self.basis(&agenda, &motion).await?)).await
    }

    /// Ends any replacement of keys that is still on its way to the chain, and would need no other
    /// officer, by repeating `order`, which has been carried out.
    pub(super) async fn overtake(&self, order: Order) -> anyhow::Result<()> {
        let is_alone = self.books.reader.officers().await?.threshold <= 1;
        if is_alone && !Agenda::read(&self.books).await?.is_under_rules_4() {
            self.propose(order).await?;
        }
        Ok(())
    }

    /// The number for this officer's approval. Under rules 4, only an approval that follows a revocation
    /// of its own motion can be told from a copy of one that was revoked in another.
    async fn basis(&self, agenda: &Agenda, motion: &Motion) -> anyhow::Result<u32> {
        let officer = self.session.signer.address();
        if agenda.could_be_revoked(officer, motion) {
            return self.send(motion, None).await.map(|_| 1);
        }
        Ok(agenda.basis(officer, motion))
    }

    async fn send(
        &self,
        motion: &Motion,
        approval: Option<u32>,
    ) -> anyhow::Result<(TxId, MotionCount)> {
        let sent = self.session.send(Action::Guard { motion: motion.clone(), approval }).await?;
        Ok((sent.id, count_of(&sent)?))
    }

    /// Approves any number of orders, no two of which have the same subject. The other officers approve them by the same command.
    pub(super) async fn propose_all(&self, orders: Vec<Order>) -> anyhow::Result<Notes> {
        if let [order] = &orders[..] {
            return self.propose(order.clone()).await;
        }
        let (session, agenda) = (&self.session, Agenda::read(&self.books).await?);
        let (mut transactions, mut amounts) = (Vec::new(), Vec::new());
        for motion in orders.into_iter().map(|order| agenda.motion(order, self.now)) {
            let approval = Some(self.basis(&agenda, &motion).await?);
            amounts.extend(motion.order.most());
            transactions.push(
                session.client.sign(&session.signer, Action::Guard { motion, approval }).await?,
            );
        }
        let (mut taken_back, mut is_done) = (Amount::ZERO, true);
        for outcome in session.client.send_all(&transactions, session.wait(), drop).await? {
            let count = count_of(&session.join(outcome.id).await?)?;
            (taken_back, is_done) = (taken_back + count.taken_back, is_done && count.is_done);
        }
        let mut notes = Notes::default();
        if !amounts.is_empty() {
            notes.add_money("at_most", amounts.into_iter().sum(), self.books.params.decimals);
        }
        notes.add_money("taken_back", taken_back, self.books.params.decimals);
        notes.add("decision", if is_done { "done" } else { "pending" });
        notes.text.add_each(
            "next",
            (!is_done).then_some("NOT done yet: the other officers run the same command"),
        );
        Ok(notes)
    }

    async fn say(&self, motion: &Motion, approval: Option<u32>) -> anyhow::Result<Notes> {
        let (id, approves) = (motion.id(), approval.is_some());
        let action = in_words(&self.books, &motion.order).await?;
        let (transaction, MotionCount { is_done, approvals, threshold, taken_back, .. }) =
            self.send(motion, approval).await?;
        let mut notes = Notes::default();
        notes.add(if approves { "action" } else { "revoked" }, action);
        notes.add("transaction", transaction.to_string());
        if approves {
            let pending = Decision::Pending { proposal: id.0, approvals, threshold };
            let decision = if is_done { Decision::Done(()) } else { pending };
            notes.add_decision(decision, self.books.reader.treasury().fund);
            note_claimed(&self.books, &motion.order, &mut notes).await?;
        } else if is_done {
            bail!("it is too late to revoke that: it has been carried out");
        }
        if taken_back > Amount::ZERO {
            notes.add_money("taken_back", taken_back, self.books.params.decimals);
        }
        Ok(notes)
    }
}

/// Notes the accounts for which a void comes too late, since whoever had the link holds them.
async fn note_claimed(books: &Books, order: &Order, notes: &mut Notes) -> anyhow::Result<()> {
    let register = books.reader.treasury().register;
    let mut claimed = Vec::new();
    match order {
        Order::VoidInvitations { members } => {
            for account in members.iter().map(|&number| Address::of_member(register, number)) {
                let keys = books.client.account_keys(account, None).await?.keys;
                claimed.extend((!keys.is_empty()).then_some(account));
            }
        }
        Order::VoidBatch { inviter } => {
            let batches = books.client.invitations(register).await?;
            let ranges =
                batches.iter().filter(|it| it.inviter == *inviter).flat_map(|it| &it.members);
            let all = books.client.claimed(register).await?;
            let place = |number: u64| all.partition_point(|&it| u64::from(it) < number);
            let count =
                |&(first, last): &(u32, u32)| place(u64::from(last) + 1) - place(first.into());
            notes.add("claimed_accounts", ranges.map(count).sum::<usize>());
            return Ok(());
        }
        _ => return Ok(()),
    }
    notes.text.add_each("claimed already", &claimed);
    notes.json.insert("claimed_already".into(), json!(claimed));
    Ok(())
}

fn count_of(sent: &TransactionInfo) -> anyhow::Result<MotionCount> {
    if let Some(failure) = &sent.failure {
        bail!("it failed: {failure}");
    }
    sent.motion.clone().context("the node did not say what came of it")
}

/// Adds the pending motions to the `list` that `proposals` prints.
pub(super) async fn list(
    books: &Books,
    notes: &mut Notes,
    list: &mut Vec<Notes>,
) -> anyhow::Result<()> {
    let agenda = Agenda::read(books).await?;
    for open @ OpenMotion { id, motion, approvers, .. } in agenda.pending() {
        let (action, mut facts) = (in_words(books, &motion.order).await?, Notes::default());
        notes.text.add("proposal", id).add("  for", &action).add_each("  approved by", approvers);
        if let Some(why) = agenda.lapse(open).or(open.obstacle.as_deref()) {
            notes.text.add("  but", why);
            facts.add("obstacle", why);
        }
        let mut claimed = Notes::default();
        note_claimed(books, &motion.order, &mut claimed).await?;
        notes.text.append(claimed.text);
        facts.json.extend(claimed.json);
        facts.add("proposal", json!(id)).add("action", action).add("approvers", json!(approvers));
        list.push(facts);
    }
    Ok(())
}

/// Approves a pending motion, or only makes the checks for that.
pub(super) async fn approve(
    desk: Desk<'_>,
    agenda: &Agenda,
    open: &OpenMotion,
    is_dry: bool,
) -> anyhow::Result<()> {
    let Desk { session, books, global, .. } = desk;
    let action = in_words(&books, &open.motion.order).await?;
    if let Some(why) = agenda.obstacle(&books, open).await? {
        bail!("nothing was sent: {why}");
    } else if is_dry {
        let mut notes = Notes::default();
        note_claimed(&books, &open.motion.order, notes.add("action", action)).await?;
        return notes.print(global);
    }
    eprintln!("approving: {}", show::printable(&action));
    let board = Board::open(session, books.reader.treasury().fund).await?;
    let basis = board.basis(agenda, &open.motion).await?;
    board.say(&open.motion, Some(basis)).await?.print(global)
}

/// Takes back this officer's approvals of an open motion's order.
pub(super) async fn revoke(
    desk: Desk<'_>,
    agenda: &Agenda,
    open: &OpenMotion,
) -> anyhow::Result<()> {
    let board = Board::open(desk.session, desk.treasury.fund).await?;
    let officer = board.session.signer.address();
    if agenda.is_under_rules_4() {
        let twins = agenda.with(&open.motion.order).filter(|it| it.id != open.id);
        for twin in twins.filter(|it| it.approvers.contains(&officer)) {
            board.say(&twin.motion, None).await?;
        }
    }
    // It is sent in any case, since an approval may be on its way.
    let notes = board.say(&open.motion, None).await?;
    let has_approved = agenda.with(&open.motion.order).any(|it| it.approvers.contains(&officer));
    ensure!(
        has_approved || open.approvers.is_empty(),
        "this proposal still stands, because its approvals are not yours: only {} can revoke those",
        Vec::from_iter(open.approvers.iter().map(Address::to_string)).join(" and ")
    );
    notes.print(desk.global)
}

/// Whether `id`, which was not on the agenda, is that of a motion that has been carried out. It fails if
/// it is that of any other motion, or if the node cannot tell.
pub(super) async fn is_done(desk: &Desk<'_>, id: Hash) -> anyhow::Result<bool> {
    let client = &desk.books.client;
    let found = client.search_motion(desk.treasury.register, id).await?;
    let by_another = found.as_ref().is_some_and(|it| it.by_another);
    let why = match found.and_then(|it| it.fate) {
        Some(MotionFate::Done) if by_another => {
            await_what_was_read(&desk.session, client.height()).await?;
            "it is too late: this proposal never had enough approvals, and another with the same terms \
             has been carried out since"
        }
        Some(MotionFate::Done) => return Ok(true),
        Some(MotionFate::Unknown) => return Ok(false),
        Some(MotionFate::Pending) => "this has only just been proposed: run the command again",
        Some(MotionFate::Revoked) => "this proposal was revoked, and was not carried out",
        Some(MotionFate::Lapsed) => {
            "this proposal has lapsed, and was not carried out. Its time has passed, the officers or \
             the chain's rules have changed, or the chain was restarted"
        }
        None => {
            "no such proposal is pending, and a node of 0.4.0 cannot tell whether it was carried \
             out: ask a node of this release"
        }
    };
    bail!("nothing was sent: {why}")
}

pub(super) async fn in_words(books: &Books, order: &Order) -> anyhow::Result<String> {
    let register = books.reader.treasury().register;
    let named = async |numbers: &[u32]| {
        let mut names = Vec::new();
        for &number in numbers.iter().take(NAMED_MEMBERS) {
            let address = Address::of_member(register, number);
            let member = books.reader.member(&Who::Address(address)).await?;
            names.push(member.map_or(address.to_string(), |it| format!("member {:?}", it.id)));
        }
        let more = numbers.len() - names.len();
        names.extend((more > 0).then(|| format!("{more} more")));
        anyhow::Ok(names.join(", "))
    };
    let payee = |to| {
        if to == books.reader.treasury().fund { "the treasury".into() } else { format!("{to}") }
    };
    let length = |ms| humantime::format_duration(Duration::from_millis(ms));
    let part = order.most().map_or("all of".into(), |it| format!("up to {} of", books.coins(it)));
    Ok(match *order {
        Order::Invite { inviter, ref members, expires, delay_ms } => {
            let count: u64 = members
                .iter()
                .map(|&(first, last)| (u64::from(last) + 1).saturating_sub(first.into()))
                .sum();
            let whom = match count <= NAMED_MEMBERS as u64 {
                true => {
                    named(&Vec::from_iter(members.iter().flat_map(|&(first, last)| first..=last)))
                        .await?
                }
                false => format!("up to {count} members"),
            };
            let (expires, delay) = (show::time(expires), length(delay_ms));
            let voids = books.client.chain().await?.rules > Rules::FOURTH;
            let earlier = if voids { ", and earlier links to them stop working" } else { "" };
            format!(
                "invite {whom} until {expires}, with {delay} to object to a change of keys. Whoever \
                 holds the links of batch {inviter} can claim those accounts{earlier}"
            )
        }
        Order::VoidBatch { inviter } => format!("void the invitations of batch {inviter}"),
        Order::VoidInvitations { ref members } => {
            format!("void the invitations of {}", named(members).await?)
        }
        Order::ReplaceKeys { member, key } => {
            format!("make {key} the only key of {}, with all their money", named(&[member]).await?)
        }
        Order::TakeBack { ref members, to, .. } => {
            format!("move {part} the unclaimed money of {} to {}", named(members).await?, payee(to))
        }
        Order::SetAllowance { amount, period_ms } => {
            format!(
                "sponsor up to {} of each member's fees in {}",
                books.coins(amount),
                length(period_ms)
            )
        }
        Order::EmptySponsor { to, .. } => {
            format!("move {part} the sponsor's money to {}", payee(to))
        }
    })
}
