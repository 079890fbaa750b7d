//! m of n: an action is taken by the call that brings its last needed approval.
//!
//! A proposal is named by the hash of its action, so officers who ask for the same thing approve
//! the same proposal, and nothing else counts towards it. Proposals have no order, so none can
//! block another.
//!
//! A payment or a ballot goes by its [record date](crate::record_dates), so no change of the register
//! lapses it. Otherwise an approval holds only on its [`Basis`]. Some cancels end it too. A revocation
//! is recorded for good, since a copy of the approval may still be on its way.

use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::interface::Describe;
use marrowgate_sdk::prelude::*;
use marrowgate_sdk::{Cancelled, origin};
use marrowgate_treasury_types::{
    BallotAction, Basis, Decision, Fate, FundAction, IS_LOST, IS_REVOKED, MAX_PROPOSALS_PER_PAGE,
    NEEDS_CURRENT_BASIS, Proposal, ProposalId, RegisterAction, proposal_id,
};

pub use crate::cancels::Place;
use crate::cancels::{self, Approval};
use crate::layout::{Register, Term};
use crate::record_dates::{Keys, Record};
use crate::{Added, history, page, waiting};

#[collection]
const REVOCATION_COUNT: Value<u32> = Value::new(b'y');
/// The count just after each officer last revoked their approval of a proposal.
#[collection]
const REVOKED: Map<(ProposalId, Address), u32> = Map::new(b'w');
/// The proposals that a revocation has left without any approval, or whose action was given up half way.
#[collection]
const ABANDONED: Map<ProposalId, ()> = Map::new(b'G');
/// Stands in [`REVOKED`] for every proposal.
const EVERY_PROPOSAL: ProposalId = [0; 32];

/// The length of the [`Basis`] that ends a call's input.
const BASIS_BYTES: usize = 20;

/// What officers approve.
pub trait Action: BorshSerialize + BorshDeserialize + Describe {
    /// Whether what it does depends on who the members are. Before rules 4, it then lapsed with any
    /// change of the register.
    fn reads_members(&self) -> bool;

    /// Whether it goes by the register of its first proposal.
    fn has_record_date(&self) -> bool {
        false
    }

    /// Whether the register, which is at the revision `now`, has changed under it after `since`.
    fn is_overtaken(&self, _: Register, _since: u64, _now: u64) -> bool {
        false
    }

    /// Whether it is what a call that proposes something has named.
    fn is_named_by(&self, call: &Cancelled) -> bool {
        call.had_input(self, BASIS_BYTES)
    }

    /// Whether a cancel or a stop can end it.
    fn lapses_on_cancel(&self) -> bool {
        true
    }
}

impl Action for FundAction {
    /// A title may follow the order, whose start tells it from any other.
    fn is_named_by(&self, call: &Cancelled) -> bool {
        call.began_with(&self.order)
    }

    fn reads_members(&self) -> bool {
        self.revision.is_some()
    }

    /// A list has the record date of its upload.
    fn has_record_date(&self) -> bool {
        self.order.kind.pays_members() && self.order.kind.upload().is_none()
    }

    fn is_overtaken(&self, _: Register, _: u64, now: u64) -> bool {
        self.revision.is_some_and(|revision| revision != now)
    }
}

impl Action for BallotAction {
    fn reads_members(&self) -> bool {
        matches!(self, Self::Open { .. } | Self::OpenWith { .. } | Self::OpenSecret { .. })
    }

    fn has_record_date(&self) -> bool {
        self.reads_members()
    }
}

impl Action for RegisterAction {
    fn reads_members(&self) -> bool {
        !matches!(
            self,
            Self::SetOfficers(_)
                | Self::Recover(_)
                | Self::Appoint { .. }
                | Self::OfferCashOuts { .. }
                | Self::AppointTrustees(_)
                | Self::Reconcile { .. }
        )
    }

