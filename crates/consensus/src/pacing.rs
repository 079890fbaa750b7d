//! When a round starts and when to give up on it. Nothing here affects safety.
//!
//! A round is *entered* on a proof, *starts* when its slot does, and *times out* when it has made
//! no progress for a while. Timers run on a clock that never goes back, so a wall clock that is
//! set back delays nothing but the producer's own proposals.
//!
//! There are two time-outs, and both follow what rounds have lately taken. The wait for a proposal
//! is short, since it is what a dead leader costs. Once the block is here the round no longer
//! needs its leader, and giving up on it would only repeat the work, so that wait is long.

use std::collections::VecDeque;

use marrowgate_types::{Phase, Round, Slots, Timestamp};

use crate::Entry;

/// Milliseconds since the producer started.
pub(crate) type Ms = u64;

/// Until it has been measured, the wait for a proposal is a quarter of a slot, within these bounds.
/// The lower one covers a trip and a busy scheduler, which do not shrink with the slot.
const TIMEOUT_MS: std::ops::RangeInclusive<Ms> = 150..=500;
/// The wait for each later step. The lower bound covers a lost packet that TCP must time out on.
const STEP_MS: std::ops::RangeInclusive<Ms> = 500..=2_000;
/// Batches get a proposal's time, which covers a round trip, and this for the caller to ask.
const FETCH_MS: Ms = 100;
/// A producer that is itself at work on the block waits a slot more, and at least this.
const LEAST_WORK_MS: Ms = 1_000;
/// The rounds that a measure remembers, and the least that it needs.
const ROUNDS_MEASURED: std::ops::RangeInclusive<usize> = 8..=32;
/// A time-out is twice the usual time and this much.
const SLACK_MS: Ms = 50;
/// Time-outs double with every second failure, this many times at most.
const MAX_TIMEOUT_DOUBLINGS: u64 = 6;
/// The same while no majority can lead. It is low, since a recovery needs a few rounds to pass.
const MAX_FUTILE_DOUBLINGS: u64 = 3;
/// While finality lags by this many blocks, one block in this many waits for it.
pub(crate) const FINALITY_LAG_BLOCKS: u64 = 4;
/// The same once such waits have long brought nothing, and a voter that finality needs is far behind
/// and stands still. It may have a hung disk, and then the wait only costs blocks.
pub(crate) const FUTILE_LAG_BLOCKS: u64 = 128;
/// Long is as many blocks as fill this time, within these bounds. The lower lets the wait grow to its longest.
const HOPEFUL_MS: Ms = 40_000;
const HOPEFUL_BLOCKS: std::ops::RangeInclusive<u64> = 20..=48;
/// What goes to every producer is repeated at its beat this often, which gets it through heavy loss.
const PROMPT_REPEATS: u32 = 32;
/// After that the gaps double, up to this much for each producer. So however many they are, each soon
/// gets at most 40 repeats a second.
const REPEAT_MS_PER_PRODUCER: Ms = 25;
/// How long a producer lingers after a confirm vote, unless two slots are less. It covers a lost packet
/// between distant sites, and is less than the wait for a step, so that no round times out for it.
const LINGER_MS: Ms = 350;
/// From this length on a slot outlasts a block's votes by itself, and nobody lingers.
const ROOMY_SLOT_MS: Ms = 1_000;
/// The wait for finality starts at one time-out and doubles this many times at most.
const MAX_WAIT_DOUBLINGS: u32 = 4;

/// A voter whose syncs take this much longer than a majority's misses the anchors of blocks that do not wait.
/// In a roomy slot the second figure counts, since there a wait that was not needed costs nothing.
const SLOW_SYNC_MS: Ms = 300;
const DOUBTFUL_SYNC_MS: Ms = 100;
/// Its confirm vote comes after so many syncs. It is waited for twice as long.
const SYNCS_PER_BLOCK: u64 = 3;
/// Blocks wait for it if those take no longer than any other wait for finality may, or than this.
const BEARABLE_MS: Ms = 5_000;

/// What the slowest disk of a final quorum means for finality.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Disk {
    Quick,
    /// Every block waits for it, for up to `wait_ms`.
    Slow {
        wait_ms: Ms,
    },
    /// No block waits, since that would cost nearly all of them.
    Hopeless,
}

/// The lengths of time that follow from the block time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Timing {
    slots: Slots,
    pub(crate) slot_ms: Ms,
    pub(crate) timeout_ms: Ms,
    /// How often a waiting producer repeats a request.
    pub(crate) beat_ms: Ms,
}

