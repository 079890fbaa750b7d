//! The block tree: the confirmed chain, and the *candidates* that may yet join it.
//!
//! A candidate is logged only after its parent, and executed only after its parent, so one that is
//! both has ancestors that are both. A wanted candidate's ancestors are wanted, and a certified
//! candidate's ancestors are certified.

mod candidate;
mod trunk;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use marrowgate_consensus::{Chain as _, Holding};
use marrowgate_ledger::State;
use marrowgate_store::segments::Location;
use marrowgate_types::{
    Block, BlockHash, BlockRef, Certificate, Epoch, Height, Phase, Round, Rules, Slots,
};

pub(crate) use self::candidate::{Candidate, Executed, Gathering, Stage, Stored};
pub(crate) use self::trunk::{Trunk, TrunkBlock};
use crate::{Halt, Header};

/// The most candidates, and the most dead blocks, that are kept.
const MAX_CANDIDATES: usize = 2_048;
/// The most proposals that are worked on before any majority has voted for them.
const MAX_UNCERTIFIED: usize = 3;
/// A producer vouches for at most this many blocks beyond the last that it has run. Safety needs no bound,
/// and this one keeps their headers few.
pub(crate) const MAX_VOUCHED: usize = 256;
/// The most blocks that are sought for consensus at once.
const MAX_SOUGHT: usize = 4;

#[derive(Debug)]
pub(crate) struct Tree {
    pub(crate) trunk: Trunk,
    candidates: BTreeMap<BlockHash, Candidate>,
    /// Blocks that conflict with the final one but have a later round or a greater height. A lock
    /// may still name one, and a peer then needs its ancestors to see for itself that it is dead.
    dead: BTreeMap<BlockHash, Dead>,
    /// The certified blocks that consensus has last asked for. They stay wanted, however old.
    sought: VecDeque<BlockRef>,
    /// The certificates of the latest confirmed and final blocks known, whether held or not.
    pub(crate) best_confirmed: Option<Arc<Certificate>>,
    pub(crate) best_final: Option<Arc<Certificate>>,
    /// The block that the node's timeline goes on from, if a restart has begun that. It may have no certificate.
    pub(crate) base: Option<BlockHash>,
    /// Makes a block of the chain final, and is yet to be logged.
    pub(crate) final_due: Option<Arc<Certificate>>,
    /// A block of the trunk that has to be run again, and that the log has lost. It is fetched and
    /// run like any candidate, and then only its state is kept.
    damaged: Option<BlockRef>,
    /// Whether anything has happened since the replica last looked for work in the tree.
    pub(crate) changed: bool,
}

#[derive(Debug)]
struct Dead {
    round: Round,
    height: Height,
    /// Its header, if that has been seen.
    block: Option<Arc<Block>>,
    stored: Stored,
}

impl Dead {
    fn outlasts(&self, finalized: &BlockRef) -> bool {
        self.round > finalized.round || self.height > finalized.height
    }
}

fn keep_later(best: &mut Option<Arc<Certificate>>, new: &Arc<Certificate>) {
    if best.as_ref().is_none_or(|best| best.block.round < new.block.round) {
        *best = Some(new.clone());
    }
}

impl Tree {
    pub(crate) fn new(trunk: Trunk) -> Self {
        let certificates = [trunk.finalized(), trunk.confirmed()].map(|it| it.certificate.clone());
        let [best_final, confirmed] = certificates;
        Self {
            best_confirmed: confirmed.or(best_final.clone()),
            best_final,
            trunk,
            candidates: BTreeMap::new(),
            dead: BTreeMap::new(),
            sought: VecDeque::new(),
            base: None,
            final_due: None,
            damaged: None,
            changed: true,
        }
    }

    /// Starts again from a chain that state sync has fetched. The candidates that descend from it
    /// are logged anew, after the place in the log from which recovery now starts. If the chain
    /// `is_logged`, that place has not moved, and this node may be the only one to have them.
    pub(crate) fn restart(&mut self, trunk: Trunk, is_logged: bool) {
        if !is_logged {
            self.candidates.retain(|_, candidate| candidate.stored == Stored::No);
            self.candidates.values_mut().for_each(|candidate| candidate.stage = Stage::Wanted);
        }
        (self.trunk, self.changed) = (trunk, true);
    }

