//! The ways in which a row of a CSV file may hold other cells than its writer meant.
//!
//! A delimiter without quotes cuts a cell in two, as in `1,200` or `Smith, Bob`. Two stray quotation
//! marks do the opposite, and join the cells or rows between them. A row's width does not settle
//! either, since a row that was typed by hand may leave out its last cells.

use super::Row;
use super::number::is_grouped;

/// The most cells into which a number is looked for as cut.
const MOST_GROUPS: usize = 7;

/// The row as it would be if the number in `column` went on in the next cells, as `1,200` does.
pub(crate) fn with_number_joined(row: &Row, column: usize) -> Option<Row> {
    with_cells_joined(row, column, is_grouped)
}

/// The same for the longest run of cells that `is_number` accepts, with commas between them.
pub(crate) fn with_cells_joined(
    row: &Row,
    column: usize,
    is_number: impl Fn(&str) -> bool,
) -> Option<Row> {
    let (mut number, mut longest) = (row.value(column).to_owned(), None);
    let unquoted = |at: &usize| !row.quoted.contains(at);
    for at in (column..column + MOST_GROUPS).take_while(unquoted).skip(1) {
        let begins_with_digit = |cell: &&str| cell.starts_with(|c: char| c.is_ascii_digit());
        let Some(group) = row.cells.get(at).filter(begins_with_digit) else { break };
        number.extend([",", group.trim_end()]);
        if is_number(&number) {
            longest = Some((number.clone(), at));
        }
    }
    let (number, last) = longest?;
    let moved = |at: usize| if at > last { at - (last - column) } else { at };
    let (before, after) = (row.cells.iter().take(column), row.cells.iter().skip(last + 1));
    Some(Row {
        cells: before.chain([&*number]).chain(after).collect(),
        flaws: row.flaws.iter().map(|&(at, flaw)| (moved(at), flaw)).collect(),
        quoted: row.quoted.iter().copied().map(moved).collect(),
        zero_formulas: Vec::new(),
        ..*row
    })
}

/// Whether a cell of several lines may be several rows, each with at least `needed` cells.
pub(crate) fn may_join_rows(row: &Row, delimiter: char, needed: usize) -> bool {
    quoted_cells(row).filter(|(_, cell)| cell.contains('\n')).any(|(column, cell)| {
        let [before, after] =
            [column, row.cells.len() - column - 1].map(|cells| delimiter.to_string().repeat(cells));
        let text = format!("{before}\"{cell}\"{after}");
        let mut lines = text.lines().filter(|line| !line.is_empty());
        lines.all(|line| line.split(delimiter).count() >= needed)
    })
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
