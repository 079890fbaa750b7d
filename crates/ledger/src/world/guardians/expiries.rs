//! When each account's last invitation expires, found without reading every batch.
//!
//! Numbers fall into aligned *spans* of each power of two. A batch's range is filed under the
//! smallest span that holds it. So filing it writes one row, and an account's ranges are in 33.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Timestamp};

use super::{Batch, Decision, Guardians, Key, Subject, key};
use crate::Result;

/// With more in one span, the two that expire first become one. That can only delay a take-back.
const MAX_RANGES: usize = 16;
/// A batch with more ranges is filed with its narrowest gaps closed. That too can only delay one.
const MAX_ROWS_OF_A_BATCH: usize = 4;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct InvitedRange {
    first: u32,
    last: u32,
    expires: Timestamp,
}

impl InvitedRange {
    fn includes(&self, other: &Self) -> bool {
        self.first <= other.first && other.last <= self.last && other.expires <= self.expires
    }
}

/// The key of the span of `2^bits` numbers that holds `number`.
fn span(member: Address, bits: u32, number: u32) -> Key {
    let mut name = [0; 32];
    name[0] = bits as u8;
    name[1..5].copy_from_slice(&number.unbounded_shr(bits).to_be_bytes());
    key(member, Subject::Span, name)
}

/// A few ranges that hold all of these, and leave out their widest gaps.
fn outline(ranges: &[(u32, u32)]) -> Vec<(u32, u32)> {
    let mut ranges = Vec::from_iter(ranges.iter().copied().filter(|(first, last)| first <= last));
    ranges.sort_unstable();
    let Some(&(start, mut end)) = ranges.first() else { return ranges };
    let mut gaps = Vec::new();
    for (first, last) in ranges {
        gaps.extend((first.saturating_sub(end) > 1).then_some((end, first)));
        end = end.max(last);
    }
    gaps.sort_by_key(|(before, after)| std::cmp::Reverse(after - before));
    gaps.truncate(MAX_ROWS_OF_A_BATCH - 1);
    gaps.sort_unstable();
    let firsts = std::iter::once(start).chain(gaps.iter().map(|gap| gap.1));
    firsts.zip(gaps.iter().map(|gap| gap.0).chain([end])).collect()
}

impl Guardians {
    /// Files the ranges of a batch that the board has approved.
    pub(crate) fn file_ranges(
        &mut self,
        member: Address,
        batch: &Batch,
        now: Timestamp,
    ) -> Result<()> {
        for (first, last) in outline(&batch.members) {
            let new = InvitedRange { first, last, expires: batch.expires };
            let key = span(member, u32::BITS - (first ^ last).leading_zeros(), first);
            let mut ranges = self.ranges(key)?.to_vec();
            if ranges.iter().any(|it| it.includes(&new)) {
                continue;
            }
            ranges.retain(|it| now <= it.expires && !new.includes(it));
            ranges.insert(ranges.partition_point(|it| it.expires <= new.expires), new);
            if ranges.len() > MAX_RANGES {
                let (gone, next) = (ranges.remove(0), &mut ranges[0]);
                (next.first, next.last) = (next.first.min(gone.first), next.last.max(gone.last));
            }
            self.0.set(key, Some(Decision::Ranges(ranges)));
        }
        Ok(())
    }

    /// Whether a batch that has not expired covers the account, though it may be void.
    pub(crate) fn is_invited(&mut self, account: Address, now: Timestamp) -> Result<bool> {
        let Some((_, number)) = account.as_member() else { return Ok(false) };
        let sought = InvitedRange { first: number, last: number, expires: now };
        for bits in 0..=u32::BITS {
            if self.ranges(span(account, bits, number))?.iter().any(|it| it.includes(&sought)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn ranges(&mut self, span: Key) -> Result<&[InvitedRange]> {
        Ok(match self.0.get(span)? {
            Some(Decision::Ranges(ranges)) => ranges,
            _ => &[],
        })
    }
}
