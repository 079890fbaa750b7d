//! The chain's restarts, as far as they matter to a treasury: which of them have lost blocks.

use marrowgate_client::Client;
use marrowgate_types::{Address, Height, Timeline};

use crate::Error;

/// The numbers below this are for the accounts that are given out before any loss.
const FIRST_AFTER_LOSS: u32 = 1 << 26;

/// A restart on this chain's history.
#[derive(Debug, Clone, Copy)]
pub struct Restarted {
    /// The timeline that it began.
    pub timeline: Timeline,
    /// The height of its first block, if it has declared a loss.
    pub loss: Option<Height>,
}

/// All of them.
#[derive(Debug, Clone)]
pub struct Restarts {
    /// Oldest first.
    pub past: Vec<Restarted>,
    /// The timeline that the node is on. It is not among the past ones until it has a block.
    pub present: Timeline,
}

impl Restarts {
    /// Those of a chain that has never been restarted.
    pub const NONE: Self = Self { past: Vec::new(), present: Timeline::FIRST };

    /// Asks a node.
    pub async fn read(client: &Client) -> Result<Self, Error> {
        let present = client.status().await?.timeline;
        if present == Timeline::FIRST {
            return Ok(Self::NONE);
        }
        let past = client.chain().await?.changes.into_iter().filter_map(|it| {
            Some(Restarted {
                timeline: it.timeline?,
                loss: it.first_height.filter(|_| it.declares_loss),
            })
        });
        Ok(Self { past: past.collect(), present })
    }

    /// The height from which the chain may lack what happened on the timeline `then`, unless nothing of it is lost.
    pub(crate) fn loss_since(&self, then: Timeline) -> Option<Height> {
        let place = self.past.iter().position(|it| it.timeline == then);
        let later = &self.past[place.map_or(0, |it| it + 1)..];
        let is_ancestor = place.is_some() || then == Timeline::FIRST;
        let has_begun = self.past.last().is_some_and(|it| it.timeline == self.present);
        let unknown = (!is_ancestor || !has_begun).then_some(Height::ZERO);
        later.iter().find_map(|it| it.loss).or(unknown).filter(|_| then != self.present)
    }

    /// Whether `address` is an account that was given out since the last loss, and so after anything that is lost.
    pub(crate) fn is_given_since_last_loss(&self, address: Address) -> bool {
        let firsts = self.first_accounts();
        let ([_, .., first], Some((_, number))) = (&firsts[..], address.as_member()) else {
            return false;
        };
        (*first..end_of_stretch(&firsts, *first)).contains(&number)
    }

    /// The number from which each stretch of the history has given out accounts, oldest first.
    ///
    /// A loss begins a stretch at a number that follows from its timeline's hash. So a joiner does not get an account
    /// that a lost timeline has given to another, even if the chain has been restored from one backup twice.
    pub(crate) fn first_accounts(&self) -> Vec<u32> {
        let first_of = |it: &Restarted| {
            let drawn = u32::from_le_bytes(it.timeline.0.0.as_chunks().0[0]);
            FIRST_AFTER_LOSS + drawn % (u32::MAX - 2 * FIRST_AFTER_LOSS)
        };
        [1].into_iter()
            .chain(self.past.iter().filter(|it| it.loss.is_some()).map(first_of))
            .collect()
    }
}

/// Where the numbers end that follow on from `first`, which is one of the `firsts` of the stretches.
pub(crate) fn end_of_stretch(firsts: &[u32], first: u32) -> u32 {
    firsts.iter().copied().filter(|&it| it > first).min().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use marrowgate_types::Hash;

    use super::*;

    #[test]
    fn only_a_later_loss_or_a_lost_timeline_casts_doubt() {
        let [lossless, lossy, last, lost] = [1, 2, 3, 4].map(|it| Timeline(Hash([it; 32])));
        let past = [(lossless, None), (lossy, Some(Height(9))), (last, None)];
        let past = past.map(|(timeline, loss)| Restarted { timeline, loss });
        let early = Restarts { past: past[..1].into(), present: lossless };
        assert_eq!(early.loss_since(Timeline::FIRST), None);
        assert_eq!(early.first_accounts(), [1]);
        assert_eq!(Restarts { present: lossy, ..early }.loss_since(lossless), Some(Height::ZERO));
        let all = Restarts { past: past.into(), present: last };
        let since = [Timeline::FIRST, lossless, lossy, last, lost]
            .map(|it| all.loss_since(it).map(|it| it.0));
        assert_eq!(since, [Some(9), Some(9), None, None, Some(9)]);
        assert!(matches!(all.first_accounts()[..], [1, later] if later >= FIRST_AFTER_LOSS));
    }
}
