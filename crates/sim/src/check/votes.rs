//! Checks the votes of honest producers as they leave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_consensus::Message;
use marrowgate_types::{Block, BlockHash, BlockRef, Phase, ProducerId, Round, Vote};

use super::{Checked, demand};

#[derive(Default)]
pub(super) struct Votes {
    /// Each producer's votes on each timeline.
    cast: BTreeMap<(ProducerId, usize), BTreeMap<(Round, Phase), BlockRef>>,
    /// The round of each producer's last confirm or finalize vote on its present disk.
    locks: BTreeMap<ProducerId, Round>,
    proposed: BTreeMap<BlockHash, Arc<Block>>,
    prepared: BTreeSet<BlockHash>,
    pub(super) latest: Option<Arc<Block>>,
    /// Each node's last.
    pub(super) forewords: BTreeMap<usize, marrowgate_replica::Foreword>,
    pub(super) forged: BTreeSet<BlockHash>,
    pub(super) convicted: BTreeSet<ProducerId>,
}

impl Votes {
    /// Takes note of a message from anyone.
    pub(super) fn note(&mut self, message: &Message) {
        match message {
            Message::Proposal(proposal) => self.note_proposed(&proposal.block),
            Message::DoubleVote(proof) => _ = self.convicted.insert(proof.first.voter),
            _ => {}
        }
    }

    pub(super) fn note_proposed(&mut self, block: &Arc<Block>) {
        if self.proposed.insert(block.hash(), block.clone()).is_none() {
            self.latest = Some(block.clone());
        }
    }

    /// Checks a message from an honest producer on timeline `on`. While `nobody_lies`, no anchor can conflict with
    /// a soft lock, so the lock holds without exception.
    pub(super) fn check(
        &mut self,
        from: usize,
        on: usize,
        message: &Message,
        nobody_lies: bool,
    ) -> Checked {
        let votes = match message {
            Message::Vote(vote) => std::slice::from_ref(vote),
            Message::Status(status) => &status.votes,
            _ => &[],
        };
        let mut own: Vec<_> = votes.iter().filter(|vote| vote.voter.index() == from).collect();
        own.sort_by_key(|vote| (vote.block.round, vote.phase));
        let first_hand = matches!(message, Message::Vote(_));
        own.into_iter().try_for_each(|vote| self.check_vote(vote, on, first_hand, nobody_lies))
    }

    fn check_vote(
        &mut self,
        vote: &Vote,
        on: usize,
        first_hand: bool,
        nobody_lies: bool,
    ) -> Checked {
        let &Vote { voter, phase, block, .. } = vote;
        let (cast, round) = (self.cast.entry((voter, on)).or_default(), block.round);
        if let Some(earlier) = cast.get(&(round, phase)) {
            demand!(
                *earlier == block,
                DoubleVote,
                "producer {voter} cast two {phase:?} votes in round {round}"
            );
            return Ok(());
        }
        // A status may repeat a vote that was saved before a crash and never sent.
        let forward = cast.last_key_value().is_none_or(|(&last, _)| last < (round, phase));
        demand!(
            forward || !first_hand,
            DoubleVote,
            "producer {voter} went back to {phase:?} in round {round}"
        );
        demand!(
            !self.forged.contains(&block.hash),
            VotingRules,
            "producer {voter} voted for a forged block in round {round}"
        );
        cast.insert((round, phase), block);
        if phase > Phase::Prepare {
            self.locks.extend(first_hand.then_some((voter, round)));
            return Ok(());
        }
        self.prepared.insert(block.hash);
        let lock = self.locks.get(&voter).filter(|&&lock| nobody_lies && lock < round);
        if let Some((&lock, block)) = lock.zip(self.proposed.get(&block.hash)) {
            let parent = self.proposed.get(&block.parent);
            let kept = parent.map_or(block.height.0 > 1, |parent| parent.round >= lock);
            demand!(
                kept,
                VotingRules,
                "in round {round} producer {voter} ignored its lock of round {lock}"
            );
        }
        Ok(())
    }

    /// A producer that loses its disk gets back from its witnesses only the locks that matter.
    pub(super) fn forget_lock(&mut self, at: usize) {
        self.locks.retain(|voter, _| voter.index() != at);
    }

    /// The blocks that an honest producer has executed and voted for.
    pub(super) fn executed(&self) -> impl Iterator<Item = (BlockHash, &Block)> {
        self.prepared.iter().filter_map(|hash| Some((*hash, &**self.proposed.get(hash)?)))
    }
}
