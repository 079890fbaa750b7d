//! Why a step of a bank payout is refused.

use std::io;
use std::path::{Path, PathBuf};

use crate::pain001::{BadAccount, Unfit};
use crate::sheet::SheetErrors;

/// How many members or references a refusal names.
const MOST_NAMED: usize = 10;

/// Why a step of a bank payout is refused. Nothing has then been paid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BankError {
    #[error(transparent)]
    Treasury(#[from] crate::Error),
    #[error(transparent)]
    Sheet(#[from] SheetErrors),
    #[error(transparent)]
    Account(#[from] BadAccount),
    #[error(transparent)]
    Unfit(#[from] Unfit),
    #[error("cannot use {}", .0.display())]
    Disk(PathBuf, #[source] io::Error),
    #[error(
        "you stated --bank-rows {stated}, but the file has {found} rows with an account: look for missing rows \
         and empty cells"
    )]
    WrongRows { stated: u64, found: u64 },
    #[error(
        "--file-rows must be from 1 to {}, and the currency one that is in use",
        super::MAX_FILE_ROWS
    )]
    UnsoundInstruction,
    #[error(
        "{0} would get {1}, which has more decimal places than a bank pays: round the amounts, for a dividend \
         with --round-to"
    )]
    Fraction(String, String),
    #[error(
        "{0} would get {1}, which is more than one payment or one file may have: raise --file-total if you gave \
         it, or take them out of the bank details, so that they get coins"
    )]
    TooLarge(String, String),
    #[error("{0} is a weekend or a holiday, and a NACHA file needs a banking day: the next is {1}")]
    NoBankingDay(String, String),
    #[error("nobody in the bank details would get anything: leave out --bank to pay in coins")]
    NobodyByBank,
    #[error("the bank would pay more rows than references have digits for")]
    TooManyRows,
    #[error("{0:?} is the name of a pot, which a bank payout cannot have: use another --id")]
    PotsName(String),
    #[error(
        "the record {0} is not in {1}. Copy it from an officer who has proposed or approved the payout, or name its \
         folder with --records"
    )]
    NoRecord(String, String),
    #[error("{} has been changed or damaged: replace it with another copy", .0.display())]
    Damaged(PathBuf),
    #[error("the record must lie in two places, but --records is {}, where the second copy goes", .0.display())]
    OneFolder(PathBuf),
    #[error(
        "the record does not have the rows that the treasury pays for {0:?}: do not approve or send it"
    )]
    OtherRows(String),
    #[error(
        "the payout has {} new accounts and {} changed ones, but you stated --new {} and --changed {}. --dry-run \
         lists them, and a member who is due nothing is not counted. Take both counts from records that whoever keeps the bank details cannot edit, and confirm \
         each change with its member", found[0], found[1], stated[0], stated[1]
    )]
    WrongNovelties { stated: [u64; 2], found: [u64; 2] },
    #[error(
        "the bank's files for {0:?} have been written, but this chain lacks that payout, as after a restore. \
         Nothing more is paid to members until `treasury bank put-back --id {0}` has been approved"
    )]
    Lost(String),
    #[error(
        "you have approved {0:?} by bank, and the chain has since lost blocks and lacks that payout. Ask whoever \
         writes the bank's files. If they have written its files, they must run `treasury bank put-back --id {0}`. \
         If nobody has, delete {one} and {other}",
        one = .1[0].display(), other = .1[1].display()
    )]
    InDoubt(String, [PathBuf; 2]),
    #[error(
        "no payout named {0:?} is missing from the chain, among those whose files were written from these records"
    )]
    NotLost(String),
    #[error(
        "the register lacks members of the record, or has them under other ids: {}. Make the changes again that \
         the restore has lost. If such an id has since passed to another member, `rename` them back until this is \
         done. If every id then means the same person as it did, and this persists, add --by-ids",
        some(.0)
    )]
    Strangers(Vec<String>),
    #[error(
        "the record has addresses that this register has never had: {}. The restore has lost their `rekey`, and the \
         earlier key may be stolen, so repeat that first. If each member's present address is a later one, add --by-ids",
        some(.0)
    )]
    UnknownKeys(Vec<String>),
    #[error(
        "the payout whose rows these are is missing from the chain too: put that one back first"
    )]
    OriginIsLost,
    #[error(
        "{0:?} has been paid anew since the restore, so members may have it twice. Settle that with them, and then \
         move the lost record's notes, which end in .written, out of both folders of records"
    )]
    PaidTwice(String),
    #[error("the treasury has made no payout named {0:?} by bank, or it is not final yet")]
    NoSuchPayout(String),
    #[error("{} exists already, and is another file: write to another folder", .0.display())]
    OtherFile(PathBuf),
    #[error(
        "no payment or file of {0:?} has the reference {1:?}: look for a typing error, or give another --of"
    )]
    UnknownReference(String, String),
    #[error("{0} is given twice")]
    RepeatedReference(String),
    #[error("{0} has another amount than its payout has for it")]
    OtherAmount(String),
    #[error(transparent)]
    Report(#[from] super::BadReport),
    #[error(
        "the bank's own reports, which are kept beside the record, show that it has paid {}. If that has come back \
         since, give the statement that shows it with --report",
        some(.0)
    )]
    ShownPaid(Vec<String>),
    #[error(
        "the bank has refused {0} as a duplicate, so it may have paid the first copy. Ask it. If it has paid \
         neither, state the --rows and the --total of all that you name"
    )]
    Duplicate(String),
    #[error(
        "this treasury's coin is worth one {0}, but this would pay {1}. Leave out --currency, or have the board \
         change the currency with `treasury bank offer`"
    )]
    OtherCurrency(String, String),
    #[error(
        "these payments came back in {0}, but this would pay the same figures in {1}. Leave out --currency, or \
         credit them in coins"
    )]
    ReturnedInOther(String, String),
    #[error("no return is named")]
    NoReturns,
    #[error("these have been credited or paid again already: {}", some(.0))]
    ReturnedBefore(Vec<String>),
}

fn some(all: &[String]) -> String {
    let rest = all.len().saturating_sub(MOST_NAMED);
    let more = if rest > 0 { format!(" and {rest} more") } else { String::new() };
    all[..all.len() - rest].join(", ") + &more
}

/// Names the file in an error of the disk.
pub(super) fn at(path: &Path) -> impl Fn(io::Error) -> BankError + '_ {
    |error| BankError::Disk(path.into(), error)
}
