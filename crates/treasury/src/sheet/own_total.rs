//! The total that a sheet gives itself, in the uncounted rows below its last member.
//!
//! Stated totals that were summed from a sheet's rows fit it even if it has lost one, while its own total does
//! not. Which rows give one is a guess, so it only ever refuses, and names the lines to skip.

use super::SheetErrors;
use crate::Totals;
use crate::table::Row;
use crate::table::number::{self, DECIMAL_MARKS};

#[derive(Default)]
pub(super) struct OwnTotal {
    /// The first few, each with its line.
    figures: Vec<(usize, u64)>,
}

impl OwnTotal {
    const MOST: usize = 64;

    /// Takes an uncounted row. Its figures are those in the column of `shares`, or all if it speaks of a total.
    pub(super) fn add(&mut self, row: &Row, shares: usize) {
        let is_called_total = row.filled().any(|it| it.to_lowercase().contains("total"));
        for at in (0..row.cells.len()).filter(|&at| !row.lacks_result(at) && !row.may_be_stale(at))
        {
            let cell = row.value(at);
            let parts = match is_called_total {
                true => Vec::from_iter(cell.split(|c: char| c.is_alphabetic() || c == ':')),
                false => Vec::from_iter((at == shares).then_some(cell)),
            };
            for (part, mark) in
                parts.into_iter().flat_map(|it| DECIMAL_MARKS.map(|mark| (it, mark)))
            {
                if let Ok(number) =
                    number::parse(part.trim_matches(|c: char| !c.is_numeric()), Some(mark))
                    && number.value > 0
                    && self.figures.len() < Self::MOST
                {
                    self.figures.push((row.line, number.value));
                }
            }
        }
    }

    /// Fails if it gives figures, and none is the count or the sum that was `found`.
    pub(super) fn check(&self, found: Totals) -> Result<(), SheetErrors> {
        let fits = |&(_, it): &(usize, u64)| it == found.members || u128::from(it) == found.shares;
        match self.figures.iter().max_by_key(|it| it.1) {
            Some(&(line, figure)) if !self.figures.iter().any(fits) => {
                Err(SheetErrors::OwnTotal { line, figure, found })
            }
            _ => Ok(()),
        }
    }
}
