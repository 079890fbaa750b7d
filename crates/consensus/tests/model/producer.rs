//! One honest producer in the search: the real machine, its disk and its clock.
//!
//! Saving takes no time. A crash before a save is then a step that was not taken, and a crash after
//! it is a message that was not delivered. A producer holds every block that it has heard of, unless
//! its step begins with a [`Lag`].

use std::sync::Arc;

use marrowgate_consensus::{
    Action, Ask, Chain, Consensus, Holding, Message, Proposal, Readiness, Record, Status, Summary,
    leader,
};
use marrowgate_types::{
    Block, BlockHash, BlockRef, Committees, Height, Phase, ProducerId, Round, Timestamp, Vote,
    encode,
};

use crate::Bounds;
use crate::support::{Setup, Tree};

/// Later than every block's slot, so that a leader proposes as soon as it enters its round.
const START: Timestamp = Timestamp(1_000_000);
/// Longer than any time-out within the bounds.
const LONG_MS: u64 = 60_000;
/// As long as a producer lingers, which is less than the time-out of a round that has its block.
const LINGER_MS: u64 = 350;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, borsh::BorshSerialize)]
pub(crate) enum Disk {
    Good,
    /// Rolled back to its backup, with no sign of that.
    Old,
    /// The same, but its record cannot show that it is no copy.
    Unproven,
    /// Rolled back to its backup, and known to be a copy.
    Copy,
    Empty,
}

/// How far a producer has got with the blocks during one step.
#[derive(Debug, Clone, Copy, borsh::BorshSerialize)]
pub(crate) struct Lag {
    /// It has run none above this.
    pub(crate) run: Height,
    /// Whether those are on its disk.
    pub(crate) is_logged: bool,
}

const LEVEL: Lag = Lag { run: Height(u64::MAX), is_logged: true };

/// What can happen to a producer in one step.
#[derive(Debug, Clone, borsh::BorshSerialize)]
pub(crate) enum Input {
    Receive(ProducerId, Message),
    /// Its round times out. It has heard from everyone, and the next `skip` leaders are unfit.
    TimeOut {
        skip: u64,
    },
    /// It has lingered for as long as it will.
    Wait,
    Restart(Disk),
    /// It is shown the handover to this epoch.
    Learn(usize),
    /// It lags for the rest of this step.
    Lag(Lag),
}

/// What a producer signs or proposes, which the adversary then holds for ever.
#[derive(Debug, Clone)]
pub(crate) enum Output {
    Vote(Vote),
    Backing(ProducerId, BlockRef),
    Ask(Ask),
    Proposal(Arc<Proposal>),
}

impl Output {
    /// Proposals that differ only in who signed their certificates count as one.
    pub(crate) fn identity(&self) -> Vec<u8> {
        match self {
            Self::Vote(vote) => encode(vote),
            Self::Backing(backer, block) => encode(&(backer, block)),
            Self::Ask(ask) => encode(ask),
            Self::Proposal(it) => encode(&(&it.block, it.anchor.as_ref().map(|it| it.block))),
        }
    }
}

/// What every producer of one search shares.
pub(crate) struct World {
    pub(crate) bounds: Bounds,
    pub(crate) setup: Setup,
    pub(crate) tree: Tree,
}

impl World {
    pub(crate) fn block(&mut self, round: Round, parent: BlockRef, content: u64) -> Arc<Block> {
        let time = self.setup.epochs.current().slots.next_start(self.tree.0[&parent.hash].time);
        let block = self.setup.block(round, parent, time, content);
        self.tree.add(&block);
        Arc::new(block)
    }
}

struct View<'a>(&'a Tree, Lag);

impl Tree {
    /// Whether `block` has the root that running it gives.
    pub(crate) fn has(&self, block: &BlockRef) -> bool {
        self.0[&block.hash].block == *block
    }
}

