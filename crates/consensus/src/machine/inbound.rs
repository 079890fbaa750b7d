//! What each message teaches, and the reply that it gets.

use std::sync::Arc;

use marrowgate_types::{BlockRef, Certificate, Phase, ProducerId, Round, Timestamp, Vote};

use super::Consensus;
use crate::peers::Reply;
use crate::record::{position, round_of};
use crate::rules::Proposed;
use crate::{
    Action, Answer, DoubleVote, Entry, Message, OwnKeyInUse, Proposal, Readiness, Standing, Status,
    Summary, leader,
};

/// A block that is slow to execute may still be voted on after this many later proposals.
const PROPOSALS_KEPT: usize = 4;

impl Consensus {
    /// Takes a message whose [claims](Message::claims) hold, from the producer that the link
    /// authenticated.
    pub fn receive(&mut self, now: Timestamp, from: ProducerId, message: Message) {
        if from == self.me {
            return;
        }
        self.clock.set(now);
        self.peers.heard(from, self.clock.ms);
        match message {
            Message::Proposal(proposal) => self.add_proposal(from, &proposal),
            Message::Vote(vote) => {
                // Only a prepare vote shows that its voter has run the block.
                let may_lag = self.peers[from].readiness == Readiness::CatchingUp
                    && vote.phase != Phase::Prepare;
                if vote.block.round >= round_of(&self.certified.confirmed) && !may_lag {
                    self.peers[from].readiness = Readiness::Ready;
                }
                self.add_votes([vote]);
            }
            Message::Status(status) => self.on_status(from, &status),
            Message::Pull(summary) => self.on_pull(from, &summary),
            Message::Proofs { entry, certificates } => {
                self.add_certificates(&certificates);
                entry.iter().for_each(|entry| self.add_entry(entry));
            }
            Message::Challenge(challenge) => self.on_challenge(from, challenge),
            Message::Answer(answer) => self.on_answer(from, &answer),
            Message::Forgotten(challenge) => self.restart.excuse(from, challenge),
            Message::DoubleVote(proof) => self.add_double_vote(&proof),
            Message::Backing(block) => {
                let backs = &mut self.peers[from].backs;
                *backs = (*backs).max(Some(block));
            }
            Message::Anchor(anchor) => self.add_anchor([&anchor]),
        }
    }

    /// Takes a verified certificate that came another way, such as from the block log.
    pub fn learn(&mut self, now: Timestamp, certificate: Arc<Certificate>) {
        self.clock.set(now);
        self.add_certificates([&certificate]);
    }

    pub(super) fn add_votes(&mut self, votes: impl IntoIterator<Item = Vote>) {
        for vote in votes {
            if self.knows(vote.block.round) {
                self.note(vote, self.round());
                self.count(vote.phase, vote.block);
            }
        }
    }

