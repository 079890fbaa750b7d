//! Real replicas in virtual time. Every job and check is really run, and takes its measured CPU
//! time on one of its node's two cores. Each node sends at 1 Gbit/s, and votes overtake bulk data.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::sync::Arc;

use cpu_time::ProcessTime;
use marrowgate_consensus::Message as Consensus;
use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::{
    Action, Config, Event, HeldBatch, Job, JobKind, Lane, Message, Packet, Peer, Queue, Replica,
    Update, create_producer,
};
use marrowgate_types::{BatchHash, Genesis, Height, ProducerId, SecretKey, Timestamp, Transaction};

const SLOT_US: u64 = 2_000_000;
const BYTES_PER_US: u64 = 125;
const SUBMIT_GAP_US: u64 = 20_000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Design {
    /// Batches go to everyone ahead of the block, and the root is in the votes.
    Product,
    /// The leader holds its proposal back until it has executed it, as it must to name the root.
    RootInProposal,
    /// Batches go to the next leader alone, which sends them to everyone before its proposal.
    LeaderSends,
}

enum Step {
    Event(Event),
    Executed(Event),
    /// A message has arrived, and takes this long to check.
    Check(Event, u64),
    Send(Vec<Peer>, Packet),
    Submit(Vec<Transaction>),
}

struct Node {
    replica: Replica,
    /// When each core, each queue and the network card are next free.
    cores: [u64; 2],
    queues: [u64; Queue::ALL.len()],
    card: u64,
    held_proposal: Option<(Vec<Peer>, Packet)>,
}

#[derive(Default)]
struct Block {
    slot_us: u64,
    transactions: usize,
    batches: usize,
    final_us: u64,
}

pub struct Model {
    design: Design,
    trip_us: u64,
    now_us: u64,
    nodes: Vec<Node>,
    steps: BTreeMap<(u64, u64), (usize, Step)>,
    count: u64,
    batches: HashMap<BatchHash, HeldBatch>,
    blocks: BTreeMap<Height, Block>,
    cpu_us: BTreeMap<&'static str, u64>,
    refused: usize,
    last_leader: usize,
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let start = ProcessTime::now();
    (work(), start.elapsed().as_micros() as u64)
}

fn peer(index: usize) -> Peer {
    Peer::Producer(ProducerId(index as u16))
}

impl Model {
    pub fn new(genesis: &Arc<Genesis>, keys: &[SecretKey], design: Design, trip_us: u64) -> Self {
        let node = |key: &SecretKey| {
            let disk: Arc<dyn Disk> = Arc::new(MemDisk::new());
            create_producer(&disk, genesis).unwrap();
            let config = Config::new(genesis.clone(), key.clone(), key.address().0);
            let replica = Replica::open(config, disk, Timestamp(0)).unwrap();
            Node {
                replica,
                cores: [0; 2],
                queues: Default::default(),
                card: 0,
                held_proposal: None,
            }
        };
        let nodes = keys.iter().map(node).collect();
        let (steps, batches, blocks, cpu_us) = Default::default();
        Self {
            design,
            trip_us,
            now_us: 0,
            nodes,
            steps,
            count: 0,
            batches,
            blocks,
            cpu_us,
            refused: 0,
            last_leader: 0,
        }
    }

