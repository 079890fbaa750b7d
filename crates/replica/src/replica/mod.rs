//! The router that joins the parts of one node. It lends each part what that may see, and passes on
//! what the part has found. The decisions are the parts' own.
//!
//! It is level-triggered. [`Replica::handle`] only records what happened. The next
//! [`Replica::poll`] then asks each part in turn what is due, so a burst of events costs one
//! pass, and no part depends on the order in which it learns things.

mod archive;
mod chain;
mod freshness;
mod laggards;
mod links;
mod mempool;
mod overlay;
mod parts;
mod produce;
mod report;
mod role;
mod stall;
mod stop;
mod succession;
mod sync;
mod timelines;

use std::sync::Arc;

use marrowgate_archive::Archive;
use marrowgate_disk::Disk;
use marrowgate_ledger::Ledger;
use marrowgate_store::load_met;
use marrowgate_store::trust::{Trust, judge_follower, void_card};
use marrowgate_types::{Committees, Height, SharedEpochs};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::role::Role;
use crate::chain::Chain;
use crate::chain::batches::Batches;
use crate::chain::recovery::{Purpose, Reads, Recovered, recover};
use crate::freshness::readiness::Readiness;
use crate::freshness::{Lag, Pulses, Timekeeper};
use crate::health::Health;
use crate::io::Port;
use crate::limits::heartbeat_ms;
use crate::overlay::Feed;
use crate::past::{GONE_BACK, Past};
use crate::peers::{Heartbeat, Peers};
use crate::pin::Pin;
use crate::pool::Mempool;
use crate::pool::inbox::Source;
use crate::producer::{Producer, VotesSaved};
use crate::succession::Succession;
use crate::sync::Syncer;
use crate::{
    Action, BlockLog, Config, Counters, Done, Event, Halt, Message, Moment, Now, Peer, Pool,
    Tending, Update, Verifier,
};

/// One node.
pub struct Replica {
    config: Config,
    port: Port,
    verifier: Verifier,
    disk: Arc<dyn Disk>,
    random: ChaCha8Rng,
    counters: Counters,

    role: Role,
    succession: Succession,
    chain: Chain,
    batches: Batches,
    peers: Peers,
    mempool: Mempool,
    archive: Archive,
    feed: Feed,
    past: Past,
    /// Whether this is a producer that has followers among its sources.
    uses_followers: bool,
    met: timelines::Met,
    syncer: Syncer,
    readiness: Readiness,
    pin: Pin,
    /// Whether this is a follower that has yet to save that it has caught up on this disk.
    owes_claim: bool,
    health: Health,
    pulses: Pulses,
    lag: Lag,
    timekeeper: Timekeeper,
    heartbeat: Heartbeat,
    laggards: laggards::Laggards,
    /// A conflict of final blocks that has been found, and the uptime at which to stop for it.
    conflict: Option<(Halt, u64)>,
    /// Damage to the state for which the node has not stopped yet.
    damage: Option<stop::Damage>,
}

