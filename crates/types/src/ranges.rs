//! A set of numbers that is kept as ranges, such as the heights of the blocks that a node holds.

use std::fmt;
use std::io::{self, Read};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A set of numbers below `u64::MAX`.
///
/// It is encoded as the first and last number of each range, in ascending order. No two ranges touch.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, u64)>")]
pub struct Ranges(Vec<(u64, u64)>);

impl Ranges {
    /// The ranges, the lowest first.
    pub fn ranges(
        &self,
    ) -> impl DoubleEndedIterator<Item = RangeInclusive<u64>> + ExactSizeIterator {
        self.0.iter().map(|&(first, last)| first..=last)
    }

    /// Every number, the lowest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.ranges().flatten()
    }

    /// How many numbers it has.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|(first, last)| last - first + 1).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Its lowest number.
    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|range| range.0)
    }

    /// Its highest number.
    pub fn last(&self) -> Option<u64> {
        self.0.last().map(|range| range.1)
    }

    /// Whether it has `number`.
    pub fn contains(&self, number: u64) -> bool {
        self.covers(number..=number)
    }

    /// Whether it has every number of `range`.
    pub fn covers(&self, range: RangeInclusive<u64>) -> bool {
        let at = self.0.partition_point(|it| it.1 < *range.end());
        range.is_empty() || self.0.get(at).is_some_and(|it| it.0 <= *range.start())
    }

    /// Whether it has any number of `range`.
    pub fn overlaps(&self, range: RangeInclusive<u64>) -> bool {
        let at = self.0.partition_point(|it| it.1 < *range.start());
        !range.is_empty() && self.0.get(at).is_some_and(|it| it.0 <= *range.end())
    }

    /// Adds the numbers of `range`.
    pub fn insert(&mut self, range: RangeInclusive<u64>) {
        let (first, last) = (*range.start(), (u64::MAX - 1).min(*range.end()));
        if first <= last {
            let from = self.0.partition_point(|it| it.1 + 1 < first);
            let to = self.0.partition_point(|it| it.0 <= last + 1);
            let touched = self.0[from..to].iter();
            let joined = touched.fold((first, last), |all, it| (all.0.min(it.0), all.1.max(it.1)));
            self.0.splice(from..to, [joined]);
        }
    }

    /// Takes out the numbers of `range`.
    pub fn remove(&mut self, range: RangeInclusive<u64>) {
        if self.overlaps(range.clone()) {
            let (first, last) = range.into_inner();
            let from = self.0.partition_point(|it| it.1 < first);
            let to = self.0.partition_point(|it| it.0 <= last);
            let (lowest, highest) = (self.0[from].0, self.0[to - 1].1);
            let below = (lowest < first).then(|| (lowest, first - 1));
            let above = (highest > last).then(|| (last + 1, highest));
            self.0.splice(from..to, below.into_iter().chain(above));
        }
    }

    /// Adds `number` or takes it out.
    pub fn set(&mut self, number: u64, is_in: bool) {
        if is_in { self.insert(number..=number) } else { self.remove(number..=number) }
    }

    /// The numbers that are here or in `other`.
    pub fn with(mut self, other: &Self) -> Self {
        self.extend(other.ranges());
        self
    }

    /// The numbers that are here and not in `other`.
    pub fn without(mut self, other: &Self) -> Self {
        other.ranges().for_each(|range| self.remove(range));
        self
    }

    /// The numbers that are both here and in `other`.
    pub fn within(self, other: &Self) -> Self {
        let outside = self.clone().without(other);
        self.without(&outside)
    }

    /// The numbers that at least `least` of `sets` have. `least` is 1 or more.
    pub fn common_to<'a>(least: usize, sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let ranges = sets.into_iter().flat_map(|set| &set.0);
        let mut edges: Vec<_> = ranges.flat_map(|it| [(it.0, true), (it.1 + 1, false)]).collect();
        edges.sort_unstable();
        let (mut common, mut depth, mut since) = (Self::default(), 0, 0);
        for (at, is_start) in edges {
            if depth >= least && at > since {
                common.insert(since..=at - 1);
            }
            (depth, since) = (if is_start { depth + 1 } else { depth - 1 }, at);
        }
        common
    }

    /// The same set with its narrowest gaps filled, so that it has `most` ranges or fewer.
    pub fn coarsened(mut self, most: usize) -> Self {
        let mut gaps: Vec<_> = self.0.windows(2).map(|it| it[0].1..=it[1].0).collect();
        gaps.sort_by_key(|gap| gap.end() - gap.start());
        gaps.truncate(self.0.len().saturating_sub(most));
        self.extend(gaps);
        self
    }
}

