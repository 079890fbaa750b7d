//! What a node's operator has signed and accepted of [emergency restarts](crate::emergency).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Committees, Handover, Hash};

use crate::Pledged;

/// It is kept with the key, and outlasts the disk.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restarts {
    /// What the producer has last pledged for.
    pub pledged: Option<Pledged>,
    /// The hash of each accepted restart's committee.
    accepted: Vec<Hash>,
    /// Those from the genesis up to the last restart that the node is bound to.
    handovers: Vec<Arc<Handover>>,
}

/// Taking part in two restarts of one epoch could make two chains.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this home has accepted another restart of the same producers, and can follow only that")]
pub struct RivalAccepted;

impl Restarts {
    /// Decodes what 0.4.0 has saved, where a producer had one pledge only.
    pub fn of_format_1(bytes: &[u8]) -> Option<Self> {
        let (pledged, accepted, handovers): (Option<_>, _, _) = borsh::from_slice(bytes).ok()?;
        let pledged =
            pledged.map(|(epoch, leavers)| Pledged { epoch, leavers, earlier: Vec::new() });
        Some(Self { pledged, accepted, handovers })
    }

    /// What 0.4.0 would save, unless that cannot say all. A node may yet go back to that release.
    pub fn in_format_1(&self) -> Option<impl BorshSerialize> {
        let pledged = self.pledged.as_ref();
        let pledge = pledged.map(|it| (it.epoch, &it.leavers));
        let fits = pledged.is_none_or(|it| it.earlier.is_empty());
        fits.then_some((pledge, &self.accepted, &self.handovers))
    }

    /// Lets the node follow the restart with this `hash`, and says whether that is news.
    pub fn accept(&mut self, hash: Hash) -> bool {
        let is_new = !self.has_accepted(hash);
        self.accepted.extend(is_new.then_some(hash));
        is_new
    }

    /// Whether the operator has accepted the restart with this `hash`.
    pub fn has_accepted(&self, hash: Hash) -> bool {
        self.accepted.contains(&hash)
    }

    /// The handovers that the node is bound to. It takes these before any others.
    pub fn handovers(&self) -> &[Arc<Handover>] {
        &self.handovers
    }

    /// Binds the node to the restart that `handovers` lead to from the genesis. That must be on disk
    /// before the node votes in it.
    pub fn bind(&mut self, handovers: &[Arc<Handover>]) -> Result<(), RivalAccepted> {
        let mut pairs = self.handovers.iter().zip(handovers);
        if pairs.any(|(old, new)| old.pledges().is_some() && old.decision != new.decision) {
            return Err(RivalAccepted);
        }
        if handovers.len() >= self.handovers.len() {
            self.handovers = handovers.into();
        }
        Ok(())
    }

    /// Refuses the `hash` of a restart that the producer has signed, if it is `bound` to a rival. Any other
    /// hash may be that of a later restart, and the node will follow it only if it is.
    pub fn check_hash(&self, bound: &Committees, hash: Hash) -> Result<(), RivalAccepted> {
        let is_rival = |(epoch, leavers): (u64, &[_])| {
            matches!(bound.all().get(epoch as usize..), Some([old, next, ..])
                if next.is_restart()
                    && next.hash() != hash
                    && old.without(leavers).is_ok_and(|it| it.hash() == hash))
        };
        let mut signed = self.pledged.iter().flat_map(|last| {
            let earlier = last.earlier.iter().map(|(epoch, leavers)| (*epoch, &leavers[..]));
            earlier.chain([(last.epoch, &last.leavers[..])])
        });
        if signed.any(is_rival) { Err(RivalAccepted) } else { Ok(()) }
    }
}