    fn is_overtaken(&self, register: Register, since: u64, now: u64) -> bool {
        let has_changed = |id: &str| register.last_change(id) > since;
        match self {
            Self::Import { revision, .. } => *revision != now,
            // Only making a batch's changes shows whether their members have changed.
            Self::Batch(batch) => batch.is_whole && batch.revision != now,
            Self::Amend(changes) => {
                since != now && changes.iter().any(|it| it.member().is_none_or(has_changed))
            }
            Self::MoveShares(transfer) => has_changed(&transfer.from) || has_changed(&transfer.to),
            Self::Appoint { address, after, .. } => register.post(address).appointments != *after,
            Self::OfferCashOuts { after, .. } => register.cash_out_offer().1 != *after,
            Self::SetOfficers(_)
            | Self::Recover(_)
            | Self::AppointTrustees(_)
            | Self::Reconcile { .. } => false,
        }
    }

    /// Any one officer can cause a cancel, and must not be able to put off their own removal. Nor may
    /// the staff.
    fn lapses_on_cancel(&self) -> bool {
        !matches!(self, Self::SetOfficers(_) | Self::Appoint { .. })
    }
}

/// What has changed under an approval.
#[derive(Clone, Copy)]
pub enum Lapse {
    /// The officers.
    Officers,
    /// The register.
    Members,
    /// The count of cancels.
    Cancel,
    /// Perhaps the officers or the register, under the first release, which recorded no times.
    Unrecorded,
    /// Its own officer has taken it back.
    Revoked,
    /// The chain's history, at a restart.
    Restart,
    /// The rules, since others' approvals were recorded.
    Upgrade,
    /// The rules, since this one was signed, or it names no basis.
    Release,
}

impl Lapse {
    /// Ends the call, and says why.
    pub fn fail(self) -> ! {
        let cause = match self {
            Self::Officers => "the officers have changed",
            Self::Members => "the register has changed",
            Self::Cancel => "an officer's call was cancelled or stopped",
            Self::Unrecorded => "the first release may have changed the register or the officers",
            Self::Upgrade => "the chain has been upgraded",
            Self::Release => fail!("{NEEDS_CURRENT_BASIS}"),
            Self::Restart => fail!("{IS_LOST}"),
            Self::Revoked => fail!("{IS_REVOKED}"),
        };
        fail!("the approval has lapsed, because {cause} since it was given: propose it again")
    }
}

/// For what one officer may do alone: fails a call that waited behind one that was then cancelled.
pub fn require_no_cancel_meanwhile() {
    let origin = origin();
    let why = "an officer's call was cancelled or stopped while this one waited: send it again";
    require!(origin.cancels == origin.cancels_when_held, "{why}");
}

fn revocations() -> u32 {
    REVOCATION_COUNT.get().unwrap_or(0) | Basis::FIRST.revocations
}

/// The count keeps up with the clock, so that it passes every stamp so far, even those of lost blocks.
fn count_revocation(id: ProposalId) {
    let count = history::stamp(Some(context().time_ms)).max(revocations()) + 1;
    REVOCATION_COUNT.set(&count);
    REVOKED.insert(&(id, context().caller), &count);
}

/// What approvals are held against.
struct Present {
    register: Register,
    term: Term,
    basis: Basis,
}

impl Present {
    fn of(register: Register) -> Self {
        let (term, summary) = (register.term(), register.summary());
        let (cancels, revocations) = (origin().cancels as u32, revocations());
        let basis = Basis { revision: summary.revision, term: term.number, cancels, revocations };
        Self { register, term, basis }
    }

    /// Whether a part of `given` that bears on `action` names an event which this history lacks.
    fn is_foreign(&self, action: &impl Action, given: Basis) -> bool {
        let revision =
            if action.reads_members() || action.has_record_date() { given.revision } else { 0 };
        let cancels = if action.lapses_on_cancel() { given.cancels } else { 0 };
        revision > self.basis.revision
            || history::latest_event(self.register, revision, cancels) > given.revocations
    }

