//! What each node has told its clients, and must stand by.
//!
//! A final block and an acknowledgement hold for as long as the disk does. A confirmed block is not
//! synced, so a node stands by it through a killed process, but not through a power cut.

use std::io::ErrorKind;
use std::sync::Arc;

use marrowgate_disk::DiskError;
use marrowgate_ledger::{Fault, State};
use marrowgate_replica::{Halt, LogError, LoggedBlock, Replica, Update, View};
use marrowgate_state::StateError;
use marrowgate_types::{BlockHash, BlockRef, Height, Ranges, Timestamp, Transaction, TxId};

use super::{Audit, Checked, demand, violation};
use crate::Seen;

#[derive(Debug, Clone, Default)]
pub(super) struct Served {
    /// The timeline on which its operator has put it.
    pub(super) timeline: usize,
    /// The last block of its stream of updates.
    tip: Option<BlockHash>,
    confirmed: Height,
    finalized: Height,
    /// What was final anywhere when it started.
    final_at_start: Height,
    acknowledged: Vec<TxId>,
    /// What the blocks that it has undone held.
    given_back: Vec<Transaction>,
    pub(super) votes_twice: bool,
    /// Whether it is honest, but has had an old disk that showed no sign.
    pub(super) rolled_back: bool,
    /// Whether it has voted with its present disk.
    pub(super) has_voted: bool,
    /// Its clock when it last lost its marks. It may have voted for a block up to then, and publish that later.
    lost_marks: Option<Timestamp>,
    damaged: bool,
    /// The blocks whose receipts a restore of it has reported as unverified.
    unverified: Ranges,
    has_lost_disk: bool,
    /// Whether it has been damaged since it last started.
    damage_unmet: bool,
    /// How often damage has stopped it.
    damage_stops: u64,
}

impl Audit {
    pub(crate) fn started(&mut self, at: usize, replica: &Replica) -> Checked {
        if std::mem::take(&mut self.nodes[at].damage_unmet) {
            self.lost_disk(at);
        }
        // It may have logged blocks and died before it told anyone.
        let (view, log) = (replica.view(), replica.block_log());
        let (mut untold, mut next) = (Vec::new(), view.confirmed.block.hash);
        while self.chain.get(next).is_none() {
            let height = Height(view.confirmed.block.height.0 - untold.len() as u64);
            let block = log.block(height).ok().flatten();
            let block = block.ok_or_else(|| {
                violation!(
                    P1Agreement,
                    "node {at} starts from block {height}, which nobody has shown"
                )
            })?;
            next = block.block.parent;
            untold.push(Arc::new(block));
        }
        let (may_fork, on) = (self.may_fork(), self.nodes[at].timeline);
        untold.iter().rev().try_for_each(|block| self.chain.confirm(block, on, may_fork))?;
        self.nodes[at].tip = Some(view.confirmed.block.hash);
        self.nodes[at].final_at_start = self.chain.timelines[on].finalized().height;
        self.viewed(at, &view)
    }

    pub(crate) fn published(&mut self, at: usize, update: &Update) -> Checked {
        let (may_fork, node) = (self.may_fork(), &mut self.nodes[at]);
        match update {
            Update::Confirmed(block) => {
                let follows = node.tip.replace(block.reference.hash) == Some(block.block.parent);
                demand!(
                    follows,
                    P1Agreement,
                    "node {at} published block {} out of order",
                    block.block.height
                );
                // A lone producer's votes reach no wire. Any other may have fetched a block of its lost disk.
                node.has_voted |= block.certificate.as_ref().is_some_and(|it| it.vote_count() == 1)
                    && block.block.producer.index() == at
                    && node.lost_marks < Some(block.block.time)
                    && self.chain.get(block.reference.hash).is_none();
                self.chain.confirm(block, node.timeline, may_fork)?;
            }
            Update::Final(block) => self.chain.finalize(*block, node.timeline, &mut self.counts)?,
            Update::Abandoned { above } => {
                demand!(may_fork, Confirmed, "node {at} undid the blocks above {above}");
                node.given_back
                    .extend(node.tip.iter().flat_map(|&tip| self.chain.held_above(tip, *above)));
                node.tip = node.tip.map(|tip| self.chain.undo(tip, *above));
            }
            Update::Synced(tip) => {
                node.tip = Some(tip.block.hash);
                self.counts[Seen::StateSync] += 1;
            }
            Update::Ready(_) | Update::Fresh | Update::PassingOn => {}
        }
        Ok(())
    }

