//! Drives real replicas in virtual time, as the node's runtime does in real time.
//!
//! Time moves in whole milliseconds. A node is handed everything that is due at one instant and is
//! then polled once. All that it says passes the [`Audit`] on its way out.

mod line;
mod node;
mod processor;
mod restart;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use marrowgate_replica::{
    Action, Endpoint, Event, Job, JobKind, Lane, Message, Moment, Now, Refusal, Replica, View,
};
use marrowgate_types::{
    Address, Claim, Committee, Epochs, Genesis, Lineage, Timestamp, Transaction, TxId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::line::Line;
pub(crate) use self::node::Bucket;
pub use self::node::Node;
use self::processor::EarlierBatches;
pub use self::processor::Processor;
pub use self::restart::Joined;
pub(crate) use self::restart::restore;
pub use self::wire::{Tamper, Weather};
use crate::check::demand;
use crate::{Audit, Checked, Seen, Setup, key};

/// Twice as many blocks as a node keeps in memory, and as many as it asks for by their hashes.
pub(crate) const FAR_BLOCKS: u64 = 32;
/// How often producers try to link to those that they lack.
const REDIAL_MS: u64 = 100;
/// How often a running node syncs its marks.
const MARK_SYNC_MS: u64 = 1_000;

/// Something that is due at one node.
enum Step {
    Event(Event),
    Run {
        job: Job,
        done_ms: u64,
        starved_ms: u64,
    },
    Dial(Endpoint),
    /// A message of so many bytes reaches the node's line.
    Arrive(Delivery, u64),
    /// It has passed the line, and its signatures are to be checked.
    Check(Delivery),
    Deliver(Delivery),
    /// The check of a message's signatures has ended.
    Proven(Rc<Message>, Vec<Claim>),
    /// The thread for votes has done with so many messages.
    CheckedVotes(usize),
    /// The probe of the node's door has come through its queue of checks.
    Probed,
}

/// A message on its way.
struct Delivery {
    from: usize,
    link: u64,
    lane: Lane,
    message: Rc<Message>,
}

/// Nodes, the network between them, and the checkers that watch both.
pub struct Cluster {
    /// What it was made from.
    pub setup: Setup,
    /// The chain.
    pub genesis: std::sync::Arc<Genesis>,
    /// The producers, then the followers, then any twins.
    pub nodes: Vec<Node>,
    /// What the network does to messages.
    pub weather: Weather,
    /// Sees each message as it arrives, and may change or drop it.
    pub tamper: Option<Tamper>,
    /// The checkers.
    pub audit: Audit,
    /// The source of all chance.
    pub random: ChaCha8Rng,
    /// The file of every timeline, in the order in which they were assembled.
    pub(crate) lineages: Vec<Lineage>,
    /// The segments of history that were lost with disks.
    pub(crate) forfeits: BTreeSet<u64>,
    pub(crate) earlier_batches: EarlierBatches,
    committee: Committee,
    identities: BTreeMap<Address, usize>,
    now_ms: u64,
    /// By time. Each step names its node and that node's number of starts.
    agenda: BTreeMap<u64, Vec<(usize, u64, Step)>>,
    redial_ms: u64,
    /// Numbers the links and the tickets.
    serial: u64,
    asked: BTreeMap<u64, Vec<TxId>>,
    answers: BTreeMap<u64, Vec<Result<(), Refusal>>>,
    trace: crc32fast::Hasher,
}

impl Cluster {
    /// Starts every node for the first time.
    pub fn new(setup: Setup, seed: u64) -> Checked<Self> {
        let size = setup.producers + setup.followers;
        let keys: Vec<_> = (0..size).map(|at| key("node", at)).collect();
        let genesis = std::sync::Arc::new(setup.genesis(&keys));
        let committee = Epochs::new(&genesis).committee().clone();
        let node = |(at, key)| Node::new(at, key, &setup, &genesis, &committee);
        let nodes: Vec<_> = keys.into_iter().enumerate().map(node).collect();
        let mut cluster = Self {
            identities: nodes
                .iter()
                .map(|node| (node.config.key.address(), node.identity))
                .collect(),
            nodes,
            audit: Audit::new(&setup, &genesis),
            weather: Weather::default(),
            tamper: None,
            random: ChaCha8Rng::seed_from_u64(seed),
            lineages: vec![Lineage::default()],
            forfeits: BTreeSet::new(),
            earlier_batches: EarlierBatches::default(),
            now_ms: 0,
            agenda: BTreeMap::new(),
            redial_ms: 0,
            serial: 0,
            asked: BTreeMap::new(),
            answers: BTreeMap::new(),
            trace: crc32fast::Hasher::new(),
            setup,
            genesis,
            committee,
        };
        (0..size).try_for_each(|at| cluster.start(at))?;
        Ok(cluster)
    }

    /// The milliseconds since the genesis.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The true time, which a node's clock may not show.
    pub fn now(&self) -> Timestamp {
        self.genesis.time.after_ms(self.now_ms)
    }

    /// The length of a slot.
    #[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
    pub fn slot_ms(&self) -> u64 {
        self.genesis.params.block_time_ms
    }

    /// The producers and their quorums.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The file of the timeline that the operators have last chosen.
    pub fn standing(&self) -> &Lineage {
        &self.lineages[self.audit.standing()]
    }

    /// A checksum of every message so far, with its time and its sender.
    pub fn trace(&self) -> u32 {
        self.trace.clone().finalize()
    }

    /// The replica of a node that must be running.
    pub fn replica(&self, at: usize) -> &Replica {
        let node = &self.nodes[at];
        node.replica.as_ref().unwrap_or_else(|| panic!("node {at} is down: {:?}", node.halt))
    }

    /// The view of a node that must be running.
    pub fn view(&self, at: usize) -> View {
        self.replica(at).view()
    }

    /// The views of all running nodes.
    pub fn views(&self) -> impl Iterator<Item = View> {
        self.nodes.iter().filter_map(|node| Some(node.replica.as_ref()?.view()))
    }

    /// A line on each node, for the message of a failure.
    pub fn describe(&self) -> String {
        let line = |(at, node): (usize, &Node)| match &node.replica {
            Some(replica) => {
                let view = replica.view();
                let heights = (view.confirmed.block.height.0, view.finalized.block.height.0);
                let (activity, voting, round, lie) =
                    (view.activity, view.voting, view.round, node.lie);
                let (on, seat) = (self.audit.timeline_of(at), view.producer.is_some());
                let hindrance = view.hindrance.map(|it| format!(", {it:?}")).unwrap_or_default();
                format!(
                    "\n  {at}: {activity} at {heights:?}, timeline {on}, round {round}, seated {seat}, \
                     voting {voting}, lie {lie:?}{hindrance}"
                )
            }
            None => format!("\n  {at}: down, {:?}", node.halt),
        };
        self.nodes.iter().enumerate().map(line).collect()
    }

    /// Sends a node a client's transactions, and returns the ticket of its answer.
    pub fn submit(&mut self, at: usize, transactions: Vec<Transaction>) -> u64 {
        self.serial += 1;
        let ticket = self.serial;
        self.asked.insert(ticket, transactions.iter().map(Transaction::id).collect());
        self.audit.offered(&transactions);
        let node = &mut self.nodes[at];
        let checked_ms = node.checks.queue(node.processor, transactions.len(), self.now_ms);
        self.schedule(at, checked_ms, Step::Event(Event::Submit { ticket, transactions }));
        ticket
    }

    /// The same through the node's door, as its API does. If that refuses the request, this gives the
    /// time to retry instead. The transactions must be of those that have no share of their own.
    pub fn request(&mut self, at: usize, transactions: Vec<Transaction>) -> Result<u64, u64> {
        let (now, node) = (self.clock(at).steady, &mut self.nodes[at]);
        let serving = node.replica.as_ref().filter(|it| node.is_awake() && it.view().ready);
        let Some(door) = serving.map(Replica::door) else {
            return Err(self.slot_ms());
        };
        let bytes = transactions.iter().map(Transaction::size_bytes).sum();
        let passage = door.pass(now, node.checks.backlog(node.processor, self.now_ms), bytes);
        if passage.starts_probe {
            let through_ms = node.checks.add(0, self.now_ms);
            self.schedule(at, through_ms, Step::Probed);
        }
        self.audit.counts[Seen::TurnedAway] += u64::from(passage.refusal.is_some());
        passage.refusal.map_or_else(|| Ok(self.submit(at, transactions)), |(_, ms)| Err(ms))
    }

    /// Tells a node that it is about to stop, and returns the ticket of its answer.
    pub fn hand_over(&mut self, at: usize) -> u64 {
        self.serial += 1;
        self.asked.insert(self.serial, Vec::new());
        self.hand(at, Event::HandOver { ticket: self.serial });
        self.serial
    }

    /// The answer to a submission, once it has come.
    pub fn answer(&self, ticket: u64) -> Option<&[Result<(), Refusal>]> {
        self.answers.get(&ticket).map(Vec::as_slice)
    }

    /// Hands a node an event at this instant.
    pub fn hand(&mut self, at: usize, event: Event) {
        self.schedule(at, self.now_ms, Step::Event(event));
    }

    /// Lets time pass.
    pub fn run_ms(&mut self, ms: u64) -> Checked {
        self.run_until(ms, |_| false).map(drop)
    }

    /// Lets up to `ms` pass, and stops at the first instant after which `done` holds.
    pub fn run_until(&mut self, ms: u64, mut done: impl FnMut(&Self) -> bool) -> Checked<bool> {
        let end_ms = self.now_ms + ms;
        loop {
            let deadlines = self.nodes.iter().filter(|node| node.is_awake());
            let deadlines = deadlines.map(|node| node.deadline_ms);
            let due = deadlines.chain(self.agenda.keys().next().copied());
            let due_ms = due.fold(self.redial_ms, u64::min);
            self.now_ms = due_ms.clamp(self.now_ms, end_ms);
            if due_ms > end_ms {
                return Ok(false);
            }
            self.instant()?;
            if done(self) {
                return Ok(true);
            }
        }
    }

    fn instant(&mut self) -> Checked {
        if self.redial_ms <= self.now_ms {
            self.redial_ms = self.now_ms + REDIAL_MS;
            self.keep_mesh();
            if self.now_ms % MARK_SYNC_MS < REDIAL_MS {
                self.nodes.iter().filter(|node| node.is_awake()).for_each(Node::sync_marks);
            }
        }
        for (at, starts, step) in self.agenda.remove(&self.now_ms).unwrap_or_default() {
            match &mut self.nodes[at] {
                node if node.starts != starts || node.replica.is_none() => {}
                Node { backlog: Some(backlog), .. } => backlog.push(step),
                _ => self.take(at, step)?,
            }
        }
        for at in 0..self.nodes.len() {
            let node = &self.nodes[at];
            if node.is_awake() && node.deadline_ms <= self.now_ms {
                self.poll(at)?;
            }
        }
        Ok(())
    }

    fn schedule(&mut self, at: usize, time_ms: u64, step: Step) {
        self.agenda.entry(time_ms).or_default().push((at, self.nodes[at].starts, step));
    }

    fn take(&mut self, at: usize, step: Step) -> Checked {
        let _span = self.span(at);
        let event = match step {
            Step::Event(event) => Some(event),
            Step::Run { job, done_ms, starved_ms } => self.run_job(at, job, done_ms, starved_ms),
            Step::CheckedVotes(count) => return self.end_votes(at, count),
            Step::Proven(message, claims) => {
                self.replica(at).verifier().note_transactions(&message, &claims);
                None
            }
            Step::Probed => {
                self.replica(at).door().end_probe(self.clock(at).steady);
                None
            }
            Step::Dial(endpoint) => self.dial(at, endpoint),
            Step::Arrive(delivery, bytes) => self.arrive(at, delivery, bytes)?,
            Step::Check(delivery) => self.check(at, delivery)?,
            Step::Deliver(delivery) => self.deliver(at, delivery)?,
        };
        let (clock, node) = (self.clock(at), &mut self.nodes[at]);
        if let (Some(event), Some(replica)) = (event, &mut node.replica) {
            replica.handle(clock, event);
            (node.deadline_ms, node.stirred) = (self.now_ms, true);
        }
        Ok(())
    }

    fn poll(&mut self, at: usize) -> Checked {
        let _span = self.span(at);
        let (clock, node) = (self.clock(at), &mut self.nodes[at]);
        let replica = node.replica.as_mut().expect("it is awake");
        if !std::mem::take(&mut node.stirred) {
            replica.handle(clock, Event::Tick);
        }
        let actions: Vec<_> = std::iter::from_fn(|| replica.poll()).collect();
        node.deadline_ms =
            self.now_ms.saturating_add(replica.deadline().ms_since(clock.steady).max(1));
        let published = actions.iter().any(|action| matches!(action, Action::Publish(_)));
        let view = published.then(|| replica.view());
        actions.into_iter().try_for_each(|action| self.carry_out(at, action))?;
        view.map_or(Ok(()), |view| self.audit.viewed(at, &view))
    }

    fn carry_out(&mut self, at: usize, action: Action) -> Checked {
        match action {
            Action::Send { to, packet } => self.send(at, &to, &packet)?,
            Action::Dial(endpoint) => {
                let time_ms = self.now_ms + self.random.random_range(1..=10 + self.weather.dial_ms);
                self.schedule(at, time_ms, Step::Dial(endpoint));
            }
            Action::Disconnect { peer, .. } => self.unlink(at, self.identity(peer)),
            Action::Pace { peer, pace } => self.pace(at, self.identity(peer), pace),
            Action::Run(job) => {
                self.check_window(at, job.kind())?;
                self.enqueue(at, job);
            }
            Action::Answer { ticket, verdicts, .. } => {
                let ids = self.asked.remove(&ticket).expect("a ticket is answered once");
                // What a node has stored without a second holder must become final all the same.
                let taken = ids.into_iter().zip(&verdicts).filter(|(_, verdict)| {
                    matches!(verdict, Ok(()) | Err(Refusal::Unshared { .. }))
                });
                taken.for_each(|(id, _)| self.audit.acknowledged(at, id));
                self.answers.insert(ticket, verdicts);
            }
            Action::Publish(update) => {
                self.audit.published(at, &update)?;
                self.nodes[at].updates.iter_mut().for_each(|kept| kept.push(update.clone()));
            }
            Action::Halt(halt) => self.halted(at, halt)?,
        }
        Ok(())
    }

    /// A node that catches up may keep only a window of blocks in memory.
    fn check_window(&mut self, at: usize, job: JobKind) -> Checked {
        if !matches!(job, JobKind::Execute | JobKind::Commit) {
            return Ok(());
        }
        let (node, last_final) = (&mut self.nodes[at], self.audit.finalized().height);
        let own = node.replica.as_ref().map(|it| it.view().confirmed.block.height);
        let is_far = own.is_some_and(|it| it.0 + FAR_BLOCKS < last_final.0);
        node.uncommitted = if is_far && job == JobKind::Execute { node.uncommitted + 1 } else { 0 };
        demand!(
            node.uncommitted <= FAR_BLOCKS,
            Progress,
            "node {at} runs block after block, and commits none"
        );
        Ok(())
    }

    /// A queue runs its jobs in order. A result may be held back, since on a real node the world
    /// moves on between a job's last write and the replica's hearing of it.
    fn enqueue(&mut self, at: usize, job: Job) {
        self.audit.counts[Seen::Restore] += u64::from(job.kind() == JobKind::Restore);
        self.audit.counts[Seen::Prune] += u64::from(job.kind() == JobKind::Prune);
        let node = &mut self.nodes[at];
        let busy_ms = node.checks.yield_to(node.processor, job.weight(), self.now_ms);
        let starved_ms = busy_ms * node.processor.starved_percent / 100;
        let free_ms = &mut node.queues_free_ms[job.queue() as usize];
        let run_ms = self.now_ms.max(*free_ms)
            + busy_ms
            + starved_ms
            + if job.kind() == JobKind::Execute { node.lag_ms } else { 0 }
            + self.random.random_range(0..=node.job_ms);
        let held = self.random.random_ratio(1, 8);
        let done_ms = run_ms + if held { self.random.random_range(1..=1 + node.job_ms) } else { 0 };
        *free_ms = done_ms + u64::from(held);
        self.schedule(at, run_ms, Step::Run { job, done_ms, starved_ms });
    }

    /// Runs a job, and gives its result unless that is held back until `done_ms` or by a slow disk.
    fn run_job(&mut self, at: usize, job: Job, done_ms: u64, starved_ms: u64) -> Option<Event> {
        let node = &mut self.nodes[at];
        let (synced_ms, syncs) =
            (&mut node.queues_synced_ms[job.queue() as usize], node.disk.syncs());
        let mut done = job.run();
        done.starved_ms = starved_ms;
        let done = Event::Done(done);
        let end_ms = done_ms.max(*synced_ms) + node.sync_ms * (node.disk.syncs() - syncs);
        if end_ms > done_ms {
            // The queue's next result must not overtake this one.
            *synced_ms = end_ms + 1;
        }
        if end_ms <= self.now_ms {
            return Some(done);
        }
        self.schedule(at, end_ms, Step::Event(done));
        None
    }

    /// What a node's clocks show. The steady ones all count from the genesis.
    pub fn clock(&self, at: usize) -> Now {
        let wall = Timestamp(self.now().0.strict_add_signed(self.nodes[at].skew_ms));
        Now { wall, steady: Moment(0).after_ms(self.now_ms) }
    }

    fn span(&self, at: usize) -> tracing::span::EnteredSpan {
        tracing::info_span!("node", at, ms = self.now_ms).entered()
    }
}
