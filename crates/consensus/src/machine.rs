//! One producer's state machine: its state, and the order in which a poll acts on it.
//!
//! Inputs only record what they teach and queue replies. Every decision is taken in `poll`, from
//! the state as it then is, so the order in which things arrived does not matter.
//! Invariant: a vote or an ask leaves only after a record that covers it has been synced.

mod fitness;
mod handover;
mod inbound;
mod leading;
mod outbound;
mod recovering;
mod rounds;

use std::collections::BTreeMap;

use marrowgate_types::{
    BlockHash, BlockRef, Committees, Phase, ProducerId, Round, Timestamp, Vote,
};

use self::leading::Turn;
use crate::certified::Certified;
use crate::pacing::{Clock, Ms, Pacing, Stage, Timing};
use crate::peers::Peers;
use crate::record::round_of;
use crate::restart::Restart;
use crate::rules::{Proposed, Rules};
use crate::tally::Tally;
use crate::{
    Action, Ask, Chain, Config, DoubleVote, Entry, Holding, Message, Readiness, Record, Signer,
    Standing,
};

/// A slot that starts within this time is near.
const NEAR_MS: Ms = 500;

/// What waits for a record to be synced.
#[derive(Debug, Clone, Default)]
struct Unsent {
    votes: Vec<Vote>,
    backs: Option<BlockRef>,
    ask: Option<Ask>,
}

/// When each thing that repeats is next due.
#[derive(Debug, Clone, Default)]
struct Due {
    status: Ms,
    /// The last status that went to all, and how often it has been repeated.
    repeated: Option<(Message, u32)>,
    /// How many challenges in a row have been left unanswered by somebody.
    challenges: u32,
    /// What a message to another producer and its reply usually take just now.
    round_trip_ms: Ms,
    pull: Ms,
    challenge: Ms,
    fetch: Ms,
}

/// One producer's part in consensus.
#[derive(Debug, Clone)]
pub struct Consensus {
    committees: Committees,
    me: ProducerId,
    signer: Signer,
    timing: Timing,
    clock: Clock,

    record: Record,
    /// What waits for the next save, if the record has changed since the last one began.
    unsaved: Option<Unsent>,
    /// What waits for the save that is under way.
    saving: Option<Unsent>,
    restart: Restart,
    /// The record that it started with, while that names an epoch which is not known.
    unrecalled: Option<Record>,

    tally: Tally,
    certified: Certified,
    proposals: BTreeMap<Round, Proposed>,
    /// The rounds of the last confirmed and final blocks that the caller was told of.
    announced: (Round, Round),

    pacing: Pacing,
    peers: Peers,
    turn: Turn,
    /// The furthest round asked for from the current one, sent or not.
    asked: Round,
    /// Whether the current round has timed out for want of its leader's block.
    blames_leader: bool,
    is_running_ahead: bool,
    doubts_chain: bool,
    /// The current round's block, if the next one's steps are to be run on it already.
    favourite: Option<BlockRef>,
    /// When it last voted.
    voted_at: Ms,
    /// Since when its last vote has been for a block that it has yet to run.
    vouching_since: Option<Ms>,

    due: Due,
    /// The blocks fetched since `due.fetch` was set.
    fetching: Vec<BlockHash>,
    /// Whether it was waiting for nothing but the next slot at the last poll.
    settled: bool,
    /// Whether the others should hear its status without waiting for the next beat.
    status_changed: bool,
    wake_at: Ms,
    actions: Vec<Action>,
}

impl Consensus {
    /// Starts a producer. It votes only after enough others have answered its challenge.
    pub fn new(config: Config, now: Timestamp) -> Self {
        let Config { committees, slots, genesis, me, signer, record, challenge } = config;
        let record = record.unwrap_or_else(Record::lost);
        let first = committees.restart().map_or(Entry::Genesis, |it| Entry::Restart(it.epoch()));
        let is_usable =
            |it: &Entry| it.round() >= first.round() && committees.of(it.round()).is_some();
        let entry = Some(record.entry.clone()).filter(is_usable).unwrap_or(first);
        let timing = Timing::new(slots);
        let committee = committees.of(entry.round()).expect("its epoch is known");
        let ever = committees.latest().roster().len();
        let mut machine = Self {
            me,
            signer,
            timing,
            clock: Clock { wall: now, ms: 0 },
            record: record.clone(),
            unsaved: None,
            saving: None,
            unrecalled: Some(record.clone()),
            restart: Restart::new(me, committee, &committees, &record, challenge),
            tally: Tally::new(ever),
            certified: Certified::new(genesis),
            proposals: BTreeMap::new(),
            announced: (Round::ZERO, Round::ZERO),
            pacing: Pacing::new(timing, entry),
            peers: Peers::new(me, committee.clone(), ever),
            turn: Turn::Waiting,
            asked: Round::ZERO,
            blames_leader: false,
            is_running_ahead: false,
            doubts_chain: false,
            favourite: None,
            voted_at: 0,
            vouching_since: None,
            due: Due::default(),
            fetching: Vec::new(),
            settled: false,
            status_changed: false,
            wake_at: 0,
            actions: Vec::new(),
            committees,
        };
        machine.recall_record();
        machine.follow_restart();
        machine
    }