impl Replica {
    /// Starts from `disk`, which may be empty, old or damaged. This blocks while it replays the
    /// blocks since the last checkpoint.
    pub fn open(config: Config, disk: Arc<dyn Disk>, clocks: Now) -> Result<Self, Halt> {
        let now = clocks.wall;
        let mut reads = Reads::watch(&disk, &config);
        let recovered = recover(&disk, &config, &mut reads, Purpose::Run)?;
        crate::restart::check_fit(&config, &recovered)?;
        let Recovered { ledger, blocks, manifest, tree, log_final, lost, replayed_bytes } =
            recovered;
        void_card(&*disk)?;
        let past = Past::of(&config, &*disk)?;
        if past == Past::GoneBack {
            tracing::warn!("{GONE_BACK}");
        }
        let succession = Succession::open(&config, &*disk, &tree)?;
        let committees = succession.committees().clone();
        let epochs = tree.trunk.confirmed().state.epochs().clone();
        let epochs = SharedEpochs::new(epochs, committees.clone());
        let (epoch, me) = (epochs.current(), committees.peer(config.key.address()));
        blocks.reseat(&committees, me.producer());
        let log = blocks.log().clone();
        let producer = me.producer().map(|id| {
            Producer::open(&config, id, &disk, manifest.genesis, &tree, &succession, now)
        });
        reads.check()?;
        let producer = producer.transpose()?;
        let is_blank = match &producer {
            Some(producer) => producer.consensus.is_behind(),
            None => judge_follower(&*disk, &config.start(now))? != Trust::Sound,
        };
        let height = tree.trunk.confirmed().block.height;
        let mempool = Mempool::open(&config, &epoch, me, &disk, &log, height.max(log_final))?;
        let batches = Batches::new(epoch.clone(), me.producer(), height);
        let health = Health::new(committees.latest(), tree.trunk.confirmed().block, now);
        let final_height = tree.trunk.finalized().block.height;
        let settings = &config.settings;
        let chain = Chain::new(tree, ledger, log, manifest, log_final, replayed_bytes, settings);
        let mut replica = Self {
            owes_claim: is_blank && producer.is_none(),
            role: match producer {
                Some(producer) => Role::Producer(Box::new(producer)),
                None => Role::Follower(Box::default()),
            },
            readiness: Readiness::new(&config, me, is_blank),
            pin: Pin::open(&config, &committees, chain.epochs(), is_blank),
            succession,
            past,
            uses_followers: false,
            met: timelines::Met::new(load_met(&*disk)?),
            conflict: None,
            damage: None,
            syncer: Syncer::new(&chain, lost),
            health,
            verifier: Verifier {
                epochs,
                key: config.key.address(),
                segment_blocks: config.segment_blocks,
                pool: mempool.pool(),
                checked: batches.checked(),
                verified: crate::pool::Verified::default(),
                proven: crate::pool::Proven::default(),
                is_behind: Arc::default(),
            },
            mempool,
            archive: archive::open(&config, blocks, final_height)?,
            batches,
            chain,
            random: ChaCha8Rng::from_seed(config.entropy),
            config,
            timekeeper: Timekeeper::new(committees.latest(), me),
            port: Port::new(epoch, committees, me, clocks),
            disk,
            counters: Counters::default(),
            peers: Peers::default(),
            feed: Feed::default(),
            pulses: Pulses::default(),
            lag: Lag::default(),
            heartbeat: Heartbeat::default(),
            laggards: laggards::Laggards::default(),
        };
        replica.settle(None, Vec::new());
        Ok(replica)
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        if self.port.halted {
            return;
        }
        let (passed_ms, beat_ms) =
            (now.steady.ms_since(self.port.clocks.steady), heartbeat_ms(&self.port.epoch.params));
        self.port.uptime_ms += passed_ms.min(beat_ms);
        if passed_ms > 2 * beat_ms {
            // Its peers may have noticed the pause.
            self.peers
                .links
                .values_mut()
                .for_each(|link| link.flushes.note_gap(self.port.uptime_ms));
        }
        self.port.clocks = now;
        self.read_time();
        self.port.pass_due = true;
        match event {
            Event::Tick => {}
            Event::Connected { peer, version, dialled } => self.connected(peer, version, dialled),
            Event::DialFailed { endpoint } => self.dial_ended(&endpoint, None),
            Event::Addresses(endpoints) => self.remember(endpoints),
            Event::OtherTimeline(tag) => self.meet_timeline(tag),
            Event::Disconnected { peer } => {
                self.peers.close(peer);
                self.forget_closed();
            }
            Event::Received { from, message } => self.receive(from, message),
            Event::Unchecked { from, batches } => {
                if let Some(link) = self.peers.links.get_mut(&from) {
                    link.hear(&self.port.epoch.params, self.port.uptime_ms);
                    self.with_mempool(|mempool, around| {
                        batches.iter().for_each(|batch| mempool.receive_unchecked(around, batch))
                    });
                }
            }
            Event::Submit { ticket, transactions } => self.with_mempool(|mempool, around| {
                mempool.submit(around, Source::Client(ticket), transactions);
            }),
            Event::HandOver { ticket } => {
                self.with_mempool(|mempool, around| mempool.hand_over(around, ticket))
            }
            Event::Recall(needs) => self.archive.recall(needs, self.port.uptime_ms),
            Event::Measured(vitals) => self.health.measured = vitals,
            Event::Timed(lap) => self
                .role
                .producer_mut()
                .into_iter()
                .for_each(|it| it.stages.lap(lap, self.port.uptime_ms)),
            Event::Done(done) => {
                let result = self.route_result(done);
                self.check(result);
            }
        }
        let result = self.follow_changes();
        self.check(result);
    }

