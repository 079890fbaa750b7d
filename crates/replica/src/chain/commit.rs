//! Moving held candidates onto the confirmed chain, and making blocks of the chain final.
//!
//! One commit runs at a time. The chain in memory changes, and updates are published, only after
//! the log has. The chain follows the confirmed block of the highest round, except that a final
//! block always wins.

use std::sync::Arc;

use marrowgate_ledger::State;
use marrowgate_store::intact;
use marrowgate_store::segments::Location;
use marrowgate_types::{BlockHash, BlockRef, Certificate, Height, Phase};

use super::{Around, Chain};
use crate::chain::tree::{Candidate, Executed, Stage, Stored};
use crate::{BlockLog, Halt, JobKind, LoggedBlock, Tip};

/// One change to the chain.
pub(crate) struct Commit {
    /// The blocks to confirm, each with its state and the place of its body.
    blocks: Vec<(Arc<LoggedBlock>, State, Location)>,
    /// The heights of the confirmed blocks that those replace.
    pub(crate) abandoned: std::ops::Range<u64>,
    finalized: Option<(Arc<Certificate>, State)>,
}

/// A change that has been made.
pub(crate) struct Committed {
    /// The height above which confirmed blocks were undone.
    pub(crate) fork: Option<Height>,
    pub(crate) confirmed: Vec<Arc<LoggedBlock>>,
    pub(crate) finalized: Option<BlockRef>,
}

impl Commit {
    /// Writes the log, and returns the abandoned blocks as dormant candidates: a lock may yet bring
    /// their branch back, and this node has promised to hold them.
    fn write(&self, log: &BlockLog) -> Result<Vec<Candidate>, Halt> {
        let mut abandoned = Vec::new();
        for height in self.abandoned.clone().map(Height) {
            let found =
                intact(log.entry(height))?.flatten().zip(intact(log.header(height))?.flatten());
            let Some((entry, header)) = found else { continue };
            let candidate = Candidate::new(header.block, Stage::Dormant, Stored::At(entry.body));
            abandoned.push(Candidate { certificate: header.certificate, ..candidate });
        }
        for (block, _, body) in &self.blocks {
            log.confirm(block, *body)?;
        }
        if let Some((certificate, _)) = &self.finalized {
            log.finalize(certificate)?;
        }
        Ok(abandoned)
    }
}

impl Chain {
    /// The next change, unless one is being written.
    pub(super) fn commit_due(&mut self, around: &mut Around<'_>) -> Option<Commit> {
        if self.committing {
            return None;
        }
        self.finality_due(around).or_else(|| self.path_to(self.best_held()?))
    }

    /// Writes a change that is due, and then tells the rest of the node what it was.
    pub(crate) fn commit(&mut self, around: &mut Around<'_>, commit: Commit) {
        self.committing = true;
        let log = self.log.clone();
        let write = move || Ok((commit.write(&log)?, commit));
        around.run(JobKind::Commit, write, |chain, around, (abandoned, commit)| {
            around.committed = Some(chain.committed(around, commit, abandoned));
        });
    }

    fn finality_due(&mut self, around: &mut Around<'_>) -> Option<Commit> {
        let certificate = self.tree.final_due.clone()?;
        let state = self.state_after(around, certificate.block.hash)?;
        let (blocks, abandoned) = (Vec::new(), 0..0);
        Some(Commit { blocks, abandoned, finalized: Some((certificate, state)) })
    }

    /// The held candidate that the chain should end in, if there is one.
    fn best_held(&self) -> Option<BlockHash> {
        let confirmed = self.tree.trunk.confirmed().block.round;
        let held = self.tree.candidates().filter(|(_, candidate)| candidate.held().is_some());
        let certificates = held.filter_map(|(_, candidate)| candidate.certificate.as_ref());
        let ranked = certificates.map(|it| (it.phase == Phase::Finalize, it.block));
        let best = ranked.filter(|&(is_final, block)| is_final || block.round > confirmed).max();
        best.map(|(_, block)| block.hash).or(self.execution.window_end)
    }

    fn path_to(&self, tip: BlockHash) -> Option<Commit> {
        let mut blocks = Vec::new();
        for (hash, candidate) in self.tree.lineage(tip) {
            let (Executed { batches, state, outcome }, body) = candidate.held()?;
            let (block, certificate) = (candidate.block.clone(), candidate.certificate.clone());
            let (round, height, state_root) = (block.round, block.height, state.root());
            let reference = BlockRef { round, height, hash, state_root };
            let (batches, outcome) = (batches.clone(), outcome.clone());
            let logged = LoggedBlock {
                reference,
                block,
                batches,
                outcome,
                certificate,
                is_unverified: false,
            };
            blocks.push((Arc::new(logged), state.clone(), body));
        }
        let (last, state, _) = blocks.first()?;
        let certificate = last.certificate.clone().filter(|it| it.phase == Phase::Finalize);
        let finalized = certificate.map(|certificate| (certificate, state.clone()));
        blocks.reverse();
        let fork = self.tree.trunk.find(blocks[0].0.block.parent)?.block.height;
        let abandoned = fork.next().0..self.tree.trunk.confirmed().block.height.next().0;
        Some(Commit { blocks, abandoned, finalized })
    }

    fn committed(
        &mut self,
        around: &mut Around<'_>,
        commit: Commit,
        abandoned: Vec<Candidate>,
    ) -> Result<Committed, Halt> {
        self.committing = false;
        self.tree.changed = true;
        let fork = commit.abandoned.clone().next().map(|first| Height(first - 1));
        if let Some(above) = fork {
            let blocks = commit.abandoned.end - commit.abandoned.start;
            tracing::warn!(%above, blocks, "confirmed blocks are undone");
            around.counters.fork_switches += 1;
            around.counters.abandoned_blocks += blocks;
            self.tree.trunk.abandon_above(above);
            abandoned.into_iter().for_each(|candidate| _ = self.tree.add(candidate));
        }
        let mut confirmed = Vec::new();
        for (logged, state, _) in commit.blocks {
            let (block, certificate) = (logged.reference, logged.certificate.clone());
            self.tree.trunk.extend([], Tip { block, state, certificate });
            // A final certificate may have arrived while the log was being written.
            if let Some(certificate) = self.tree.take(block.hash).and_then(|it| it.certificate) {
                self.tree.certify(&certificate)?;
            }
            around.batches.confirm(block.height, &logged.block.batches);
            self.checkpoints.count(&logged);
            confirmed.push(logged);
        }
        let finalized = commit.finalized.map(|(certificate, state)| {
            let block = certificate.block;
            self.tree.trunk.finalize(certificate, state);
            block
        });
        Ok(Committed { fork, confirmed, finalized })
    }
}
