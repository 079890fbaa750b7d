//! Timelines. A *timeline* is one history of a chain, begun by the genesis or by a *restart*.
//!
//! A restart goes on from a block that the operators name, the *base*. It is the only way back, and what
//! is signed on one timeline means nothing on another. So within a timeline every certificate is a fact.
//!
//! Nothing proves a restart. A node or a client follows one only if its user has given it the hash.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::{digest, hex_bytes, serde_as_text};
use crate::{
    Address, BlockRef, ChainId, Change, Decision, Handover, Hash, ParseHexError, ProducerId, Round,
    Timestamp, Warrant,
};

/// Names a timeline: the first, or the hash of the restart that began it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Timeline(pub Hash);

hex_bytes!(
    /// The start of a timeline's hash, which is what a handshake has room for.
    TimelineTag, 8, "timeline's tag"
);

impl Timeline {
    /// The one that the genesis begins.
    pub const FIRST: Self = Self(Hash::ZERO);

    /// Whether no restart has begun it.
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }

    /// What its votes name in place of the `chain`.
    pub fn signed_as(self, chain: ChainId) -> ChainId {
        let id = *self.0.0.first_chunk().expect("a hash is longer");
        if self.is_first() { chain } else { ChainId(id) }
    }

    /// Its short name.
    pub fn tag(self) -> TimelineTag {
        TimelineTag(*self.0.0.first_chunk().expect("a hash is longer"))
    }
}

impl Default for Timeline {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_first() { f.pad("first") } else { self.0.fmt(f) }
    }
}

impl FromStr for Timeline {
    type Err = ParseHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "first" { Ok(Self::FIRST) } else { text.parse().map(Self) }
    }
}

serde_as_text!(Timeline);

/// A second genesis, which begins a timeline and an epoch. The timeline's first block carries it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restart {
    /// The block that the timeline goes on from.
    pub base: BlockRef,
    /// That block's time.
    pub time: Timestamp,
    /// The hash of that block's committee, which covers the chain and every earlier restart.
    pub parent: Hash,
    /// Those who lose their seats, in ascending order.
    pub leavers: Vec<ProducerId>,
    /// The key and the random number of each producer's card. Only these may vote at once, and the
    /// numbers keep two restarts from having one hash.
    pub cards: Vec<(Address, Hash)>,
    /// If it is lossless, those whose sound disks show that. It makes no block until a majority of the
    /// base's committee, all among these, has joined it.
    pub sound: Vec<ProducerId>,
    /// In the middle of a change it needs the same of the other committee. This has those of the sound ones
    /// who sit in that, and how many of them it takes.
    pub neighbours: Vec<(Vec<ProducerId>, u16)>,
}

impl Restart {
    /// The timeline that it begins.
    pub fn timeline(&self) -> Timeline {
        Timeline(Hash(digest(b"tmln", self)))
    }

    /// The epoch that it begins.
    pub fn epoch(&self) -> u64 {
        self.base.round.epoch() + 1
    }

    /// Whether its operators have accepted that blocks after the base may be lost.
    pub fn declares_loss(&self) -> bool {
        self.sound.is_empty()
    }

    /// Whether `round` lies beyond its base, in the epoch that it ends. Any block that a majority has
    /// confirmed in an earlier round is the base or an ancestor of it.
    pub fn discards(&self, round: Round) -> bool {
        self.base.round < round && round.epoch() < self.epoch()
    }

    /// The handover to that epoch.
    pub fn into_handover(self) -> Handover {
        let decision = Decision { change: Change::Restart(self.leavers.clone()), run: None };
        Handover { decision, warrant: Warrant::Restart(self) }
    }
}

/// The handovers from the genesis up to the restart that began a timeline. The first timeline has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage(Vec<Arc<Handover>>);

impl Lineage {
    /// That of the timeline to which `handovers` lead from the genesis.
    pub fn of(handovers: &[Arc<Handover>]) -> Self {
        let end = handovers.iter().rposition(|it| it.restart().is_some()).map_or(0, |at| at + 1);
        Self(handovers[..end].into())
    }

    /// The handovers, in order.
    pub fn handovers(&self) -> &[Arc<Handover>] {
        &self.0
    }

    /// The restarts among them.
    pub fn restarts(&self) -> impl DoubleEndedIterator<Item = &Restart> {
        self.0.iter().filter_map(|it| it.restart())
    }

    /// The last of them, which began the timeline.
    pub fn restart(&self) -> Option<&Restart> {
        self.restarts().next_back()
    }

    /// The timeline itself.
    pub fn timeline(&self) -> Timeline {
        self.restart().map_or(Timeline::FIRST, Restart::timeline)
    }

    /// The first timeline, and each later one up to this.
    pub fn timelines(&self) -> impl Iterator<Item = Timeline> {
        [Timeline::FIRST].into_iter().chain(self.restarts().map(Restart::timeline))
    }

    /// Whether `timeline` is this one or one that it comes from.
    pub fn includes(&self, timeline: Timeline) -> bool {
        self.timelines().any(|it| it == timeline)
    }

    /// The last block that counts of an `earlier` timeline, if this one comes from that.
    pub fn end_of(&self, earlier: Timeline) -> Option<BlockRef> {
        let ended = self.timelines().zip(self.restarts()).find(|(it, _)| *it == earlier);
        ended.map(|(_, restart)| restart.base)
    }

    /// Whether `round` lies beyond the base of a restart, in the epoch which that has ended.
    pub fn has_discarded(&self, round: Round) -> bool {
        self.restarts().any(|it| it.discards(round))
    }

    /// Whether a restart has declared a loss since the last timeline that it shares with the `other` lineage.
    pub fn declares_loss_since(&self, other: &Self) -> bool {
        let mut unshared = self.restarts().filter(|it| !other.includes(it.timeline()));
        unshared.any(Restart::declares_loss)
    }

    /// The last block that counts here of a history with the `other` lineage, unless all of them do or
    /// that history goes on from this one.
    pub fn fork_from(&self, other: &Self) -> Option<BlockRef> {
        let shared = other.timelines().filter(|&it| self.includes(it)).last()?;
        let ours = self.end_of(shared)?;
        other.end_of(shared).into_iter().chain([ours]).min_by_key(|base| base.round)
    }
}
