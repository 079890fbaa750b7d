//! What is left of the *emergency restarts* of releases 0.4.0 and 0.5.0.
//!
//! Such a restart rests on a majority's pledges, and stays on the first timeline. Nobody makes one any more,
//! but a node still follows one whose hash its operator has accepted.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Committees, Handover, Hash, ProducerId};

/// The epoch that a restart ends, and those who lose their seats.
type Plan = (u64, Vec<ProducerId>);

/// What a node's operator has signed and accepted. It is kept with the key, and outlasts the disk.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restarts {
    /// What the producer has last pledged for, and what before that.
    pledged: Option<(Plan, Vec<Plan>)>,
    /// The hash of each accepted restart's committee.
    accepted: Vec<Hash>,
    /// Those from the genesis up to the last restart that the node is bound to.
    handovers: Vec<Arc<Handover>>,
}

impl Restarts {
    /// Decodes what 0.4.0 has saved, where a producer had one pledge only.
    pub fn of_format_1(bytes: &[u8]) -> Option<Self> {
        let (pledged, accepted, handovers): (Option<_>, _, _) = borsh::from_slice(bytes).ok()?;
        Some(Self { pledged: pledged.map(|plan| (plan, Vec::new())), accepted, handovers })
    }

    /// Lets the node follow the restart with this `hash`, and says whether that is news.
    pub fn accept(&mut self, hash: Hash) -> bool {
        let is_new = !self.has_accepted(hash);
        self.accepted.extend(is_new.then_some(hash));
        is_new
    }

    pub(crate) fn has_accepted(&self, hash: Hash) -> bool {
        self.accepted.contains(&hash)
    }

    /// The handovers that the node is bound to. It takes these before any others.
    pub(crate) fn handovers(&self) -> &[Arc<Handover>] {
        &self.handovers
    }

    /// Whether a pledge to vote no more still binds a producer that knows these `committees`.
    pub(crate) fn has_open_pledge(&self, committees: &Committees) -> bool {
        let is_open = |((epoch, _), _): &(Plan, _)| committees.active()[0].epoch() <= *epoch;
        committees.restart().is_none() && self.pledged.as_ref().is_some_and(is_open)
    }
}