impl Timing {
    pub(crate) fn new(slots: Slots) -> Self {
        let slot_ms = slots.length_ms();
        let timeout_ms = (slot_ms / 4).clamp(*TIMEOUT_MS.start(), *TIMEOUT_MS.end());
        Self { slots, slot_ms, timeout_ms, beat_ms: timeout_ms / 3 }
    }

    /// How far finality may lag before waiting for it is given up.
    pub(crate) fn hopeful_blocks(&self) -> u64 {
        (HOPEFUL_MS / self.slot_ms).clamp(*HOPEFUL_BLOCKS.start(), *HOPEFUL_BLOCKS.end())
    }

    /// Judges a disk whose syncs take `excess_ms` longer than those of a majority.
    pub(crate) fn judge_disk(&self, excess_ms: Ms) -> Disk {
        let late_ms = SYNCS_PER_BLOCK.saturating_mul(excess_ms);
        if excess_ms < if self.slot_ms < ROOMY_SLOT_MS { SLOW_SYNC_MS } else { DOUBTFUL_SYNC_MS } {
            Disk::Quick
        } else if late_ms <= BEARABLE_MS.max(self.timeout_ms << MAX_WAIT_DOUBLINGS) {
            Disk::Slow { wait_ms: 2 * late_ms }
        } else {
            Disk::Hopeless
        }
    }

    pub(crate) fn linger_ms(&self) -> Ms {
        if self.slot_ms < ROOMY_SLOT_MS { LINGER_MS.min(2 * self.slot_ms) } else { 0 }
    }

    pub(crate) fn next_slot_start(&self, time: Timestamp) -> Timestamp {
        self.slots.next_start(time)
    }
}

/// The gap after something has been sent to all `producers` and then repeated so many `times`. While a
/// round trip takes longer than two beats, messages are queueing, and a repeat would only join them.
pub(crate) fn backed_off(first_ms: Ms, times: u32, producers: usize, round_trip_ms: Ms) -> Ms {
    let queued_ms = if round_trip_ms > 2 * first_ms { round_trip_ms } else { 0 };
    let longest_ms = first_ms.max(REPEAT_MS_PER_PRODUCER * producers as u64);
    let times = times.saturating_sub(PROMPT_REPEATS);
    first_ms.saturating_mul(2_u64.saturating_pow(times)).max(queued_ms).min(longest_ms)
}

/// The wall clock, and the time that has passed by it without its steps back.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    pub(crate) wall: Timestamp,
    pub(crate) ms: Ms,
}

impl Clock {
    pub(crate) fn set(&mut self, now: Timestamp) {
        self.ms += now.ms_since(self.wall);
        self.wall = now;
    }

    /// When the wall clock shows `time`.
    pub(crate) fn at(&self, time: Timestamp) -> Ms {
        self.ms.saturating_add(time.0).saturating_sub(self.wall.0)
    }
}

/// How long one kind of wait has taken in the latest rounds.
#[derive(Debug, Clone, Default)]
struct Measure(VecDeque<Ms>);

impl Measure {
    fn add(&mut self, ms: Ms) {
        self.0.push_back(ms);
        self.0.drain(..self.0.len().saturating_sub(*ROUNDS_MEASURED.end()));
    }

    /// A time-out that fits nine rounds in ten twice over. The slowest tenth is left out, so that a
    /// few slow leaders cannot make everyone patient.
    fn timeout(&self) -> Option<Ms> {
        let mut waits = Vec::from(self.0.clone());
        let usual = (waits.len() >= *ROUNDS_MEASURED.start()).then(|| waits.len() * 9 / 10 - 1)?;
        Some(2 * *waits.select_nth_unstable(usual).1 + SLACK_MS)
    }
}

/// What a round that has started is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Awaited {
    /// Its proposal.
    Leader,
    /// Its batches, which a leader who lies or dies may have given to nobody.
    Batches,
    /// Votes.
    Others,
    /// This producer's own work, which the others have to do too.
    Work,
}

/// How far the current round has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its slot has not begun.
    Idle,
    /// It started at `since`, and last made progress at `progress`.
    Started { since: Ms, progress: Ms },
    /// It made no progress for too long.
    TimedOut,
}

