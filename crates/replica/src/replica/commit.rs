//! Moving held candidates onto the confirmed chain, and making blocks of the chain final.
//!
//! One commit runs at a time. The chain in memory changes, and updates are published, only after
//! the log has. The chain follows the confirmed block of the highest round, except that a final
//! block always wins.

use std::sync::Arc;

use marrowgate_ledger::State;
use marrowgate_types::{BlockHash, BlockRef, Certificate, Height, Phase};

use super::Replica;
use crate::log::intact;
use crate::segments::Location;
use crate::tree::{Candidate, Executed, Stage, Stored};
use crate::{BlockLog, Halt, JobKind, LoggedBlock, Tip, Update};

/// One change to the chain.
struct Commit {
    /// The blocks to confirm, each with its state and the place of its body.
    blocks: Vec<(Arc<LoggedBlock>, State, Location)>,
    /// The heights of the confirmed blocks that those replace.
    abandoned: std::ops::Range<u64>,
    finalized: Option<(Arc<Certificate>, State)>,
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

impl Replica {
    pub(super) fn commit(&mut self) {
        if self.committing {
            return;
        }
        let Some(commit) = self.finality_due().or_else(|| self.path_to(self.best_held()?)) else {
            return;
        };
        if !self.may_undo(commit.abandoned.clone()) {
            return;
        }
        self.committing = true;
        let log = self.log.clone();
        let write = move || Ok((commit.write(&log)?, commit));
        self.run(JobKind::Commit, write, |replica, (abandoned, commit)| {
            replica.committed(commit, abandoned);
        });
    }

    fn finality_due(&mut self) -> Option<Commit> {
        let certificate = self.tree.final_due.clone()?;
        let state = self.state_after(certificate.block.hash)?;
        let (blocks, abandoned) = (Vec::new(), 0..0);
        Some(Commit { blocks, abandoned, finalized: Some((certificate, state)) })
    }

    /// The held candidate that the chain should end in, if there is one.
    fn best_held(&self) -> Option<BlockHash> {
        let confirmed = self.tree.chain.confirmed().block.round;
        let held = self.tree.candidates().filter(|(_, candidate)| candidate.held().is_some());
        let certificates = held.filter_map(|(_, candidate)| candidate.certificate.as_ref());
        let ranked = certificates.map(|it| (it.phase == Phase::Finalize, it.block));
        let best = ranked.filter(|&(is_final, block)| is_final || block.round > confirmed).max();
        best.map(|(_, block)| block.hash)
    }

    fn path_to(&self, tip: BlockHash) -> Option<Commit> {
        let mut blocks = Vec::new();
        for (hash, candidate) in self.tree.lineage(tip) {
            let (Executed { batches, state, outcome }, body) = candidate.held()?;
            let (block, certificate) = (candidate.block.clone(), candidate.certificate.clone());
            let (round, height, state_root) = (block.round, block.height, state.root());
            let reference = BlockRef { round, height, hash, state_root };
            let (batches, outcome) = (batches.clone(), outcome.clone());
            let logged = LoggedBlock { reference, block, batches, outcome, certificate };
            blocks.push((Arc::new(logged), state.clone(), body));
        }
        let (last, state, _) = blocks.first()?;
        let certificate = last.certificate.clone().filter(|it| it.phase == Phase::Finalize);
        let finalized = certificate.map(|certificate| (certificate, state.clone()));
        blocks.reverse();
        let fork = self.tree.chain.find(blocks[0].0.block.parent)?.block.height;
        let abandoned = fork.next().0..self.tree.chain.confirmed().block.height.next().0;
        Some(Commit { blocks, abandoned, finalized })
    }

    fn committed(&mut self, commit: Commit, abandoned: Vec<Candidate>) {
        self.committing = false;
        self.tree.changed = true;
        let fork = commit.abandoned.clone().next().map(|first| Height(first - 1));
        if let Some(above) = fork {
            let blocks = commit.abandoned.end - commit.abandoned.start;
            tracing::warn!(%above, blocks, "confirmed blocks are undone");
            self.counters.fork_switches += 1;
            self.counters.abandoned_blocks += blocks;
            self.tree.chain.abandon_above(above);
            abandoned.into_iter().for_each(|candidate| _ = self.tree.add(candidate));
            self.publish(Update::Abandoned { above });
        }
        let mut confirmed = Vec::new();
        for (logged, state, _) in commit.blocks {
            let (block, certificate) = (logged.reference, logged.certificate.clone());
            self.tree.chain.extend([], Tip { block, state, certificate });
            // A final certificate may have arrived while the log was being written.
            if let Some(certificate) = self.tree.take(block.hash).and_then(|it| it.certificate) {
                self.certify(&certificate);
            }
            self.batches.confirm(block.height, &logged.block.batches);
            self.checkpoints.count(&logged);
            self.feed.last_confirmed = Some(logged.block.clone());
            self.publish(Update::Confirmed(logged.clone()));
            confirmed.push(logged);
        }
        if let Some((certificate, state)) = commit.finalized {
            self.publish(Update::Final(certificate.block));
            self.tree.chain.finalize(certificate, state);
        }
        if !confirmed.is_empty() {
            self.settle(fork, confirmed);
        }
    }
}
