//! What the treasury's contracts and their clients exchange. Both sides compile these definitions.
//!
//! A treasury is three contracts. The *register* holds the members and the officers. The *fund*
//! holds the money, and the *ballots* hold the votes; both read the register through snapshots, so
//! neither ever locks it.

#![no_std]

mod approval;
mod ballot;
mod banked;
mod batch;
mod cash_out;
mod election;
mod import;
mod list;
mod name;
mod payment;
mod payment_name;
mod pot;
mod register;
mod secret;
mod skeleton;
mod staff;
mod terms;

pub use approval::{
    Basis, Decision, Fate, IS_LOST, IS_REVOKED, MAX_OFFICERS, MAX_PROPOSALS_PER_PAGE,
    NEEDS_CURRENT_BASIS, Officers, Proposal, ProposalId, RecordDate, proposal_id,
};
pub use ballot::{
    Ballot, BallotAction, LastVote, MAX_CHOICE_BYTES, MAX_CHOICES, MAX_QUESTION_BYTES,
    MAX_REPLACED, NO_UNPAID_RECOVERY, Question, Standing, Tally,
};
pub use banked::{BankPart, Banked, Due, Origin};
pub use batch::{Batch, Excerpt, MAX_BATCH_CHANGES, Piece, ShareTransfer};
pub use cash_out::{
    BankRun, CASH_OUT_MEMO, CashOut, CashOutStage, CashOutTerms, HAS_NO_OWNER, MAX_RETURNS,
    PUT_BACK_IN_SEAL, Stamp,
};
pub use election::{
    BallotDetails, BallotResult, BallotRules, CANDIDATES_PER_CHUNK, Count, MAX_CANDIDATES,
    MAX_SEATS, Quorum, Slate, SlateChunk,
};
pub use import::{
    Chunk, Digest, Import, LoadedChunk, MAX_PIECE_BYTES, leaf_of, parent_of, proof_len, proves,
};
pub use list::{
    List, ListChunk, ListRow, ListRows, MAX_LIST_CHUNK_BYTES, MAX_NOTE_BYTES, Payee, Upload,
};
pub use name::{BadName, check_label, check_name, check_text, likeness};
pub use payment::{
    FundAction, Order, Particulars, Payment, PaymentKind, Prospect, Row, StatementLine, share_of,
};
pub use payment_name::{BadNewName, MAX_TITLE_BYTES, check_new_name, check_title};
pub use pot::{Pot, Pots};
pub use register::{
    Cause, Change, Former, HAS_NO_ADDRESS, Identity, LEAVER_LOST_KEY, MAX_AMENDMENTS, Member,
    Recovery, RegisterAction, Stated, Summary, Who,
};
pub use secret::{
    CastVote, Confirmation, MAX_TRUSTEES, Meeting, Opening, Panel, Round, SEALED_PREFIX,
    SealedTally, Secrecy, SecretBallot, vote_context,
};
pub use skeleton::{skeleton, spaced_skeleton};
pub use staff::{BEYOND_REGISTRAR, Post, Quota, Role};
pub use terms::{Portion, Terms};

use marrowgate_sdk::prelude::*;

/// The longest id of a member, a payment or a ballot.
pub const MAX_ID_BYTES: usize = 64;
/// The address of 32 zeros. Nobody can sign for it, so money that it is paid never leaves.
pub const NOBODY: Address = Address([0; 32]);
/// The most members or rows that one view returns.
pub const MAX_PAGE: u32 = 2_000;

/// Part of a list that has one item for each of many addresses, in their order.
#[data]
pub struct Page<T> {
    /// The revision of the register that was read. Pages of different revisions do not join up.
    pub revision: u64,
    /// The items.
    pub items: Vec<T>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Address>,
}