    pub(crate) fn viewed(&mut self, at: usize, view: &View) -> Checked {
        let on = self.nodes[at].timeline;
        self.chain.check_belongs(view.confirmed.block.hash, on)?;
        self.chain.finalize(view.finalized.block, on, &mut self.counts)?;
        for tip in [&view.confirmed, &view.finalized] {
            let known = self.chain.get(tip.block.hash).map(|known| known.state.root());
            demand!(
                known == Some(tip.state.root()),
                P1Agreement,
                "node {at} has another state for block {}",
                tip.block.height
            );
        }
        if !view.ready {
            return Ok(());
        }
        let (confirmed, finalized) = (view.confirmed.block.height, view.finalized.block.height);
        let (may_fork, liars, node) = (self.may_fork(), self.liars(), &mut self.nodes[at]);
        demand!(
            finalized >= node.finalized,
            Served,
            "node {at} serves final block {finalized} after {}",
            node.finalized
        );
        demand!(
            confirmed >= node.confirmed || may_fork,
            Served,
            "node {at} serves confirmed block {confirmed} after {}",
            node.confirmed
        );
        // Whatever its disk holds, a producer has heard from somebody who voted for that block.
        let informed = view.producer.is_some() && liars == 0 && !may_fork;
        demand!(
            confirmed >= node.final_at_start || !informed,
            Served,
            "node {at} is ready at block {confirmed}, though {} was final before it started",
            node.final_at_start
        );
        (node.confirmed, node.finalized) = (confirmed, finalized);
        Ok(())
    }

    pub(crate) fn acknowledged(&mut self, at: usize, id: TxId) {
        self.counts[Seen::Acknowledged] += 1;
        self.nodes[at].acknowledged.push(id);
    }

    pub(crate) fn lost_power(&mut self, at: usize) {
        self.nodes[at].confirmed = Height::ZERO;
    }

    /// Lets a node off what it has promised so far.
    pub(crate) fn lost_disk(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        (node.confirmed, node.finalized) = (Height::ZERO, Height::ZERO);
        node.acknowledged.clear();
        node.has_lost_disk = true;
        node.given_back.clear();
        node.has_voted = false;
        self.votes.forget_lock(at);
    }

    /// Notes that nothing shows any more that a node's disk has all its votes.
    pub(crate) fn lost_proof(&mut self, at: usize) {
        self.nodes[at].has_voted = false;
    }

    pub(crate) fn lost_marks(&mut self, at: usize, clock: Timestamp) {
        self.nodes[at].lost_marks = Some(clock);
        self.lost_proof(at);
    }

    /// The last final block that a node has served from its present disk.
    pub(crate) fn final_held_by(&self, at: usize) -> Option<BlockRef> {
        let node = &self.nodes[at];
        self.chain.timelines[node.timeline].final_at(node.finalized).filter(|it| it.height.0 > 0)
    }

    pub(crate) fn has_voted_again(&self, at: usize) -> bool {
        self.nodes[at].has_voted
    }

    /// Notes that a node's disk may hold damage from now on. It may stop when it meets some, and
    /// come back with less.
    pub fn damaged(&mut self, at: usize) {
        (self.nodes[at].damaged, self.nodes[at].damage_unmet) = (true, true);
        self.lost_disk(at);
    }

    /// Notes the blocks whose receipts a restore has told a node's operator that it could not prove.
    pub(crate) fn restored_unverified(&mut self, at: usize, heights: &Ranges) {
        self.nodes[at].unverified.extend(heights.ranges());
    }

    pub(crate) fn is_damaged(&self, at: usize) -> bool {
        self.nodes[at].damaged
    }

    pub(crate) fn damage_stops(&self, at: usize) -> u64 {
        self.nodes[at].damage_stops
    }

