//! A whole committee in virtual time, with a network, disks and clocks that can fail.
//!
//! A twin is a second honest process under one key, which is how these tests lie. Every run is
//! watched by [`Watch`], and a seed reproduces it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use marrowgate_consensus::{
    Action, Ask, Chain, Consensus, Holding, Message, Record, Signer, Standing, Status,
};
use marrowgate_types::{
    Block, BlockHash, BlockRef, Certificate, Claim, Height, Params, ProducerId, Round, Signature,
    Timestamp, Vote,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Link, Setup, Tree, key};
use crate::watch::Watch;

/// Far enough from zero for clocks to be set back.
const START_MS: u64 = 600_000;
const SYNC_MS: Range<u64> = 1..6;

#[derive(Clone)]
pub(crate) struct Disk {
    pub(crate) record: Option<Record>,
    /// The last epoch whose handover it has made or saved.
    decided: usize,
    /// When each block has been executed.
    blocks: BTreeMap<BlockHash, u64>,
    /// For each handover, the first final certificate that showed it to be over, and when that is synced.
    settled: Vec<(Arc<Certificate>, u64)>,
}

impl Disk {
    /// All that a producer can learn from it.
    pub(crate) fn contents(&self) -> (Option<Record>, Vec<BlockHash>) {
        (self.record.clone(), self.blocks.keys().copied().collect())
    }
}

pub(crate) struct Node {
    pub(crate) id: ProducerId,
    pub(crate) machine: Option<Consensus>,
    pub(crate) disk: Disk,
    /// It hears only the nodes on its side.
    pub(crate) side: u8,
    pub(crate) skew_ms: i64,
    pub(crate) execute_ms: u64,
    /// Whether to lose a message from this node to another.
    pub(crate) withholds: fn(&Message, usize) -> bool,
    /// Whether it always asks for the very next round, to keep the others from skipping any.
    pub(crate) drags: bool,
    pub(crate) confirmed: Height,
    pub(crate) finalized: Height,
    pub(crate) convicted: Vec<ProducerId>,
    /// The last epoch that it knows of.
    pub(crate) known: usize,
    /// Counts starts, so that a crash cancels the work under way.
    life: u64,
    wake_at: u64,
    busy_until: u64,
}

enum Event {
    /// With the last epoch that its sender knew of.
    Message(ProducerId, usize, Message),
    /// With the last epoch that was known when the save began.
    Saved(Box<Record>, usize),
    Built(Arc<Block>),
    Fetched(BlockHash),
    Learn(usize),
    Executed,
    Deadline,
}

pub(crate) struct Sim {
    pub(crate) setup: Setup,
    pub(crate) nodes: Vec<Node>,
    pub(crate) now: u64,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) delay_ms: Range<u64>,
    pub(crate) loss_percent: u32,
    /// Whether to sign with real keys and check every signature.
    pub(crate) signed: bool,
    pub(crate) tree: Tree,
    pub(crate) watch: Watch,
    pub(crate) messages: u64,
    /// For each planned change that is final, the certificate that made it so.
    pub(crate) handovers: Vec<Arc<Certificate>>,
    queue: BTreeMap<(u64, u64), (usize, u64, Event)>,
    serial: u64,
}

struct View<'a> {
    tree: &'a Tree,
    disk: &'a Disk,
    now: u64,
}

impl Chain for View<'_> {
    fn holding(&self, hash: BlockHash) -> Holding {
        match self.disk.blocks.get(&hash) {
            None => Holding::Missing,
            Some(&done) if done > self.now => Holding::Executing,
            Some(_) => {
                let link = self.tree.0[&hash];
                Holding::Held { block: link.block, time: link.time }
            }
        }
    }

    fn descends(&self, block: &BlockRef, ancestor: &BlockRef) -> Option<bool> {
        self.disk.blocks.contains_key(&block.hash).then(|| self.tree.descends(block, ancestor))
    }
}

impl Sim {
    /// The producers are created but not started.
    pub(crate) fn new(producers: usize, slot_ms: u64, seed: u64) -> Self {
        let setup = Setup::new(producers, Params { block_time_ms: slot_ms, ..Params::default() });
        let mut sim = Self {
            nodes: Vec::new(),
            now: START_MS,
            rng: ChaCha8Rng::seed_from_u64(seed),
            delay_ms: 1..20,
            loss_percent: 0,
            signed: false,
            tree: Tree::new(setup.genesis),
            watch: Watch::new(setup.genesis),
            messages: 0,
            handovers: Vec::new(),
            queue: BTreeMap::new(),
            serial: 0,
            setup,
        };
        for id in sim.setup.committee.ids() {
            sim.add_node(id);
        }
        sim
    }

