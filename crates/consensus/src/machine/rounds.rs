//! Moving from round to round: starting one, timing out, asking for a later one and entering it.

use std::cell::LazyCell;

use marrowgate_types::{Phase, Round, Vote};

use super::{Consensus, Turn};
use crate::entry::{furthest, leading_seat};
use crate::pacing::{Awaited, Disk, FINALITY_LAG_BLOCKS, FUTILE_LAG_BLOCKS, Stage};
use crate::peers::Peer;
use crate::record::round_of;
use crate::{Ask, Chain, Entry, Holding, Readiness, Standing};

impl Consensus {
    pub(super) fn enter(&mut self, entry: Entry) {
        if entry.round() > self.round() && self.knows(entry.round()) {
            if std::mem::take(&mut self.blames_leader) && matches!(entry, Entry::Asked(_)) {
                self.bench_leader();
            }
            let (able, producers) = (self.majority_can_lead(), self.committee().size());
            let is_new_epoch = entry.round().epoch() > self.round().epoch();
            self.pacing.enter(entry, self.clock.ms, able, producers);
            if is_new_epoch {
                self.follow_committees();
                self.retire_if_unseated();
            }
            (self.turn, self.asked) = (Turn::Waiting, Round::ZERO);
            self.due.status = self.clock.ms + self.pacing.beat_ms();
        }
    }

    pub(super) fn enter_if_asked(&mut self) {
        let asks = self.peers.asks(self.round()).collect();
        if let Some(entry) = Entry::granted(self.committee(), asks) {
            self.enter(entry);
        }
    }

    /// Notes a step of the current round: its start, its proposal or one of this producer's votes.
    pub(super) fn progress(&mut self) {
        if self.pacing.stage == Stage::Idle {
            self.peers.roll_call.get_or_insert(self.clock.ms);
        }
        self.pacing.progress(self.clock.ms);
        if self.proposals.contains_key(&self.round()) {
            self.pacing.waits_for = Awaited::Others;
        }
        if self.pacing.stage != Stage::TimedOut {
            self.due.status = self.clock.ms + self.pacing.beat_ms();
        }
    }

    /// Whether this producer has voted for a block that cannot be prepared as things stand, since so
    /// many others have given up on it without voting. Its own long wait would then hold them up.
    fn too_many_lack_the_block(&self) -> bool {
        let round = self.round();
        let lacking = self.peers.asks(round).filter(|ask| self.last_voted(ask.asker) < round);
        self.pacing.waits_for == Awaited::Others
            && lacking.count() + self.committee().majority() > self.committee().size()
    }

    /// Works out what the round is waiting for. The leader's time begins only when this producer
    /// could have proposed in its place.
    fn note_wait(&mut self, chain: &impl Chain, tip: Holding) {
        let round = self.round();
        let proposed = self.proposals.get(&round).map(|proposed| chain.holding(proposed.hash));
        let waits_for = match (proposed, tip) {
            (Some(Holding::Executing | Holding::Syncing { .. }), _)
            | (None, Holding::Executing | Holding::Syncing { .. }) => Awaited::Work,
            (Some(Holding::Missing), _) => Awaited::Batches,
            (Some(_), _) | (None, Holding::Missing) => Awaited::Others,
            (None, _) if self.tip().round == round => Awaited::Others,
            (None, _) if self.is_running_ahead => Awaited::Work,
            (None, _) => Awaited::Leader,
        };
        let before = std::mem::replace(&mut self.pacing.waits_for, waits_for);
        if before != waits_for && before != Awaited::Leader {
            if proposed.is_none() {
                self.pacing.restart_wait(self.clock.ms);
            }
            self.due.status = self.due.status.min(self.clock.ms + self.pacing.beat_ms());
        }
    }

    /// Reports whether the caller is running the steps that the next block must begin with. The
    /// leader is then probably doing the same.
    pub fn set_running_ahead(&mut self, is_running: bool) {
        self.is_running_ahead = is_running;
    }