    pub(crate) fn halted(&mut self, at: usize, halt: &Halt) -> Checked {
        let state = match halt {
            Halt::State(error) | Halt::Ledger(Fault::Store(error)) => Some(error),
            _ => None,
        };
        let disk = match (halt, state) {
            (Halt::Log(LogError::Disk(error)), _) | (_, Some(StateError::Disk(error))) => {
                Some(error)
            }
            _ => None,
        };
        let io = disk.and_then(|error| match error {
            DiskError::Io { source, .. } => Some(source.kind()),
            _ => None,
        });
        let damage = matches!(disk, Some(DiskError::Damaged { .. } | DiskError::Unreadable { .. }))
            || io == Some(ErrorKind::UnexpectedEof)
            || matches!(state, Some(StateError::Damaged(_)))
            || matches!(halt, Halt::Ledger(Fault::UnderContract(_)));
        let node = &mut self.nodes[at];
        // A simulated disk that is told to fail gives only these two kinds of error.
        match (io, halt) {
            (Some(ErrorKind::StorageFull), _) => self.counts[Seen::FullDisk] += 1,
            (Some(ErrorKind::Other), _) => self.counts[Seen::FailedWrite] += 1,
            _ if matches!(state, Some(StateError::Stopped)) => {}
            (_, Halt::OwnKeyInUse(_)) if node.votes_twice => {}
            _ if damage && node.damaged => {
                (node.confirmed, node.finalized) = Default::default();
                node.damage_stops += 1;
                self.counts[Seen::MetDamage] += 1;
            }
            _ => return Err(violation!(Halt, "node {at} stopped: {halt}")),
        }
        Ok(())
    }

    /// A transaction that a node has acknowledged, and that is not yet final. Or one of a block that
    /// it has undone, whose nonce no final block has used.
    pub(crate) fn owed(&mut self, at: usize) -> Option<TxId> {
        self.nodes[at].acknowledged.retain(|id| !self.chain.held.contains(id));
        let state = &self.chain.get(self.finalized().hash).expect("it is known").state;
        // One whose key was denied has ended, though it used no nonce.
        let is_open = |it: &Transaction| {
            !self.chain.held.contains(&it.id())
                && matches!(state.nonce_used(it.body().sender, it.body().nonce), Ok(false))
        };
        let Served { acknowledged, given_back, .. } = &mut self.nodes[at];
        given_back.retain(is_open);
        acknowledged.first().copied().or(given_back.first().map(Transaction::id))
    }

    /// The calls that are waiting or running after the last final block.
    pub fn open_calls(&self) -> usize {
        self.chain.get(self.finalized().hash).map_or(0, |known| known.open_calls.len())
    }

    /// The producers whose disks have never been lost, rolled back or damaged.
    pub(crate) fn sound_producers(&self) -> usize {
        self.nodes[..self.producers].iter().filter(|node| !node.has_lost_disk).count()
    }

    /// Checks a final block that a node has read back, or restored from pieces.
    pub(crate) fn served_old(&self, at: usize, block: &LoggedBlock) -> Checked {
        let height = block.reference.height;
        let is_final = self.chain.final_at(height) == Some(block.reference);
        demand!(
            is_final && self.chain.has_outcome(block),
            P1Agreement,
            "node {at} gives another block {height}"
        );
        Ok(())
    }

    /// Reads back a node's log and its final state, which a right root does not show it to have.
    pub(crate) fn read_back(&self, at: usize, replica: &Replica) -> Checked {
        let (tip, log, damaged) =
            (replica.view().finalized, replica.block_log(), self.is_damaged(at));
        for height in (log.oldest().0..=tip.block.height.0).map(Height) {
            let found = log.block(height).map(|it| it.map(|block| block.reference));
            let right = match &found {
                Ok(None) => !log.heights().contains(&height),
                Ok(found) => *found == self.chain.final_at(height),
                Err(LogError::Unverified(_)) if self.nodes[at].unverified.contains(height.0) => {
                    let is_true = |block| self.served_old(at, &block).is_ok();
                    log.any_block(height).map_or(damaged, |block| block.is_some_and(is_true))
                }
                Err(_) => damaged,
            };
            demand!(
                right,
                P1Agreement,
                "for final block {height}, the log of node {at} gives {found:?}"
            );
        }
        let expected = &self.chain.get(tip.block.hash).expect("its view was checked").state;
        let read = |state: &State| -> Result<Vec<_>, Fault> {
            let funded = state.ledger().genesis().allocations.iter().map(|it| it.address);
            funded
                .map(|it| Ok((state.account(it)?, state.storage(it, crate::worker::DIGEST_KEY)?)))
                .collect()
        };
        let right =
            read(&tip.state).map_or(damaged, |found| read(expected).is_ok_and(|it| it == found));
        demand!(right, P1Agreement, "the final state of node {at} reads wrongly");
        Ok(())
    }
}
