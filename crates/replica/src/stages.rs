//! Where the time goes between the start of a block's slot and its being final at this node.

use std::collections::BTreeMap;

use marrowgate_types::Round;

/// The rounds that are timed at once.
const ROUNDS_TIMED: usize = 16;

/// One part of a block's way. Each ends where the next begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitStage {
    /// From the start of the slot until the proposal is here, failed rounds included.
    Proposal,
    /// Until all its batches are here.
    Batches,
    /// Until it has been executed.
    Execution,
    /// Until this producer's prepare vote is synced and leaves.
    VoteSync,
    /// Until its confirm vote leaves: a majority's prepare votes, and one sync.
    Prepare,
    /// Until its finalize vote leaves: a final quorum's confirm votes, and one sync.
    Confirm,
    /// Until a final quorum's finalize votes are here.
    Finalize,
    /// Until that is synced, and clients may be told.
    Commit,
}

impl WaitStage {
    /// Every stage, in order, with its name in metrics.
    pub const ALL: [(Self, &'static str); 8] = [
        (Self::Proposal, "proposal"),
        (Self::Batches, "batches"),
        (Self::Execution, "execution"),
        (Self::VoteSync, "vote_sync"),
        (Self::Prepare, "prepare"),
        (Self::Confirm, "confirm"),
        (Self::Finalize, "finalize"),
        (Self::Commit, "commit"),
    ];
}

/// How long one stage has taken, over all blocks since the start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StageTimes {
    /// The sum.
    pub total_ms: u64,
    /// The blocks that took up to each of [`Self::BOUNDS_MS`] and more than the one before, and
    /// last those that took longer.
    pub blocks: [u64; Self::BOUNDS_MS.len() + 1],
}

impl StageTimes {
    /// The upper bounds of the buckets.
    pub const BOUNDS_MS: [u64; 12] = [2, 5, 10, 20, 35, 50, 75, 100, 150, 250, 500, 1_000];

    fn add(&mut self, ms: u64) {
        self.total_ms += ms;
        self.blocks[Self::BOUNDS_MS.partition_point(|&bound| bound < ms)] += 1;
    }
}

const STAGES: usize = WaitStage::ALL.len();

#[derive(Debug)]
struct Timeline {
    /// How long after the start of its slot the proposal came.
    late_ms: u64,
    /// The uptime at which each stage ended.
    ends_ms: [Option<u64>; STAGES],
}

/// A producer's stopwatch.
#[derive(Debug, Default)]
pub(crate) struct Stages {
    rounds: BTreeMap<Round, Timeline>,
    pub(crate) times: [StageTimes; STAGES],
}

impl Stages {
    pub(crate) fn proposed(&mut self, round: Round, late_ms: u64, uptime_ms: u64) {
        self.rounds.entry(round).or_insert(Timeline { late_ms, ends_ms: [None; STAGES] });
        self.end(round, WaitStage::Proposal, uptime_ms);
        if self.rounds.len() > ROUNDS_TIMED {
            self.rounds.pop_first();
        }
    }

    /// The uptime at which a recent round's proposal came.
    pub(crate) fn proposed_at(&self, round: Round) -> Option<u64> {
        self.rounds.get(&round)?.ends_ms[WaitStage::Proposal as usize]
    }

    /// Notes that a stage has ended. A block is counted once it is through the last, and a stage
    /// whose end was not seen, such as a vote that came too late to cast, goes to the next.
    pub(crate) fn end(&mut self, round: Round, stage: WaitStage, uptime_ms: u64) {
        let Some(Timeline { late_ms, ends_ms }) = self.rounds.get_mut(&round) else { return };
        let is_new = ends_ms[stage as usize].is_none();
        ends_ms[stage as usize].get_or_insert(uptime_ms);
        if is_new && stage == WaitStage::Commit {
            self.times[0].add(*late_ms);
            let mut last_ms = ends_ms[0].unwrap_or(uptime_ms);
            for (times, end_ms) in self.times.iter_mut().zip(ends_ms).skip(1) {
                let end_ms = end_ms.unwrap_or(last_ms).max(last_ms);
                times.add(end_ms - std::mem::replace(&mut last_ms, end_ms));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stages_add_up_to_the_whole_wait_even_if_a_vote_was_never_cast() {
        let (mut stages, round) = (Stages::default(), Round(7));
        stages.proposed(round, 30, 1_000);
        for (stage, uptime_ms) in [
            (WaitStage::Batches, 1_004),
            (WaitStage::Execution, 1_010),
            (WaitStage::Prepare, 1_050),
            (WaitStage::Finalize, 1_120),
            (WaitStage::Commit, 1_123),
            (WaitStage::Commit, 9_000),
        ] {
            stages.end(round, stage, uptime_ms);
        }
        assert_eq!(stages.times.map(|it| it.total_ms), [30, 4, 6, 0, 40, 0, 70, 3]);
        assert_eq!(stages.times[0].blocks[..6], [0, 0, 0, 0, 1, 0]);
    }
}
