//! Where the time goes between a client's request to this node and its hearing that it is final.

use std::collections::BTreeMap;

use marrowgate_types::{BlockRef, Height, Round};

/// The rounds that are timed at once.
const ROUNDS_TIMED: usize = 16;

/// One part of a wait. From the proposal on they are counted for each block, and each ends where
/// the next begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitStage {
    /// From a request until its transactions are on disk, for the first of each group of requests.
    Admission,
    /// From then until the slot of their block begins, for the first of each batch.
    Slot,
    /// From a batch's leaving until two thirds of the others have said that they hold it. This
    /// goes on beside the other stages.
    Spreading,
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
    /// Until the first stream of events has the block.
    Announcement,
}

/// A time that only the driver can take.
#[derive(Debug, Clone, Copy)]
pub enum Lap {
    /// Requests have been answered, the first of them after so many milliseconds.
    Admitted(u64),
    /// A stream has been given the final block at this height.
    Announced(Height),
}

impl WaitStage {
    /// Every stage, in order, with its name in metrics.
    pub const ALL: [(Self, &'static str); 12] = [
        (Self::Admission, "admission"),
        (Self::Slot, "slot"),
        (Self::Spreading, "spreading"),
        (Self::Proposal, "proposal"),
        (Self::Batches, "batches"),
        (Self::Execution, "execution"),
        (Self::VoteSync, "vote_sync"),
        (Self::Prepare, "prepare"),
        (Self::Confirm, "confirm"),
        (Self::Finalize, "finalize"),
        (Self::Commit, "commit"),
        (Self::Announcement, "announcement"),
    ];
}

/// How long one stage has taken, every time since the start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StageTimes {
    /// The sum.
    pub total_ms: u64,
    /// The times that it took up to each of [`Self::BOUNDS_MS`] and more than the one before, and
    /// last those that it took longer.
    pub counts: [u64; Self::BOUNDS_MS.len() + 1],
}

impl StageTimes {
    /// The upper bounds of the buckets.
    pub const BOUNDS_MS: [u64; 14] =
        [2, 5, 10, 20, 35, 50, 75, 100, 150, 250, 500, 1_000, 2_200, 5_000];

    fn add(&mut self, ms: u64) {
        self.total_ms += ms;
        self.counts[Self::BOUNDS_MS.partition_point(|&bound| bound < ms)] += 1;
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
    /// The last final block and the uptime at which it was, until it has been announced.
    unannounced: Option<(Height, u64)>,
    pub(crate) times: [StageTimes; STAGES],
}

impl Stages {
    pub(crate) fn add(&mut self, stage: WaitStage, ms: u64) {
        tracing::trace!(?stage, ms, "a stage has ended");
        self.times[stage as usize].add(ms);
    }

    pub(crate) fn lap(&mut self, lap: Lap, uptime_ms: u64) {
        match lap {
            Lap::Admitted(ms) => self.add(WaitStage::Admission, ms),
            Lap::Announced(height) => {
                if let Some((_, since_ms)) = self.unannounced.take_if(|it| it.0 == height) {
                    self.add(WaitStage::Announcement, uptime_ms - since_ms);
                }
            }
        }
    }

    /// Notes that clients may now be told that `block` is final.
    pub(crate) fn committed(&mut self, block: &BlockRef, uptime_ms: u64) {
        self.end(block.round, WaitStage::Commit, uptime_ms);
        self.unannounced = Some((block.height, uptime_ms));
    }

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
            let (first, last) = (WaitStage::Proposal as usize, stage as usize);
            self.times[first].add(*late_ms);
            let mut last_ms = ends_ms[first].unwrap_or(uptime_ms);
            let mut stages_ms = vec![*late_ms];
            for (times, end_ms) in self.times[..=last].iter_mut().zip(ends_ms).skip(first + 1) {
                let end_ms = end_ms.unwrap_or(last_ms).max(last_ms);
                let ms = end_ms - std::mem::replace(&mut last_ms, end_ms);
                times.add(ms);
                stages_ms.push(ms);
            }
            tracing::debug!(round = round.0, ?stages_ms, "from the proposal to the commit");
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
        assert_eq!(stages.times.map(|it| it.total_ms), [0, 0, 0, 30, 4, 6, 0, 40, 0, 70, 3, 0]);
        assert_eq!(stages.times[WaitStage::Proposal as usize].counts[..6], [0, 0, 0, 0, 1, 0]);
    }
}
