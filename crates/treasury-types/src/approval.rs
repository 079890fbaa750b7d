//! Officers, and the actions that wait for enough of them to agree.

use marrowgate_sdk::borsh::BorshSerialize;
use marrowgate_sdk::prelude::*;

/// The most officers of a treasury.
pub const MAX_OFFICERS: usize = 32;
/// The most proposals that one view returns. It returns fewer if they are large, and none only at the end.
pub const MAX_PROPOSALS_PER_PAGE: usize = 100;

/// What an approval fails with if its officer has taken it back.
pub const IS_REVOKED: &str = "you have revoked this approval, or voided it with a later command: \
    to give it again, send it with the present basis, as the `treasury` commands do";

/// What an approval fails with if its basis is that of another history.
pub const IS_LOST: &str = "the approval has lapsed, because it was signed on blocks that a restart has \
    lost: give it again";

/// What an approval fails with if it names no basis, or one from before the move to rules 4.
pub const NEEDS_CURRENT_BASIS: &str = "the approval has lapsed, because it does not name a basis of \
    this release: send it with `propose_on` or `approve_on` and the result of the view `basis`, as the \
    `treasury` commands do";

/// The hash of an action, of the contract that would take it, and of the officers' term.
pub type ProposalId = [u8; 32];

/// The id of the proposal that `contract` take `action`, in this term of the officers.
pub fn proposal_id(contract: Address, term: u32, action: &impl BorshSerialize) -> ProposalId {
    hash_of(&(contract, term, action))
}

/// Who may act for the treasury.
#[data]
pub struct Officers {
    /// The officers, each once.
    pub addresses: Vec<Address>,
    /// How many of them must approve an action.
    pub threshold: u8,
}

impl Officers {
    /// One officer, who acts alone.
    pub fn sole(address: Address) -> Self {
        Self { addresses: vec![address], threshold: 1 }
    }
}

/// All that an approval depends on, as its officer saw it. If a part that bears on the action has
/// changed by the time that the approval runs, it lapses.
#[data]
#[derive(Copy)]
pub struct Basis {
    /// The register's revision.
    pub revision: u64,
    /// How often the officers have changed.
    pub term: u32,
    /// How many of the contract's calls have been cancelled or stopped, running or an officer's.
    pub cancels: u32,
    /// Dates the basis: it rises with each revocation, and is no earlier than the events that the other fields
    /// count. It has the top bit set. Bases of earlier releases lack the top bit, and those of 0.2.0 have 0.
    pub revocations: u32,
}

impl Basis {
    /// The basis of a treasury that has just been deployed.
    pub const FIRST: Self = Self { revision: 0, term: 0, cancels: 0, revocations: 1 << 31 };

    /// Whether this release gave it.
    pub fn is_current(self) -> bool {
        self.revocations >= Self::FIRST.revocations
    }
}

/// The moment whose members and shares a payment or a ballot goes by.
#[data]
#[derive(Copy)]
pub struct RecordDate {
    /// When that was, in milliseconds since 1970.
    pub time_ms: u64,
    /// The register's revision then.
    pub revision: u64,
    /// How many members it had.
    pub members: u64,
    /// The sum of their shares.
    pub total_shares: u128,
}

/// An action that some officers have approved, but not yet enough.
#[data]
pub struct Proposal<A> {
    /// What `approve` and `revoke` take.
    pub id: ProposalId,
    /// Exactly what would be done.
    pub action: A,
    /// Who has approved it.
    pub approvers: Vec<Address>,
}

/// What has become of a proposal.
#[data]
#[derive(Copy)]
pub enum Fate {
    /// It awaits more approvals.
    Pending,
    /// Its last approval is taking its action. No view sees a running call, so only clients can say this.
    Running,
    /// Its action was taken.
    Done,
    /// All who had proposed or approved it took that back, or another import replaced it half way.
    Revoked,
    /// Its approvals no longer hold.
    Lapsed,
    /// It was never made here, or an earlier release did not record its end.
    Unknown,
}

/// What came of an officer's approval.
#[data]
pub enum Decision<T> {
    /// It was recorded, and the action needs more.
    Pending {
        /// What the other officers approve.
        proposal: ProposalId,
        /// How many have approved.
        approvals: u8,
        /// How many must.
        threshold: u8,
    },
    /// This call took the action.
    Done(T),
    /// An earlier call took the action, with this result. This call changed nothing.
    AlreadyDone(T),
}
