//! What an index lacks because some blocks could not be run.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Height, Ranges};

use super::entries::Statements;
use crate::IndexError;
use crate::index::Location;

/// An index with any flaw is made again once the archive has every block.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Flaws {
    /// Its old rows are an earlier release's, and lack the memos of callees.
    pub(super) is_converted: bool,
    /// The heights whose entries are unknown. No listing passes over them.
    pub(super) entries: Ranges,
    /// The same for events.
    pub(super) events: Ranges,
}

pub(super) fn start_of(height: u64) -> u64 {
    Location { height: Height(height), ordinal: 0 }.pack()
}

/// Some consecutive unknown blocks, as the packed places from their first to just after their last.
pub(super) type Hole = Range<u64>;

/// The holes among `unknown` heights that overlap the packed `places`.
pub(super) fn holes(unknown: &Ranges, places: Range<u64>) -> impl DoubleEndedIterator<Item = Hole> {
    let all = unknown.ranges().map(|it| start_of(*it.start())..start_of(it.end() + 1));
    all.filter(move |hole| hole.start.max(places.start) < hole.end.min(places.end))
}

impl Statements {
    /// The refusal of a listing that has come up to `hole`.
    pub(super) fn unlisted(&self, hole: &Hole) -> IndexError {
        let [first, last] = [hole.start, hole.end - 1].map(|it| Location::unpack(it).height);
        match self.stamp_from(last) {
            Ok(stamp) => IndexError::Unlisted { first, last, until: stamp.time },
            Err(error) => error,
        }
    }
}