    /// Starts the round, times it out and closes the roll call, when their times come.
    pub(super) fn keep_time(&mut self, chain: &impl Chain, tip: Holding) {
        if self.pacing.stage == Stage::Idle {
            let (slot_start, gap_ms) = match tip {
                _ if self.tip().round == self.round() => (Some(0), 0),
                Holding::Held { time, .. } => {
                    let start = self.timing.next_slot_start(time);
                    (Some(self.clock.at(start)), start.ms_since(time))
                }
                _ => (None, 0),
            };
            if self.reached(self.pacing.start(slot_start, gap_ms)) {
                self.progress();
            }
        }
        self.note_wait(chain, tip);
        if let Stage::Started { since, progress } = self.pacing.stage
            && (self.reached(progress + self.pacing.timeout(self.majority_can_lead()))
                || self.too_many_lack_the_block()
                    && self.reached(progress + self.pacing.proposal_ms))
        {
            self.pacing.stage = Stage::TimedOut;
            self.peers.close_roll_call(since);
            // The start of a halt is no leader's fault.
            self.blames_leader = self.majority_can_lead()
                && matches!(self.pacing.waits_for, Awaited::Leader | Awaited::Batches);
        }
        if self.pacing.stage == Stage::Idle && self.doubts_leader() {
            self.reached(self.pacing.entered_at + self.timing.timeout_ms);
        }
        if let Some(since) = self.peers.roll_call
            && self.reached(since + self.pacing.step_ms)
        {
            self.peers.close_roll_call(since);
        }
    }

    /// Asks for a later round if this one has timed out, its leader cannot lead or its epoch is over.
    pub(super) fn ask(&mut self) {
        let Some(to) = self.round_wanted().filter(|&to| to > self.asked) else { return };
        self.asked = to;
        self.record.reach = self.record.reach.max(to);
        let ask = Ask::sign(self.committee(), self.me, self.round(), to, &self.signer);
        self.unsaved.get_or_insert_default().ask = Some(ask);
    }

    fn round_wanted(&self) -> Option<Round> {
        let round = self.round();
        let fit = LazyCell::new(|| self.fit_leaders());
        let can_lead = |round: &Round| fit[leading_seat(self.committee(), *round)];
        // A producer that hears no majority is itself cut off, and knows nothing of the others.
        let informed = self.peers.count(|peer| !peer.silent) >= self.committee().majority();
        let stride = match self.pacing.stage {
            _ if self.standing() == Standing::Halted || !self.has_seat() => return None,
            // Without witnesses no round is of any use, and these asks may be forgotten in turn.
            _ if self.standing() == Standing::Challenging && self.record.behind => return None,
            // Rule 2 of a handover: the next epoch is entered by asking, like any later round.
            _ if self.handover_round().is_some() => return self.handover_round(),
            Stage::TimedOut if !informed => return Some(round.next()),
            Stage::TimedOut => self.stride(),
            _ if self.own_round_for_recovery() > round && self.is_kept_waiting() => 1,
            _ if self.proposals.contains_key(&round) => return None,
            _ if !self.doubts_leader() || can_lead(&round) => return None,
            // While the others are still starting, the first that can lead may be far ahead.
            _ if !self.majority_can_lead() => return None,
            _ => 1,
        };
        let last = furthest(self.committee(), round);
        let first = Round(round.0 + stride).max(self.round_for_recovery()).min(last);
        Some((first.0..=last.0).map(Round).find(can_lead).unwrap_or(first))
    }

    /// How many rounds to move on after a time-out. The stride stays as it is while no majority can lead,
    /// so one of a whole turn would come back to the same leader for ever, and no witness would vote.
    fn stride(&self) -> u64 {
        let producers = self.committee().size();
        let stride = self.pacing.stride(producers);
        if stride == producers as u64 && !self.majority_can_lead() { 1 } else { stride }
    }

