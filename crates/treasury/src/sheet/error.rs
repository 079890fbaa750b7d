//! Why a sheet is refused, in words that say what to do.

use std::fmt;
use std::mem::discriminant;

use marrowgate_types::{Address, ParseAddressError};

use super::{BadNumber, Flaw, Suspects, TableError};
use crate::table::quoted;
use crate::{BadName, Former, MAX_NOTE_BYTES, Totals};

/// How many rows with one kind of mistake are spelt out, and how many stretches of further lines.
pub(super) const ROWS_SHOWN: usize = 5;
const STRETCHES_SHOWN: usize = 20;

/// Why a sheet cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SheetErrors {
    #[error(transparent)]
    Table(#[from] TableError),
    #[error("the sheet has a header but no members")]
    NoMembers,
    #[error("the sheet has mistakes:{}", summary(.0))]
    BadRows(Vec<BadRow>),
    #[error(
        "you stated {stated}, but the file has {found}: look for missing or changed rows{suspects}"
    )]
    WrongCounts { stated: String, found: String, suspects: Suspects },
    #[error(
        "the sheet's own total on line {line} is {figure}, but it has {} members with {} shares: look for \
         missing or changed rows. If that line is no total of them, add --skip-rows {line}",
        found.members, found.shares
    )]
    OwnTotal { line: usize, figure: u64, found: Totals },
    #[error(
        "the column of what is {0} may hold rates, or formulas that were never computed: state its sum \
         in coins, from your own records, with --total-{0}"
    )]
    UnstatedDeduction(&'static str),
    #[error(
        "you stated {stated} as {column}, but the list has {found}: look for rates in place of coins, \
         formulas that were never computed, and numbers that a comma has cut in two"
    )]
    WrongDeduction { column: &'static str, stated: String, found: String },
    #[error(
        "the file has the stated total whether a point or a comma is its decimal mark, but other figures: \
         save them without thousands separators"
    )]
    UndecidedMark,
    #[error(
        "a column that holds numbers is not read, so nothing would be held back by it: {}. Name a \
         deduction with --withheld-column or --retained-column, and any other column with --ignore-column",
        headings(.0)
    )]
    UnreadNumbers(Vec<(usize, String)>),
    #[error("the column {} is read, so it cannot be ignored: rename it or remove it", quoted(.0))]
    IgnoredButRead(String),
}

/// The first mistakes of a file, which may have millions.
#[derive(Default)]
pub(crate) struct BadRows(Vec<BadRow>);

impl BadRows {
    const MOST: usize = 100_000;

    pub(crate) fn add(&mut self, line: usize, mistake: Mistake) {
        if self.0.len() < Self::MOST {
            self.0.push(BadRow { line, mistake });
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// Fails with them in the order of their lines, if there are any.
    pub(crate) fn check(mut self) -> Result<(), SheetErrors> {
        self.0.sort_by_key(|row| row.line);
        if self.0.is_empty() { Ok(()) } else { Err(SheetErrors::BadRows(self.0)) }
    }
}

/// One mistake in one row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BadRow {
    /// The line of the file on which the row begins, or its number in a worksheet, from 1.
    pub line: usize,
    /// What is wrong.
    pub mistake: Mistake,
}

impl fmt::Display for BadRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}: {}", self.line, self.mistake)
    }
}