    /// Reports that the record of the last [`Action::Save`] is synced.
    pub fn saved(&mut self) {
        let Unsent { votes, backs, ask } = self.saving.take().expect("a save was under way");
        if self.standing() == Standing::Voting {
            if backs.is_some() {
                self.peers[self.me].backs = backs;
                self.announce_backing();
            }
            self.actions.extend(votes.iter().map(|&vote| Action::Broadcast(Message::Vote(vote))));
            self.add_votes(votes);
        }
        if ask.is_some() {
            self.peers[self.me].ask = ask;
            self.status_changed = true;
        }
    }

    /// Decides what to do. Call it after inputs, when `chain` changes, and at the deadline.
    pub fn poll(&mut self, now: Timestamp, chain: &impl Chain) -> Vec<Action> {
        self.clock.set(now);
        self.wake_at = self.clock.ms + self.timing.slot_ms;
        self.count_backing();
        self.certified.review(chain, &self.record.soft_lock);
        self.follow_slots(chain);
        let tip = chain.holding(self.tip().hash);
        self.end_recovery(tip);
        let is_far_behind = self.has_long_vouched(chain);
        self.assess_readiness(tip, is_far_behind);
        self.enter_if_asked();
        self.announce();
        self.vote(chain);
        self.pick_favourite(chain);
        self.keep_time(chain, tip);
        self.lead(chain);
        self.ask();
        self.save();
        self.fetch(chain);
        self.challenge();
        self.pull();
        self.repeat_status(tip);
        std::mem::take(&mut self.actions)
    }

    /// The latest time for the next poll.
    pub fn deadline(&self) -> Timestamp {
        self.clock.wall.after_ms(self.wake_at.saturating_sub(self.clock.ms))
    }

    /// How far this producer has got since it started.
    pub fn standing(&self) -> Standing {
        match self.restart.standing(&self.record) {
            Standing::Voting if self.unopened().is_some() => Standing::Challenging,
            standing => standing,
        }
    }

    /// The round that it has entered.
    pub fn round(&self) -> Round {
        self.pacing.round
    }

    /// The last vote that it has sent.
    pub fn last_vote(&self) -> Option<Vote> {
        self.sent_votes().next()
    }

    /// The round of the last block that it has voted to confirm, or has heard at its start that another
    /// has. That block may be confirmed elsewhere, though no certificate shows it.
    pub fn soft_lock(&self) -> Round {
        round_of(&self.record.soft_lock)
    }

    /// The round of the last block that it has voted to finalize, or has heard at its start that another
    /// has. That block may be final elsewhere, though no certificate shows it.
    pub fn hard_lock(&self) -> Round {
        round_of(&self.record.hard_lock)
    }

    /// The block that the next proposal will probably extend, as of the last poll.
    pub fn next_parent(&self) -> BlockRef {
        self.favourite.unwrap_or_else(|| self.tip())
    }

    fn tip(&self) -> BlockRef {
        self.certified.block(&self.certified.tip)
    }

    /// Bets on the block that this producer has voted for, before it is prepared, if the next slot
    /// is so near that a trip's head start on that slot's steps matters.
    fn pick_favourite(&mut self, chain: &impl Chain) {
        let is_urgent = |block: &BlockRef| {
            chain.holding(block.hash).executed().is_some_and(|(_, time)| {
                self.timing.next_slot_start(time).ms_since(self.clock.wall) < NEAR_MS
            })
        };
        let voted = self.record.last_vote.map(|vote| vote.block);
        self.favourite = voted.filter(|block| block.round == self.round()).filter(is_urgent);
    }

