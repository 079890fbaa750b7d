//! Where an event stream resumes.

use std::fmt;
use std::str::FromStr;

use marrowgate_types::{Height, Timestamp};

use crate::BlockSummary;

/// The id of a `final` event. It names the block, so that a node on another history can refuse it.
///
/// A bare height parses too, as release 0.5.0 gave it out. That names no block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EventId {
    /// The block's height.
    pub height: Height,
    /// The start of its hash, and its time.
    block: Option<(u64, Timestamp)>,
}

impl EventId {
    /// Whether it says more than a height.
    pub fn names_block(self) -> bool {
        self.block.is_some()
    }

    /// Whether a chain with the final block `other` cannot hold this one. Time never falls along a
    /// chain, so a lower block with a later time shows that before the chain has this height again.
    pub fn conflicts_with(self, other: BlockSummary) -> bool {
        self.block.is_some_and(|(_, time)| match other.height == self.height {
            true => Self::from(other) != self,
            false => other.height < self.height && other.time > time,
        })
    }
}

impl From<Height> for EventId {
    fn from(height: Height) -> Self {
        Self { height, block: None }
    }
}

impl From<BlockSummary> for EventId {
    fn from(block: BlockSummary) -> Self {
        let hash = u64::from_be_bytes(block.hash.0.as_chunks().0[0]);
        Self { height: block.height, block: Some((hash, block.time)) }
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.height)?;
        self.block.map_or(Ok(()), |(hash, time)| write!(f, ".{hash:016x}.{}", time.0))
    }
}

/// Some text is not an [`EventId`].
#[derive(Debug, thiserror::Error)]
#[error("that is not the id of an event: give the last `id` of the stream exactly as it came")]
pub struct BadEventId;

impl FromStr for EventId {
    type Err = BadEventId;

    fn from_str(text: &str) -> Result<Self, BadEventId> {
        let number = |digits, radix| u64::from_str_radix(digits, radix).map_err(|_| BadEventId);
        let (height, block) = match text.splitn(3, '.').collect::<Vec<_>>()[..] {
            [height] => (height, None),
            [height, hash, time] => {
                (height, Some((number(hash, 16)?, Timestamp(number(time, 10)?))))
            }
            _ => return Err(BadEventId),
        };
        Ok(Self { height: Height(number(height, 10)?), block })
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{BlockHash, Hash};

    use super::*;

    fn block(height: u64, hash: u8, time: u64) -> BlockSummary {
        let (height, hash, time) = (Height(height), BlockHash([hash; 32]), Timestamp(time));
        BlockSummary { height, hash, state_root: Hash::ZERO, time }
    }

    #[test]
    fn an_id_survives_as_text_and_nothing_else_is_taken_for_one() {
        assert_eq!(EventId::from(block(7, 1, 900)).to_string(), "7.0101010101010101.900");
        for id in [EventId::from(block(u64::MAX, 255, u64::MAX)), Height(7).into()] {
            assert_eq!(id.to_string().parse::<EventId>().unwrap(), id);
        }
        for text in ["", ".", "7.", "7.01", "7.01.", "7.zz.9", "7.01.9.9", "-1", "7 "] {
            assert!(text.parse::<EventId>().is_err(), "{text}");
        }
    }

    #[test]
    fn only_a_block_of_another_history_conflicts() {
        let id = EventId::from(block(7, 1, 900));
        for same_history in [block(7, 1, 900), block(6, 2, 800), block(6, 2, 900), block(8, 2, 950)]
        {
            assert!(!id.conflicts_with(same_history), "{same_history:?}");
        }
        for other in [block(7, 2, 900), block(3, 2, 901)] {
            assert!(id.conflicts_with(other), "{other:?}");
            assert!(!EventId::from(Height(7)).conflicts_with(other));
        }
    }
}
