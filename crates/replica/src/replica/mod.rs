//! The state machine of one node.
//!
//! It is level-triggered. [`Replica::handle`] only records what happened. The next
//! [`Replica::poll`] then asks each activity in turn what is due, so a burst of events costs one
//! pass, and no activity depends on the order in which it learns things.

/// Lends a part the clocks and the way out. As a macro it leaves the other fields free to borrow.
macro_rules! io {
    ($replica:ident) => {
        $crate::io::Io {
            params: &$replica.epoch.params,
            slots: $replica.epoch.slots,
            me: $replica.me,
            producers: $replica.epoch.committee.size(),
            now: $replica.now,
            uptime_ms: $replica.uptime_ms,
            wake_ms: &mut $replica.wake_ms,
            actions: (!$replica.halted).then_some(&mut $replica.actions),
        }
    };
}

mod archive;
mod chain;
mod clocks;
mod conflict;
mod fetch;
mod flush;
mod health;
mod links;
mod mempool;
mod overlay;
mod produce;
mod pulse;
mod readiness;
mod restore;
mod role;
mod serve;
mod sync;

use std::collections::VecDeque;
use std::sync::Arc;

use marrowgate_archive::Archive;
use marrowgate_disk::Disk;
use marrowgate_ledger::Ledger;
use marrowgate_store::Branch;
use marrowgate_types::{Epoch, SharedEpochs, Timestamp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub(crate) use self::flush::Flushes;
use self::role::Role;
use crate::chain::Chain;
use crate::chain::batches::Batches;
use crate::chain::recovery::{Reads, Recovered, recover};
use crate::limits::heartbeat_ms;
use crate::overlay::Feed;
use crate::peers::Peers;
use crate::pool::Mempool;
use crate::pool::inbox::Source;
use crate::{
    Action, BlockLog, Config, Counters, Event, Halt, Job, JobKind, Message, Moment, Now, Peer,
    Pool, Tending, Update, Verifier, View,
};

/// One node.
pub struct Replica {
    config: Config,
    /// The epoch of the next block, which the chain lends. See [`Self::follow_epoch`].
    epoch: Arc<Epoch>,
    me: Peer,
    verifier: Verifier,
    disk: Arc<dyn Disk>,
    random: ChaCha8Rng,

    /// This node's own clocks at the last event.
    clocks: Now,
    /// On a follower, the latest that the producers' time was at some moment.
    upstream_time: Option<Now>,
    upstream_doubts_time: bool,
    /// The time that decides slots and expiry: [what the producers keep](clocks).
    now: Timestamp,
    /// A clock for time-outs. It is the steady one without this node's pauses.
    uptime_ms: u64,
    /// The uptime by which the next pass is due.
    wake_ms: u64,
    pass_due: bool,
    halted: bool,
    actions: VecDeque<Action>,
    counters: Counters,

    role: Role,
    chain: Chain,
    batches: Batches,
    peers: Peers,
    mempool: Mempool,
    archive: Archive,
    feed: Feed,
    service: serve::Service,
    fetcher: fetch::Fetcher,
    sync: sync::Sync,
    readiness: readiness::Readiness,
    conflict: conflict::Conflict,
    branch: Branch,
    health: health::Health,
    pulses: pulse::Pulses,
    heartbeat: links::Heartbeat,
}

impl Replica {
    /// Starts from `disk`, which may be empty, old or damaged. This blocks while it replays the
    /// blocks since the last checkpoint.
    pub fn open(config: Config, disk: Arc<dyn Disk>, clocks: Now) -> Result<Self, Halt> {
        let now = clocks.wall;
        let reads = Reads::watch(&disk, &config);
        let Recovered { ledger, blocks, manifest, tree, log_final, replayed_bytes } =
            recover(&disk, &config, &reads)?;
        let epochs = SharedEpochs::new(tree.trunk.confirmed().state.epochs().clone());
        let epoch = epochs.current();
        let me = Peer::of(&epoch.committee, config.key.address());
        let log = blocks.log().clone();
        let producer = me
            .producer()
            .map(|id| produce::Producer::open(&config, id, &disk, manifest.genesis, &tree, now));
        reads.check()?;
        let height = tree.trunk.confirmed().block.height;
        let mempool = mempool::open(&config, &epoch, &disk, &log, height.max(log_final))?;
        let batches = Batches::new(epoch.clone(), me.producer(), height);
        let mut replica = Self {
            role: match producer.transpose()? {
                Some(producer) => Role::Producer(Box::new(producer)),
                None => Role::Follower(Box::default()),
            },
            readiness: readiness::Readiness::open(&*disk, &config, me, now)?,
            conflict: conflict::Conflict::default(),
            branch: Branch::load(&*disk)?,
            health: health::Health::new(&epoch.committee, tree.trunk.confirmed().block, now),
            verifier: Verifier {
                epochs,
                is_producer: me.producer().is_some(),
                asks_followers: me.producer().is_none() || config.trust_disk,
                pool: mempool.pool(),
                checked: batches.checked(),
            },
            mempool,
            archive: archive::open(&config, blocks, tree.trunk.finalized().block.height)?,
            batches,
            chain: Chain::new(tree, ledger, log, manifest, log_final, replayed_bytes),
            random: ChaCha8Rng::from_seed(config.entropy),
            config,
            epoch,
            me,
            disk,
            clocks,
            now,
            upstream_time: None,
            upstream_doubts_time: false,
            uptime_ms: 0,
            wake_ms: 0,
            pass_due: true,
            halted: false,
            actions: VecDeque::new(),
            counters: Counters::default(),
            peers: Peers::default(),
            feed: Feed::default(),
            service: serve::Service::default(),
            fetcher: fetch::Fetcher::default(),
            sync: sync::Sync::Idle,
            pulses: pulse::Pulses::default(),
            heartbeat: links::Heartbeat::default(),
        };
        replica.settle(None, Vec::new());
        Ok(replica)
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        if self.halted {
            return;
        }
        let (passed_ms, beat_ms) =
            (now.steady.ms_since(self.clocks.steady), heartbeat_ms(&self.epoch.params));
        self.uptime_ms += passed_ms.min(beat_ms);
        if passed_ms > 2 * beat_ms {
            // Its peers may have noticed the pause.
            self.peers.links.values_mut().for_each(|link| link.flushes.note_gap(self.uptime_ms));
        }
        self.clocks = now;
        self.read_time();
        self.pass_due = true;
        match event {
            Event::Tick => {}
            Event::Connected { peer, dialled } => self.connected(peer, dialled),
            Event::DialFailed { endpoint } => self.dial_ended(&endpoint, None),
            Event::Disconnected { peer } => self.disconnected(peer),
            Event::Received { from, message } => self.receive(from, message),
            Event::Submit { ticket, transactions } => self.with_mempool(|mempool, around| {
                mempool.submit(around, Source::Client(ticket), transactions);
            }),
            Event::HandOver { ticket } => {
                self.with_mempool(|mempool, around| mempool.hand_over(around, ticket))
            }
            Event::Recall(needs) => self.archive.recall(needs, self.uptime_ms),
            Event::Measured(vitals) => self.health.measured = vitals,
            Event::Timed(lap) => self
                .role
                .producer_mut()
                .into_iter()
                .for_each(|it| it.stages.lap(lap, self.uptime_ms)),
            Event::Done(done) => {
                let result = done.apply(self);
                self.check(result);
            }
        }
        self.follow_epoch();
    }

    /// The next thing to do. Call it after handling events, until it gives `None`.
    pub fn poll(&mut self) -> Option<Action> {
        if self.actions.is_empty() && !self.halted && std::mem::take(&mut self.pass_due) {
            let result = self.pass();
            self.check(result);
        }
        self.actions.pop_front()
    }

    /// When to send [`Event::Tick`] at the latest, once [`Self::poll`] has given `None`.
    pub fn deadline(&self) -> Moment {
        let wait_ms =
            if self.halted { u64::MAX } else { self.wake_ms.saturating_sub(self.uptime_ms) };
        self.clocks.steady.after_ms(wait_ms)
    }

    /// The node as it is now.
    pub fn view(&self) -> View {
        let consensus = self.role.producer().map(|producer| &producer.consensus);
        let double_votes = consensus.iter().flat_map(|consensus| consensus.double_votes());
        let confirmed = self.chain.confirmed().clone();
        View {
            ready: self.readiness.ready,
            activity: self.activity(),
            as_of: self.pulses.as_of,
            final_as_of: self.pulses.final_as_of,
            doubts_time: self.doubts_time(),
            lacks_place: matches!(&self.role, Role::Follower(it) if it.lacks_place(self.uptime_ms)),
            history: self.archive.report(self.readiness.ready),
            producer: self.me.producer(),
            voting: self.is_voting(),
            producers: self.producer_views(),
            stages: self.role.producer().map(|producer| producer.stages.times),
            hindrance: self.role.producer().and_then(produce::Producer::hindrance),
            round: consensus.map_or(confirmed.block.round, |consensus| consensus.round()),
            confirmed,
            finalized: self.chain.finalized().clone(),
            branch: self.branch,
            passed_on: self.feed.passed_on,
            peers: self.peers.view(self.role.is_producer()),
            double_votes: double_votes.map(|proof| (proof.first, proof.second)).collect(),
            counters: Counters {
                held_batch_bytes: self.batches.bytes(),
                pool_transactions: self.mempool.load().transactions,
                outbox_bytes: self.mempool.backlog_bytes(),
                pool_bytes: self.mempool.load().bytes,
                missed_turns: self.me.producer().map_or(0, |me| self.health.missed_by(me)),
                ..self.counters
            },
        }
    }

    /// The ledger, for queries on the view's states.
    pub fn ledger(&self) -> Ledger {
        self.chain.ledger.clone()
    }

    /// The block log.
    pub fn block_log(&self) -> BlockLog {
        self.chain.log.clone()
    }

    /// The transactions that await a block.
    pub fn pool(&self) -> Pool {
        self.mempool.pool()
    }

    /// The chain's epochs, for other threads to ask.
    pub fn epochs(&self) -> SharedEpochs {
        self.verifier.epochs.clone()
    }

    /// The checks that a message or a transaction must pass before it is handed in.
    pub fn verifier(&self) -> Verifier {
        self.verifier.clone()
    }

    fn pass(&mut self) -> Result<(), Halt> {
        self.wake_ms = self.uptime_ms + heartbeat_ms(&self.epoch.params);
        if self.is_lingering() {
            return Ok(());
        }
        self.with_mempool(Mempool::pass);
        self.with_mempool(Mempool::use_visit);
        self.await_followers();
        loop {
            if std::mem::take(&mut self.chain.tree.changed) {
                self.work_on_tree()?;
            }
            self.produce()?;
            if !self.chain.tree.changed {
                break;
            }
        }
        self.run_ahead();
        self.feed_downstream();
        self.judge_readiness();
        self.pulse();
        self.checkpoint();
        self.follow();
        self.sync_state();
        self.fetch();
        self.serve_followers();
        self.tend_archive();
        self.ask_for_flushes();
        self.beat();
        self.pace_links();
        Ok(())
    }

    fn receive(&mut self, from: Peer, message: Message) {
        let Some(link) = self.peers.links.get_mut(&from) else { return };
        link.hear(&self.epoch.params, self.uptime_ms);
        let from_upstream = link.gets == crate::Place::Fed || self.role.awaits_feed_from(from);
        match message {
            Message::Consensus(message) => {
                if let Some(from) = from.producer() {
                    self.hear_producer(from, message);
                }
            }
            Message::Status(status) => {
                link.status = status;
                self.note_holdings(from);
                self.offer_chain(from);
            }
            Message::Pulse(pulse) => {
                self.read_clock(from, &pulse);
                self.hear_pulse(from, pulse);
            }
            Message::UpToDate => {
                if let Role::Follower(follower) = &mut self.role {
                    follower.up_to_date |= from_upstream;
                }
            }
            Message::Batches(batches) if from_upstream || self.role.is_producer() => {
                batches.into_iter().for_each(|batch| self.take_batch(from, batch));
            }
            // A former upstream's last batches are still on their way.
            Message::Batches(_) => {}
            Message::Transactions(_) if link.gives == crate::Place::None => {}
            Message::Transactions(transactions) => {
                self.with_mempool(|mempool, around| {
                    mempool.take_forwarded(around, from, transactions)
                });
            }
            Message::Certified { certificate, .. }
                if self.role.is_producer() && from.producer().is_none() =>
            {
                self.take_offer(from, certificate);
            }
            Message::Certified { certificate, block } => {
                block.into_iter().for_each(|block| self.chain.tree.add_certified(block));
                self.certify(&certificate);
            }
            Message::Mempool(message) => {
                self.with_mempool(|mempool, around| mempool.receive(around, from, message))
            }
            Message::Vouched(_) => {}
            Message::Flush { asked_ms, unheard } => self.flush(from, asked_ms, &unheard),
            Message::Flushed(asked_ms) => self.flushed(from, asked_ms),
            Message::Archive(talk) => self.hear_of_archive(from, talk),
            Message::Join(place) => self.join(from, place, false),
            Message::Tending(Tending::Move) => self.join(from, crate::Place::Fed, true),
            Message::Tending(Tending::Holds(names)) => link.holds = Some(names),
            Message::Tending(Tending::Proposed(block)) if from_upstream => self.foresee(block),
            Message::Tending(Tending::Leads(leads)) if from_upstream => self.take_leads(&leads),
            Message::Tending(Tending::Beat | Tending::Proposed(_) | Tending::Leads(_)) => {}
            Message::Placed { place, referrals } => self.placed(from, place, referrals),
            Message::Ask { id, request } => self.serve(from, id, request),
            Message::Reply { id, response } => self.reply(from, id, response),
        }
    }

    fn check(&mut self, result: Result<(), Halt>) {
        if let Some(halt) = result.err().and_then(|halt| self.put_off(halt)) {
            self.halt(halt);
        }
    }

    fn halt(&mut self, halt: Halt) {
        if !std::mem::replace(&mut self.halted, true) {
            self.actions.clear();
            self.actions.push_back(Action::Halt(halt));
        }
    }

    fn act(&mut self, action: Action) {
        if !self.halted {
            self.actions.push_back(action);
        }
    }

    fn send(&mut self, to: Vec<Peer>, message: &Message) {
        if !to.is_empty() {
            self.act(Action::Send { to, packet: message.packet() });
        }
    }

    fn publish(&mut self, update: Update) {
        match (&update, self.role.producer_mut()) {
            (Update::Confirmed(logged), _) => self.health.confirmed(
                self.chain.epochs().voters(&logged.reference),
                logged,
                self.uptime_ms,
            ),
            (Update::Final(block), Some(producer)) => {
                producer.stages.committed(block, self.uptime_ms)
            }
            _ => {}
        }
        self.act(Action::Publish(update));
    }

    fn run<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
        then: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.act(Action::Run(Job::new(kind, work, then)));
    }

    /// Whether the uptime has reached `at_ms`. If not, there will be a pass when it does.
    fn reached(&mut self, at_ms: u64) -> bool {
        if at_ms > self.uptime_ms {
            self.wake_ms = self.wake_ms.min(at_ms);
        }
        at_ms <= self.uptime_ms
    }
}