    /// The first proof against each producer that was seen to vote twice.
    pub fn double_votes(&self) -> impl Iterator<Item = &DoubleVote> {
        self.tally.double_votes()
    }

    /// Takes back a proof that an earlier run kept.
    pub fn recall(&mut self, proof: &DoubleVote) {
        self.tally.convict(proof);
    }

    /// Whether `time` has come. If not, the next poll will be no later.
    fn reached(&mut self, time: Ms) -> bool {
        if time > self.clock.ms {
            self.wake_at = self.wake_at.min(time);
        }
        time <= self.clock.ms
    }

    /// The time `ms` from now, at which there will be a poll.
    fn after(&mut self, ms: Ms) -> Ms {
        self.wake_at = self.wake_at.min(self.clock.ms + ms);
        self.clock.ms + ms
    }

    /// Whether its votes have been ahead of its execution for half a slot. They then hide from the others
    /// that it could not propose in time.
    fn has_long_vouched(&mut self, chain: &impl Chain) -> bool {
        let last = self.record.last_vote.filter(|it| chain.may_vouch(&it.block));
        self.vouching_since = last.map(|_| self.vouching_since.unwrap_or(self.voted_at));
        self.vouching_since.is_some_and(|since| self.reached(since + self.timing.slot_ms / 2))
    }

    fn assess_readiness(&mut self, tip: Holding, is_far_behind: bool) {
        let readiness = match (self.standing(), tip) {
            (Standing::Voting, Holding::Missing) => Readiness::CatchingUp,
            (Standing::Voting, _) if is_far_behind => Readiness::CatchingUp,
            (Standing::Voting, _) => Readiness::Ready,
            _ if self.record.behind && self.restart.hindrance(&self.record).is_some() => {
                Readiness::Forgetful
            }
            _ => Readiness::Restarting,
        };
        if std::mem::replace(&mut self.peers[self.me].readiness, readiness) != readiness {
            self.status_changed = true;
        }
    }

    fn announce(&mut self) {
        let Certified { confirmed, finalized, .. } = &self.certified;
        let rounds = (round_of(confirmed), round_of(finalized));
        let before = std::mem::replace(&mut self.announced, rounds);
        if rounds.0 > before.0 {
            self.actions.extend(confirmed.clone().map(Action::Confirmed));
        }
        if rounds.1 > before.1 {
            self.actions.extend(finalized.clone().map(Action::Final));
            self.pacing.finalized();
        }
        if rounds.0 > before.0 {
            self.consider_waiting_for_finality();
        }
        self.pacing.review_wait(round_of(&self.certified.anchor));
    }

    fn vote(&mut self, chain: &impl Chain) {
        // A stuck disk must not let votes pile up.
        while self.standing() == Standing::Voting && self.saving.is_none() {
            let rules = Rules {
                me: self.me,
                committees: &self.committees,
                record: &self.record,
                certified: &self.certified,
                proposals: &self.proposals,
                chain,
                timing: self.timing,
                now: self.clock.wall,
            };
            let Some(allowed) = rules.next_vote() else { return };
            let (phase, block) = allowed.subject();
            if phase == Phase::Prepare && self.lingers(block.round) {
                return;
            }
            self.voted_at = self.clock.ms;
            let voters = self.committees.of(block.round).expect("it has a seat in that round");
            let vote = self.signer.vote(voters.signs_as(), phase, block, self.me);
            allowed.lock(&mut self.record);
            self.record.last_vote = Some(vote);
            let backs = self.backs(phase, &block).then_some(block);
            let unsent = self.unsaved.get_or_insert_default();
            unsent.votes.push(vote);
            unsent.backs = backs.or(unsent.backs);
            if block.round == self.round() {
                if phase == Phase::Prepare && self.pacing.stage != Stage::TimedOut {
                    self.credit_leader(block.round);
                }
                self.progress();
            }
        }
    }

    /// The record's entry is the further one only while its epoch is unknown.
    fn furthest_entry(&self) -> Entry {
        let is_ahead = self.record.entry.round() > self.round();
        if is_ahead { &self.record.entry } else { &self.pacing.entry }.clone()
    }

    fn save(&mut self) {
        if self.saving.is_none() && self.unsaved.is_some() {
            self.saving = self.unsaved.take();
            self.record.entry = self.furthest_entry();
            self.actions.push(Action::Save(self.record.clone()));
        }
    }
}