    fn lapse<A: Action>(&self, action: &A, given: Basis, which: Approval) -> Option<Lapse> {
        let now = self.basis;
        let has_changed = action.reads_members() && given.revision != now.revision;
        if given.term != now.term {
            Some(Lapse::Officers)
        } else if (has_changed && !given.is_current())
            || action.is_overtaken(self.register, given.revision, now.revision)
        {
            Some(Lapse::Members)
        } else if action.lapses_on_cancel() && given.cancels != now.cancels {
            let id = proposal_id(context().contract, now.term, action);
            cancels::end(which, &id, action, given.cancels, now.cancels).then_some(Lapse::Cancel)
        } else {
            None
        }
    }
}

type Key = (u32, ProposalId);
/// A contract's proposals, by term, so that a change of officers leaves the old ones out of sight.
pub type Proposals<A> = Map<Key, (Proposal<A>, Added<Basis>)>;
/// Gives the last register that a contract had kept by a time, if it can tell.
pub type KeptBy = fn(u64) -> Option<Register>;

/// What an action is taken on.
pub struct Mandate {
    /// Its proposal.
    pub proposal: ProposalId,
    /// Who has approved it.
    pub approvers: Vec<Address>,
    /// Its record date, or the present if it has none.
    pub record: Record,
}

/// One contract's pending proposals. Only officers and the staff may reach its methods.
pub struct Approvals<A> {
    register: Register,
    kept_by: KeptBy,
    proposals: Proposals<A>,
    is_approving: bool,
    named: Option<Record>,
}

impl<A: Action> Approvals<A> {
    /// The `proposals` of the officers of `register`.
    pub const fn new(proposals: Proposals<A>, register: Register, kept_by: KeptBy) -> Self {
        Self { register, kept_by, proposals, is_approving: true, named: None }
    }

    /// The same, for a call in which an officer approves what they propose only if it `is_approving`.
    #[must_use]
    pub fn approving(self, is_approving: bool) -> Self {
        Self { is_approving, ..self }
    }

    /// The same, for a call whose proposal must go by a `named` record date, if one is given.
    #[must_use]
    pub fn going_by(self, named: Option<Record>) -> Self {
        Self { named, ..self }
    }

    /// What an approval that is signed now should name.
    pub fn basis(&self) -> Basis {
        let now = Present::of(self.register).basis;
        let stamp = history::latest_event(self.register, now.revision, now.cancels);
        Basis { revocations: now.revocations.max(stamp), ..now }
    }

    /// Adds the caller's approval of `action` on the basis `given`, and takes the action if that
    /// makes enough. A call by the staff only records the proposal.
    ///
    /// A caller who knows whether its recorded proposal `stands` says so, since a call prepays for reading
    /// the cancels since then only once.
    pub fn decide<T>(
        &self,
        action: A,
        given: Option<Basis>,
        stands: Option<bool>,
        take: impl FnOnce(A, Mandate) -> T,
    ) -> Decision<T> {
        let (context, present) = (context(), Present::of(self.register));
        let (id, basis) = self.check(&present, &action, given);
        let key = (present.term.number, id);
        let known = self.proposals.get(&key);
        let was_known = known.is_some();
        let had_record = known.as_ref().is_some_and(|it| it.1.0.is_some_and(Basis::is_current));
        let standing = known.filter(|(_, then)| {
            stands.unwrap_or_else(|| {
                self.lapse_of_recorded(&present, &action, *then, Some(basis)).is_none()
            })
        });
        let needs_record = action.has_record_date() && basis.is_current();
        let dated = needs_record.then(|| Keys::of(&action, id));
        let fixed = dated.as_ref().and_then(Keys::record);
        let record = fixed.or(self.named).unwrap_or_else(|| Record::present(self.register));
        if let Some(named) = self.named {
            require!(needs_record, "this cannot go by a record date");
            named.require_like(record.register);
        }
        let is_officer = present.term.officers.addresses.contains(&context.caller);
        if let Some(dated) = &dated {
            require!(
                fixed.is_some() || !had_record,
                "this was proposed before, and lost its record date when it lapsed under rules 4. The \
                 board may have read the earlier rows, so propose it under a new id"
            );
            dated.check(record, basis.revision);
        }
        let mut approvers = standing.map_or(vec![], |(proposal, _)| proposal.approvers);
        if is_officer && self.is_approving && !approvers.contains(&context.caller) {
            approvers.push(context.caller);
        }
        let (approvals, threshold) = (approvers.len() as u8, present.term.officers.threshold);
        if approvals < threshold {
            dated.inspect(|it| it.fix(record));
            let proposal = Proposal { id, action, approvers };
            let recorded = Basis {
                revocations: basis.revocations.max(waiting::RECORDED_SINCE),
                ..present.basis
            };
            self.proposals.insert(&key, &(proposal, Added(Some(recorded))));
            return Decision::Pending { proposal: id, approvals, threshold };
        }
        if was_known {
            self.proposals.remove(&key);
        }
        // A snapshot that this call has opened stays readable.
        dated.inspect(Keys::free);
        Decision::Done(take(action, Mandate { proposal: id, approvers, record }))
    }

