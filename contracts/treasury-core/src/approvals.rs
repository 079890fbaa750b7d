//! m of n: an action is taken by the call that brings its last needed approval.
//!
//! A proposal is named by the hash of its action, so officers who ask for the same thing approve
//! the same proposal, and nothing else counts towards it. Proposals have no order, so none can
//! block another.
//!
//! An approval holds only on its [`Basis`]. A cancel undoes the last approval with the action, and
//! leaves no write. So the ledger counts the cancels of running calls, and of officers' waiting ones,
//! and the other approvals lapse by that count.

use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::interface::Describe;
use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BallotAction, Basis, Cause, Change, Decision, FundAction, MAX_PROPOSALS_PER_PAGE, Proposal,
    ProposalId, RegisterAction, proposal_id,
};

use crate::Added;
use crate::layout::{FORMER, Register, Term};

/// As many as fit the units that any approval prepays.
const MOST_DEPARTURES_READ: usize = 150;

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

    /// Whether the first release may have overtaken or cancelled it, and recorded neither.
    fn may_be_overtaken(&self) -> bool {
        false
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

    /// A move may be, if its member has ever left an address, or if that would take long to tell.
    /// Several changes may have run for long enough to be cancelled.
    fn may_be_overtaken(&self) -> bool {
        let Self::Amend(changes) = self else { return false };
        let moves = |member: &String| {
            changes.iter().any(|it| matches!(it, Change::Move { id, .. } | Change::MoveBack { id, .. } if id == member))
        };
        let mut departures = FORMER.heads::<(Cause, String)>().iter();
        changes.len() > 1
            || departures.by_ref().take(MOST_DEPARTURES_READ).any(|(_, (_, id))| moves(&id))
            || departures.next().is_some()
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
}

impl Lapse {
    /// Ends the call, and says why.
    pub fn fail(self) -> ! {
        let cause = match self {
            Self::Officers => "the officers have changed",
            Self::Members => "the register has changed",
            Self::Cancel => "an officer's call was cancelled or stopped",
            Self::Unrecorded => "the first release may have changed the register or the officers",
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

/// What approvals are held against.
struct Present {
    term: Term,
    basis: Basis,
    changed_ms: u64,
}

impl Present {
    fn of(register: Register) -> Self {
        let (term, (summary, counts)) = (register.term(), register.whole());
        let basis =
            Basis { revision: summary.revision, term: term.number, cancels: origin().cancels };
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

    /// The basis of an approval that names none: the one on which a block first held it.
    fn when_held<A: Action>(&self) -> Basis {
        let context = context();
        // No branch depends on the wait, so that a call costs what its simulation did.
        let since_ms = if context.held_ms < context.time_ms { context.held_ms } else { u64::MAX };
        let came_meanwhile = |ms: u64| core::hint::black_box(since_ms) <= ms;
        let term = self.basis.term - u32::from(self.term.since_ms.0.is_some_and(came_meanwhile));
        let register_has_changed = A::WAITS_APART && came_meanwhile(self.changed_ms);
        Basis { term, ..self.earlier(register_has_changed, origin().cancels_when_held) }
    }

    /// The same for recorded approvals. The first release recorded no basis, so its approvals have
    /// the one that it ended with, unless they may have been overtaken before.
    fn lapse_of_recorded<A: Action>(
        &self,
        action: &A,
        Added(given): Added<Basis>,
    ) -> Option<Lapse> {
        let at_upgrade = || self.earlier(self.changed_ms > 0 || action.may_be_overtaken(), 0);
        self.lapse(action, given.unwrap_or_else(at_upgrade))
    }

    fn earlier(&self, register_has_changed: bool, cancels: u64) -> Basis {
        let revision = self.basis.revision - u64::from(register_has_changed);
        Basis { revision, cancels, ..self.basis }
    }
}

type Key = (u32, ProposalId);

/// One contract's pending proposals. Its methods must be guarded by [`Register::require_officer`].
pub struct Approvals<A> {
    register: Register,
    /// By term, so that a change of officers leaves the old proposals out of sight.
    proposals: Map<Key, (Proposal<A>, Added<Basis>)>,
}

impl<A: Action> Approvals<A> {
    /// The proposals stored under `prefix`, for the officers of `register`.
    #[track_caller]
    pub const fn new(prefix: u8, register: Register) -> Self {
        Self { register, proposals: Map::new(prefix) }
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
        take: impl FnOnce(A) -> T,
    ) -> Decision<T> {
        let (context, present) = (context(), Present::of(self.register));
        if let Some(lapse) =
            present.lapse(&action, given.unwrap_or_else(|| present.when_held::<A>()))
        {
            lapse.fail();
        }
        // It may have been given as one of several, and would now decide alone.
        let Term { number, officers, since_ms } = &present.term;
        let is_undated = given.is_none() && *number > 0 && since_ms.0.is_none();
        if is_undated && officers.threshold == 1 && self.register.has_waited_since_first_release() {
            Lapse::Unrecorded.fail();
        }
        let id = proposal_id(context.contract, present.term.number, &action);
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
        Decision::Done(take(action))
    }

    /// The action of a proposal that has not lapsed.
    pub fn action(&self, id: ProposalId) -> A {
        let present = Present::of(self.register);
        let (Proposal { action, .. }, basis) = self.recorded(&(present.term.number, id));
        present.lapse_of_recorded(&action, basis).map_or(action, |lapse| lapse.fail())
    }

    /// Takes back the caller's approval. A proposal that nobody approves is removed.
    pub fn revoke(&self, id: ProposalId) {
        let (key, caller) = ((self.register.term().number, id), context().caller);
        let (mut proposal, basis) = self.recorded(&key);
        require!(proposal.approvers.contains(&caller), "you have not approved this proposal");
        proposal.approvers.retain(|approver| *approver != caller);
        if proposal.approvers.is_empty() {
            self.proposals.remove(&key);
        } else {
            self.proposals.insert(&key, &(proposal, basis));
        }
    }

    /// A page of the proposals that have not lapsed, in the order of their ids.
    pub fn pending(&self, after: Option<ProposalId>) -> Vec<Proposal<A>> {
        let present = Present::of(self.register);
        let entries = self.proposals.iter_from(&(present.term.number, after.unwrap_or_default()));
        entries
            .filter(|(_, (it, basis))| present.lapse_of_recorded(&it.action, *basis).is_none())
            .map(|(_, (proposal, _))| proposal)
            .filter(|proposal| Some(proposal.id) != after)
            .take(MAX_PROPOSALS_PER_PAGE)
            .collect()
    }

    fn recorded(&self, key: &Key) -> (Proposal<A>, Added<Basis>) {
        let gone = "no such proposal is pending: it may be done, or the officers may have changed";
        self.proposals.get(key).or_fail(gone)
    }
}
