//! The client of the treasury and load contracts, whose modules it embeds.
//!
//! [`Treasury`] builds every operation as a plain call and does no I/O. [`Reader`] reads a treasury
//! through a node, and [`create`] and [`import`] send the many transactions that a sheet takes.
//! Ask [`next_attempt`] before sending a payment that may have been sent before, and
//! [`spare_attempt`] once a block holds it.

mod attempt;
mod calls;
mod error;
mod export;
mod import;
pub mod load;
mod plan;
mod reader;
mod retirement;
pub mod sheet;
pub mod units;

pub use attempt::{Attempt, Spare, next_attempt, spare_attempt};
pub use calls::{Part, Treasury};
pub use error::Error;
pub use export::Dividend;
pub use import::{Sender, create, deploy, import, plan_import};
pub use marrowgate_treasury_types::{
    Ballot, BallotAction, Cause, Change, Chunk, Decision, Former, FundAction, Import, LoadedChunk,
    MAX_ID_BYTES, Member, Officers, Order, Page, Payment, PaymentKind, Proposal, ProposalId,
    Question, RegisterAction, Row, Standing, StatementLine, Summary, Tally, Who, share_of,
};
pub use plan::{BadMembers, Difference, ImportPlan, Register};
pub use reader::{Proposals, Reader};
pub use retirement::Replaced;