    /// Fails the call if the caller's word on `action` has lapsed or was revoked. Gives its proposal and basis.
    fn check(&self, present: &Present, action: &A, given: Option<Basis>) -> (ProposalId, Basis) {
        let context = context();
        let basis = given
            .filter(|basis| basis.is_current())
            .unwrap_or_else(|| waiting::basis_of(self.register, self.kept_by, action, given));
        if let Some(lapse) = present.lapse(action, basis, Approval::ThisCall) {
            lapse.fail();
        }
        let id = proposal_id(context.contract, present.term.number, action);
        let is_revoked = |id| REVOKED.get(&(id, context.caller)) > Some(basis.revocations);
        if is_revoked(id) || is_revoked(EVERY_PROPOSAL) {
            Lapse::Revoked.fail();
        }
        if basis.is_current() && present.is_foreign(action, basis) {
            Lapse::Restart.fail();
        }
        (id, basis)
    }

    /// For an action that the caller may take alone: checks their call as an approval would be, and ends
    /// any proposal of the same.
    pub fn bypass(&self, action: &A, given: Basis) -> ProposalId {
        let present = Present::of(self.register);
        let (id, _) = self.check(&present, action, Some(given));
        self.proposals.remove(&(present.term.number, id));
        id
    }

    /// What has become of a proposal, of which its contract knows whether it `is_done`.
    pub fn fate(&self, id: ProposalId, is_done: bool) -> Fate {
        let present = Present::of(self.register);
        if self.stands(&present, &id) {
            Fate::Pending
        } else if is_done {
            Fate::Done
        } else if (0..=present.term.number).any(|term| self.proposals.contains(&(term, id))) {
            Fate::Lapsed
        } else if ABANDONED.contains(&id) {
            Fate::Revoked
        } else {
            Fate::Unknown
        }
    }

    /// Whether a cancel ends the approval of `action` that waits at this `place`, and whose basis has that
    /// count of `cancels`.
    pub fn is_cancelled(&self, action: &A, cancels: u32, place: Place) -> bool {
        let present = Present::of(self.register);
        let lapse =
            present.lapse(action, Basis { cancels, ..present.basis }, Approval::Waiting(place));
        matches!(lapse, Some(Lapse::Cancel))
    }

    fn stands(&self, present: &Present, id: &ProposalId) -> bool {
        self.proposals.get(&(present.term.number, *id)).is_some_and(|(it, then)| {
            self.lapse_of_recorded(present, &it.action, then, Some(present.basis)).is_none()
        })
    }

    /// Whether a proposal of `action` is pending.
    pub fn is_pending(&self, action: &A) -> bool {
        let present = Present::of(self.register);
        self.stands(&present, &proposal_id(context().contract, present.term.number, action))
    }

    /// The record date of the proposal of `action`, if one is pending or has lapsed.
    pub fn record_of(&self, action: &A) -> Option<Record> {
        let id = proposal_id(context().contract, self.register.term().number, action);
        Keys::of(action, id).record()
    }

