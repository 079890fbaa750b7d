//! Finds the row that names the columns.

use super::{Row, TableError, quoted};

/// A column to look for.
pub(crate) struct Column<'a> {
    /// Its usual heading, which also names it in messages and options.
    pub(crate) name: &'static str,
    /// Other headings that can only mean it, as [`plain`] writes them.
    pub(crate) also: &'static [&'static str],
    /// The heading that the user has named instead of all those. An empty one leaves an optional column unread.
    pub(crate) chosen: Option<&'a str>,
    /// Whether a table may lack it.
    pub(crate) is_optional: bool,
}

impl Column<'_> {
    /// Whether a cell of `row` could name it.
    pub(crate) fn is_named_in(&self, row: &Row) -> bool {
        !candidates(row, self).is_empty()
    }
}

/// The position of a column that the table lacks. Every cell there is empty.
pub(crate) const ABSENT: usize = usize::MAX / 2;

#[derive(Debug, Clone)]
pub(crate) struct Header<const N: usize> {
    pub(crate) row: Row,
    /// Where each column is.
    pub(crate) positions: [usize; N],
}

impl<const N: usize> Header<N> {
    /// The header of each table that has one, given the first rows of each. At least one has.
    ///
    /// A row that lacks an optional column counts only if no row has them all.
    fn find_all<T: Clone>(
        tables: &[(T, Vec<Row>)],
        columns: &[Column<'_>; N],
    ) -> Result<Vec<(T, Self)>, TableError> {
        match Self::find_with(tables, columns, false) {
            Err(TableError::NoHeader { .. }) => Self::find_with(tables, columns, true),
            found => found,
        }
    }

    /// The delimiter and the header of a CSV file, given its first rows as each delimiter cuts them.
    ///
    /// A heading's signs do not count, so the wrong one finds a lone heading in `#;Name`.
    pub(super) fn find_in_text(
        readings: &[(u8, Vec<Row>)],
        columns: &[Column<'_>; N],
    ) -> Result<(u8, Self), TableError> {
        let mut found = Self::find_all(readings, columns)?;
        let cut = found.iter().position(|(_, header)| header.row.cells.len() > 1);
        Ok(found.swap_remove(cut.unwrap_or(0)))
    }

    /// As [`Self::find_all`], for worksheets, of which one with fewer optional columns is as likely to be meant.
    pub(super) fn find_in_each<T: Clone>(
        worksheets: &[(T, Vec<Row>)],
        columns: &[Column<'_>; N],
    ) -> Result<Vec<(T, Self)>, TableError> {
        let mut found = Vec::new();
        for worksheet in worksheets.chunks(1) {
            match Self::find_all(worksheet, columns) {
                Err(TableError::NoHeader { .. } | TableError::Empty) => {}
                header => found.extend(header?),
            }
        }
        // This fails with the closest row of any.
        if found.is_empty() { Self::find_all(worksheets, columns) } else { Ok(found) }
    }

    fn find_with<T: Clone>(
        tables: &[(T, Vec<Row>)],
        columns: &[Column<'_>; N],
        may_lack: bool,
    ) -> Result<Vec<(T, Self)>, TableError> {
        let names = columns.each_ref().map(|column| column.name);
        let (mut found, mut closest) = (Vec::new(), (names.to_vec(), Vec::new()));
        for (table, rows) in tables {
            for (at, row) in rows.iter().enumerate() {
                // A title such as "Candidates" names the only column too, but so does the row below it.
                let is_title = matches!(&columns[..], [only] if row.filled().count() == 1
                    && rows.get(at + 1).is_some_and(|next| only.is_named_in(next)));
                if is_title {
                    continue;
                }
                let matches = columns.each_ref().map(|column| {
                    if column.is_optional && column.chosen == Some("") {
                        return vec![ABSENT];
                    }
                    let found = candidates(row, column);
                    let is_absent = may_lack && column.is_optional && column.chosen.is_none();
                    if found.is_empty() && is_absent { vec![ABSENT] } else { found }
                });
                let lacks = names.into_iter().zip(&matches).filter(|(_, at)| at.is_empty());
                let missing: Vec<_> = lacks.map(|(name, _)| name).collect();
                if missing.is_empty() {
                    found.push((table.clone(), Self::new(row.clone(), names, &matches)?));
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
            (_, headings) if headings.is_empty() => Err(TableError::Empty),
            (missing, headings) => {
                Err(TableError::NoHeader { wanted: names.to_vec(), missing, headings })
            }
        }
    }

    fn new(
        row: Row,
        names: [&'static str; N],
        matches: &[Vec<usize>; N],
    ) -> Result<Self, TableError> {
        let positions = matches.each_ref().map(|at| at[0]);
        for (index, column) in names.into_iter().enumerate() {
            if matches[index].len() > 1 {
                return Err(TableError::RepeatedColumn { line: row.line, column });
            }
            if positions[index] != ABSENT && positions[..index].contains(&positions[index]) {
                return Err(TableError::SharedColumn(column));
            }
        }
        Ok(Self { row, positions })
    }

    /// The columns that a user means by this heading.
    pub(crate) fn named(&self, heading: &str) -> Vec<usize> {
        let column = Column { name: "", also: &[], chosen: Some(heading), is_optional: true };
        candidates(&self.row, &column)
    }

    /// Whether `row` is the header again, as at the top of each page of a report.
    pub(crate) fn is_repeated_by(&self, row: &Row) -> bool {
        self.positions.iter().all(|&at| row.value(at).eq_ignore_ascii_case(self.row.value(at)))
    }
}

/// The cells of `row` that could name the column. Only the user can choose among them.
fn candidates(row: &Row, column: &Column<'_>) -> Vec<usize> {
    let cells = |is_match: &dyn Fn(&str) -> bool| -> Vec<usize> {
        (0..row.cells.len()).filter(|&at| is_match(row.value(at))).collect()
    };
    let chosen = column.chosen;
    let name = chosen.unwrap_or(column.name).trim().to_lowercase();
    // Messages show a line break in a heading as `\n`, and users copy that.
    let as_shown = format!("\"{name}\"");
    let exact = cells(&|it| it.to_lowercase() == name || quoted(it).to_lowercase() == as_shown);
    if chosen.is_some() && !exact.is_empty() {
        return exact;
    }
    let (name, also) = (plain(&name), if chosen.is_some() { &[] } else { column.also });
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