/// What can be wrong with a row.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Mistake {
    #[error("the candidate {} {}", quoted(.0), .1)]
    Candidate(String, BadName),
    #[error(
        "{} is also on line {first_line}, or looks like that name: add something that tells them apart",
        quoted(.name)
    )]
    RepeatedCandidate { name: String, first_line: usize },
    #[error("{0}")]
    BankAccount(crate::pain001::BadAccount),
    #[error(
        "the account is stored as a number, which drops any first zeros, while other accounts begin with 0: format \
         its cell as text, and type it again from the member's form"
    )]
    AccountAsNumber,
    #[error("{} may stand for a missing id: write the id, or give the member's address", quoted(.0))]
    Placeholder(String),
    #[error("{} is no reference of a payout, which has six letters, eight digits and a letter", quoted(.0))]
    NoReference(String),
    #[error("the file may have at most {0} rows")]
    TooManyRows(usize),
    #[error("the {0} is not in UTF-8: save the file as \"CSV UTF-8\" or as .xlsx")]
    NotUtf8(&'static str),
    #[error("the {0} cell is empty")]
    Empty(&'static str),
    #[error(
        "the row has an address, but not in the column of addresses: move it there, or name its \
         column with --address-column"
    )]
    AddressElsewhere,
    #[error("the {0} cell {1}")]
    Flawed(&'static str, Flaw),
    #[error("member {} is not UTF-8: save the sheet as \"CSV UTF-8\" or .xlsx", quoted(.0))]
    IdNotUtf8(String),
    #[error("member {}: an id {}", quoted(.0), .1)]
    Id(String, BadName),
    #[error("member {0:?} is a long number that a spreadsheet has rounded: enter the ids as text")]
    IdRounded(String),
    #[error("member {id:?} is already on line {first_line}")]
    RepeatedId { id: String, first_line: usize },
    #[error("address {}: {}{}", quoted(.0), .1, if_postal(.0))]
    Address(String, ParseAddressError),
    #[error("address {address} is already on line {first_line}")]
    RepeatedAddress { address: Address, first_line: usize },
    #[error(
        "address {} was retired when member {:?} was moved away from it: write the new address, \
         or undo a mistake with `treasury correct`", .0.address, .0.id
    )]
    RetiredAddress(Former),
    #[error("shares {}: {}", quoted(.0), .1)]
    Shares(String, BadNumber),
    #[error("the row has more cells than the header: put quotes around cells that hold a {0:?}")]
    TooManyCells(char),
    #[error("a quotation mark swallows the cells or rows that follow it: close it or remove it")]
    OpenQuote,
    #[error(
        "a quoted cell begins and ends with {0:?}, so its quotes may be ditto marks: spell the cells \
         out, or remove the {0:?} at one end"
    )]
    Dittos(char),
    #[error("this member stands above the header: move the header from line {0} to the top")]
    AboveHeader(usize),
    #[error(
        "this row stands above the header: move the header from line {0} to the top, and delete any title"
    )]
    RowAboveHeader(usize),
    #[error("{} {}: {}", .0, quoted(.1), .2)]
    Money(&'static str, String, BadNumber),
    #[error("more is withheld and retained than the amount")]
    HoldsBackTooMuch,
    #[error("the note must be one line of UTF-8, of at most {MAX_NOTE_BYTES} bytes")]
    Note,
    #[error(
        "{0} may be one number that its comma cut in two: write it without the comma. If it is two cells, \
         write the first with decimals, as in 1.00, or save the list as .xlsx or with semicolons"
    )]
    SplitMoney(String),
    #[error("member {} is not in the register, and never was", quoted(.0))]
    UnknownMember(String),
    #[error(
        "member {} has left, and no address is known to be theirs under this id: give their last id, \
         or pay them with `treasury withdraw`", quoted(.0)
    )]
    Untraced(String),
    #[error(
        "two members have had the id {}, and the later is at {}. In place of the id, write the address \
         of the one whom you mean. If you always mean the later, add --latest-holders", quoted(.0), .1
    )]
    SharedId(String, Address),
    #[error(
        "a pending proposal gives the id {} to someone else. To pay them, wait for its approval. To pay \
         the member or leaver whom it means now, write {} in place of the id",
        quoted(.0), .1
    )]
    PassingId(String, Address),
    #[error(
        "{id:?} may mean {twin:?}, who is someone else, since programs change zeros and case. In place \
         of the id, write the address that `treasury statement` shows for the one whom you mean"
    )]
    Twin { id: String, twin: String },
    #[error("this address is not in the register, or is retired: give the member's present one")]
    UnpayableAddress,
    #[error("{} may be member {id:?}, who has no row: write the id as the register has it", quoted(.cell))]
    RewrittenId { cell: String, id: String },
    #[error("{0}")]
    Unsure(crate::Unsure),
    #[error("member {0:?} has this address too")]
    TakenAddress(String),
    #[error("shares {} may have a decimal mark or a separator of thousands: write them with digits only", quoted(.0))]
    DoubtfulShares(String),
    #[error("shares {} look like a change: write how many the member holds in all, with no sign", quoted(.0))]
    SignedShares(String),
    #[error(
        "`new` asks for a new account, but member {} has one, and other shares. Give a joiner an id of \
         their own, or remove `new` to change this member's shares", quoted(.0)
    )]
    NotNew(String),
    #[error(
        "member {id:?} is at {address}, but the row has another address: correct the id or the address"
    )]
    OtherAddress { id: String, address: Address },
    #[error(
        "no member has the id {id:?} now, but the row may mean member {now:?}: to remove them, write that id"
    )]
    StillMember { id: String, now: String },
    #[error("{} stands for a missing value: write the member's id", quoted(.0))]
    NoId(String),
    #[error(
        "a cell of several lines may be several rows between two stray quotation marks: remove the line breaks"
    )]
    MayJoinRows,
}

impl Mistake {
    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Shares(_, why), Self::Shares(_, other)) => why == other,
            (Self::Address(_, why), Self::Address(_, other)) => why == other,
            (Self::Empty(_) | Self::Flawed(..), _) => self == other,
            _ => discriminant(self) == discriminant(other),
        }
    }
}

fn headings(columns: &[(usize, String)]) -> String {
    let name = |(number, heading): &(usize, String)| match &**heading {
        "" => format!("column {number} (give it a heading first)"),
        _ => quoted(heading).to_string(),
    };
    Vec::from_iter(columns.iter().map(name)).join(", ")
}

fn if_postal(cell: &str) -> &'static str {
    match super::members::resembles_address(cell) {
        true => "",
        false => ". If the column has postal addresses, leave it unread with --address-column=",
    }
}

/// The first rows with each kind of mistake, and the lines of the others.
fn summary(rows: &[BadRow]) -> String {
    let mut kinds: Vec<Vec<&BadRow>> = Vec::new();
    for row in rows {
        match kinds.iter_mut().find(|kind| kind[0].mistake.is_like(&row.mistake)) {
            Some(kind) => kind.push(row),
            None => kinds.push(vec![row]),
        }
    }
    let mut lines = vec![String::new()];
    for kind in &kinds {
        let (shown, rest) = kind.split_at(kind.len().min(ROWS_SHOWN));
        lines.extend(shown.iter().map(ToString::to_string));
        if !rest.is_empty() {
            lines.push(format!("and {} more like that, at {}", rest.len(), stretches(rest)));
        }
    }
    lines.join("\n  ")
}

fn stretches(rows: &[&BadRow]) -> String {
    let mut all = rows.chunk_by(|a, b| a.line + 1 == b.line).map(|run| match run {
        [first, .., last] => format!("lines {} to {}", first.line, last.line),
        _ => format!("line {}", run[0].line),
    });
    let shown: Vec<_> = all.by_ref().take(STRETCHES_SHOWN).collect();
    shown.join(", ") + if all.next().is_some() { " and later" } else { "" }
}