    /// A committee that has made its first final blocks.
    pub(crate) fn running(producers: usize, slot_ms: u64, seed: u64) -> Self {
        let mut sim = Self::new(producers, slot_ms, seed);
        sim.heal_and_demand_progress();
        sim
    }

    /// Creates a process under the key of `id`, and returns its index.
    pub(crate) fn add_node(&mut self, id: ProducerId) -> usize {
        self.nodes.push(Node {
            id,
            machine: None,
            disk: Disk { record: Some(Record::first()), ..self.empty_disk() },
            side: 0,
            skew_ms: 0,
            execute_ms: 5,
            withholds: |_, _| false,
            drags: false,
            confirmed: Height::ZERO,
            finalized: Height::ZERO,
            convicted: Vec::new(),
            known: 0,
            life: 0,
            wake_at: 0,
            busy_until: 0,
        });
        self.nodes.len() - 1
    }

    pub(crate) fn empty_disk(&self) -> Disk {
        let blocks = BTreeMap::from([(self.setup.genesis.hash, 0)]);
        Disk { record: None, decided: 0, blocks, settled: Vec::new() }
    }

    pub(crate) fn standing(&self, node: usize) -> Option<Standing> {
        self.nodes[node].machine.as_ref().map(Consensus::standing)
    }

    pub(crate) fn round(&self, node: usize) -> Round {
        self.nodes[node].machine.as_ref().expect("the node is up").round()
    }

    /// Kills the node, which loses whatever it had not synced.
    pub(crate) fn stop(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        (node.machine, node.life, node.busy_until) = (None, node.life + 1, 0);
        node.disk.blocks.retain(|_, done| *done <= self.now);
        node.disk.settled.retain(|(_, synced)| *synced <= self.now);
    }

    /// Tells the others that their links to a node have closed.
    pub(crate) fn close_links(&mut self, index: usize) {
        let id = self.nodes[index].id;
        for other in 0..self.nodes.len() {
            if let Some(machine) = &mut self.nodes[other].machine {
                machine.lost(id);
                self.poll(other);
            }
        }
    }

    pub(crate) fn restart(&mut self, index: usize) {
        self.stop(index);
        let joins = self.setup.joins(self.nodes[index].id);
        if joins > self.handovers.len() {
            return;
        }
        self.serial += 1;
        let (now, node) = (self.clock(index), &mut self.nodes[index]);
        let mut config = self.setup.config(node.id, node.disk.record.clone(), self.serial);
        if self.signed {
            config.signer = Signer::Key(key(node.id));
        }
        (node.machine, node.wake_at) = (Some(Consensus::new(config, now)), 0);
        (node.confirmed, node.finalized) = Default::default();
        // Its disk holds the handovers to the blocks that it holds.
        let held = node.disk.blocks.keys().map(|hash| self.tree.0[hash].block.round.epoch());
        let known = joins.max(held.max().unwrap_or(0) as usize).max(node.disk.decided);
        node.known = 0;
        self.learn(index, known);
        self.poll(index);
    }

    fn learn(&mut self, index: usize, epoch: usize) {
        let (now, node) = (self.clock(index), &mut self.nodes[index]);
        if let Some(machine) = node.machine.as_mut().filter(|_| epoch > node.known) {
            node.known = epoch;
            machine.set_committees(self.setup.known[epoch].clone());
            machine.learn(now, self.handovers[epoch - 1].clone());
        }
    }

    /// Any final block of its epoch decides a planned change. A newcomer then starts.
    ///
    /// Only the first to see such a block is told, and the others must learn from it. But the change is in
    /// the chain, so if every disk that knew of it is lost, the next final block shows it again.
    fn hand_over(&mut self, index: usize, proof: Arc<Certificate>) {
        let next = proof.block.round.epoch() as usize + 1;
        let is_new = next == self.handovers.len() + 1 && next < self.setup.known.len();
        let is_forgotten = next == self.handovers.len()
            && self.nodes.iter().all(|node| node.known.max(node.disk.decided) < next);
        if is_new || is_forgotten {
            self.nodes[index].disk.decided = next;
            self.schedule(index, 0, Event::Learn(next));
        }
        if is_new {
            self.handovers.push(proof);
            let is_newcomer = |node: &Node| self.setup.joins(node.id) == next;
            if let Some(newcomer) = self.nodes.iter().position(is_newcomer) {
                self.restart(newcomer);
            }
        }
    }

    /// A node syncs a final certificate once it has run the block.
    fn log_final(&mut self, index: usize, proof: &Arc<Certificate>) {
        let disk = &mut self.nodes[index].disk;
        let settled = disk.settled.last().map_or(0, |(last, _)| last.block.round.epoch());
        if let Some(&done) = disk.blocks.get(&proof.block.hash)
            && proof.block.round.epoch() > settled
        {
            disk.settled.push((proof.clone(), done.max(self.now) + SYNC_MS.end));
        }
    }

