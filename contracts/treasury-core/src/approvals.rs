//! m of n: an action is taken by the call that brings its last needed approval.
//!
//! A proposal is named by the hash of its action, so officers who ask for the same thing approve
//! the same proposal, and nothing else counts towards it. Proposals have no order, so none can
//! block another.
//!
//! An approval holds only on its [`Basis`]. A cancel undoes the last approval with the action, and
//! leaves no write. So the ledger counts the cancels of running calls, and of officers' waiting ones,
//! and the other approvals lapse by that count. A revocation is recorded for good, since a copy of the
//! approval may still be on its way.

use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::interface::Describe;
use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BallotAction, Basis, Decision, FundAction, IS_REVOKED, MAX_PROPOSALS_PER_PAGE, MAY_BE_REVOKED,
    Proposal, ProposalId, RegisterAction, proposal_id,
};

use crate::layout::{MAY_HIDE_REVOCATIONS, Register, TAKEN_OVER_MS, Term, waited_since_ms};
use crate::{Added, page};

/// It begins at 1, which stands for those that earlier releases did not count. Their bases have 0.
#[collection]
const REVOCATION_COUNT: Value<u32> = Value::new(b'y');
/// The count just after each officer last revoked their approval of a proposal.
#[collection]
const REVOKED: Map<(ProposalId, Address), u32> = Map::new(b'w');

/// What officers approve.
pub trait Action: BorshSerialize + BorshDeserialize + Describe {
    /// Whether its call waits in another line than the register's changes, which can so pass it.
    const WAITS_APART: bool = true;

    /// Whether what it does depends on who the members are.
    fn reads_members(&self) -> bool;

    /// The revision that it names itself.
    fn revision(&self) -> Option<u64> {
        None
    }

    /// Whether it ends with a cancel that its contract counts.
    fn lapses_on_cancel(&self) -> bool {
        true
    }
}

impl Action for FundAction {
    fn reads_members(&self) -> bool {
        self.revision.is_some()
    }

    fn revision(&self) -> Option<u64> {
        self.revision
    }
}

impl Action for BallotAction {
    fn reads_members(&self) -> bool {
        matches!(self, Self::Open { .. })
    }
}

impl Action for RegisterAction {
    const WAITS_APART: bool = false;

    fn reads_members(&self) -> bool {
        matches!(self, Self::Import { .. } | Self::Amend(_))
    }

    fn revision(&self) -> Option<u64> {
        if let Self::Import { revision, .. } = self { Some(*revision) } else { None }
    }

