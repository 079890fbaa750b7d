//! Which share of a run one load machine does.
//!
//! Part 1 does the long work, the faults and the closing checks. Part 2 may make the list.
//! The others share the senders and the
//! reads, among one population. A run that is not split is part 1 of 1, and does it all.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One of a run's load machines.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub(super) number: u32,
    pub(super) of: u32,
}

/// Every `of`-th piece of some work, from the one at `place` on.
#[derive(Debug, Clone, Copy)]
pub(super) struct Share {
    place: u32,
    of: u32,
}

impl Default for Part {
    fn default() -> Self {
        Self { number: 1, of: 1 }
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
        numbers
            .filter(|(number, of)| (2..=1_000).contains(of) && (1..=*of).contains(number))
            .map(|(number, of)| Self { number, of })
            .ok_or("write 2/4 for the second of four, with from 2 to 1,000 parts")
    }
}

impl Part {
    pub(super) fn is_first(self) -> bool {
        self.number == 1
    }

    pub(super) fn is_whole(self) -> bool {
        self.of == 1
    }

    /// The numbers of the parts after the first.
    pub(super) fn others(self) -> impl Iterator<Item = u32> {
        2..=self.of
    }

    /// Its share of each sender's nonces.
    pub(super) fn nonces(self) -> Share {
        Share { place: self.number - 1, of: self.of }
    }

    /// Its share of the ordinary traffic, if the first `working_parts` do the long work and the last
    /// `reading_parts` only read.
    pub(super) fn sending(self, working_parts: u32, reading_parts: u32) -> Option<Share> {
        self.among(working_parts + 1, self.of.saturating_sub(reading_parts))
    }

    /// Its share of the reads.
    pub(super) fn reading(self, working_parts: u32, reading_parts: u32) -> Option<Share> {
        let first = if reading_parts == 0 {
            working_parts + 1
        } else {
            (self.of + 1).saturating_sub(reading_parts)
        };
        self.among(first, self.of)
    }

    fn among(self, first: u32, last: u32) -> Option<Share> {
        let (first, last) = if self.is_whole() { (1, 1) } else { (first, last) };
        let share = || Share { place: self.number - first, of: last + 1 - first };
        (first..=last).contains(&self.number).then(share)
    }
}

impl Share {
    /// How many of `count` pieces are its own.
    pub(super) fn count(self, count: u32) -> u32 {
        count.saturating_sub(self.place).div_ceil(self.of)
    }

    /// The number among all pieces of its own `n`-th.
    pub(super) fn nth(self, n: u64) -> u64 {
        n * u64::from(self.of) + u64::from(self.place)
    }

    pub(super) fn has(self, number: u32) -> bool {
        number % self.of == self.place
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_do_each_piece_of_work_once() {
        for (of, working, reading_parts) in
            [(1, 1, 0), (1, 1, 2), (2, 1, 0), (6, 1, 0), (6, 1, 2), (3, 1, 1), (3, 2, 0), (8, 2, 2)]
        {
            for work in [Part::sending, Part::reading] {
                let shares =
                    (1..=of).filter_map(|number| work(Part { number, of }, working, reading_parts));
                let pieces = |it: Share| (0..it.count(103)).map(move |n| it.nth(n.into()));
                let mut done: Vec<_> = shares.flat_map(pieces).collect();
                done.sort_unstable();
                assert_eq!(done, Vec::from_iter(0..103), "{of} parts, {reading_parts} reading");
            }
        }
    }
}