    /// A real node starts with the last final certificate of its log, and so knows that a handover is over.
    /// Here a producer learns that only when the faults end, so that no block's safety can rest on it.
    fn recall_final(&mut self, index: usize) {
        let (now, node) = (self.clock(index), &mut self.nodes[index]);
        if let (Some(machine), Some((proof, _))) = (&mut node.machine, node.disk.settled.last())
            && proof.block.height > node.finalized
        {
            machine.learn(now, proof.clone());
            self.poll(index);
        }
    }

    pub(crate) fn restart_on(&mut self, index: usize, disk: Disk) {
        self.nodes[index].disk = disk;
        self.restart(index);
    }

    pub(crate) fn run(&mut self, ms: u64) {
        let end = self.now + ms;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            self.now = next.key().0;
            let (index, life, event) = next.remove();
            if self.nodes[index].life == life {
                self.handle(index, event);
            }
        }
        self.now = end;
    }

    /// Runs until `done`, and returns how long that took.
    pub(crate) fn run_until(&mut self, most_ms: u64, done: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < most_ms, "no progress:\n{}", self.describe());
            self.run(10);
        }
        self.now - start
    }

    /// Ends every fault, and demands that every producer votes and sees new blocks become final.
    pub(crate) fn heal_and_demand_progress(&mut self) {
        let producers = self.setup.everyone().count();
        (self.loss_percent, self.delay_ms) = (0, 1..20);
        (producers..self.nodes.len()).for_each(|twin| self.stop(twin));
        for index in 0..producers {
            let node = &mut self.nodes[index];
            (node.side, node.skew_ms, node.execute_ms) = (0, 0, 5);
            node.withholds = |_, _| false;
            node.drags = false;
            let was_twin = self.watch.liars.contains(&node.id);
            if self.standing(index).is_none() || was_twin {
                self.restart(index);
            }
            self.recall_final(index);
        }
        let goal = Height(self.watch.confirmed.height.0 + 3);
        let most_ms =
            60_000 + 2 * producers as u64 * self.setup.epochs.current().params.block_time_ms;
        self.run_until(most_ms, |sim| {
            let last = sim.setup.committees().latest();
            let has_begun = sim.watch.finalized.round.epoch() == last.epoch();
            has_begun
                && last.ids().map(ProducerId::index).all(|index| {
                    let node = &sim.nodes[index];
                    let excused = sim.watch.liars.contains(&node.id);
                    node.finalized >= goal
                        && (excused || sim.standing(index) == Some(Standing::Voting))
                })
        });
    }

    fn describe(&self) -> String {
        let line = |(index, node): (usize, &Node)| {
            let state = node.machine.as_ref().map(|m| (m.standing(), m.round(), m.hindrance()));
            format!("{index}: confirmed {} final {} {state:?}\n", node.confirmed, node.finalized)
        };
        self.nodes.iter().enumerate().map(line).collect()
    }

    fn clock(&self, index: usize) -> Timestamp {
        Timestamp(self.now.saturating_add_signed(self.nodes[index].skew_ms))
    }

    fn schedule(&mut self, index: usize, after_ms: u64, event: Event) {
        self.serial += 1;
        let life = self.nodes[index].life;
        self.queue.insert((self.now + after_ms, self.serial), (index, life, event));
    }

    fn handle(&mut self, index: usize, event: Event) {
        let (now, node) = (self.clock(index), &mut self.nodes[index]);
        let Some(machine) = &mut node.machine else { return };
        match event {
            Event::Message(from, known, message) => {
                let is_linked = self.setup.joins(from) <= node.known;
                if is_linked && message.claims(&self.setup.known[node.known]).is_ok() {
                    machine.receive(now, from, message);
                }
                self.learn(index, known);
            }
            Event::Learn(epoch) => self.learn(index, epoch),
            Event::Saved(record, known) => {
                node.disk.record = Some(*record);
                node.disk.decided = node.disk.decided.max(known);
                machine.saved();
            }
            Event::Built(block) => machine.built(block),
            Event::Fetched(hash) => self.execute(index, hash),
            Event::Deadline if node.wake_at != self.now => return,
            Event::Deadline | Event::Executed => {}
        }
        self.poll(index);
    }

    fn poll(&mut self, index: usize) {
        let (now, node) = (self.clock(index), &mut self.nodes[index]);
        let machine = node.machine.as_mut().expect("the node is up");
        let actions =
            machine.poll(now, &View { tree: &self.tree, disk: &node.disk, now: self.now });
        let wait = machine.deadline().ms_since(now);
        assert!(wait > 0, "a deadline that has passed would make the caller spin");
        if node.wake_at <= self.now || self.now + wait < node.wake_at {
            node.wake_at = self.now + wait;
            self.schedule(index, wait, Event::Deadline);
        }
        for action in actions {
            self.act(index, action);
        }
    }

    fn act(&mut self, index: usize, action: Action) {
        let id = self.nodes[index].id;
        match action {
            Action::Send { to, message } => self.send(index, &message, |other| other == to),
            Action::Broadcast(message) => self.send(index, &message, |other| other != id),
            Action::Save(record) => {
                let sync_ms = self.rng.random_range(SYNC_MS);
                let known = self.nodes[index].known;
                self.schedule(index, sync_ms, Event::Saved(Box::new(record), known));
            }
            Action::Build { round, parent, time } => {
                let block = self.setup.block(round, parent, time, self.serial);
                self.tree.add(&block);
                self.schedule(index, 1, Event::Built(Arc::new(block)));
            }
            Action::Validate(block) => self.schedule(index, 0, Event::Fetched(block.hash())),
            Action::Fetch { block, .. } => {
                let side = self.nodes[index].side;
                let serves = |node: &Node| {
                    node.machine.is_some()
                        && node.side == side
                        && node.disk.blocks.contains_key(&block.hash)
                };
                if self.nodes.iter().any(serves) && !self.rng.random_ratio(self.loss_percent, 100) {
                    let round_trip = 2 * self.rng.random_range(self.delay_ms.clone());
                    self.schedule(index, round_trip, Event::Fetched(block.hash));
                }
            }
            Action::Confirmed(proof) => {
                self.nodes[index].confirmed = proof.block.height;
                self.watch.confirm(&self.tree, proof.block, self.now);
            }
            Action::Final(proof) => {
                self.nodes[index].finalized = proof.block.height;
                self.watch.finalize(&self.tree, proof.block, self.now);
                self.log_final(index, &proof);
                self.hand_over(index, proof);
            }
            Action::DoubleVote(proof) => {
                assert!(self.watch.liars.contains(&proof.first.voter), "{proof:?}");
                self.nodes[index].convicted.push(proof.first.voter);
            }
            Action::Halt(why) => assert!(self.watch.liars.contains(&id), "{id}: {why}"),
        }
    }

    fn send(&mut self, from: usize, message: &Message, to: impl Fn(ProducerId) -> bool) {
        let Node { id, side, withholds, drags, known, .. } = self.nodes[from];
        let message = &match message {
            Message::Status(status) if drags => {
                let (from, signature) = (status.summary.entered, Signature::ZERO);
                let ask = Some(Ask { asker: id, from, to: from.next(), signature });
                Message::Status(Arc::new(Status { ask, ..(**status).clone() }))
            }
            message => message.clone(),
        };
        if let Message::Vote(vote) = message {
            self.watch.vote(vote);
            let saved = self.nodes[from].disk.record.as_ref().and_then(Record::last_vote);
            let place = |vote: &Vote| (vote.block.round, vote.phase);
            assert!(saved.map(place) >= Some(place(vote)), "sent before it was saved: {vote:?}");
        }
        let claims =
            message.claims(self.setup.committees()).expect("honest messages are well formed");
        assert!(!self.signed || Claim::all_hold(&claims), "{message:?}");
        for index in 0..self.nodes.len() {
            let node = &self.nodes[index];
            let is_up = node.machine.is_some() && self.setup.joins(node.id) <= known;
            let linked = to(node.id) && node.side == side && is_up;
            if linked
                && !withholds(message, index)
                && !self.rng.random_ratio(self.loss_percent, 100)
            {
                self.messages += 1;
                let delay = self.rng.random_range(self.delay_ms.clone());
                self.schedule(index, delay, Event::Message(id, known, message.clone()));
            }
        }
    }

    /// Executes the block and the ancestors that the node lacks, one after another.
    fn execute(&mut self, index: usize, hash: BlockHash) {
        let node = &mut self.nodes[index];
        let ancestry = self.tree.ancestry(hash).map(|link| link.block.hash);
        let lacking: Vec<_> = ancestry.take_while(|h| !node.disk.blocks.contains_key(h)).collect();
        for hash in lacking.into_iter().rev() {
            let node = &mut self.nodes[index];
            node.busy_until = node.busy_until.max(self.now) + node.execute_ms;
            node.disk.blocks.insert(hash, node.busy_until);
            let wait = node.busy_until - self.now;
            self.schedule(index, wait, Event::Executed);
        }
    }
}

impl Tree {
    /// The block, then its ancestors.
    pub(crate) fn ancestry(&self, hash: BlockHash) -> impl Iterator<Item = &Link> {
        std::iter::successors(self.0.get(&hash), |link| self.0.get(&link.parent))
    }
}