    pub(crate) fn get(&self, hash: BlockHash) -> Option<&Candidate> {
        self.candidates.get(&hash)
    }

    pub(crate) fn get_mut(&mut self, hash: BlockHash) -> Option<&mut Candidate> {
        self.changed = true;
        self.candidates.get_mut(&hash)
    }

    pub(crate) fn candidates(&self) -> impl Iterator<Item = (BlockHash, &Candidate)> {
        self.candidates.iter().map(|(&hash, candidate)| (hash, candidate))
    }

    /// The epoch in which a child of `block` is run, if `block` has been run.
    pub(crate) fn epoch_after(&self, block: &BlockRef) -> Option<&Arc<Epoch>> {
        if let Some(candidate) = self.get(block.hash) {
            return Some(candidate.executed()?.state.epoch());
        }
        self.trunk.find(block.hash)?;
        Some(self.trunk.confirmed().state.epochs().at(block.height.next()))
    }

    /// The candidates' hashes, every parent before its children.
    pub(crate) fn upward(&self) -> Vec<BlockHash> {
        let mut order: Vec<_> =
            self.candidates().map(|(hash, it)| (it.block.height, hash)).collect();
        order.sort_unstable();
        order.into_iter().map(|(_, hash)| hash).collect()
    }

    /// The candidate `hash`, then those of its ancestors that are candidates.
    pub(crate) fn lineage(&self, hash: BlockHash) -> impl Iterator<Item = (BlockHash, &Candidate)> {
        let entry = |hash| Some((hash, self.get(hash)?));
        std::iter::successors(entry(hash), move |(_, child)| entry(child.block.parent))
    }

    /// The candidates that have a confirm or finalize certificate, and the ancestors of those and of the base.
    pub(crate) fn proven(&self) -> BTreeSet<BlockHash> {
        let tips =
            self.candidates().filter(|(_, it)| it.certificate.is_some()).map(|(hash, _)| hash);
        let below_base = self.base.and_then(|base| self.get(base)).map(|it| it.block.parent);
        let mut proven = BTreeSet::new();
        for tip in tips.chain(below_base) {
            self.lineage(tip).all(|(hash, _)| proven.insert(hash));
        }
        proven
    }

    /// The certified blocks that are needed and have not arrived.
    pub(crate) fn missing(&self) -> BTreeSet<(Height, BlockHash)> {
        let best = self.best_confirmed.iter().chain(&self.best_final).map(|best| &best.block);
        let goals =
            best.chain(&self.sought).chain(&self.damaged).map(|block| (block.height, block.hash));
        let wanted = self.candidates.values().filter(|candidate| !candidate.is_dormant());
        let parents =
            wanted.map(|it| (Height(it.block.height.0.saturating_sub(1)), it.block.parent));
        let above = self.trunk.finalized().block.height;
        goals.chain(parents).filter(|&(height, hash)| height > above && !self.knows(hash)).collect()
    }

    pub(crate) fn knows(&self, hash: BlockHash) -> bool {
        let is_sound = self.damaged.is_none_or(|it| it.hash != hash);
        self.get(hash).is_some()
            || is_sound && self.trunk.find(hash).is_some()
            || self.is_dead(hash)
    }

    /// Keeps a state that has been recomputed on the way to the one at height `wanted`. If it falls
    /// short, the next block could not be read.
    pub(crate) fn restored(&mut self, state: State, wanted: Height) {
        let height = state.height();
        self.trunk.remember(state);
        if height < wanted && self.damaged.is_none() && self.trunk.state_at(height).is_some() {
            self.damaged = self.trunk.at(height.next()).map(|it| it.block);
        }
        self.changed = true;
    }

    /// Whether the way from the state at one height to that at another is blocked by damage.
    pub(crate) fn is_damaged_between(&self, from: Height, to: Height) -> bool {
        self.damaged.is_some_and(|it| from < it.height && it.height <= to)
    }