    /// Offers `load` evenly to all nodes over `slots`, and reports on the slots after the first two.
    pub fn run(mut self, load: &[Transaction], slots: u64) -> String {
        let size = self.nodes.len();
        for (at, other) in (0..size).flat_map(|at| (0..size).map(move |other| (at, other))) {
            self.at(0, at, Step::Event(Event::Connected { peer: peer(other), dialled: None }));
        }
        let turns = (slots * SLOT_US / SUBMIT_GAP_US) as usize * size;
        for turn in 0..turns {
            let part = &load[turn * load.len() / turns..(turn + 1) * load.len() / turns];
            let time = SLOT_US + turn as u64 * SUBMIT_GAP_US / size as u64;
            if !part.is_empty() {
                self.at(time, turn % size, Step::Submit(part.to_vec()));
            }
        }
        self.run_until(3 * SLOT_US + SLOT_US * 9 / 10);
        (self.cpu_us, self.blocks) = Default::default();
        self.run_until((slots + 1) * SLOT_US + SLOT_US * 9 / 10);

        let mut report = String::new();
        for block in self.blocks.values().filter(|block| block.final_us > 0 && block.slot_us > 0) {
            let Block { slot_us, transactions, batches, final_us } = block;
            let ms = (final_us - slot_us) / 1_000;
            writeln!(report, "  {transactions} transactions, {batches} batches: final everywhere {ms} ms after the slot").unwrap();
        }
        write!(report, "  {} refused; CPU ms a node and slot:", self.refused).unwrap();
        for (name, us) in self.cpu_us {
            write!(report, " {name} {:.1}", us as f64 / 1e3 / size as f64 / (slots - 2) as f64)
                .unwrap();
        }
        report
    }

    fn run_until(&mut self, end_us: u64) {
        while self.now_us < end_us {
            let ticks = self.nodes.iter().map(|node| node.replica.deadline().0 * 1_000).zip(0..);
            let (tick_us, at) = ticks.min().unwrap();
            match self.steps.first_entry().filter(|first| first.key().0 <= tick_us) {
                Some(first) => {
                    let ((time, _), (at, step)) = first.remove_entry();
                    self.now_us = time;
                    self.take(at, step);
                }
                None => {
                    self.now_us = self.now_us.max(tick_us);
                    self.handle(at, Event::Tick);
                }
            }
        }
    }

    fn at(&mut self, time: u64, node: usize, step: Step) {
        self.count += 1;
        self.steps.insert((time, self.count), (node, step));
    }

    /// When work that may start at `from` ends, on the core that is free first.
    fn on_core(&mut self, at: usize, from: u64, cost_us: u64) -> u64 {
        let core = self.nodes[at].cores.iter_mut().min().unwrap();
        *core = from.max(*core) + cost_us;
        *core
    }

    fn take(&mut self, at: usize, step: Step) {
        match step {
            Step::Event(event) => self.handle(at, event),
            Step::Executed(event) => {
                if let Some((to, packet)) = self.nodes[at].held_proposal.take() {
                    self.transmit(at, at, &to, &packet);
                }
                self.handle(at, event);
            }
            Step::Check(event, cost_us) => {
                let end = self.on_core(at, self.now_us, cost_us);
                self.at(end, at, Step::Event(event));
            }
            Step::Send(to, packet) => self.transmit(at, at, &to, &packet),
            Step::Submit(transactions) => {
                let verifier = self.nodes[at].replica.verifier();
                let (_, cost_us) = timed(|| verifier.check_transactions(&transactions));
                *self.cpu_us.entry("check_submitted").or_default() += cost_us;
                self.take(at, Step::Check(Event::Submit { ticket: 0, transactions }, cost_us));
            }
        }
    }

    fn handle(&mut self, at: usize, event: Event) {
        let (replica, now) = (&mut self.nodes[at].replica, Timestamp(self.now_us / 1_000));
        let (actions, cost_us) = timed(|| {
            replica.handle(now, event);
            std::iter::from_fn(|| replica.poll()).collect::<Vec<_>>()
        });
        *self.cpu_us.entry("replica_thread").or_default() += cost_us;
        for action in actions {
            match action {
                Action::Send { to, packet } => self.send(at, to, packet),
                Action::Run(job) => self.start(at, job),
                Action::Answer { verdicts, .. } => {
                    self.refused += verdicts.iter().filter(|verdict| verdict.is_err()).count();
                }
                Action::Publish(Update::Confirmed(logged)) => {
                    let block = self.blocks.entry(logged.reference.height).or_default();
                    block.slot_us = logged.block.time.0 * 1_000 / SLOT_US * SLOT_US;
                    (block.transactions, block.batches) =
                        (logged.transactions().count(), logged.batches.len());
                }
                Action::Publish(Update::Final(block)) => {
                    self.blocks.entry(block.height).or_default().final_us = self.now_us;
                }
                Action::Halt(halt) => panic!("{halt}"),
                Action::Publish(_)
                | Action::Dial(_)
                | Action::Disconnect { .. }
                | Action::Pace { .. } => {}
            }
        }
    }

