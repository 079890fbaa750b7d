//! The client of the treasury and load contracts, whose modules it embeds.
//!
//! [`Treasury`] builds every operation as a plain call and does no I/O. [`Reader`] reads a treasury
//! through a node, and [`create`] and [`import`] send the many transactions that a sheet takes.
//! Ask [`next_attempt`], and then look [`Ahead`], before sending a payment that may have been sent before.
//! Bind an approval with [`on`] to what its officer saw, and sign it with its [`approval_nonce`].

mod accounts;
mod addressed;
mod ahead;
mod attempt;
pub mod bank;
mod basis;
mod batch;
pub mod books;
mod calls;
mod cash_outs;
mod error;
mod export;
mod fate;
mod founding;
mod identity;
mod import;
mod invitees;
mod list;
pub mod load;
mod merkle;
mod nacha;
mod narrowing;
mod new_accounts;
mod pace;
mod packing;
pub mod pain001;
mod pairing;
mod pending;
mod people;
mod plan;
pub mod present_ids;
mod published;
mod reader;
mod respelling;
mod restarts;
mod review;
mod roster;
pub mod runs;
mod scan;
pub mod secret;
pub mod sheet;
mod sides;
mod slate;
mod stranding;
mod table;
mod taken_out;
pub mod totals;
mod twins;
mod unaddressed;
pub mod units;
mod voting;

pub use accounts::{NEW_ACCOUNT, UNSTATED, account_number, give_accounts};
pub use ahead::{Ahead, RunningPayout, sent};
pub use attempt::{Attempt, approval_nonce, deciding_call, is_taken, next_attempt, paying_call};
pub use basis::{on, without_basis};
pub use batch::{BatchPlan, Proposed, plan_changes, proposed_batch};
pub use calls::{Part, Treasury};
pub use cash_outs::{
    Request, Traced, currency_decimals, is_put_back, put_back_seal, returns_order, run_of, seal_of,
};
pub use error::Error;
pub use export::{Dividend, DividendRow, paid_to};
pub use founding::FirstImport;
pub use import::{
    RestOfFirst, Sender, create, deploy, found_for, import, load_first, load_import, plan_import,
    proposed_import,
};
pub use invitees::Invitees;
pub use list::{ListPlan, Listed, SharedIds};
pub use marrowgate_treasury_types::{
    BEYOND_REGISTRAR, BadName, Ballot, BallotAction, BallotDetails, BallotResult, BallotRules,
    BankPart, BankRun, Banked, Basis, Batch, CASH_OUT_MEMO, CashOut, CashOutStage, CashOutTerms,
    Cause, Change, Chunk, Count, Decision, Digest, Due, Excerpt, Fate, Former, FundAction,
    HAS_NO_ADDRESS, HAS_NO_OWNER, Identity, Import, LEAVER_LOST_KEY, LastVote, List, ListChunk,
    ListRow, LoadedChunk, MAX_AMENDMENTS, MAX_BATCH_CHANGES, MAX_ID_BYTES, MAX_NOTE_BYTES,
    MAX_PIECE_BYTES, MAX_RETURNS, MAX_SEATS, Member, NO_UNPAID_RECOVERY, NOBODY, Officers, Order,
    Origin, Page, Particulars, Payee, Payment, PaymentKind, Piece, Portion, Post, Pot, Pots,
    Proposal, ProposalId, Prospect, Question, Quorum, Quota, RecordDate, Recovery, RegisterAction,
    Role, Row, ShareTransfer, Slate, Stamp, Standing, Stated, StatementLine, Summary, Tally, Terms,
    Upload, Who, check_label, check_name, check_new_name, check_title, likeness, share_of,
    skeleton, spaced_skeleton,
};
pub use new_accounts::NewAccounts;
pub use pairing::RowChanges;
pub use people::{Unsure, Vouched};
pub use plan::{BadMembers, Difference, ImportPlan, Register};
pub use reader::{Proposals, Reader};
pub use respelling::may_respell;
pub use restarts::{Restarted, Restarts};
pub use review::{Large, Review, RowChange, Totals};
pub use roster::{IdSet, Roster};
pub use slate::SlatePlan;
pub use stranding::{check_each_payable, check_payable, strands, strands_money};
pub use table::{escape as escape_cell, printed_rows};
pub use voting::SeenVotes;