    /// Ends the wait for a damaged block, once it has been run or is no longer needed.
    fn mend(&mut self) -> Result<(), Halt> {
        let Some(block) = self.damaged else { return Ok(()) };
        let state = self.get(block.hash).and_then(|it| Some(it.executed()?.state.clone()));
        if self.trunk.find(block.hash).is_none() || block == self.trunk.finalized().block {
            self.damaged = None;
        } else if let Some(state) = state {
            agree(BlockRef { state_root: state.root(), ..block }, block)?;
            self.trunk.remember(state);
            self.candidates.remove(&block.hash);
            self.damaged = None;
        }
        Ok(())
    }

    pub(crate) fn is_dead(&self, hash: BlockHash) -> bool {
        self.dead.contains_key(&hash)
    }

    fn bury(&mut self, hash: BlockHash, dead: Dead) {
        if dead.outlasts(&self.trunk.finalized().block) && self.dead.len() < MAX_CANDIDATES {
            self.dead.insert(hash, dead);
        }
    }

    /// Where the log has dead blocks, which a restart must find again.
    pub(crate) fn dead_bodies(&self) -> impl Iterator<Item = Location> {
        self.dead.values().filter_map(|dead| dead.stored.location())
    }

    /// The block `hash`, if it is a candidate or dead.
    pub(crate) fn header(&self, hash: BlockHash) -> Option<Header> {
        Some(match self.get(hash) {
            Some(it) => Header { block: it.block.clone(), certificate: it.certificate.clone() },
            None => Header { block: self.dead.get(&hash)?.block.clone()?, certificate: None },
        })
    }

    /// Adds a block that a leader has proposed on a certified parent.
    pub(crate) fn add_proposed(&mut self, block: Arc<Block>) {
        let parent = block.parent;
        let hash = self.add(Candidate::new(block, Stage::Wanted, Stored::No));
        self.wake(hash, false);
        self.wake(parent, true);
    }

    /// Adds a block that is certified, or is the ancestor of one.
    pub(crate) fn add_certified(&mut self, block: Arc<Block>) {
        let hash = self.add(Candidate::new(block, Stage::Wanted, Stored::No));
        self.wake(hash, true);
    }

    /// Adds a candidate unless its block is known, and returns its hash.
    pub(crate) fn add(&mut self, mut candidate: Candidate) -> BlockHash {
        let hash = candidate.block.hash();
        if !self.knows(hash) {
            let best = self.best_final.iter().chain(&self.best_confirmed);
            let own = best.into_iter().find(|best| best.block.hash == hash).cloned();
            candidate.certificate = own.or(candidate.certificate);
            let child = |it: &Candidate| it.block.parent == hash && !it.is_dormant();
            let needed = candidate.certificate.is_some() && !candidate.is_dormant()
                || self.candidates.values().any(child);
            self.candidates.insert(hash, candidate);
            self.changed = true;
            if needed {
                self.wake(hash, true);
            }
        }
        hash
    }

    /// Makes a candidate and its ancestors wanted.
    fn wake(&mut self, mut hash: BlockHash, certified: bool) {
        while let Some(candidate) = self.candidates.get_mut(&hash)
            && (candidate.is_dormant() || certified && !candidate.certified)
        {
            candidate.certified |= certified;
            if candidate.is_dormant() {
                candidate.stage = Stage::Wanted;
            }
            hash = candidate.block.parent;
            self.changed = true;
        }
    }

    /// Whether the chain's rules let producers vouch for blocks that they have not run.
    pub(crate) fn allows_vouching(&self) -> bool {
        self.trunk.confirmed().state.rules() >= Rules::SIXTH
    }

    /// Notes the root that a majority has voted for, which running the block must give.
    fn expect_root(&mut self, block: BlockRef) {
        self.wake(block.hash, true);
        if let Some(candidate) = self.candidates.get_mut(&block.hash) {
            self.changed |= candidate.prepared.replace(block) != Some(block);
        }
    }

    /// Takes note of this producer's vote to confirm or finalize, before that leaves.
    pub(crate) fn vote_for(&mut self, block: BlockRef) -> Result<(), Halt> {
        match self.holding(block.hash) {
            Holding::Held { block: ours, .. } => agree(ours, block)?,
            _ => self.expect_root(block),
        }
        Ok(())
    }

