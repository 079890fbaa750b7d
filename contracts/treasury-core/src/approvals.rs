//! m of n: an action is taken by the call that brings its last needed approval.
//!
//! A proposal is named by the hash of its action, so officers who ask for the same thing approve
//! the same proposal, and nothing else counts towards it. Proposals have no order, so none can
//! block another. If the action fails or is cancelled, the last approval is undone with it.

use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Decision, MAX_PROPOSALS_PER_PAGE, Proposal, ProposalId};

use crate::layout::Register;

/// One contract's pending proposals. Its methods must be guarded by [`Register::require_officer`].
pub struct Approvals<A> {
    register: Register,
    /// By term, so that a change of officers leaves the old proposals out of sight.
    proposals: Map<(u32, ProposalId), Proposal<A>>,
}

impl<A: BorshSerialize + BorshDeserialize> Approvals<A> {
    /// The proposals stored under `prefix`, for the officers of `register`.
    #[track_caller]
    pub const fn new(prefix: u8, register: Register) -> Self {
        Self { register, proposals: Map::new(prefix) }
    }

    /// Adds the caller's approval of `action`, and takes it if that makes enough.
    pub fn decide<T>(&self, action: A, take: impl FnOnce(A) -> T) -> Decision<T> {
        let (context, term) = (context(), self.register.term());
        let id = hash_of(&(context.contract, term.number, &action));
        let key = (term.number, id);
        let mut approvers = self.proposals.get(&key).map_or(vec![], |known| known.approvers);
        if !approvers.contains(&context.caller) {
            approvers.push(context.caller);
        }
        let (approvals, threshold) = (approvers.len() as u8, term.officers.threshold);
        if approvals < threshold {
            self.proposals.insert(&key, &Proposal { id, action, approvers });
            return Decision::Pending { proposal: id, approvals, threshold };
        }
        if approvals > 1 {
            self.proposals.remove(&key);
        }
        Decision::Done(take(action))
    }

    /// The action of a pending proposal.
    pub fn action(&self, id: ProposalId) -> A {
        self.pending_proposal(id).1.action
    }

    /// Takes back the caller's approval. A proposal that nobody approves is removed.
    pub fn revoke(&self, id: ProposalId) {
        let (key, mut proposal) = self.pending_proposal(id);
        let caller = context().caller;
        require!(proposal.approvers.contains(&caller), "you have not approved this proposal");
        proposal.approvers.retain(|approver| *approver != caller);
        if proposal.approvers.is_empty() {
            self.proposals.remove(&key);
        } else {
            self.proposals.insert(&key, &proposal);
        }
    }

    /// A page of the pending proposals, in the order of their ids.
    pub fn pending(&self, after: Option<ProposalId>) -> Vec<Proposal<A>> {
        let term = self.register.term().number;
        let entries = self.proposals.iter_from(&(term, after.unwrap_or_default()));
        let proposals = entries.map(|(_, proposal)| proposal);
        proposals
            .filter(|proposal| Some(proposal.id) != after)
            .take(MAX_PROPOSALS_PER_PAGE)
            .collect()
    }

    fn pending_proposal(&self, id: ProposalId) -> ((u32, ProposalId), Proposal<A>) {
        let key = (self.register.term().number, id);
        let gone = "no such proposal is pending: it may be done, or the officers may have changed";
        (key, self.proposals.get(&key).or_fail(gone))
    }
}