    /// What has changed under the approvals that were recorded `then`, for one that is `given` now.
    fn lapse_of_recorded(
        &self,
        present: &Present,
        action: &A,
        Added(then): Added<Basis>,
        given: Option<Basis>,
    ) -> Option<Lapse> {
        let then = match then {
            Some(then) if then.is_current() => Some(then),
            _ if given.is_some_and(Basis::is_current) => None,
            _ => waiting::basis_of_recorded(self.register, action, then, present.basis),
        };
        then.map_or(Some(Lapse::Upgrade), |then| present.lapse(action, then, Approval::Recorded))
    }

    /// The action of a proposal that has not lapsed, for an approval on the basis `given`.
    pub fn action(&self, id: ProposalId, given: Option<Basis>) -> A {
        let present = Present::of(self.register);
        let (Proposal { action, .. }, then) = self.recorded(&(present.term.number, id));
        self.lapse_of_recorded(&present, &action, then, given).map_or(action, |lapse| lapse.fail())
    }

    /// The action of a proposal of any term that is still recorded, though it may have lapsed.
    pub fn recorded_action(&self, term: u32, id: ProposalId) -> Option<A> {
        self.proposals.get(&(term, id)).map(|(proposal, _)| proposal.action)
    }

    /// As [`Self::revoke_all`], but fails unless an approval is recorded.
    pub fn revoke(&self, id: ProposalId) {
        self.recorded(&(self.register.term().number, id));
        require!(self.revoke_all(id), "you have not approved this proposal");
    }

    /// Takes back every approval of a proposal that the caller has signed so far, whether or not it
    /// has arrived, and says whether one was recorded. A proposal that nobody approves is removed,
    /// whoever made it.
    pub fn revoke_all(&self, id: ProposalId) -> bool {
        let (term, caller) = (self.register.term(), context().caller);
        let key = (term.number, id);
        count_revocation(id);
        let is_theirs =
            |it: &Proposal<A>| it.approvers.is_empty() || it.approvers.contains(&caller);
        let recorded = self.proposals.get(&key).filter(|(it, _)| is_theirs(it));
        let Some((mut proposal, basis)) = recorded else { return false };
        proposal.approvers.retain(|approver| *approver != caller);
        if !proposal.approvers.is_empty() {
            self.proposals.insert(&key, &(proposal, basis));
            return true;
        }
        self.proposals.remove(&key);
        self.abandon(&id);
        if proposal.action.has_record_date() {
            Keys::of(&proposal.action, id).withdraw();
        }
        true
    }

    /// Ends the proposal, if there is one, of an `action` that can never be taken and has no record date.
    pub fn drop_futile(&self, action: &A) {
        let term = self.register.term().number;
        let key = (term, proposal_id(context().contract, term, action));
        if self.proposals.contains(&key) {
            self.proposals.remove(&key);
            self.abandon(&key.1);
        }
    }

    /// Records that the board has given up an action which it had begun.
    pub fn abandon(&self, id: &ProposalId) {
        ABANDONED.insert(id, &());
    }

    /// Voids every approval that the caller has signed so far and that has not run yet.
    pub fn void_earlier(&self) {
        count_revocation(EVERY_PROPOSAL);
    }

    /// A page of the proposals that have not lapsed, in the order of their ids.
    pub fn pending(&self, after: Option<ProposalId>) -> Vec<Proposal<A>> {
        let present = Present::of(self.register);
        let entries = self.proposals.iter_from(&(present.term.number, after.unwrap_or_default()));
        let standing = entries
            .filter(|(_, (it, then))| {
                self.lapse_of_recorded(&present, &it.action, *then, Some(present.basis)).is_none()
            })
            .map(|(_, (proposal, _))| proposal)
            .filter(|proposal| Some(proposal.id) != after)
            .take(MAX_PROPOSALS_PER_PAGE);
        page(standing)
    }

    fn recorded(&self, key: &Key) -> (Proposal<A>, Added<Basis>) {
        let gone = "no such proposal is pending: it may be done, or the officers may have changed";
        self.proposals.get(key).or_fail(gone)
    }
}
