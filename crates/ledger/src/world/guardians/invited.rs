//! When each account was last invited, and until when, found without reading every batch.
//!
//! The four bytes of a number are its path in a tree whose nodes have 256 *slots*. A range is noted in
//! the fewest slots that hold exactly its numbers. So noting one writes at most seven rows, and all that
//! concerns an account lies in the four on its path.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Height, Timestamp};

use super::{Decision, Guardians, Key, Subject, key};
use crate::Result;

/// A slot of the root holds `2^24` numbers, and one of each level below `2^8` times fewer.
const ROOT_BITS: u32 = 24;

/// When a batch was first proposed.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proposed {
    pub(crate) height: Height,
    /// When that motion was signed, or from rules 6 on [its rank](Self::ranked).
    pub(crate) signed: Timestamp,
}

impl Proposed {
    /// That of a motion which found its subject at `version`. It comes after every date of earlier rules.
    pub(crate) fn ranked(height: Height, version: u32) -> Self {
        Self { height, signed: Timestamp(u64::MAX - u64::from(u32::MAX - version)) }
    }
}

/// Orders batches by when they were [proposed](Proposed::signed), and then by their keys. Those of rules 4 have none.
pub(crate) type Rank = Option<(Timestamp, Address)>;

/// The latest dates of the batches that cover an account, void ones included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Invited {
    /// The links of every batch of a lower rank are void.
    pub(crate) rank: Rank,
    pub(crate) expires: Timestamp,
}

impl Invited {
    fn and(self, other: Option<Self>) -> Self {
        let other = other.unwrap_or(self);
        Self { rank: self.rank.max(other.rank), expires: self.expires.max(other.expires) }
    }
}

/// A node's slots, as runs of equal ones. Each is given by its first slot.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slots(Vec<(u8, Option<Invited>)>);

impl Slots {
    fn get(&self, slot: u8) -> Option<Invited> {
        self.0[..self.0.partition_point(|run| run.0 <= slot)].last()?.1
    }

    fn note(&mut self, first: u8, last: u8, invited: Invited) {
        for edge in [Some(first), last.checked_add(1)].into_iter().flatten() {
            if let Err(at) = self.0.binary_search_by_key(&edge, |run| run.0) {
                self.0.insert(at, (edge, self.get(edge)));
            }
        }
        for run in self.0.iter_mut().filter(|run| (first..=last).contains(&run.0)) {
            run.1 = Some(invited.and(run.1));
        }
        self.0.dedup_by_key(|run| run.1);
    }
}

/// The key of the node on the path of `number` whose slots each hold `2^bits` numbers.
fn node(member: Address, bits: u32, number: u64) -> Key {
    let mut name = [0; 32];
    name[0] = bits as u8;
    name[1..5].copy_from_slice(&((number >> bits >> 8) as u32).to_be_bytes());
    key(member, Subject::Invited, name)
}

impl Guardians {
    /// Notes the ranges of a batch that the board has approved.
    pub(crate) fn note_invited(
        &mut self,
        member: Address,
        ranges: &[(u32, u32)],
        invited: Invited,
    ) -> Result<()> {
        ranges.iter().try_for_each(|&(first, last)| {
            self.note_range(member, ROOT_BITS, (first.into(), u64::from(last) + 1), invited)
        })
    }

    /// Notes the numbers from `start` to just before `end`, which lie within one node.
    fn note_range(
        &mut self,
        member: Address,
        bits: u32,
        (start, end): (u64, u64),
        invited: Invited,
    ) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        let whole_start = start.next_multiple_of(1 << bits).min(end);
        let whole_end = (end >> bits << bits).max(whole_start);
        if whole_start < whole_end
            && let Decision::Invited(slots) = (self.0.slot(node(member, bits, start))?)
                .get_or_insert_with(|| Decision::Invited(Slots::default()))
        {
            slots.note((whole_start >> bits) as u8, ((whole_end - 1) >> bits) as u8, invited);
        }
        let mut ends = [(start, whole_start), (whole_end, end)].into_iter();
        ends.try_for_each(|rest| self.note_range(member, bits.saturating_sub(8), rest, invited))
    }

    pub(crate) fn invited(&mut self, account: Address) -> Result<Option<Invited>> {
        let Some((_, number)) = account.as_member() else { return Ok(None) };
        let mut latest = None;
        for bits in (0..=ROOT_BITS).step_by(8) {
            if let Some(Decision::Invited(slots)) =
                self.0.get(node(account, bits, number.into()))?
                && let Some(invited) = slots.get((number >> bits) as u8)
            {
                latest = Some(invited.and(latest));
            }
        }
        Ok(latest)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_state::Store;
    use proptest::prelude::*;

    use super::*;

    /// Numbers at and beside the edges of nodes.
    fn numbers() -> impl Strategy<Value = u32> {
        let byte = || prop::sample::select(vec![0u8, 1, 7, 254, 255]);
        [byte(), byte(), byte(), byte()].prop_map(u32::from_be_bytes)
    }

    proptest! {
        #[test]
        fn an_account_has_the_latest_dates_of_exactly_the_ranges_that_hold_it(
            batches in prop::collection::vec((numbers(), numbers(), 0..9u64, 0..9u64), 1..20),
        ) {
            let mut guardians = Guardians::new(Store::in_memory().tree());
            let sponsor = Address::of_member(Address([1; 32]), 0);
            for &(first, last, since, expires) in &batches {
                let invited = Invited { rank: Some((Timestamp(since), sponsor)), expires: Timestamp(expires) };
                guardians.note_invited(sponsor, &[(first, last)], invited).unwrap();
                prop_assert!(guardians.cached_rows() <= 7);
                guardians.commit().unwrap();
            }
            let edges = batches.iter().flat_map(|it| [it.0, it.1]);
            for number in edges.flat_map(|it| [it.wrapping_sub(1), it, it.wrapping_add(1)]) {
                let covering = || batches.iter().filter(|it| (it.0..=it.1).contains(&number));
                let expected = covering().map(|it| it.2).max().zip(covering().map(|it| it.3).max());
                let found = guardians.invited(sponsor.with_number(number)).unwrap();
                prop_assert_eq!(found.map(|it| (it.rank.unwrap().0.0, it.expires.0)), expected);
            }
        }
    }
}
