//! The credits that a call has made and not yet staged.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount};

/// Credits to accounts in no order are merged once they outnumber the others by this many.
const LEAST_UNMERGED: usize = 1024;

/// A payout goes through its members in order, so a credit is mostly just added at the end. It must
/// be [merged](Self::merged) before it is encoded, and then encodes as a map would.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Credits {
    list: Vec<(Address, Amount)>,
    /// How many at the end may be out of order.
    #[borsh(skip)]
    unmerged: usize,
}

impl Credits {
    pub(crate) fn add(&mut self, to: Address, amount: Amount) {
        if self.unmerged > 0 || self.list.last().is_some_and(|&(last, _)| last >= to) {
            self.unmerged += 1;
        }
        self.list.push((to, amount));
        if 2 * self.unmerged > self.list.len() + LEAST_UNMERGED {
            self.merged();
        }
    }

    /// How many it holds, which may be several for one account until it is merged.
    pub(crate) fn len(&self) -> usize {
        self.list.len()
    }

    /// Each account's sum, in the order of their addresses.
    pub(crate) fn merged(&mut self) -> &[(Address, Amount)] {
        if std::mem::take(&mut self.unmerged) > 0 {
            self.list.sort_by_key(|&(to, _)| to);
            self.list.dedup_by(|(to, amount), (earlier, sum)| {
                (to == earlier).then(|| *sum += *amount).is_some()
            });
        }
        &self.list
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use marrowgate_types::encode;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn they_encode_as_a_map_of_sums_and_take_bounded_room(runs: Vec<(u8, u8, u32)>) {
            let (mut credits, mut map) = (Credits::default(), BTreeMap::<_, Amount>::new());
            for (first, count, amount) in runs {
                for to in (0..count).map(|step| Address([first.wrapping_add(step); 32])) {
                    credits.add(to, Amount(amount.into()));
                    *map.entry(to).or_default() += Amount(amount.into());
                }
                prop_assert!(credits.list.len() <= 2 * map.len() + LEAST_UNMERGED);
            }
            credits.merged();
            prop_assert_eq!(encode(&credits), encode(&map));
        }
    }
}