    pub(super) fn add_certificates<'a>(
        &mut self,
        certificates: impl IntoIterator<Item = &'a Arc<Certificate>>,
    ) {
        for certificate in certificates {
            if !self.knows(certificate.block.round) {
                continue;
            }
            let begun = self.round().max(certificate.block.round);
            certificate.votes().for_each(|vote| self.note(vote, begun));
            self.adopt(certificate.clone());
            // With the votes already here, a confirmed block may now be an anchor.
            self.count(certificate.phase, certificate.block);
        }
    }

    /// Takes a certificate that a producer names as an anchor.
    pub(super) fn add_anchor<'a>(
        &mut self,
        anchor: impl IntoIterator<Item = &'a Arc<Certificate>>,
    ) {
        for anchor in anchor {
            self.add_certificates([anchor]);
            let round = anchor.block.round;
            if let Some(voters) = self.committees.of(round).filter(|_| self.knows(round)) {
                self.certified.add(voters, anchor, true);
            }
        }
    }

    pub(super) fn add_entry(&mut self, entry: &Entry) {
        match entry {
            Entry::Certified(certificate) => self.add_certificates([certificate]),
            Entry::Genesis | Entry::Asked(_) | Entry::Restart(_) => self.enter(entry.clone()),
        }
    }

    fn note(&mut self, vote: Vote, begun: Round) {
        if vote.voter == self.me && self.record.precedes(position(&vote)) {
            self.unaccounted(vote);
        }
        if let Err(proof) = self.tally.add(vote, begun) {
            self.add_double_vote(&proof);
        }
    }

    fn count(&mut self, phase: Phase, block: BlockRef) {
        let voters = self.committees.of(block.round);
        let quorum = voters.and_then(|it| self.certified.quorum_wanted(it, phase, &block));
        if let Some(certificate) = quorum.and_then(|at| self.tally.certificate(phase, block, at)) {
            self.adopt(Arc::new(certificate));
        }
    }

    fn adopt(&mut self, certificate: Arc<Certificate>) {
        let Some(voters) = self.committees.of(certificate.block.round) else { return };
        let settled = round_of(&self.certified.finalized).epoch();
        self.certified.add(voters, &certificate, false);
        if round_of(&self.certified.finalized).epoch() > settled {
            self.follow_committees();
        }
        self.enter(Entry::Certified(certificate));
    }

    fn add_double_vote(&mut self, proof: &DoubleVote) {
        let vote = proof.second;
        if vote.voter == self.me && vote.block.round > self.record.floor {
            self.unaccounted(vote);
        }
        if self.tally.convict(proof) {
            self.actions.push(Action::DoubleVote(proof.clone()));
            self.actions.push(Action::Broadcast(Message::DoubleVote(Arc::new(proof.clone()))));
        }
    }

    /// Handles a vote by this producer's key that it does not remember casting.
    fn unaccounted(&mut self, vote: Vote) {
        let (was_behind, before) = (self.record.behind, self.standing());
        self.restart.unaccounted(&vote, &mut self.record);
        if self.record.behind && !was_behind {
            self.unsaved.get_or_insert_default();
            self.due.challenge = 0;
        }
        if self.standing() == Standing::Halted && before != Standing::Halted {
            self.actions.push(Action::Halt(OwnKeyInUse { vote }));
        }
    }

    pub(super) fn add_proposal(&mut self, from: ProducerId, proposal: &Proposal) {
        let Proposal { block, anchor, parent, entry } = proposal;
        self.add_anchor(anchor);
        self.add_certificates(parent);
        entry.iter().for_each(|entry| self.add_entry(entry));

        let anchor = self.certified.block(anchor);
        let parent = parent.as_ref().map_or(anchor, |parent| parent.block);
        let voters = self.committees.of(block.round);
        let well_formed = voters.is_some_and(|it| from == leader(it, block.round))
            && block.producer == from
            && (block.parent, block.height) == (parent.hash, parent.height.next())
            && (anchor.round..block.round).contains(&parent.round);
        let oldest = self.proposals.keys().rev().nth(PROPOSALS_KEPT - 1).copied();
        let oldest = oldest.unwrap_or_default().max(round_of(&self.certified.confirmed));
        let wanted = (oldest..=self.round()).contains(&block.round);
        if !well_formed || !wanted || self.proposals.contains_key(&block.round) {
            return;
        }
        self.proposals.insert(block.round, Proposed { hash: block.hash(), anchor, parent });
        if self.proposals.len() > PROPOSALS_KEPT {
            self.proposals.pop_first();
        }
        self.actions.push(Action::Validate(block.clone()));
        if block.round == self.round() {
            if from != self.me {
                self.pacing.measure_proposal(self.clock.ms);
            }
            self.progress();
        }
    }

    fn on_status(&mut self, from: ProducerId, status: &Status) {
        self.add_votes(status.votes.iter().copied());
        let peer = &mut self.peers[from];
        (peer.summary, peer.readiness) = (status.summary, status.readiness);
        let ask = status.ask.filter(|ask| ask.asker == from);
        peer.ask = ask.into_iter().chain(peer.ask).max_by_key(|ask| (ask.from, ask.to));

        // A settled producer repeats nothing by itself, so it tells those who are behind.
        if self.settled && self.summary().has_news_for(&status.summary) {
            self.reply(from, Reply::Status, Self::status);
        }
        if !status.has_proposal
            && status.summary.entered <= self.round()
            && let Some(proposal) = self.turn.proposal()
        {
            self.reply(from, Reply::Proposal, |_| Message::Proposal(proposal));
        }
    }

    fn on_pull(&mut self, from: ProducerId, summary: &Summary) {
        let certificates = self.certified.news_for(summary);
        let entry = (self.round() > summary.entered).then(|| self.pacing.entry.clone());
        if entry.is_some() || !certificates.is_empty() {
            self.reply(from, Reply::Proofs, |_| Message::Proofs { entry, certificates });
        }
        let anchor = self.certified.anchor.clone().filter(|it| it.block.round > summary.anchor);
        let is_thin = |round| self.committees.of(round).is_some_and(|it| it.is_thin());
        if let Some(anchor) = anchor.filter(|it| is_thin(it.block.round)) {
            self.reply(from, Reply::Anchor, |_| Message::Anchor(anchor));
        }
    }

    fn on_challenge(&mut self, from: ProducerId, challenge: [u8; 32]) {
        // A producer that has forgotten its votes has forgotten its locks, and is no witness.
        if self.record.behind {
            return self.reply(from, Reply::Answer, |_| Message::Forgotten(challenge));
        }
        if self.is_retiring() {
            return;
        }
        self.reply(from, Reply::Answer, |this| {
            Message::Answer(Arc::new(Answer {
                challenge,
                entry: this.furthest_entry(),
                reach: this.record.reach,
                soft_lock: this.record.soft_lock.clone(),
                hard_lock: this.record.hard_lock.clone(),
                certificates: this.certified.news_for(&Summary::default()),
                my_vote: this.last_vote(),
                your_vote: this.tally.latest(from).next(),
            }))
        });
    }

    fn on_answer(&mut self, from: ProducerId, answer: &Answer) {
        // The evidence comes first, since it may change what the answer is needed for.
        self.add_votes(answer.your_vote.into_iter().chain(answer.my_vote));
        self.add_anchor(&answer.hard_lock);
        self.add_certificates(answer.soft_lock.iter().chain(&answer.certificates));
        self.add_entry(&answer.entry);
        if answer.challenge == self.restart.challenge {
            self.restart.answered(&self.committees, from, answer, &mut self.record);
        }
    }

    /// The round of the last vote seen from `voter`.
    pub(super) fn last_voted(&self, voter: ProducerId) -> Round {
        self.tally.latest(voter).next().map_or(Round::ZERO, |vote| vote.block.round)
    }

    /// Sends a reply, unless `to` has just had one of its kind, so that requests cannot flood.
    fn reply(&mut self, to: ProducerId, kind: Reply, message: impl FnOnce(&Self) -> Message) {
        if !self.restart.has_twin()
            && self.peers[to].may_get(kind, self.clock.ms, self.timing.beat_ms / 4)
        {
            self.actions.push(Action::Send { to, message: message(self) });
        }
    }
}
