//! The ways in which a row of a CSV file may hold other cells than its writer meant.
//!
//! A delimiter without quotes cuts a cell in two, as in `1,200` or `Smith, Bob`. Two stray quotation
//! marks do the opposite, and join the cells or rows between them. A row's width does not settle
//! either, since a row that was typed by hand may leave out its last cells.

use super::Row;

/// The most cells into which a number is looked for as cut.
const MOST_GROUPS: usize = 7;

/// The number that the cell in `column` would be if it went on in the next cells, as `1,200` does.
/// That is the longest run of them that `is_number` accepts, with commas between them.
pub(crate) fn cut_number(
    row: &Row,
    column: usize,
    is_number: impl Fn(&str) -> bool,
) -> Option<String> {
    let (mut number, mut longest) = (row.value(column).to_owned(), None);
    let unquoted = |at: &usize| !row.quoted.contains(at);
    for at in (column..column + MOST_GROUPS).take_while(unquoted).skip(1) {
        let begins_with_digit = |cell: &&str| cell.starts_with(|c: char| c.is_ascii_digit());
        let Some(group) = row.cells.get(at).filter(begins_with_digit) else { break };
        number.extend([",", group.trim_end()]);
        if is_number(&number) {
            longest = Some(number.clone());
        }
    }
    longest
}

/// Whether a cell of several lines may be several rows.
pub(crate) fn may_join_rows(row: &Row, delimiter: char) -> bool {
    quoted_cells(row).any(|(_, cell)| cell.contains('\n') && cell.contains(delimiter))
}

/// The first cell whose quotes could each stand alone in a cell of this line, as ditto marks do.
pub(crate) fn first_dittos(row: &Row, delimiter: char) -> Option<usize> {
    let is_between_marks = |cell: &str| {
        cell.starts_with(delimiter) && cell.ends_with(delimiter) && !cell.contains('\n')
    };
    quoted_cells(row).find(|(_, cell)| is_between_marks(cell.trim_matches(' '))).map(|(at, _)| at)
}

fn quoted_cells(row: &Row) -> impl Iterator<Item = (usize, &str)> {
    row.quoted.iter().filter_map(|&at| Some((at, row.cells.get(at)?)))
}