#[derive(Debug, Clone)]
pub(crate) struct Pacing {
    timing: Timing,
    pub(crate) entry: Entry,
    /// The round that `entry` opens.
    pub(crate) round: Round,
    pub(crate) entered_at: Ms,
    pub(crate) stage: Stage,
    /// Rises with each stride of rounds that fail, and halves with each confirmed block.
    failures: u64,
    /// The rounds of the current stride that have been passed. Liars can cut any move down to one
    /// round, so counting moves would let a run of them double the time-outs many times.
    passed: u64,
    /// The rounds in a row that failed because no majority could lead.
    futile: u64,
    /// The round whose block should be an anchor before the next is proposed, and how long to wait.
    awaited: Option<(Round, Ms)>,
    wait_doublings: u32,
    /// Whether a final quorum is running blocks, so that those of it who lag gain by each wait.
    pub(crate) is_quorum_moving: bool,
    pub(crate) slowest_disk: Disk,
    /// What the round was waiting for at the last poll.
    pub(crate) waits_for: Awaited,
    proposals: Measure,
    /// The longest step of each round that made a block, and of the current one so far.
    steps: Measure,
    longest_step_ms: Ms,
    /// The two time-outs, before any failure.
    pub(crate) proposal_ms: Ms,
    pub(crate) step_ms: Ms,
}

impl Pacing {
    pub(crate) fn new(timing: Timing, entry: Entry) -> Self {
        Self {
            timing,
            round: entry.round(),
            entry,
            entered_at: 0,
            stage: Stage::Idle,
            failures: 0,
            passed: 0,
            futile: 0,
            awaited: None,
            wait_doublings: 0,
            is_quorum_moving: false,
            slowest_disk: Disk::Quick,
            waits_for: Awaited::Leader,
            proposals: Measure::default(),
            steps: Measure::default(),
            longest_step_ms: 0,
            proposal_ms: timing.timeout_ms,
            step_ms: *STEP_MS.start(),
        }
    }

    /// Takes the timing of another epoch. The time-outs that were measured still hold.
    pub(crate) fn retime(&mut self, timing: Timing) {
        self.timing = timing;
    }

    /// Enters a later round. Failures count only if enough producers were `able` to succeed,
    /// because a longer time-out cannot make up for a missing majority.
    pub(crate) fn enter(&mut self, entry: Entry, now: Ms, able: bool, producers: usize) {
        if matches!(&entry, Entry::Certified(proof) if proof.phase >= Phase::Confirm) {
            (self.failures, self.passed) = (self.failures / 2, 0);
            self.adapt();
            self.awaited = None;
        } else if self.stage == Stage::TimedOut {
            self.passed += if able { entry.round().0 - self.round.0 } else { 0 };
            if self.passed >= self.stride(producers) {
                (self.failures, self.passed) = (self.failures + 1, 0);
            }
            self.awaited = None;
        }
        self.futile = if able { 0 } else { self.futile + u64::from(self.stage == Stage::TimedOut) };
        (self.round, self.entry) = (entry.round(), entry);
        (self.entered_at, self.stage) = (now, Stage::Idle);
        (self.waits_for, self.longest_step_ms) = (Awaited::Leader, 0);
    }

    /// Fits the time-outs to the latest rounds, of which one has just made a block.
    fn adapt(&mut self) {
        self.steps.add(self.longest_step_ms);
        if let Some(ms) = self.steps.timeout() {
            self.step_ms = ms.clamp(*STEP_MS.start(), *STEP_MS.end());
        }
        if let Some(ms) = self.proposals.timeout() {
            let least_ms = (self.timing.timeout_ms / 2).max(*TIMEOUT_MS.start());
            self.proposal_ms = ms.clamp(least_ms, self.step_ms);
        }
    }

    /// Notes that the round's proposal has come. One that comes after the time-out counts as that
    /// late, so that a slower network raises the time-out.
    pub(crate) fn measure_proposal(&mut self, now: Ms) {
        self.proposals.add(match self.stage {
            Stage::Idle => 0,
            Stage::Started { progress, .. } => now - progress,
            Stage::TimedOut => self.proposal_ms,
        });
    }

    /// How long a producer that is waiting stays quiet. The others must hear it before they time
    /// out, or they would take it for dead.
    pub(crate) fn beat_ms(&self) -> Ms {
        match (self.stage, self.waits_for) {
            (Stage::Started { .. }, Awaited::Leader) => self.proposal_ms / 2,
            (Stage::Started { .. }, Awaited::Batches) => self.proposal_ms * 2 / 3,
            // A round that has timed out may stay so for as long as a partition lasts.
            (Stage::TimedOut, _) => 2 * self.timing.beat_ms,
            _ => self.step_ms / 3,
        }
    }

