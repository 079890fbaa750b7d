//! Reads the member sheet, or a [`list`] of payments, as CSV or as an .xlsx workbook.
//!
//! A sheet is read whole or not at all, and nothing is guessed. A row that cannot be right is a
//! [`Mistake`]. A row whose bytes have two meanings is a [`Doubt`]. A sheet with doubts loads only if
//! its importer has [`Stated`] both control totals, and exactly one reading has them.
//!
//! A row of totals has no address, and nor has a member who is to get an account. So such a row is a
//! doubt, unless its id is that of a present member.

pub mod bank_details;
pub mod candidates;
pub mod changes;
mod doubt;
mod error;
mod id;
pub mod list;
mod members;
mod own_totals;
mod records;

use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;

pub use self::doubt::{Doubt, Doubts};
pub(crate) use self::error::BadRows;
pub use self::error::{BadRow, Mistake, SheetErrors};
pub(crate) use self::id::stands_for_none;
use self::members::{Outcome, Reading};
pub use self::records::Source;
pub use crate::table::number::BadNumber;
use crate::table::{ABSENT, Column};
pub use crate::table::{Flaw, TableError};
use crate::{Former, IdSet, Member, Roster, Totals};

/// The usual headings of the three columns, and others that can only mean the same. A bare "id" or
/// "number" is not among them, since it is as often the number of the row.
const COLUMNS: [(&str, &[&str]); 3] = [
    (
        "member",
        &["memberid", "memberno", "membernr", "membernumber", "membershipno", "membershipnumber"],
    ),
    ("address", &["wallet", "walletaddress", "accountaddress", "payoutaddress"]),
    ("shares", &["sharesheld", "sharecount", "noofshares", "numberofshares"]),
];

/// What the importer says about a sheet.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// The headings of the columns for the member, the address and the shares, if not the usual.
    pub columns: [Option<String>; 3],
    /// The one worksheet of a workbook to read.
    pub worksheet: Option<String>,
    /// The control totals.
    pub stated: Stated,
    /// The ids of the register's present members.
    pub present: Arc<IdSet>,
}

/// A sheet's control totals, from the importer's own records. Each is checked if it is given.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stated {
    /// How many members there are.
    pub members: Option<u64>,
    /// The sum of their shares.
    pub total_shares: Option<u128>,
}

impl Stated {
    /// Whether both are given, as they must be to settle a doubt.
    pub fn is_complete(self) -> bool {
        self.members.is_some() && self.total_shares.is_some()
    }

    fn matches(self, found: Totals) -> bool {
        self.members.is_none_or(|it| it == found.members)
            && self.total_shares.is_none_or(|it| it == found.shares)
    }
}

impl fmt::Display for Stated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let members = self.members.map(|it| format!("{it} members"));
        let shares = self.total_shares.map(|it| format!("{it} shares"));
        f.write_str(&Vec::from_iter(members.into_iter().chain(shares)).join(" with "))
    }
}

/// The members of a sheet, in its order. One who has no address has [`UNSTATED`](crate::UNSTATED).
pub fn read(bytes: &[u8]) -> Result<Vec<Member>, SheetErrors> {
    read_with(bytes, &Options::default(), &[]).map(|roster| roster.iter().collect())
}

/// The same, where a row with one of the `retired` addresses is a bad one.
pub fn read_with(
    bytes: &[u8],
    options: &Options,
    retired: &[Former],
) -> Result<Roster, SheetErrors> {
    read_table(Source::of(bytes, options.worksheet.as_deref()), options, retired)
}

/// The same for a file, which need not fit in memory.
pub fn read_file(
    path: &Path,
    options: &Options,
    retired: &[Former],
) -> io::Result<Result<Roster, SheetErrors>> {
    Source::with_file(path, options.worksheet.as_deref(), |it| read_table(it, options, retired))
}

fn read_table(
    source: Source<'_>,
    options: &Options,
    retired: &[Former],
) -> Result<Roster, SheetErrors> {
    let columns = |is_address_optional| {
        std::array::from_fn(|at| {
            let (name, also) = COLUMNS[at];
            Column {
                name,
                also,
                chosen: options.columns[at].as_deref(),
                is_optional: name == "address" && is_address_optional,
            }
        })
    };
    let mut table = source.open(&columns(true))?;
    let lacks_addresses = table.header.positions[1] == ABSENT;
    let mut read = |reading| members::read(&mut table, reading, options, retired);
    let Outcome { members, doubts, own_totals } = read(Reading::FIRST)?;
    let may_have_them = match &members {
        Err(SheetErrors::BadRows(rows)) => {
            rows.iter().any(|it| it.mistake == Mistake::AddressElsewhere)
        }
        _ => false,
    };
    if lacks_addresses && may_have_them && options.columns[1].is_none() {
        // This fails with the headings, and with the option that names one.
        source.open(&columns(false))?;
    }
    let stated = options.stated;
    if !(doubts.is_empty() || stated.is_complete()) {
        return Err(members.err().unwrap_or(SheetErrors::Doubtful(doubts)));
    }
    let has_totals = |members: &Roster| stated.matches(members.totals());
    let found = members.as_ref().map(Roster::totals).map_err(Clone::clone);
    // Each other reading has a greater or a smaller sum than this one.
    if let Some(members) = members.ok().filter(has_totals) {
        return own_totals.map(|()| members);
    }
    let mut chosen = None;
    for reading in Reading::others_for(&doubts) {
        let Outcome { members, own_totals, .. } = read(reading)?;
        if let Some(other) = members.ok().filter(has_totals) {
            if chosen.as_ref().is_some_and(|(chosen, _)| *chosen != other) {
                return Err(SheetErrors::Undecided(doubts));
            }
            chosen = Some((other, own_totals));
        }
    }
    match chosen {
        Some((members, own_totals)) => own_totals.map(|()| members),
        None => Err(SheetErrors::WrongTotals { stated, found: found?, doubts }),
    }
}