impl From<RangeInclusive<u64>> for Ranges {
    fn from(range: RangeInclusive<u64>) -> Self {
        Self::from_iter([range])
    }
}

impl Extend<RangeInclusive<u64>> for Ranges {
    fn extend<I: IntoIterator<Item = RangeInclusive<u64>>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|range| self.insert(range));
    }
}

impl FromIterator<RangeInclusive<u64>> for Ranges {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<u64>>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

impl TryFrom<Vec<(u64, u64)>> for Ranges {
    type Error = &'static str;

    fn try_from(ranges: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let are_sound = ranges.iter().all(|&(first, last)| first <= last && last < u64::MAX)
            && ranges.windows(2).all(|pair| pair[0].1 + 1 < pair[1].0);
        are_sound.then_some(Self(ranges)).ok_or("ranges must ascend, with a gap between any two")
    }
}

impl BorshDeserialize for Ranges {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Vec::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

/// As in "1 to 64, 70, 129 to 192".
impl fmt::Display for Ranges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = |&(first, last): &(u64, u64)| match first == last {
            true => first.to_string(),
            false => format!("{first} to {last}"),
        };
        f.write_str(&self.0.iter().map(words).collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::encode;

    /// The same set in both forms.
    fn sets() -> impl Strategy<Value = (Ranges, BTreeSet<u64>)> {
        prop::collection::vec((0..40_u64, 0..44_u64, 0..3), 0..12).prop_map(|edits| {
            let (mut ranges, mut set) = (Ranges::default(), BTreeSet::new());
            for (first, last, choice) in edits {
                let range = first..=last.min(first + 5);
                if choice == 0 {
                    set.retain(|it| !range.contains(it));
                    ranges.remove(range);
                } else {
                    set.extend(range.clone());
                    ranges.insert(range);
                }
            }
            (ranges, set)
        })
    }

    proptest! {
        #[test]
        fn ranges_answer_as_a_plain_set_does(
            (a, set_a) in sets(), (b, set_b) in sets(), (c, set_c) in sets(),
            first in 0..48_u64, last in 0..48_u64,
        ) {
            prop_assert!(a.iter().eq(set_a.iter().copied()));
            prop_assert_eq!(a.count(), set_a.len() as u64);
            prop_assert_eq!(&borsh::from_slice::<Ranges>(&encode(&a)).unwrap(), &a);
            prop_assert_eq!(a.covers(first..=last), (first..=last).all(|it| set_a.contains(&it)));
            prop_assert_eq!(a.overlaps(first..=last), (first..=last).any(|it| set_a.contains(&it)));
            prop_assert!(a.clone().with(&b).iter().eq(&set_a | &set_b));
            prop_assert!(a.clone().without(&b).iter().eq(&set_a - &set_b));
            prop_assert!(a.clone().within(&b).iter().eq(&set_a & &set_b));
            let holders = |it: &u64| [&set_a, &set_b, &set_c].iter().filter(|set| set.contains(it)).count();
            prop_assert!(Ranges::common_to(2, [&a, &b, &c]).iter().eq((0..48).filter(|it| holders(it) >= 2)));
            let coarse = a.clone().coarsened(2);
            prop_assert!(coarse.ranges().len() <= 2 && a.without(&coarse).is_empty());
        }
    }

    #[test]
    fn ranges_that_are_out_of_order_or_unbounded_are_refused() {
        for bad in [vec![(2, 1)], vec![(1, 2), (3, 4)], vec![(5, 6), (1, 2)], vec![(0, u64::MAX)]] {
            assert!(borsh::from_slice::<Ranges>(&encode::<Vec<(u64, u64)>>(&bad)).is_err());
        }
    }
}
