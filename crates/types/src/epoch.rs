//! Epochs: the stretches of a chain in which its producers, parameters and rules stay the same.
//!
//! The genesis starts the first epoch, and each [`Change`] another. Whoever needs a parameter or a
//! slot asks an [`Epoch`], and picks it by what is being judged: a block is run in the epoch of its
//! height, and new work belongs to the current one. Votes are counted by [`Committees`].
//!
//! The block that carries a handover belongs to both epochs. The new committee proposes it and votes
//! on it, and it is the last to be run with the old parameters and rules, so that what runs ahead of
//! a slot never depends on who will propose in it.

use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use crate::{
    BlockRef, Change, Committee, Committees, Genesis, Height, Params, Rules, Timeline, Timestamp,
};

/// How an epoch divides time into slots, each of which holds at most one block.
///
/// Slots are numbered on from one epoch to the next, even if their length changes. A time before
/// the epoch counts as lying in the last slot of the epoch before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slots {
    first: u64,
    /// When the first slot starts.
    start: Timestamp,
    length_ms: u64,
}

impl Slots {
    /// The slots of a chain's first epoch, which are counted from 1970.
    pub fn from_1970(length_ms: u64) -> Self {
        Self { first: 0, start: Timestamp(0), length_ms }
    }

    /// The length of each slot.
    pub fn length_ms(self) -> u64 {
        self.length_ms
    }

    /// The number of the slot that `time` lies in.
    pub fn number(self, time: Timestamp) -> u64 {
        match time < self.start {
            true => self.first - 1,
            false => self.first + time.ms_since(self.start) / self.length_ms,
        }
    }

    /// How far `time` is into its slot, or 0 before the epoch.
    pub fn elapsed_ms(self, time: Timestamp) -> u64 {
        time.ms_since(self.start) % self.length_ms
    }

    /// The start of the slot that `time` lies in. A time before the epoch is returned as it is.
    pub fn start(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0 - self.elapsed_ms(time))
    }

    /// The earliest time that the child of a block made at `time` may have.
    pub fn next_start(self, time: Timestamp) -> Timestamp {
        match time < self.start {
            true => self.start,
            false => self.start(time).after_ms(self.length_ms),
        }
    }
}

/// What holds for every block from one height until the next epoch begins.
#[derive(Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Epoch {
    /// Counts from 0.
    pub number: u64,
    /// The height of the first block that is run in it. The first epoch begins with the genesis.
    pub first_height: Height,
    /// Its slots.
    pub slots: Slots,
    /// The producers who lead its rounds, and whose votes count for its blocks.
    pub committee: Committee,
    /// Its budgets, prices and timing.
    pub params: Params,
    /// The rules of the blocks that are proposed in it. If the genesis names none, the first epoch
    /// may also hold blocks that earlier releases made under earlier rules.
    pub rules: Rules,
}

/// The epochs of one branch of a chain, oldest first. Clones are cheap, and never change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Epochs(Arc<[Arc<Epoch>]>);

impl Epochs {
    /// The one epoch of a chain that has just started at `genesis`.
    pub fn new(genesis: &Genesis) -> Self {
        Self::under(genesis, genesis.first_rules())
    }

    /// The same as a release had it whose new blocks named `rules`.
    #[allow(clippy::disallowed_fields, reason = "this is the first epoch")]
    pub fn under(genesis: &Genesis, rules: Rules) -> Self {
        Self(Arc::new([Arc::new(Epoch {
            number: 0,
            first_height: Height::ZERO,
            slots: Slots::from_1970(genesis.params.block_time_ms),
            committee: Committee::new(genesis),
            params: genesis.params.clone(),
            rules,
        })]))
    }

    /// These epochs and one more, whose handover the block of this `height` and `time` carries. That
    /// block must be in the current epoch, or be an emergency restart that has just begun it.
    #[must_use]
    pub fn followed_by(&self, height: Height, time: Timestamp, change: &Change) -> Self {
        self.followed_on(self.committee().timeline(), height, time, change)
    }

    /// The same where the next epoch is of `timeline`.
    #[must_use]
    pub fn followed_on(
        &self,
        timeline: Timeline,
        height: Height,
        time: Timestamp,
        change: &Change,
    ) -> Self {
        let last = self.current();
        assert!(height.next() >= last.first_height, "epochs begin in order");
        let params = match change {
            Change::Params(params) => (**params).clone(),
            Change::Restart(leavers) if !leavers.is_empty() => {
                Params { final_quorum: None, ..last.params.clone() }
            }
            _ => last.params.clone(),
        };
        let rules = if let Change::Rules { rules, .. } = change { *rules } else { last.rules };
        let (first, start) = (last.slots.number(time) + 1, last.slots.next_start(time));
        let next = Epoch {
            number: last.number + 1,
            first_height: height.next(),
            slots: Slots { first, start, length_ms: params.block_time_ms },
            committee: last.committee.after(change).on(timeline),
            params,
            rules,
        };
        Self(self.0.iter().cloned().chain([Arc::new(next)]).collect())
    }

    /// All of them, oldest first.
    pub fn all(&self) -> &[Arc<Epoch>] {
        &self.0
    }

    /// The epoch of the branch's next block.
    pub fn current(&self) -> &Arc<Epoch> {
        self.0.last().expect("the genesis starts an epoch")
    }

    /// The epoch of the block at `height`. Beyond the branch's end it is the current one.
    pub fn at(&self, height: Height) -> &Arc<Epoch> {
        &self.0[self.0.partition_point(|epoch| epoch.first_height <= height) - 1]
    }

    /// The producers who vote on the next block.
    pub fn committee(&self) -> &Committee {
        &self.current().committee
    }

    /// The producers whose votes count for `block`, which must be on this branch.
    pub fn voters(&self, block: &BlockRef) -> &Committee {
        &self.0[block.round.epoch() as usize].committee
    }
}

/// A node's epochs as its parts and threads see them. The chain replaces them as it moves, and all
/// clones see that at once. So ask again for each piece of work, and keep nothing that you are given.
#[derive(Debug, Clone)]
pub struct SharedEpochs(Arc<RwLock<(Epochs, Committees)>>);

impl SharedEpochs {
    /// Shares `epochs` and `committees`.
    pub fn new(epochs: Epochs, committees: Committees) -> Self {
        Self(Arc::new(RwLock::new((epochs, committees))))
    }

    /// Shares those of a chain that has just started at `genesis`.
    pub fn first(genesis: &Genesis) -> Self {
        Self::new(Epochs::new(genesis), Committees::new(genesis))
    }

    fn read(&self) -> RwLockReadGuard<'_, (Epochs, Committees)> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// The epochs of the confirmed branch.
    pub fn get(&self) -> Epochs {
        self.read().0.clone()
    }

    /// The epoch of that branch's next block.
    pub fn current(&self) -> Arc<Epoch> {
        self.read().0.current().clone()
    }

    /// Every committee that is known to have been decided. They may be ahead of the branch.
    pub fn committees(&self) -> Committees {
        self.read().1.clone()
    }

    /// Replaces both for everyone. Only the owner of the chain does this.
    pub fn replace(&self, epochs: Epochs, committees: Committees) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = (epochs, committees);
    }
}