    /// Notes that consensus needs a certified block.
    pub(crate) fn seek(&mut self, block: BlockRef) {
        self.expect_root(block);
        if !self.sought.contains(&block) {
            self.changed = true;
            self.sought.push_back(block);
            self.sought.drain(..self.sought.len().saturating_sub(MAX_SOUGHT));
        }
    }

    /// Takes in a verified confirm or finalize certificate.
    pub(crate) fn certify(&mut self, certificate: &Arc<Certificate>) -> Result<(), Halt> {
        let (block, is_final) = (certificate.block, certificate.phase == Phase::Finalize);
        self.changed = true;
        keep_later(&mut self.best_confirmed, certificate);
        if is_final {
            keep_later(&mut self.best_final, certificate);
        }
        if let Some(ours) = self.trunk.find(block.hash) {
            agree(ours.block, block)?;
            if is_final && block.height > self.trunk.finalized().block.height {
                keep_later(&mut self.final_due, certificate);
            }
        } else if let Some(candidate) = self.candidates.get_mut(&block.hash) {
            if is_final || candidate.certificate.is_none() {
                candidate.certificate = Some(certificate.clone());
            }
            self.wake(block.hash, true);
        }
        Ok(())
    }

    /// Takes a candidate out, to put it on the chain.
    pub(crate) fn take(&mut self, hash: BlockHash) -> Option<Candidate> {
        self.changed = true;
        self.candidates.remove(&hash)
    }

    /// Stops work on the candidates that the chain no longer needs, and calls `passed` with each.
    /// Drops those that conflict with the final block.
    pub(crate) fn sweep(&mut self, mut passed: impl FnMut(&Candidate)) -> Result<(), Halt> {
        self.mend()?;
        self.candidates.values().try_for_each(Candidate::check_root)?;
        let (finalized, confirmed) = (self.trunk.finalized().block, self.trunk.confirmed().block);
        self.dead.retain(|_, dead| dead.outlasts(&finalized));
        self.sought.retain(|block| block.round > finalized.round);
        for block in self.sought.clone().into_iter().filter(|it| it.height <= finalized.height) {
            if !self.knows(block.hash) {
                let BlockRef { round, height, hash, .. } = block;
                self.bury(hash, Dead { round, height, block: None, stored: Stored::No });
            }
        }
        self.final_due.take_if(|due| self.trunk.find(due.block.hash).is_none());
        self.final_due.take_if(|due| due.block.height <= finalized.height);
        let mut dropped = BTreeSet::new();
        for hash in self.upward() {
            let Block { height, parent, round, .. } = *self.candidates[&hash].block;
            let stranded = height <= finalized.height.next()
                || dropped.contains(&parent)
                || self.is_dead(parent);
            if stranded && parent != finalized.hash || round <= finalized.round {
                dropped.insert(hash);
                let candidate = self.candidates.remove(&hash).expect("it was listed");
                let (block, stored) = (Some(candidate.block.clone()), candidate.stored);
                self.bury(hash, Dead { round, height, block, stored });
                if hash != finalized.hash && !candidate.is_dormant() {
                    passed(&candidate);
                }
            }
        }
        if let Some(BlockRef { round, height, hash, .. }) =
            self.best_final.as_ref().map(|it| it.block)
            && (self.is_dead(hash) || round > finalized.round && height <= finalized.height)
        {
            return Err(Halt::ConflictingFinal { height, hash });
        }
        let needed = self.needed(confirmed.round);
        for (hash, candidate) in &mut self.candidates {
            if !needed.contains(hash) && !candidate.is_dormant() {
                passed(candidate);
                candidate.stage = Stage::Dormant;
            }
        }
        self.candidates.retain(|_, it| !it.is_dormant() || it.stored != Stored::No);
        self.shed();
        Ok(())
    }

    /// The candidates that could still become the confirmed block, with their ancestors.
    fn needed(&self, confirmed: Round) -> BTreeSet<BlockHash> {
        let awake = self.candidates().filter(|(_, candidate)| !candidate.is_dormant());
        let (certified, mut proposed): (Vec<_>, Vec<_>) =
            awake.filter(|(_, it)| it.block.round > confirmed).partition(|(_, it)| it.certified);
        proposed.sort_by_key(|(_, candidate)| std::cmp::Reverse(candidate.block.round));
        proposed.truncate(MAX_UNCERTIFIED);
        // A lock or a final block may lie on a fork from before the confirmed block's round.
        let pinned = self.sought.iter().chain(self.best_final.iter().map(|best| &best.block));
        let pinned = pinned.chain(&self.damaged);
        let tips = certified.into_iter().chain(proposed).map(|(hash, _)| hash);
        let mut needed = BTreeSet::new();
        for tip in tips.chain(pinned.map(|block| block.hash)) {
            self.lineage(tip).all(|(hash, _)| needed.insert(hash));
        }
        needed
    }

