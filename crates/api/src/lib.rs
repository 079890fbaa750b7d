//! The requests and replies of the HTTP API, shared by the node and its clients.
//!
//! Every type has a JSON form. Those that come in bulk also have a borsh form, which a client
//! picks with the media type [`BINARY`].

mod account;
mod activity;
mod brief;
mod chain;
mod changes;
mod contract;
mod event_id;
mod freshness;
pub mod limits;
mod members;
mod pass;
mod problem;
mod producers;
pub mod schema;
mod statement;
mod status;
mod storage;
mod submit;

pub use account::{
    Account, BalanceProof, Balances, BalancesRequest, NextNonce, OpenCall, OpenCalls, Token,
    TokenBalance,
};
pub use activity::{Activity, BlockActivity};
pub use brief::{BriefOutcomes, IdStart};
pub use chain::{
    BlockInfo, BlockOutcomes, BlockSummary, DoubleVote, DoubleVotes, Event, GenesisInfo, Holdings,
    IfBehind, Level, RawBlock, Status, UnknownLevel,
};
pub use changes::{ChainInfo, DecidedChange, HandoverProof, ProposalInfo, Seat};
pub use contract::{
    Bytes, CallRequest, Code, Computation, Computations, ContractEvent, ContractEvents,
    ContractInfo, Contracts, EntryProof, FunctionCost, LandedEvent, LineSummary, Lines,
    ReplacedCode, Simulation, UpgradeApproval, Upgraders, View,
};
pub use event_id::{BadEventId, EventId};
pub use freshness::{Beat, Demand, Health, header};
pub use members::{
    AccountKeys, Claimed, Denial, Guardian, InvitationBatch, Invitations, MotionCount, MotionFate,
    MotionSearch, OpenMotion, WaitingChange,
};
pub use pass::{BadPass, Pass};
pub use problem::{ErrorCode, Problem};
pub use producers::{ProducerInfo, Producers, distinct_names};
pub use statement::{AccountEntry, AccountHistory, Change, Reason};
pub use status::{
    Failure, Outcome, Outcomes, OutcomesRequest, StopCount, TransactionInfo, TxStatus, Waiting,
};
pub use storage::StoragePage;
pub use submit::{
    BasisRequest, JsonAction, JsonTokens, JsonTransaction, OrderTerms, SignedTransaction,
    StatusOrVerdict, SubmitReply, Submitted, SubmittedTransaction, Verdict,
};

/// The media type of a borsh request or reply.
pub const BINARY: &str = "application/octet-stream";

/// How an archive begins to say that its histories are behind. It goes on with "HEIGHT of FINAL".
pub const INDEX_LAGS: &str = "the index by account is at block";
