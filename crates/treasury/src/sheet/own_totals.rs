//! Checks the rows that a reading has skipped as totals against the members that it has found.
//!
//! Such a row never chooses a reading, since it is in doubt itself. But one that adds up to nothing
//! shows that a row was lost or changed, even if the stated totals were taken from the damaged sheet.

use std::collections::HashSet;

use super::{BadRows, Mistake, SheetErrors, id};
use crate::table::number::{self, DECIMAL_MARKS};
use crate::table::{Row, shape};

/// What a total of a sheet may be of.
const COUNTED: [&str; 4] = ["member", "members", "share", "shares"];

#[derive(Default)]
pub(super) struct OwnTotals {
    totals: Vec<Total>,
    /// The columns in which the first member has a digit. Those may have totals of their own.
    numeric_columns: Option<Vec<usize>>,
}

struct Total {
    line: usize,
    /// Each number that it may be read to state. There is at least one.
    figures: Vec<u64>,
    /// Whether its words can only be those of a total of members or shares.
    is_plain: bool,
}

impl OwnTotals {
    pub(super) fn note_member(&mut self, row: &Row, positions: [usize; 3]) {
        let others = (0..row.cells.len()).filter(|at| !positions.contains(at));
        let numeric = others.filter(|&at| row.value(at).contains(char::is_numeric));
        self.numeric_columns.get_or_insert_with(|| numeric.collect());
    }

    /// Takes a row that is skipped, in a sheet whose shares are in the column `shares`.
    pub(super) fn add(&mut self, row: &Row, shares: usize) {
        let (is_labelled, mut figures) = (row.filled().any(id::may_label_total), Vec::new());
        let mut read = |at, in_cell: fn(&str) -> Vec<u64>| {
            figures.extend(in_cell(row.value(at)));
            figures.extend(
                shape::with_number_joined(row, at).iter().flat_map(|it| readings(it.value(at))),
            );
        };
        if !readings(row.value(shares)).is_empty() {
            read(shares, readings);
        } else if let Some(numeric) = self.numeric_columns.as_ref().filter(|_| is_labelled) {
            (0..row.cells.len())
                .filter(|at| !numeric.contains(at))
                .for_each(|at| read(at, among_words));
        }
        // A formula that was never computed shows 0.
        figures.retain(|&it| it > 0);
        if !figures.is_empty() {
            let is_plain = is_labelled && row.filled().all(has_no_other_word);
            self.totals.push(Total { line: row.line, figures, is_plain });
        }
    }

    /// `members` are the line and the shares of each, in the sheet's order. A total is the sum or the
    /// count of all of them, of those since an earlier total, or of those up to the next.
    pub(super) fn check(
        mut self,
        members: impl Iterator<Item = (usize, u64)>,
    ) -> Result<(), SheetErrors> {
        if self.totals.is_empty() {
            return Ok(());
        }
        self.totals.sort_by_key(|it| it.line);
        let (mut members, mut so_far, mut above) = (members.peekable(), [0u128; 2], Vec::new());
        for line in self.totals.iter().map(|it| it.line).chain([usize::MAX]) {
            while let Some((_, shares)) = members.next_if(|it| it.0 < line) {
                so_far = [so_far[0] + u128::from(shares), so_far[1] + 1];
            }
            above.push(so_far);
        }
        let (all, mut bad_rows) = (so_far, BadRows::default());
        // Beside a right total of all, a figure with other words may be an average, a year or a sum of money.
        let is_borne_out =
            self.totals.iter().flat_map(|it| &it.figures).any(|&it| all[0] == u128::from(it));
        let mut starts = HashSet::from([(0, 0), (1, 0)]);
        for (total, ends) in self.totals.iter().zip(above.windows(2)) {
            let (here, next) = (ends[0], ends[1]);
            let fits = |figure: u128, kind: usize| {
                [all[kind], next[kind] - here[kind]].contains(&figure)
                    || here[kind].checked_sub(figure).is_some_and(|it| starts.contains(&(kind, it)))
            };
            let is_right = total.figures.iter().any(|&it| fits(it.into(), 0) || fits(it.into(), 1));
            if !is_right && (total.is_plain || !is_borne_out) {
                let written = total.figures.iter().copied().max().unwrap_or_default();
                bad_rows.add(total.line, Mistake::WrongTotal { written, sum: all[0] });
            }
            starts.extend(here.into_iter().enumerate());
        }
        bad_rows.check()
    }
}

/// The cell's number by each decimal mark.
fn readings(cell: &str) -> Vec<u64> {
    DECIMAL_MARKS
        .iter()
        .filter_map(|&mark| Some(number::parse(cell, Some(mark)).ok()?.value))
        .collect()
}

fn has_no_other_word(cell: &str) -> bool {
    let is_counted = |word: &str| COUNTED.iter().any(|it| it.eq_ignore_ascii_case(word));
    cell.split(|c: char| !c.is_alphabetic()).all(|it| is_counted(it) || id::is_word_of_a_total(it))
}

/// The numbers in a cell such as `Total: 5 members, 3,746 shares`. Without a colon it has at most one,
/// since `Total at 31 March 2027` states none.
fn among_words(cell: &str) -> Vec<u64> {
    let parts = match cell.split_once([':', '=']) {
        Some((_, rest)) => rest.split(char::is_alphabetic).collect(),
        None => vec![cell],
    };
    parts
        .into_iter()
        .flat_map(|it| readings(it.trim_matches(|c: char| !c.is_ascii_digit())))
        .collect()
}