    /// Forgets candidates beyond the bound: dormant ones first, then those that are furthest ahead
    /// and have not been begun. Either kind can be fetched again.
    fn shed(&mut self) {
        while self.candidates.len() > MAX_CANDIDATES {
            let rank = |(_, it): &(BlockHash, &Candidate)| (it.is_dormant(), it.block.height);
            let idle = |it: &Candidate| it.is_dormant() || matches!(it.stage, Stage::Wanted);
            let idle = self.candidates().filter(|(_, candidate)| idle(candidate));
            let Some((hash, _)) = idle.max_by_key(rank) else { return };
            self.candidates.remove(&hash);
        }
    }
}

/// Stops the node if a majority has certified another root than the one that it computed.
pub(crate) fn agree(ours: BlockRef, theirs: BlockRef) -> Result<(), Halt> {
    let (height, ours, theirs) = (ours.height, ours.state_root, theirs.state_root);
    (ours == theirs).then_some(()).ok_or(Halt::RootDiffers { height, ours, theirs })
}

impl marrowgate_consensus::Chain for Tree {
    fn holding(&self, hash: BlockHash) -> Holding {
        if let Some(&TrunkBlock { block, time }) = self.trunk.find(hash) {
            return Holding::Held { block, time };
        }
        let Some(candidate) = self.get(hash) else {
            return if self.is_dead(hash) { Holding::Invalid } else { Holding::Missing };
        };
        let Block { round, height, time, .. } = *candidate.block;
        match &candidate.stage {
            Stage::Executed(Executed { state, .. }) => {
                let block = BlockRef { round, height, hash, state_root: state.root() };
                match candidate.stored {
                    Stored::At(_) => Holding::Held { block, time },
                    Stored::No | Stored::Writing => Holding::Syncing { block, time },
                }
            }
            Stage::Invalid(_) => Holding::Invalid,
            _ if candidate.is_logged() => Holding::Executing,
            _ if candidate.batches().is_some() && candidate.stored == Stored::Writing => {
                Holding::Executing
            }
            _ => Holding::Missing,
        }
    }

    fn may_vouch(&self, block: &BlockRef) -> bool {
        let unrun = || self.lineage(block.hash).take_while(|(_, it)| it.executed().is_none());
        let Some((_, first)) = unrun().take(MAX_VOUCHED).last() else { return false };
        self.allows_vouching()
            && self.trunk.confirmed().state.epoch().number == block.round.epoch()
            && matches!(self.holding(first.block.parent), Holding::Held { .. })
            && unrun().all(|(_, it)| it.is_logged())
            && self
                .get(block.hash)
                .is_some_and(|it| (it.block.round, it.block.height) == (block.round, block.height))
    }

    fn slots_after(&self, block: &BlockRef) -> Option<Slots> {
        Some(self.epoch_after(block)?.slots)
    }

    fn descends(&self, block: &BlockRef, ancestor: &BlockRef) -> Option<bool> {
        if block.height <= ancestor.height {
            return Some(block.hash == ancestor.hash);
        }
        if self.is_dead(block.hash) {
            let alive = self.get(ancestor.hash).is_some_and(|it| it.executed().is_some());
            return (alive || self.trunk.find(ancestor.hash).is_some()).then_some(false);
        }
        let mut hash = block.hash;
        for (_, candidate) in self.lineage(hash) {
            hash = candidate.block.parent;
            if candidate.block.height == ancestor.height.next() {
                return Some(hash == ancestor.hash);
            }
        }
        self.trunk.find(hash)?;
        Some(self.trunk.at(ancestor.height)?.block.hash == ancestor.hash)
    }
}

#[cfg(test)]
mod tests;