    /// The round that recovering producers need the others to reach. It is followed only when no
    /// block can be made without them, since liars could otherwise choose every leader.
    fn round_for_recovery(&self) -> Round {
        let needed = !self.majority_can_lead();
        let others = self.peers.asks(self.round()).filter(|ask| {
            let readiness = self.peers[ask.asker].readiness;
            needed && ask.asker != self.me && readiness <= Readiness::Restarting
        });
        others.map(|ask| ask.to).fold(self.own_round_for_recovery(), Round::max)
    }

    /// The first round in which this producer's votes can count in full.
    fn own_round_for_recovery(&self) -> Round {
        self.restart.horizon().unwrap_or(self.record.floor).next()
    }

    /// Whether this producer votes, and waiting out a round would only put off final blocks. If a
    /// majority is in that place, as after a power cut, they skip ahead together between slots.
    fn is_kept_waiting(&self) -> bool {
        self.standing() == Standing::Voting && !self.proposals.contains_key(&self.round())
    }

    pub(super) fn majority_can_lead(&self) -> bool {
        self.peers.count(Peer::can_lead) >= self.committee().majority()
    }

    pub(super) fn finality_is_possible(&self) -> bool {
        self.spare_voters().is_some()
    }

    /// Whether to put off the prepare vote of `round`, which would forfeit the vote to finalize its
    /// parent. Where no voter can be spared, one such forfeit keeps that block from becoming final by
    /// itself. A producer that is catching up does not linger, and nobody does for a voter who is far behind.
    pub(super) fn lingers(&mut self, round: Round) -> bool {
        let Some(Vote { phase: Phase::Confirm, block, .. }) = self.record.last_vote else {
            return false;
        };
        self.proposals.get(&round).is_some_and(|it| it.parent == block)
            && round_of(&self.certified.anchor) < block.round
            && self.tip().round <= round
            // Where a majority is a final quorum, the votes that opened the round are all that it takes.
            && !self.committee().is_thin()
            && self.quorum_is_within(FINALITY_LAG_BLOCKS)
            && !self.reached(self.voted_at + self.timing.linger_ms())
    }

    /// Reports whether a final quorum has lately run blocks, however old. It only affects how long rounds wait.
    pub fn set_quorum_moving(&mut self, is_moving: bool) {
        self.pacing.is_quorum_moving = is_moving;
    }

    /// Reports how much longer a sync takes on the slowest disk that finality needs than on those of a
    /// majority. That too only affects how long rounds wait.
    pub fn set_sync_excess(&mut self, excess_ms: u64) {
        self.pacing.slowest_disk = self.timing.judge_disk(excess_ms);
    }

    /// A fast majority that prepares each block before the slower producers have confirmed the last
    /// would never make an anchor, so now and then it lets them catch up. One that says that its disk is
    /// slow would fall behind again with the next block, so every block waits for that one.
    pub(super) fn consider_waiting_for_finality(&mut self) {
        let confirmed = self.certified.block(&self.certified.confirmed);
        let finalized = self.certified.block(&self.certified.finalized);
        let lag_blocks = confirmed.height.0.saturating_sub(finalized.height.0);
        let is_hopeful = lag_blocks <= self.timing.hopeful_blocks();
        let is_in_reach = is_hopeful
            || self.quorum_is_within(2 * FINALITY_LAG_BLOCKS)
            || self.pacing.is_quorum_moving;
        let (least_lag_blocks, period) = match self.pacing.slowest_disk {
            Disk::Hopeless => return,
            Disk::Slow { .. } if is_hopeful => (1, 1),
            _ if is_in_reach => (FINALITY_LAG_BLOCKS, FINALITY_LAG_BLOCKS),
            _ => (FINALITY_LAG_BLOCKS, FUTILE_LAG_BLOCKS),
        };
        if lag_blocks >= least_lag_blocks
            && confirmed.height.0.is_multiple_of(period)
            && self.finality_is_possible()
            // Where a majority is a final quorum, nobody slower is needed.
            && !self.committee().is_thin()
        {
            self.pacing.await_finality(confirmed.round);
        }
    }
}