impl Chain for View<'_> {
    fn holding(&self, hash: BlockHash) -> Holding {
        match self.0.0[&hash] {
            link if link.block.height > self.1.run => Holding::Executing,
            link => Holding::Held { block: link.block, time: link.time },
        }
    }

    fn may_vouch(&self, block: &BlockRef) -> bool {
        block.height > self.1.run && self.1.is_logged
    }

    fn descends(&self, block: &BlockRef, ancestor: &BlockRef) -> Option<bool> {
        Some(self.0.descends(block, ancestor))
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Producer {
    pub(crate) id: ProducerId,
    pub(crate) machine: Consensus,
    pub(crate) record: Option<Record>,
    /// The last record saved before its first vote from `Bounds::backup_before` on.
    backup: Record,
    now: Timestamp,
    pub(crate) starts: u64,
    /// The last epoch that it knows of.
    known: usize,
    /// The last epoch of which it has seen a final block since its start.
    settled: usize,
}

impl Producer {
    pub(crate) fn new(world: &World, id: ProducerId) -> Self {
        let backup = match world.setup.first_epoch() {
            0 => Record::first(),
            epoch => Record::joining(epoch as u64),
        };
        let (record, known) = (Some(backup.clone()), world.setup.joins(id));
        let mut machine = Consensus::new(world.setup.config(id, record.clone(), 0), START);
        machine.assume_sure();
        Self { id, machine, record, backup, now: START, starts: 0, known, settled: 0 }
    }

    pub(crate) fn challenge(&self, world: &World) -> Message {
        Message::Challenge(world.setup.config(self.id, None, self.starts).challenge)
    }

    /// What it would reply to a challenge now.
    pub(crate) fn answer(&self, world: &World, asker: &Self) -> Option<Input> {
        if !self.knows(world, asker.id) {
            return None;
        }
        let mut machine = self.machine.clone();
        machine.receive(self.now, asker.id, asker.challenge(world));
        machine.poll(self.now, &View(&world.tree, LEVEL)).into_iter().find_map(
            |action| match action {
                Action::Send {
                    message: reply @ (Message::Answer(_) | Message::Forgotten(_)),
                    ..
                } => Some(Input::Receive(self.id, reply)),
                _ => None,
            },
        )
    }

    /// The block whose prepare vote it is putting off, if it lingers: time alone would bring that vote.
    pub(crate) fn put_off(&self, world: &World) -> Option<BlockRef> {
        let last = self.record.as_ref()?.last_vote()?;
        if !world.bounds.short_slots || last.phase != Phase::Confirm {
            return None;
        }
        let actions =
            self.machine.clone().poll(self.now.after_ms(LINGER_MS), &View(&world.tree, LEVEL));
        actions.iter().find_map(|action| match action {
            Action::Save(record) => record.last_vote().filter(|it| *it != last).map(|it| it.block),
            _ => None,
        })
    }

    pub(crate) fn step(&mut self, world: &mut World, inputs: &[Input]) -> Vec<Output> {
        let (mut outputs, mut lag) = (Vec::new(), LEVEL);
        let has_retired = self.machine.committee().has_retired(self.id);
        for input in inputs {
            match input {
                Input::Receive(from, message) => {
                    self.learn(world, world.setup.joins(*from));
                    // It is shown the handovers that it needs to check the message, and no more.
                    let checks = |it: &Committees| message.claims(it).is_ok();
                    let needed = world.setup.known.iter().position(checks);
                    let needed = needed.expect("the message is well formed");
                    self.learn(world, needed);
                    if needed <= self.known {
                        self.machine.receive(self.now, *from, message.clone());
                    }
                }
                Input::Learn(epoch) => self.learn(world, *epoch),
                Input::Lag(now) => lag = *now,
                Input::TimeOut { skip } => {
                    self.settle(world, lag, &mut outputs);
                    // Only the time-outs that lead to a round with a block are searched.
                    if world.bounds.rounds.contains(&(self.machine.round().0 + skip + 1)) {
                        self.now = self.now.after_ms(LONG_MS);
                        self.hear_everyone(*skip);
                    }
                }
                Input::Wait => self.now = self.now.after_ms(LINGER_MS),
                Input::Restart(disk) => {
                    match disk {
                        Disk::Good => {}
                        Disk::Old => self.record = Some(self.backup.clone()),
                        Disk::Unproven => self.record = Some(self.backup.clone().unproven()),
                        Disk::Copy => self.record = Some(self.backup.clone().copied()),
                        Disk::Empty => self.record = None,
                    }
                    self.start(world);
                }
            }
        }
        self.settle(world, lag, &mut outputs);
        // A recovery counts on this, but only a search too large to finish would show the fork.
        let has_voted = outputs.iter().any(|it| matches!(it, Output::Vote(_)));
        assert!(!(has_retired && has_voted), "a vote by a producer that has retired");
        outputs
    }

    fn start(&mut self, world: &World) {
        (self.starts, self.now, self.settled) = (self.starts + 1, START, 0);
        // Even a good disk may lack a handover that its record rests on.
        self.known = world.setup.joins(self.id);
        let config = world.setup.config(self.id, self.record.clone(), self.starts);
        self.machine = Consensus::new(config, self.now);
    }

    pub(crate) fn learn(&mut self, world: &World, epoch: usize) {
        self.known = self.known.max(epoch.min(world.bounds.changes.len()));
        self.machine.set_committees(world.setup.known[self.known].clone());
    }

    /// Whether its links take `peer` for a producer.
    pub(crate) fn knows(&self, world: &World, peer: ProducerId) -> bool {
        world.setup.joins(peer) <= self.known
    }

    fn hear_everyone(&mut self, skip: u64) {
        let (committee, round) = (&self.machine.committee().clone(), self.machine.round());
        for peer in committee.ids() {
            let unfit = (1..=skip).any(|ahead| leader(committee, Round(round.0 + ahead)) == peer);
            let status = Status {
                summary: Summary::default(),
                readiness: if unfit { Readiness::CatchingUp } else { Readiness::Ready },
                has_proposal: true,
                ask: None,
                votes: Vec::new(),
            };
            self.machine.receive(self.now, peer, Message::Status(Arc::new(status)));
        }
    }

    /// Checks a vote that has just been cast.
    fn check(&self, world: &World, lag: Lag, vote: &Vote) {
        let Vote { phase, block, .. } = *vote;
        if block.height <= lag.run {
            assert!(world.tree.has(&block), "counterexample: a vote against its own root");
            return;
        }
        assert!(phase > Phase::Prepare, "counterexample: it prepares what it has not run");
        assert!(lag.is_logged, "counterexample: it vouches for what it has not logged");
        let epochs = [block.round.epoch() as usize, self.settled.max(world.setup.first_epoch())];
        assert!(epochs == [self.known; 2], "counterexample: it vouches in a handover");
    }

    fn settle(&mut self, world: &mut World, lag: Lag, outputs: &mut Vec<Output>) {
        let mut again = true;
        while std::mem::take(&mut again) {
            for action in self.machine.poll(self.now, &View(&world.tree, lag)) {
                match action {
                    Action::Save(record) => {
                        let early = |vote: &Vote| {
                            (vote.block.round.0, vote.phase) < world.bounds.backup_before
                        };
                        if self.starts == 0 && record.last_vote().is_some_and(early) {
                            self.backup = record.clone();
                        }
                        (self.record, again) = (Some(record), true);
                        self.machine.saved();
                    }
                    Action::Build { round, parent, .. }
                        if world.bounds.rounds.contains(&round.0) =>
                    {
                        assert!(parent.height <= lag.run, "counterexample: it builds blindly");
                        self.machine.built(world.block(round, parent, self.starts));
                        again = true;
                    }
                    Action::Final(proof) => self.settled = proof.block.round.epoch() as usize,
                    Action::Broadcast(Message::Vote(vote)) => {
                        self.check(world, lag, &vote);
                        outputs.push(Output::Vote(vote));
                    }
                    Action::Broadcast(Message::Backing(block)) => {
                        outputs.push(Output::Backing(self.id, block));
                    }
                    Action::Broadcast(Message::Proposal(it)) => outputs.push(Output::Proposal(it)),
                    Action::Broadcast(Message::Status(status)) => {
                        let opens = |ask: &Ask| {
                            world
                                .bounds
                                .rounds
                                .iter()
                                .any(|round| (ask.from.0 + 1..=ask.to.0).contains(round))
                        };
                        let hands_over = |ask: &Ask| ask.to.epoch() > ask.from.epoch();
                        let matters = |ask: &Ask| match hands_over(ask) {
                            true => !world.bounds.forged_asks,
                            false => opens(ask),
                        };
                        outputs.extend(status.ask.filter(matters).map(Output::Ask));
                    }
                    _ => {}
                }
            }
        }
    }
}
