//! Reads the member sheet, or a [`list`] of payments, as CSV or as an .xlsx workbook.
//!
//! A file is read whole or not at all, and it comes with its counts, from its owner's own records.
//! Every row with an id and a figure is data, but for a last one that has the stated total, and for
//! those that the user skips by their lines. A row that cannot be right is a [`Mistake`].
//!
//! A file that does not match its counts is refused, with its [`Suspects`]. Such a guess may word a
//! refusal, but never decides which rows load.

pub mod bank_details;
pub mod candidates;
pub mod changes;
mod error;
mod id;
pub mod list;
mod members;
mod own_total;
pub mod pairs;
mod records;
pub mod returns;
mod suspects;

use std::io;
use std::path::Path;
use std::sync::Arc;

pub(crate) use self::error::BadRows;
pub use self::error::{BadRow, Mistake, SheetErrors};
pub use self::id::joined;
pub(crate) use self::id::stands_for_none;
pub use self::records::Source;
pub use self::suspects::{Suspect, Suspects};
pub use crate::table::number::BadNumber;
use crate::table::{ABSENT, Column};
pub use crate::table::{Flaw, LineSpan, TableError};
use crate::{Former, IdSet, Roster, Totals};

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
    /// The rows to leave out.
    pub skipped: Vec<LineSpan>,
    /// The control totals, from the importer's own records.
    pub stated: Totals,
    /// The ids of the register's present members, which may be such as no joiner could get.
    pub present: Arc<IdSet>,
}

/// The members of a sheet, in its order. One who has no address has [`UNSTATED`](crate::UNSTATED).
/// A row with one of the `retired` addresses is a bad one.
pub fn read(bytes: &[u8], options: &Options, retired: &[Former]) -> Result<Roster, SheetErrors> {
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
    let source = source.skipping(&options.skipped);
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
    let mut read = |decimal_mark| members::read(&mut table, decimal_mark, options, retired);
    let first = match read(None) {
        Err(SheetErrors::BadRows(rows))
            if lacks_addresses
                && options.columns[1].is_none()
                && rows.iter().any(|it| it.mistake == Mistake::AddressElsewhere) =>
        {
            // This fails with the headings, and with the option that names one.
            source.open(&columns(false))?;
            return Err(SheetErrors::BadRows(rows));
        }
        first => first?,
    };
    // Each other reading has a smaller sum than this one, so none can match as well.
    let (stated, found) = (options.stated, first.roster.totals());
    if found == stated {
        return first.own_total.check(stated).map(|()| first.roster);
    }
    let members::Reading { doubtful_marks, suspects, own_total, .. } = first;
    let mut matching = Vec::new();
    for mark in doubtful_marks {
        let other = read(Some(mark)).map(|it| it.roster);
        matching.extend(other.ok().filter(|it| it.totals() == stated));
    }
    let words = |it: Totals| format!("{} members with {} shares", it.members, it.shares);
    match (matching.pop(), matching.is_empty()) {
        (Some(only), true) => own_total.check(stated).map(|()| only),
        (Some(_), false) => Err(SheetErrors::UndecidedMark),
        (None, _) => {
            Err(SheetErrors::WrongCounts { stated: words(stated), found: words(found), suspects })
        }
    }
}
