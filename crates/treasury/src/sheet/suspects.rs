//! Guesses at why a file does not match its counts.
//!
//! They only word the refusal. Nothing here has a say in what loads.

use std::fmt;
use std::mem::discriminant;

use super::error::ROWS_SHOWN;
use crate::table::quoted;

/// Why a row may not have been read as its writer meant.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Suspect {
    #[error("{} is counted, but may be a total or a note", quoted(.0))]
    Counted(String),
    #[error("this row is not counted, because it has no {0}")]
    Lacks(&'static str),
    #[error("this row is not counted, because it is the last and has the stated total")]
    Total,
    #[error("this row is not counted, because it stands above the header")]
    AboveHeader,
    #[error("this row may be the header, below a title that reads like one: skip the title")]
    Header,
    #[error(
        "shares {} match neither as thousands nor as a whole number with decimals. A fraction of \
         a share cannot be loaded", quoted(.0)
    )]
    Mark(String),
    #[error("{0} is read as two cells. If it is one number, write it without the comma")]
    SplitNumber(String),
    #[error(
        "the row has more or fewer cells than the header, so some may have moved: put quotes around \
         cells that hold a {0:?}"
    )]
    OtherLength(char),
    #[error("a cell of several lines may be several rows between two stray quotation marks")]
    JoinedRows,
    #[error(
        "the figure is a formula whose saved result may be out of date: recalculate the workbook \
         in a spreadsheet, and save it"
    )]
    Formula,
}

/// A file's suspect rows. Every row may be one, so only the first few of each kind are kept.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Suspects {
    kinds: Vec<Kind>,
    /// Lines without which the file would match, if such are known.
    surplus: Vec<usize>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Kind {
    /// At least one, each with its line.
    first: Vec<(usize, Suspect)>,
    more: usize,
}

impl Suspects {
    /// The first few of each kind, with their lines.
    pub fn iter(&self) -> impl Iterator<Item = &(usize, Suspect)> {
        self.kinds.iter().flat_map(|kind| &kind.first)
    }

    /// Whether they end in the very lines to skip.
    pub fn has_advice(&self) -> bool {
        !self.surplus.is_empty()
    }

    pub(super) fn add(&mut self, line: usize, suspect: Suspect) {
        let is_like = |kind: &&mut Kind| discriminant(&kind.first[0].1) == discriminant(&suspect);
        match self.kinds.iter_mut().find(is_like) {
            Some(kind) if kind.first.len() < ROWS_SHOWN => kind.first.push((line, suspect)),
            Some(kind) => kind.more += 1,
            None => self.kinds.push(Kind { first: vec![(line, suspect)], more: 0 }),
        }
    }
}

/// Each begins a line of its own.
impl fmt::Display for Suspects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Kind { first, more } in &self.kinds {
            first.iter().try_for_each(|(line, why)| write!(f, "\n  line {line}: {why}"))?;
            if *more > 0 {
                write!(f, "\n  and {more} more like that")?;
            }
        }
        if self.has_advice() {
            let lines = Vec::from_iter(self.surplus.iter().map(usize::to_string)).join(",");
            write!(
                f,
                "\nIf the rows that may be totals are so, the rest match: add --skip-rows {lines}"
            )?;
        }
        Ok(())
    }
}

/// Looks among the rows that are counted for those that may be totals, in three independent ways.
#[derive(Default)]
pub(super) struct Subtotals {
    /// Rows whose id has no digit, rows with no address, and rows with the sum of others.
    guesses: [Vec<Entry>; 3],
    rows: u64,
    sum: u128,
    /// The sum of the rows that are no sums, and that of those since the last sum.
    running: [u128; 2],
}

struct Entry {
    line: usize,
    id: String,
    figure: u128,
}

impl Subtotals {
    /// A guess that fits more rows than this is given up.
    const MOST: usize = 2_000;

    /// Takes each counted row in turn.
    pub(super) fn add(&mut self, line: usize, id: &str, figure: u128, has_address: bool) {
        let is_sum = !has_address && self.rows > 1 && self.running.contains(&figure);
        let [all, group] = self.running.map(|it| it.saturating_add(figure));
        self.running = if is_sum { [self.running[0], 0] } else { [all, group] };
        (self.rows, self.sum) = (self.rows + 1, self.sum.saturating_add(figure));
        let fits = [!has_address && !id.contains(char::is_numeric), !has_address, is_sum];
        for (guess, fits) in self.guesses.iter_mut().zip(fits) {
            if fits && guess.len() <= Self::MOST {
                guess.push(Entry { line, id: id.into(), figure });
            }
        }
    }

    /// Adds the best guess to `suspects`, for a file that should have so many `rows` with this `sum`.
    pub(super) fn report(&self, rows: u64, sum: u128, suspects: &mut Suspects) {
        let guesses = || self.guesses.iter().filter(|it| (1..=Self::MOST).contains(&it.len()));
        let explains = |guess: &&Vec<Entry>| {
            let left = guess.iter().fold(self.sum, |left, it| left.saturating_sub(it.figure));
            (self.rows - guess.len() as u64, left) == (rows, sum)
        };
        let exact = guesses().find(explains);
        suspects.surplus = exact.into_iter().flatten().map(|it| it.line).collect();
        let is_few = |guess: &&Vec<Entry>| 2 * guess.len() as u64 <= self.rows;
        for Entry { line, id, .. } in exact.or_else(|| guesses().find(is_few)).into_iter().flatten()
        {
            suspects.add(*line, Suspect::Counted(id.clone()));
        }
    }
}