    /// The next thing to do. Call it after handling events, until it gives `None`.
    pub fn poll(&mut self) -> Option<Action> {
        if self.port.actions.is_empty()
            && !self.port.halted
            && std::mem::take(&mut self.port.pass_due)
        {
            let result = self.pass();
            self.check(result);
        }
        self.port.actions.pop_front()
    }

    /// When to send [`Event::Tick`] at the latest, once [`Self::poll`] has given `None`.
    pub fn deadline(&self) -> Moment {
        let wait_ms = if self.port.halted {
            u64::MAX
        } else {
            self.port.wake_ms.saturating_sub(self.port.uptime_ms)
        };
        self.port.clocks.steady.after_ms(wait_ms)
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

    /// What a client's request must pass before any work is spent on it.
    pub fn door(&self) -> crate::Door {
        self.mempool.door()
    }

    /// The chain's epochs, for other threads to ask.
    pub fn epochs(&self) -> SharedEpochs {
        self.verifier.epochs.clone()
    }

    /// The committees that this node knows to have been decided.
    pub fn committees(&self) -> &Committees {
        &self.port.committees
    }

    /// The checks that a message or a transaction must pass before it is handed in.
    pub fn verifier(&self) -> Verifier {
        self.verifier.clone()
    }

    fn pass(&mut self) -> Result<(), Halt> {
        self.port.wake_ms = self.port.uptime_ms + heartbeat_ms(&self.port.epoch.params);
        if self.is_lingering() {
            return Ok(());
        }
        self.check_state()?;
        self.with_mempool(Mempool::pass);
        self.with_mempool(Mempool::use_visit);
        self.tend_stall();
        loop {
            if std::mem::take(&mut self.chain.tree.changed) {
                self.work_on_tree()?;
            }
            self.produce()?;
            if !self.chain.tree.changed {
                break;
            }
        }
        self.follow_changes()?;
        self.run_ahead();
        self.feed_downstream();
        self.judge_readiness();
        self.judge_lag();
        self.tend_checks();
        self.pulse();
        self.checkpoint();
        self.follow();
        self.sync_state();
        self.with_syncer(Syncer::fetch);
        self.with_syncer(Syncer::serve_followers);
        self.tend_archive();
        self.tend_changes()?;
        self.with_mempool(Mempool::ask_for_flushes);
        self.beat();
        self.pace_links();
        Ok(())
    }

    fn receive(&mut self, from: Peer, message: Message) {
        let Some(link) = self.peers.links.get_mut(&from) else { return };
        link.hear(&self.port.epoch.params, self.port.uptime_ms);
        let from_upstream = link.gets == crate::Place::Fed || self.role.awaits_feed_from(from);
        match message {
            Message::Consensus(message) => self.hear_producer(from, message),
            Message::Abridged(abridged) => {
                self.with_producer(|it, around| it.hear_abridged(around, from, abridged));
            }
            Message::Foreword(foreword) => {
                self.with_producer(|it, _| it.abridger.hear_foreword(from, foreword));
            }
            Message::Remainder(remainder) => {
                self.with_producer(|it, around| {
                    it.abridger.hear_remainder(&mut around.io, from, &remainder)
                });
            }
            Message::Unabridge(round) => {
                self.with_producer(|it, around| it.send_whole(around, from, round));
            }
            Message::Status(status) => {
                let met = status.endpoint.clone().filter(|_| from.producer().is_some());
                self.succession.met.extend(met.map(|endpoint| (from, endpoint)));
                let before = link.status.confirmed;
                let has_risen = before > Height::ZERO && before < status.confirmed;
                (link.status, link.wants_handovers) = (status, true);
                if let Some(id) = from.producer().filter(|_| has_risen) {
                    self.note_headway(id);
                }
                self.note_holdings(from);
                self.help_producer(from);
            }
            Message::Room(extensions) => link.room = Some(extensions),
            Message::Full(is_full) => link.is_full = is_full,
            Message::Part(part) => self.hear_part(from, from_upstream, part),
            Message::Pulse(pulse) => self.hear_pulse(from, pulse),
            Message::UpToDate => {
                if let Role::Follower(follower) = &mut self.role {
                    follower.up_to_date |= from_upstream;
                }
            }
            Message::Batches(batches) if from_upstream || self.role.is_producer() => {
                for batch in batches {
                    self.with_mempool(|mempool, around| mempool.receive_batch(around, from, batch));
                }
            }
            // A former upstream's last batches are still on their way.
            Message::Batches(_) => {}
            Message::Transactions(_) if link.gives == crate::Place::None => {}
            Message::Transactions(transactions) => {
                self.with_mempool(|mempool, around| {
                    mempool.take_forwarded(around, from, transactions)
                });
            }
            Message::Certified { certificate, block: None }
                if self.role.is_producer()
                    || from.producer().is_none()
                        && link.gets == crate::Place::None
                        && !self.role.is_asking(from) =>
            {
                self.hear_of_block(from, &certificate);
            }
            Message::Certified { certificate, block } => {
                link.fed_round = link.fed_round.max(certificate.block.round);
                block.into_iter().for_each(|block| self.chain.tree.add_certified(block));
                self.certify(&certificate);
            }
            Message::Mempool(message) => {
                self.with_mempool(|mempool, around| mempool.receive(around, from, message))
            }
            Message::Flush { asked_ms, unheard } => {
                self.with_mempool(|mempool, around| mempool.flush(around, from, asked_ms, &unheard))
            }
            Message::Handovers { handovers, settled } => {
                let result = self.take_handovers(from, handovers, settled);
                self.check(result);
            }
            Message::Flushed(asked_ms) => link.flushes.answered(asked_ms),
            Message::Archive(talk) => self.hear_of_archive(from, talk),
            Message::Join(place) => self.join(from, place, false),
            Message::Tending(Tending::Move) => self.join(from, crate::Place::Fed, true),
            Message::Tending(Tending::Holds(names)) => link.holds = Some(names),
            Message::Tending(Tending::Proposed(block)) if from_upstream => self.foresee(block),
            Message::Tending(Tending::Leads(leads)) if from_upstream => self.take_leads(&leads),
            Message::Tending(Tending::Beat | Tending::Proposed(_) | Tending::Leads(_)) => {}
            Message::Placed { place, referrals } => self.placed(from, place, referrals),
            Message::Ask { id, request } => {
                self.with_syncer(|syncer, around| syncer.serve(around, from, id, request))
            }
            Message::Reply { .. }
                if self.role.is_producer()
                    && from.producer().is_none()
                    && link.gets == crate::Place::None => {}
            Message::Reply { id, response } => {
                self.with_syncer(|syncer, around| syncer.reply(around, from, id, response))
            }
        }
    }

    /// Hands the result of a job to the part that started it.
    fn route_result(&mut self, done: Done) -> Result<(), Halt> {
        let starved_ms = done.starved_ms;
        let unrouted = (done.of().map(|then| self.end_chain_job(then, starved_ms)))
            .or_else(|done| done.of::<crate::pool::Sequel>().map(|then| self.with_mempool(then)))
            .or_else(|done| done.of::<crate::sync::Sequel>().map(|then| self.with_syncer(then)))
            .or_else(|done| done.of::<archive::Sequel>().map(|then| then(&mut self.archive)))
            .or_else(|done| done.of::<VotesSaved>().map(|_| self.votes_saved()));
        unrouted.or_else(Done::outcome)
    }

    fn publish(&mut self, update: Update) {
        match (&update, self.role.producer_mut()) {
            (Update::Confirmed(logged), _) => self.health.confirmed(
                self.chain.epochs().voters(&logged.reference),
                logged,
                self.port.uptime_ms,
            ),
            (Update::Final(block), Some(producer)) => {
                producer.stages.committed(block, self.port.uptime_ms)
            }
            _ => {}
        }
        self.port.io().act(Action::Publish(update));
    }
}
