//! The rows of a sheet that can be read in two ways, in words that say how to leave one.

use std::fmt;
use std::mem::discriminant;

use super::error::ROWS_SHOWN;
use crate::table::quoted;

/// Why a row has a second reading. Each such reading has another count or sum.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Doubt {
    #[error(
        "shares {} are ambiguous, as the {mark:?} may group thousands or be a decimal mark: save \
         them without thousands separators", quoted(.cell)
    )]
    Mark { cell: String, mark: char },
    #[error(
        "{0} may be two cells, or one number that its comma cut in two. If it is two cells, save the \
         sheet as .xlsx or with semicolons. If it is one number, write it without the comma"
    )]
    SplitNumber(String),
    #[error("the row has more cells than the header: put quotes around cells that hold a {0:?}")]
    ExtraCells(char),
    #[error(
        "the rows differ in length, so the shares may be another of this row's numbers: put quotes \
         around cells that hold a {0:?}, and give every row as many cells as the header"
    )]
    ShiftedShares(char),
    #[error(
        "a cell of several lines may be several rows between two stray quotation marks: remove the \
         marks, or the line breaks"
    )]
    JoinedRows,
    #[error(
        "this row has no address, so it may be a total or a note, which is skipped, or a member"
    )]
    MayBeTotal,
    #[error("this row has no address, so it may be a member who gets a new account, or a total")]
    NoAddress,
    #[error(
        "this row stands above the header, so it may be a title, which is skipped, or a member"
    )]
    AboveHeader,
    #[error(
        "the shares are a formula whose saved result is 0, which may never have been computed: \
         enter the value"
    )]
    ZeroFormula,
    #[error(
        "an address outside the column of addresses is no listed member's, so it may be that of a \
         member who would be left out: put all members in one list"
    )]
    UnreadAddress,
    #[error(
        "in the worksheet {}, which is not read, this row may be a member who would be left out: put \
         all members in one list, or name the whole list with --worksheet", quoted(.0)
    )]
    UnreadWorksheet(String),
}

impl Doubt {
    fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Mark { mark, .. }, Self::Mark { mark: other, .. }) => mark == other,
            _ => discriminant(self) == discriminant(other),
        }
    }
}

/// A sheet's doubts. Every row may have one, so only the first few of each kind are kept.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Doubts(Vec<Kind>);

#[derive(Debug, Clone, PartialEq, Eq)]
struct Kind {
    /// At least one, each with its line.
    first: Vec<(usize, Doubt)>,
    more: usize,
}

impl Doubts {
    /// Whether the sheet has just one reading.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first few of each kind, with their lines.
    pub fn iter(&self) -> impl Iterator<Item = &(usize, Doubt)> {
        self.0.iter().flat_map(|kind| &kind.first)
    }

    /// Whether knowing the register's present members might settle some.
    pub fn may_be_of_present_members(&self) -> bool {
        self.iter().any(|(_, doubt)| matches!(doubt, Doubt::NoAddress | Doubt::MayBeTotal))
    }

    pub(super) fn add(&mut self, line: usize, doubt: Doubt) {
        match self.0.iter_mut().find(|kind| kind.first[0].1.is_like(&doubt)) {
            Some(kind) if kind.first.len() < ROWS_SHOWN => kind.first.push((line, doubt)),
            Some(kind) => kind.more += 1,
            None => self.0.push(Kind { first: vec![(line, doubt)], more: 0 }),
        }
    }

    /// Forgets each kind of doubt that the sheet as a whole has settled.
    pub(super) fn dismiss(&mut self, is_settled: impl Fn(&Doubt) -> bool) {
        self.0.retain(|kind| !is_settled(&kind.first[0].1));
    }
}

/// Each doubt begins a line of its own.
impl fmt::Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Kind { first, more } in &self.0 {
            first.iter().try_for_each(|(line, doubt)| write!(f, "\n  line {line}: {doubt}"))?;
            if *more > 0 {
                write!(f, "\n  and {more} more like that")?;
            }
        }
        Ok(())
    }
}