    /// Makes the next block wait for the one of `round` to be an anchor. Everyone then votes to finalize
    /// that before they prepare the next.
    pub(crate) fn await_finality(&mut self, round: Round) {
        let least_ms = if let Disk::Slow { wait_ms } = self.slowest_disk { wait_ms } else { 0 };
        self.awaited = Some((round, least_ms.max(self.timing.timeout_ms << self.wait_doublings)));
        self.wait_doublings = (self.wait_doublings + 1).min(MAX_WAIT_DOUBLINGS);
    }

    /// Ends that wait if the `anchor` has come, or will not for a disk that is too slow.
    pub(crate) fn review_wait(&mut self, anchor: Round) {
        self.awaited
            .take_if(|(awaited, _)| *awaited <= anchor || self.slowest_disk == Disk::Hopeless);
    }

    pub(crate) fn finalized(&mut self) {
        self.wait_doublings = self.wait_doublings.saturating_sub(1);
    }

    /// When the round starts, given when its slot does, if that is known. The `gap_ms` from its parent to
    /// that slot may be a slot of the epoch before.
    pub(crate) fn start(&self, slot_start: Option<Ms>, gap_ms: Ms) -> Ms {
        // A parent is at most a slot ahead, so a later start means that this clock is wrong.
        let latest = self.entered_at + 2 * self.timing.slot_ms.max(gap_ms);
        let start = slot_start.unwrap_or(self.entered_at + self.timing.slot_ms);
        start.clamp(self.entered_at, latest) + self.awaited.map_or(0, |(_, wait)| wait)
    }

    /// Starts the round, or gives it a new time-out. Each call stands for one of the few steps of
    /// a round, so a leader cannot prolong its turn at will.
    pub(crate) fn progress(&mut self, now: Ms) {
        self.stage = match self.stage {
            Stage::Idle => Stage::Started { since: now, progress: now },
            Stage::Started { since, progress } => {
                if self.waits_for == Awaited::Others {
                    self.longest_step_ms = self.longest_step_ms.max(now - progress);
                }
                Stage::Started { since, progress: now }
            }
            Stage::TimedOut => Stage::TimedOut,
        };
    }

    /// Gives a round that has started its whole time-out again.
    pub(crate) fn restart_wait(&mut self, now: Ms) {
        if let Stage::Started { progress, .. } = &mut self.stage {
            *progress = now;
        }
    }

    /// For how long this producer was still at work in the round before it could have proposed, up to a slot. The
    /// leader has had the same work, and gets as long again. To give up on it would only have that work done twice.
    fn own_lateness_ms(&self) -> Ms {
        let Stage::Started { since, progress } = self.stage else { return 0 };
        (progress - since).min(self.timing.slot_ms)
    }

    /// How long a round may go without progress.
    pub(crate) fn timeout(&self, able: bool) -> Ms {
        let futile = if able { 0 } else { (self.futile / 2).min(MAX_FUTILE_DOUBLINGS) };
        let doublings = (self.failures / 2).min(MAX_TIMEOUT_DOUBLINGS).max(futile);
        match self.waits_for {
            Awaited::Leader => (self.proposal_ms << doublings) + self.own_lateness_ms(),
            Awaited::Batches => (self.proposal_ms + FETCH_MS) << doublings,
            Awaited::Others => self.step_ms << doublings,
            Awaited::Work => (self.step_ms << doublings) + self.timing.slot_ms.max(LEAST_WORK_MS),
        }
    }

    /// How many rounds to move on after a time-out. Longer strides cross a run of leaders who
    /// answer but never propose in a few failures.
    pub(crate) fn stride(&self, producers: usize) -> u64 {
        1 + self.failures % producers as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_gets_longer_only_from_a_producer_that_was_late_itself() {
        let timeouts = [0, 700, 9_000].map(|late_ms| {
            let mut pacing = Pacing::new(Timing::new(Slots::from_1970(2_000)), Entry::Genesis);
            pacing.progress(0);
            pacing.restart_wait(late_ms);
            pacing.timeout(true)
        });
        assert_eq!(timeouts, [500, 1_200, 2_500]);
    }

    #[test]
    fn repeats_back_off_only_where_producers_are_many() {
        let gaps =
            |producers| [0, 32, 33, 35, u32::MAX].map(|it| backed_off(166, it, producers, 90));
        assert_eq!((gaps(4), gaps(60)), ([166; 5], [166, 166, 332, 1_328, 1_500]));
        assert_eq!([300, 900, 9_000].map(|ms| backed_off(166, 0, 60, ms)), [166, 900, 1_500]);
    }
}
