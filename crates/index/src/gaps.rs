//! The final blocks that the index lacks: skipped by a state sync, damaged, or dropped as too old.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Height;

/// The first and last height of each gap. No two touch.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Gaps(BTreeMap<u64, u64>);

impl Gaps {
    pub(super) fn insert(&mut self, heights: RangeInclusive<u64>) {
        if heights.is_empty() {
            return;
        }
        let (mut first, mut last) = heights.into_inner();
        while let Some((&from, &to)) = self.0.range(..=last + 1).next_back()
            && to + 1 >= first
        {
            self.0.remove(&from);
            (first, last) = (first.min(from), last.max(to));
        }
        self.0.insert(first, last);
    }

    pub(super) fn remove(&mut self, Height(height): Height) {
        if let Some((&first, &last)) = self.0.range(..=height).next_back()
            && last >= height
        {
            self.0.remove(&first);
            self.insert(first..=height - 1);
            self.insert(height + 1..=last);
        }
    }

    pub(super) fn contains(&self, height: Height) -> bool {
        self.downward(height).next() == Some(height)
    }

    /// The missing heights, from `top` down.
    pub(super) fn downward(&self, top: Height) -> impl Iterator<Item = Height> {
        let gaps = self.0.range(..=top.0).rev();
        gaps.flat_map(move |(&first, &last)| (first..=last.min(top.0)).rev().map(Height))
    }

    /// The first height from which none is missing.
    pub(super) fn end(&self) -> Height {
        Height(self.0.values().next_back().map_or(1, |last| last + 1))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn gaps_hold_what_a_set_holds(edits in prop::collection::vec((1..40_u64, 0..6_u64), 0..60)) {
            let (mut gaps, mut set) = (Gaps::default(), BTreeSet::new());
            for (first, count) in edits {
                if count < 3 {
                    gaps.remove(Height(first));
                    set.remove(&first);
                } else {
                    gaps.insert(first..=first + count - 3);
                    set.extend(first..=first + count - 3);
                }
                prop_assert!(gaps.downward(Height(30)).map(|it| it.0).eq(set.range(..=30).rev().copied()));
                prop_assert_eq!(gaps.end().0, set.last().map_or(1, |last| last + 1));
            }
        }
    }
}
