//! Why a bank run or its record is refused.

use std::io;
use std::path::PathBuf;

use crate::pain001::BadAccount;

const IS_LOST: &str = "is the record of a run that this chain lacks, as after a restore";

/// Why a bank run or its record is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RunError {
    #[error(transparent)]
    Disk(#[from] io::Error),
    #[error(transparent)]
    Account(#[from] BadAccount),
    #[error("cannot look for earlier runs in {}", .0.display())]
    Unlisted(PathBuf, #[source] io::Error),
    #[error("cannot use {}", .0.display())]
    Unusable(PathBuf, #[source] Box<Self>),
    #[error("nothing was sent: cannot write {}", .0.display())]
    DraftUnwritten(PathBuf, #[source] io::Error),
    #[error("cannot write {}", .0.display())]
    Unwritten(PathBuf, #[source] io::Error),
    #[error("it has been changed")]
    Changed(#[source] Option<serde_json::Error>),
    #[error(
        "this run is closed, and only its record says whom it pays. Copy that from beside the bank details of \
         whoever closed it. Cannot use {}", .0.display()
    )]
    NoRecord(PathBuf, #[source] Box<Self>),
    #[error(
        "this run was closed with {0}. Give the same, since a bank might pay a file that differs a second time"
    )]
    OtherInstruction(String),
    #[error("the run's record has no payee for cash-out {0}")]
    NoPayee(u64),
    #[error(
        "nothing was sent: the run {0:?} is closed, but its export stopped, so its members may be in no file.\n\
         - If the bank has had no file of that run, first export again with --id {0}.\n\
         - If it has, rename {draft} so that it ends in .json. If that name is taken, delete it.",
        draft = .1.display()
    )]
    Stopped(String, PathBuf),
    #[error(
        "nothing was sent: a restore has lost this run, so its file cannot be written again. Give a new run \
         another --id"
    )]
    Lost,
    #[error(
        "nothing was sent: {record} {IS_LOST}. If the bank has had its file, first export with --id {1}, which \
         puts the run back and writes no file. If it has not, delete that file, and move the record to another folder",
        record = .0.display()
    )]
    OtherIsLost(PathBuf, String),
    #[error(
        "nothing was sent: {record} {IS_LOST}, and cash-outs before {1} wait too. If an earlier run has paid them, \
         copy its record beside this one. If none has, give their coins back with `treasury cash-out --cancel`",
        record = .0.display()
    )]
    EarlierOnesWait(PathBuf, String),
}
