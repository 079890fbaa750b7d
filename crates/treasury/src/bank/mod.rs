//! Dividends and lists that are paid to members' bank accounts.
//!
//! Proposing one saves a private [`Record`] of every row and account. Its hash is the *seal*, which the order
//! carries. The fund pays coins to the members who have no account, and puts the rest into a pot.
//!
//! - Every file for the bank follows from the record alone, so a reference always means one account and amount.
//! - A file is written only for a final payout whose rows are the record's, and only after that has been noted
//!   beside the record. While the chain lacks a payout with such a note, nothing else is paid to members.
//! - An account counts once the board has approved a record that has it. So each approver states how many are
//!   [new or changed](Comparison).
//! - A row that the bank returns is paid again at most once, which the fund sees to.
//! - A bank's report credits a row only if it proves that no copy of it was paid.

mod comparison;
mod currency;
mod details;
mod drafting;
mod error;
mod evidence;
mod files;
mod format;
mod fund;
mod payout;
mod put_back;
mod reasons;
mod reconcile;
mod record;
mod records;
mod reference;
mod report;
mod returns;
mod verify;

pub use self::comparison::{Comparison, Novelty};
pub use self::currency::Currency;
pub use self::details::Details;
pub use self::drafting::{Request, Rows};
pub use self::error::BankError;
pub use self::evidence::Evidence;
pub use self::files::{WrittenFile, write_files};
pub use self::format::{Account, Credit, Format, Instruction, MAX_FILE_ROWS, usual_currency};
pub use self::fund::Fund;
pub use self::payout::Payout;
pub use self::put_back::put_back;
pub use self::reconcile::{Doubt, Findings, HeldBack};
pub use self::record::{Entry, Header, Record};
pub use self::records::{Records, UNFINISHED};
pub use self::reference::{FileId, Reference};
pub use self::report::{BadReport, Event, MAX_REPORT_BYTES, Money, Notice, Report, Scope};
pub use self::returns::{Returned, Returns, is_put_back, rows_being_credited};
pub use self::verify::verify;

type Result<T> = std::result::Result<T, BankError>;
