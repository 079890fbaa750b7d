//! A meeting's key belongs to the timeline on which it was made.
//!
//! A restart that loses final blocks may lose a tally that was decrypted, and its votes can be sent again. A second
//! tally without one of them would show that vote, and a copy of a trustee's file remembers nothing of the first.
//! So such a restart ends every earlier key. The trustees' commitments hold only for their own timeline, so anyone
//! can tell which that is.

use marrowgate_types::{Address, ChainId, Timeline};

use super::trustee::bound;
use super::{Meeting, Panel, Round, SecretError};
use crate::{Digest, Reader};

/// The one of these `timelines` on which the first of the `commitments` was made, if there is any.
pub(super) fn made_on(
    timelines: impl IntoIterator<Item = Timeline>,
    (chain, ballots): (ChainId, Address),
    panel: &Panel,
    commitments: &[Vec<Digest>],
) -> Option<Timeline> {
    let holds = |it: &Timeline| bound(it.signed_as(chain), ballots, panel).has_any(commitments);
    [Timeline::FIRST].into_iter().chain(timelines).find(holds)
}

/// Where a meeting's key was made, or is being made.
#[derive(Debug, Clone, Copy)]
pub struct Origin {
    /// What its trustees' messages name in place of the chain.
    pub signed_as: ChainId,
    /// Whether a restart has declared a loss since.
    pub has_ended: bool,
}

impl Origin {
    /// Fails if the key has ended.
    pub fn require_current(self) -> Result<(), SecretError> {
        if self.has_ended { Err(SecretError::KeyEnded) } else { Ok(()) }
    }
}

impl Reader {
    /// The origin of a meeting's key, by the node's word on the chain's restarts.
    pub async fn origin(&self, meeting: &Meeting) -> Result<Origin, SecretError> {
        let (id, chain) = (self.client().chain_id().await?, self.client().chain().await?);
        let (timelines, ballots) =
            (chain.changes.iter().filter_map(|it| it.timeline), self.treasury().ballots);
        let own = made_on(timelines, (id, ballots), &meeting.panel, meeting.posts(Round::Commit))
            .unwrap_or(chain.timeline);
        let mut later = chain.changes.iter().rev().take_while(|it| it.timeline != Some(own));
        Ok(Origin { signed_as: own.signed_as(id), has_ended: later.any(|it| it.declares_loss) })
    }
}
