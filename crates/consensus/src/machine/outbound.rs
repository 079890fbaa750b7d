//! What a producer repeats until it has what it is waiting for, so that loss only costs time.

use std::sync::Arc;

use marrowgate_types::Vote;

use super::Consensus;
use crate::message::MAX_STATUS_VOTES;
use crate::pacing::{Ms, Stage, backed_off};
use crate::record::round_of;
use crate::restart::NEVER_AGAIN;
use crate::{Action, Chain, Holding, Message, Standing, Status, Summary};

impl Consensus {
    pub(super) fn summary(&self) -> Summary {
        self.certified.summary(self.round())
    }

    /// This producer's votes that are safe to show, the latest first.
    pub(super) fn sent_votes(&self) -> impl Iterator<Item = Vote> {
        self.tally.latest(self.me)
    }

    pub(super) fn status(&self) -> Message {
        let (round, me) = (self.round(), &self.peers[self.me]);
        let finalized = round_of(&self.certified.finalized);
        let votes = self.sent_votes().take_while(|vote| vote.block.round > finalized);
        Message::Status(Arc::new(Status {
            summary: self.summary(),
            readiness: me.readiness,
            has_proposal: self.proposals.contains_key(&round),
            ask: me.ask.filter(|ask| ask.from == round),
            votes: votes.take(MAX_STATUS_VOTES).collect(),
        }))
    }

    pub(super) fn repeat_status(&mut self, tip: Holding) {
        let Summary { confirmed, finalized, .. } = self.summary();
        self.settled = self.standing() == Standing::Voting
            && self.pacing.stage == Stage::Idle
            && self.asked <= self.round()
            && matches!(tip, Holding::Held { .. })
            && (finalized == confirmed || !self.finality_is_possible());
        let quiet = self.restart.has_twin() || self.settled && !self.status_changed;
        if quiet || !self.status_changed && !self.reached(self.due.status) {
            return;
        }
        self.status_changed = false;
        self.announce_backing();
        let status = self.status();
        let same = self.due.repeated.take().filter(|(last, _)| *last == status);
        let times = same.map_or(0, |(_, times)| times.saturating_add(1));
        self.actions.push(Action::Broadcast(status.clone()));
        self.due.repeated = Some((status, times));
        self.due.status = self.after_repeats(self.pacing.beat_ms(), times);
    }

    /// Reports what a round trip to the other producers usually takes, with its time in their queues.
    pub fn set_round_trip(&mut self, ms: u64) {
        self.due.round_trip_ms = ms;
    }

    fn after_repeats(&mut self, first_ms: Ms, times: u32) -> Ms {
        self.after(backed_off(first_ms, times, self.peers.count(|_| true), self.due.round_trip_ms))
    }

    pub(super) fn pull(&mut self) {
        let summary = self.summary();
        if self.peers.ahead_of(summary).next().is_some()
            && self.reached(self.due.pull)
            && let Some(to) = self.peers.next_to_pull(summary)
        {
            self.actions.push(Action::Send { to, message: Message::Pull(summary) });
            self.due.pull = self.after(self.timing.beat_ms / 3);
        }
    }

    pub(super) fn challenge(&mut self) {
        let challenging = self.standing() == Standing::Challenging;
        let wanted: Vec<_> = (self.peers.all())
            .filter(|(_, peer)| challenging || !peer.silent)
            .map(|(id, _)| id)
            .filter(|&id| {
                let has_retired = || self.committee().has_retired(id);
                let voted = || if has_retired() { NEVER_AGAIN } else { self.last_voted(id) };
                self.restart.wants_answer(id, voted) || self.restart.awaits(id, &self.record)
            })
            .filter(|&id| self.restart.counts(id))
            .collect();
        self.due.challenges *= u32::from(!wanted.is_empty());
        if !wanted.is_empty() && self.reached(self.due.challenge) {
            let message = Message::Challenge(self.restart.challenge);
            let sends = wanted.into_iter().map(|to| Action::Send { to, message: message.clone() });
            self.actions.extend(sends);
            self.due.challenge = self.after_repeats(self.timing.timeout_ms, self.due.challenges);
            self.due.challenges = self.due.challenges.saturating_add(1);
        }
    }

    pub(super) fn fetch(&mut self, chain: &impl Chain) {
        let certified = &self.certified;
        // Only by holding a soft lock above the tip can a producer tell that it conflicts.
        let soft_lock = self.record.soft_lock.as_ref();
        let soft_lock = soft_lock.filter(|lock| lock.block.round > round_of(&certified.tip));
        let missing: Vec<_> = [&certified.anchor, &certified.confirmed, &certified.tip]
            .into_iter()
            .flatten()
            .chain(soft_lock)
            .filter(|proof| chain.holding(proof.block.hash) == Holding::Missing)
            .cloned()
            .collect();
        if missing.is_empty() {
            return;
        }
        if self.reached(self.due.fetch) {
            self.fetching.clear();
            self.due.fetch = self.after(self.timing.beat_ms);
        }
        self.fetching.retain(|hash| missing.iter().any(|proof| proof.block.hash == *hash));
        for proof in missing {
            if !self.fetching.contains(&proof.block.hash) {
                self.fetching.push(proof.block.hash);
                let voters = proof.voters();
                let holders = voters.filter(|&voter| voter != self.me).collect();
                self.actions.push(Action::Fetch { block: proof.block, holders });
            }
        }
    }
}
