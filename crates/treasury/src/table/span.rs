//! Rows that the user names by their lines.

use std::fmt;
use std::str::FromStr;

/// One line of a file, such as `7`, or several, such as `9-11`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LineSpan {
    first: usize,
    last: usize,
}

impl LineSpan {
    pub(super) fn contains(self, line: usize) -> bool {
        (self.first..=self.last).contains(&line)
    }
}

impl FromStr for LineSpan {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.trim().parse(), last.trim().parse()) {
            (Ok(first @ 1..), Ok(last)) if first <= last => Ok(Self { first, last }),
            _ => Err("give the numbers of lines, which begin with 1, such as 7,9-11"),
        }
    }
}

impl fmt::Display for LineSpan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last } = self;
        if first == last { write!(f, "{first}") } else { write!(f, "{first}-{last}") }
    }
}