    fn start(&mut self, at: usize, job: Job) {
        let (kind, queue) = (job.kind(), job.queue());
        let (done, cost_us) = timed(|| job.run());
        *self.cpu_us.entry(kind.name()).or_default() += cost_us;
        let from = self.now_us.max(self.nodes[at].queues[queue as usize]);
        // Saving a vote is too short to wait for a core, and background work yields to the rest.
        let end = match queue {
            Queue::Votes | Queue::Checkpoint | Queue::Prune => from + cost_us,
            _ => self.on_core(at, from, cost_us),
        };
        self.nodes[at].queues[queue as usize] = end;
        let step = if kind == JobKind::Execute { Step::Executed } else { Step::Event };
        self.at(end, at, step(Event::Done(done)));
    }

    fn send(&mut self, at: usize, mut to: Vec<Peer>, packet: Packet) {
        match (self.design, Message::decode(&packet.bytes).unwrap()) {
            // Nothing is lost here, and a repeat to one producer would slip past a proposal held back.
            (_, Message::Consensus(Consensus::Proposal(_))) if to.len() == 1 => return,
            (Design::RootInProposal, Message::Consensus(Consensus::Proposal(_))) => {
                return self.nodes[at].held_proposal = Some((to, packet));
            }
            (Design::LeaderSends, Message::Batches(batches)) => {
                self.batches.extend(batches.into_iter().map(|batch| (batch.hash(), batch)));
                let leader = (self.last_leader + 1) % self.nodes.len();
                to.retain(|&other| other == peer(leader));
            }
            (Design::LeaderSends, Message::Consensus(Consensus::Proposal(proposal))) => {
                self.last_leader = at;
                for batch in proposal
                    .block
                    .batches
                    .iter()
                    .filter_map(|it| self.batches.remove(it))
                    .collect::<Vec<_>>()
                {
                    let author = batch.author().index();
                    let others: Vec<_> =
                        to.iter().copied().filter(|&it| it != peer(author)).collect();
                    self.transmit(at, author, &others, &Message::Batches(vec![batch]).packet());
                }
                return self.at(self.nodes[at].card.max(self.now_us), at, Step::Send(to, packet));
            }
            _ => {}
        }
        self.transmit(at, at, &to, &packet);
    }

    /// Sends through node `at`'s card a packet that the recipients take to be `from`'s.
    fn transmit(&mut self, at: usize, from: usize, to: &[Peer], packet: &Packet) {
        // Every recipient would do the same work, so it is done once and charged to each.
        let verifier = self.nodes[at].replica.verifier();
        let (message, cost_us) = timed(|| verifier.open(peer(from), &packet.bytes).unwrap());
        let wire_us = packet.bytes.len() as u64 / BYTES_PER_US;
        for (earlier, other) in (1..).zip(to.iter().filter_map(|peer| peer.producer())) {
            let event = Event::Received { from: peer(from), message: message.clone() };
            if packet.lane == Lane::Votes {
                *self.cpu_us.entry("check_votes").or_default() += cost_us;
                let arrival = self.now_us + earlier * wire_us + self.trip_us + cost_us;
                self.at(arrival, other.index(), Step::Event(event));
            } else {
                *self.cpu_us.entry("check_batches").or_default() += cost_us;
                self.nodes[at].card = self.nodes[at].card.max(self.now_us) + wire_us;
                self.at(
                    self.nodes[at].card + self.trip_us,
                    other.index(),
                    Step::Check(event, cost_us),
                );
            }
        }
    }
}