    /// Any one officer can cause a cancel, and must not be able to put off their own removal.
    fn lapses_on_cancel(&self) -> bool {
        !matches!(self, Self::SetOfficers(_))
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
    /// Perhaps that, under an earlier release, which left no trace of it.
    MaybeRevoked,
}

impl Lapse {
    /// Ends the call, and says why.
    pub fn fail(self) -> ! {
        let cause = match self {
            Self::Officers => "the officers have changed",
            Self::Members => "the register has changed",
            Self::Cancel => "an officer's call was cancelled or stopped",
            Self::Unrecorded => "the first release may have changed the register or the officers",
            Self::MaybeRevoked => fail!("{MAY_BE_REVOKED}"),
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
    REVOCATION_COUNT.get().unwrap_or(1)
}

/// What approvals are held against.
struct Present {
    term: Term,
    basis: Basis,
    changed_ms: u64,
}

impl Present {
    fn of(register: Register) -> Self {
        let (term, (summary, counts)) = (register.term(), register.whole());
        let (cancels, revocations) = (origin().cancels as u32, revocations());
        let basis = Basis { revision: summary.revision, term: term.number, cancels, revocations };
        Self { term, basis, changed_ms: counts.changed_ms }
    }

    fn lapse<A: Action>(&self, action: &A, given: Basis) -> Option<Lapse> {
        let (now, revision) =
            (self.basis, action.revision().filter(|&it| it != self.basis.revision));
        if given.term != now.term {
            Some(Lapse::Officers)
        } else if action.reads_members() && revision.unwrap_or(given.revision) != now.revision {
            Some(Lapse::Members)
        } else {
            (action.lapses_on_cancel() && given.cancels != now.cancels).then_some(Lapse::Cancel)
        }
    }

    /// The basis of an approval that names none: the one on which a block first held it. It may have
    /// been signed before any revocation.
    fn when_held<A: Action>(&self) -> Basis {
        let since_ms = waited_since_ms();
        let came_meanwhile = |ms: u64| since_ms <= ms;
        let term = self.basis.term - u32::from(self.term.since_ms.0.is_some_and(came_meanwhile));
        let register_has_changed = A::WAITS_APART && came_meanwhile(self.changed_ms);
        let revision = self.basis.revision - u64::from(register_has_changed);
        Basis { revision, term, cancels: origin().cancels_when_held as u32, revocations: 0 }
    }

    /// What has changed under recorded approvals. The first release recorded no basis and no cancels,
    /// so those of its approvals that could have been overtaken, or stopped in mid-run, have lapsed.
    fn lapse_of_recorded<A: Action>(
        &self,
        action: &A,
        Added(given): Added<Basis>,
    ) -> Option<Lapse> {
        if given.is_none() && action.reads_members() {
            return Some(Lapse::Unrecorded);
        }
        self.lapse(action, given.unwrap_or(Basis { cancels: 0, ..self.basis }))
    }

    /// Whether the first release may have changed what `action` depends on while its approval waited.
    /// It recorded no times, so only a register that was `kept` before then can show that it did not.
    fn may_be_overtaken<A: Action>(&self, action: &A, kept: Option<Register>) -> bool {
        let Term { number, since_ms, .. } = self.term;
        let has_same_term = number == 0
            || since_ms.0.is_some()
            || kept.is_some_and(|it| it.term().number == number);
        let has_same_members = !(A::WAITS_APART && action.reads_members())
            || kept.is_some_and(|it| it.summary().revision == self.basis.revision);
        !(has_same_term && has_same_members)
    }
}

type Key = (u32, ProposalId);
/// By term, so that a change of officers leaves the old proposals out of sight.
pub type Proposals<A> = Map<Key, (Proposal<A>, Added<Basis>)>;

/// One contract's pending proposals. Its methods must be guarded by [`Register::require_officer`].
pub struct Approvals<A> {
    register: Register,
    kept_by: fn(u64) -> Option<Register>,
    proposals: Proposals<A>,
}

impl<A: Action> Approvals<A> {
    /// The proposals stored in `proposals`, for the officers of `register`. `kept_by` gives the last
    /// register that the contract had kept by a time, if it can tell.
    pub const fn new(
        proposals: Proposals<A>,
        register: Register,
        kept_by: fn(u64) -> Option<Register>,
    ) -> Self {
        Self { register, kept_by, proposals }
    }

    /// What an approval that is signed now should name.
    pub fn basis(&self) -> Basis {
        Present::of(self.register).basis
    }

    /// Adds the caller's approval of `action` on the basis `given`, and takes the action if that
    /// makes enough.
    pub fn decide<T>(
        &self,
        action: A,
        given: Option<Basis>,
        take: impl FnOnce(A, ProposalId) -> T,
    ) -> Decision<T> {
        let (context, present) = (context(), Present::of(self.register));
        let basis = given.unwrap_or_else(|| present.when_held::<A>());
        if let Some(lapse) = present.lapse(&action, basis) {
            lapse.fail();
        }
        if given.is_none()
            && self.register.has_waited_since_first_release()
            && present.may_be_overtaken(&action, (self.kept_by)(context.held_ms))
        {
            Lapse::Unrecorded.fail();
        }
        // An approval that is enough alone was never recorded, and so never revoked.
        if present.term.officers.threshold > 1 && self.may_be_a_revoked_copy(given, context.held_ms)
        {
            Lapse::MaybeRevoked.fail();
        }
        let id = proposal_id(context.contract, present.term.number, &action);
        if REVOKED.get(&(id, context.caller)).is_some_and(|count| count > basis.revocations) {
            Lapse::Revoked.fail();
        }
        let key = (present.term.number, id);
        let known = self.proposals.get(&key);
        let was_known = known.is_some();
        let mut approvers = known
            .filter(|(_, basis)| present.lapse_of_recorded(&action, *basis).is_none())
            .map_or(vec![], |(proposal, _)| proposal.approvers);
        if !approvers.contains(&context.caller) {
            approvers.push(context.caller);
        }
        let (approvals, threshold) = (approvers.len() as u8, present.term.officers.threshold);
        if approvals < threshold {
            let proposal = Proposal { id, action, approvers };
            self.proposals.insert(&key, &(proposal, Added(Some(present.basis))));
            return Decision::Pending { proposal: id, approvals, threshold };
        }
        if was_known {
            self.proposals.remove(&key);
        }
        Decision::Done(take(action, id))
    }

    /// Whether an approval has reached the chain since the upgrade, and may have been signed and revoked
    /// before it. One with no basis does not say when it was signed. It is let through only where the
    /// second release has run, whose programs may go on sending such.
    fn may_be_a_revoked_copy(&self, given: Option<Basis>, held_ms: u64) -> bool {
        let may_be_old = match given {
            Some(basis) => basis.revocations == 0,
            None => MAY_HIDE_REVOCATIONS.at(self.register.0).get().is_some(),
        };
        may_be_old && TAKEN_OVER_MS.at(self.register.0).get().is_some_and(|ms| ms < held_ms)
    }

    /// The action of a proposal that has not lapsed.
    pub fn action(&self, id: ProposalId) -> A {
        let present = Present::of(self.register);
        let (Proposal { action, .. }, basis) = self.recorded(&(present.term.number, id));
        present.lapse_of_recorded(&action, basis).map_or(action, |lapse| lapse.fail())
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
    /// has arrived, and says whether one was recorded. A proposal that nobody approves is removed.
    pub fn revoke_all(&self, id: ProposalId) -> bool {
        let (key, caller) = ((self.register.term().number, id), context().caller);
        let count = revocations() + 1;
        REVOCATION_COUNT.set(&count);
        REVOKED.insert(&(id, caller), &count);
        let recorded = self.proposals.get(&key).filter(|(it, _)| it.approvers.contains(&caller));
        let Some((mut proposal, basis)) = recorded else { return false };
        proposal.approvers.retain(|approver| *approver != caller);
        if proposal.approvers.is_empty() {
            self.proposals.remove(&key);
        } else {
            self.proposals.insert(&key, &(proposal, basis));
        }
        true
    }

    /// A page of the proposals that have not lapsed, in the order of their ids.
    pub fn pending(&self, after: Option<ProposalId>) -> Vec<Proposal<A>> {
        let present = Present::of(self.register);
        let entries = self.proposals.iter_from(&(present.term.number, after.unwrap_or_default()));
        let standing = entries
            .filter(|(_, (it, basis))| present.lapse_of_recorded(&it.action, *basis).is_none())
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
