//! Finds the row that names the columns.

use super::row::Row;
use super::{Layout, SheetErrors};

pub(super) const COLUMNS: [&str; 3] = ["member", "address", "shares"];
/// Other headings that can only mean each of [`COLUMNS`], as [`plain`] writes them. A bare "id" or
/// "number" is not among them, since it is as often the number of the row.
const ALSO: [&[&str]; 3] = [
    &["memberid", "memberno", "membernr", "membernumber", "membershipno", "membershipnumber"],
    &["wallet", "walletaddress", "accountaddress", "payoutaddress"],
    &["sharesheld", "sharecount", "noofshares", "numberofshares"],
];

#[derive(Debug)]
pub(super) struct Header {
    pub(super) row: Row,
    /// Where each of [`COLUMNS`] is.
    pub(super) positions: [usize; 3],
}

impl Header {
    /// The header of each table that has one, given the first rows of each. At least one has.
    pub(super) fn find_all<T>(
        tables: impl IntoIterator<Item = (T, Vec<Row>)>,
        layout: &Layout,
    ) -> Result<Vec<(T, Self)>, SheetErrors> {
        let (mut found, mut closest) = (Vec::new(), (COLUMNS.to_vec(), Vec::new()));
        for (table, rows) in tables {
            for row in rows {
                let matches = [0, 1, 2].map(|column| candidates(&row, column, layout));
                let lacks = COLUMNS.into_iter().zip(&matches).filter(|(_, at)| at.is_empty());
                let missing: Vec<_> = lacks.map(|(name, _)| name).collect();
                if missing.is_empty() {
                    found.push((table, Self::new(row, &matches)?));
                    break;
                }
                let headings: Vec<_> = row.filled().map(str::to_owned).collect();
                if (missing.len(), closest.1.len()) < (closest.0.len(), headings.len()) {
                    closest = (missing, headings);
                }
            }
        }
        match closest {
            _ if !found.is_empty() => Ok(found),
            (_, headings) if headings.is_empty() => Err(SheetErrors::Empty),
            (missing, headings) => Err(SheetErrors::NoHeader { missing, headings }),
        }
    }

    fn new(row: Row, matches: &[Vec<usize>; 3]) -> Result<Self, SheetErrors> {
        let positions = matches.each_ref().map(|at| at[0]);
        for (index, column) in COLUMNS.into_iter().enumerate() {
            if matches[index].len() > 1 {
                return Err(SheetErrors::RepeatedColumn { line: row.line, column });
            }
            if positions[..index].contains(&positions[index]) {
                return Err(SheetErrors::SharedColumn(column));
            }
        }
        Ok(Self { row, positions })
    }

    /// Whether `row` is the header again, as at the top of each page of a report.
    pub(super) fn is_repeated_by(&self, row: &Row) -> bool {
        self.positions.iter().all(|&at| row.value(at).eq_ignore_ascii_case(self.row.value(at)))
    }
}

/// The cells of `row` that could name one of [`COLUMNS`]. Only the user can choose among them.
fn candidates(row: &Row, column: usize, layout: &Layout) -> Vec<usize> {
    let cells = |is_match: &dyn Fn(&str) -> bool| -> Vec<usize> {
        (0..row.cells.len()).filter(|&at| is_match(row.value(at))).collect()
    };
    let chosen = layout.columns[column].as_deref();
    let name = chosen.unwrap_or(COLUMNS[column]).trim().to_lowercase();
    let exact = cells(&|heading| heading.to_lowercase() == name);
    if chosen.is_some() && !exact.is_empty() {
        return exact;
    }
    let (name, also) = (plain(&name), if chosen.is_some() { &[] } else { ALSO[column] });
    cells(&|heading| {
        let heading = plain(heading);
        !heading.is_empty() && (heading == name || also.contains(&&*heading))
    })
}

/// A heading without capitals, spaces or punctuation. "Shares %" stays apart from "Shares".
fn plain(heading: &str) -> String {
    let kept = heading.chars().filter(|&c| c.is_alphanumeric() || c == '%');
    kept.flat_map(char::to_lowercase).collect()
}
