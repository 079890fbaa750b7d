//! The follower tree of 3,000 real replicas in virtual time: how soon it forms, what shape it takes,
//! and how soon it is whole again when a fifth of the followers vanish.
//!
//! `cargo run --release -p marrowgate-replica --example tree -- [FOLLOWERS] [SLOWEST_DIAL_MS] [SEED]`
//!
//! Blocks are empty and signatures go unchecked, so the times are those of the protocol alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::{
    Action, Config, Event, Job, Message, Peer, Relation, Replica, Update, create_producer,
};
use marrowgate_types::{Committee, Genesis, Hash, Params, Producer, SecretKey, Timestamp, encode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PRODUCERS: usize = 60;
const START: Timestamp = Timestamp(1_800_000_000_000);
const TRIP_MS: u64 = 5;
/// A handshake is four round trips, and a node gives it up at the limit.
const HANDSHAKE_MS: u64 = 8 * TRIP_MS;
const HANDSHAKE_LIMIT_MS: u64 = 10_000;
/// The tree settles for this long before the loss, which comes just before a slot.
const SETTLED_MS: u64 = 59_990;

enum Step {
    Wake,
    Event(Event),
    Run(Job),
    Link { to: usize, endpoint: String },
}

struct Net {
    nodes: Vec<Option<Replica>>,
    peers: Vec<Peer>,
    places: BTreeMap<Peer, usize>,
    links: BTreeSet<(usize, usize)>,
    steps: BTreeMap<(Timestamp, u64), (usize, Step)>,
    wakes: Vec<Timestamp>,
    finals: Vec<u64>,
    now: Timestamp,
    count: u64,
    dials: u64,
    slowest_dial_ms: u64,
    random: ChaCha8Rng,
}

impl Net {
    fn new(followers: usize, slowest_dial_ms: u64, seed: u64) -> Self {
        let key = |at: usize| SecretKey::from_seed(Hash::of(&encode(&(seed, at as u64))).0);
        let producer = |at| Producer { name: format!("p{at}"), key: key(at).address() };
        let genesis = Arc::new(Genesis {
            name: "tree".into(),
            time: START,
            params: Params::default(),
            fee_account: key(0).address(),
            producers: (0..PRODUCERS).map(producer).collect(),
            allocations: Vec::new(),
        });
        let (size, committee) = (PRODUCERS + followers, Committee::new(&genesis));
        let open = |at: usize| {
            let disk: Arc<dyn Disk> = Arc::new(MemDisk::new());
            if at < PRODUCERS {
                create_producer(&disk, &genesis).expect("the disk is empty");
            }
            let config = Config {
                // Everybody starts from the same four producers.
                seeds: (0..4).map(|seed| seed.to_string()).collect(),
                advertise: Some(at.to_string()),
                sign_votes: false,
                ..Config::new(genesis.clone(), key(at), key(at).address().0)
            };
            Some(Replica::open(config, disk, START).expect("the disk is sound"))
        };
        let peers: Vec<_> = (0..size).map(|at| Peer::of(&committee, key(at).address())).collect();
        let mut net = Self {
            nodes: (0..size).map(open).collect(),
            places: peers.iter().copied().zip(0..).collect(),
            peers,
            links: BTreeSet::new(),
            steps: BTreeMap::new(),
            wakes: vec![START; size],
            finals: vec![0; size],
            now: START,
            count: 0,
            dials: 0,
            slowest_dial_ms,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        (0..size).for_each(|at| net.schedule(at, 0, Step::Wake));
        (0..PRODUCERS).for_each(|at| (0..at).for_each(|to| net.link(at, to, None)));
        net
    }

    fn schedule(&mut self, at: usize, delay_ms: u64, step: Step) {
        self.count += 1;
        self.steps.insert((self.now.after_ms(delay_ms), self.count), (at, step));
    }

    fn tell(&mut self, at: usize, delay_ms: u64, event: Event) {
        self.schedule(at, delay_ms, Step::Event(event));
    }

    fn link(&mut self, from: usize, to: usize, dialled: Option<String>) {
        self.links.extend([(from, to), (to, from)]);
        self.tell(to, 0, Event::Connected { peer: self.peers[from], dialled: None });
        self.tell(from, 0, Event::Connected { peer: self.peers[to], dialled });
    }

    fn run_ms(&mut self, ms: u64) {
        let end = self.now.after_ms(ms);
        while let Some(first) = self.steps.first_entry().filter(|first| first.key().0 <= end) {
            let ((time, _), (at, step)) = first.remove_entry();
            self.now = time;
            match step {
                Step::Wake if self.wakes[at] != time => {}
                Step::Wake => self.handle(at, Event::Tick),
                Step::Event(event) => self.handle(at, event),
                Step::Run(job) => self.handle(at, Event::Done(job.run())),
                Step::Link { to, endpoint } => self.link(at, to, Some(endpoint)),
            }
        }
        self.now = end;
    }

    fn handle(&mut self, at: usize, event: Event) {
        let Some(replica) = &mut self.nodes[at] else { return };
        replica.handle(self.now, event);
        let actions: Vec<_> = std::iter::from_fn(|| replica.poll()).collect();
        let wake = replica.deadline();
        if wake < self.wakes[at] || self.wakes[at] <= self.now {
            self.wakes[at] = wake;
            self.schedule(at, wake.ms_since(self.now), Step::Wake);
        }
        actions.into_iter().for_each(|action| self.carry_out(at, action));
    }

    fn carry_out(&mut self, at: usize, action: Action) {
        let from = self.peers[at];
        match action {
            Action::Send { to, packet } => {
                let message = Message::decode(&packet.bytes).expect("a replica made it");
                for peer in to {
                    if self.links.contains(&(at, self.places[&peer])) {
                        let event = Event::Received { from, message: message.clone() };
                        self.tell(self.places[&peer], TRIP_MS, event);
                    }
                }
            }
            Action::Dial(endpoint) => {
                let to: usize = endpoint.parse().expect("an endpoint is a node's number");
                let delay_ms = HANDSHAKE_MS + self.random.random_range(0..=self.slowest_dial_ms);
                self.dials += 1;
                if self.nodes[to].is_some() && delay_ms < HANDSHAKE_LIMIT_MS {
                    self.schedule(at, delay_ms, Step::Link { to, endpoint });
                } else {
                    self.tell(at, HANDSHAKE_LIMIT_MS, Event::DialFailed { endpoint });
                }
            }
            Action::Disconnect { peer, .. } => {
                let to = self.places[&peer];
                if self.links.remove(&(at, to)) && self.links.remove(&(to, at)) {
                    self.tell(to, TRIP_MS, Event::Disconnected { peer: from });
                }
            }
            Action::Run(job) => self.schedule(at, 1, Step::Run(job)),
            Action::Publish(Update::Final(block)) => self.finals[at] = block.height.0,
            Action::Publish(_) | Action::Answer { .. } | Action::Pace { .. } => {}
            Action::Halt(halt) => panic!("node {at} halted: {halt}"),
        }
    }

    fn followers(&self) -> impl Iterator<Item = usize> + '_ {
        (PRODUCERS..self.nodes.len()).filter(|&at| self.nodes[at].is_some())
    }

    fn related(&self, at: usize, relation: Relation) -> Vec<usize> {
        let peers = self.nodes[at].iter().flat_map(|replica| replica.view().peers);
        peers.filter(|it| it.relation == relation).map(|it| self.places[&it.peer]).collect()
    }

    /// Runs until each follower has served a block after `height` while it was the latest.
    fn time_until_current(&mut self, what: &str, height: u64) {
        let (began, dials) = (self.now, self.dials);
        let (mut behind, mut times): (Vec<_>, _) = (self.followers().collect(), Vec::new());
        while !behind.is_empty() && self.now.ms_since(began) < 600_000 {
            self.run_ms(20);
            let latest = self.finals[0].max(height + 1);
            let current = behind.extract_if(.., |at| self.finals[*at] >= latest).count();
            times.resize(times.len() + current, self.now.ms_since(began));
        }
        let [p50, p99, all] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
        let (never, dials) = (behind.len(), self.dials - dials);
        println!("{what}: p50 {p50} ms, p99 {p99} ms, last {all} ms, {never} never; {dials} dials");
    }

    fn show_shape(&self) {
        let upstream = |&at: &usize| self.related(at, Relation::Upstream).pop();
        let mut depths = BTreeMap::<_, u32>::new();
        for at in self.followers() {
            let links = std::iter::successors(Some(at), upstream).take(20).count() - 1;
            *depths.entry(links).or_default() += 1;
        }
        let fed = (0..PRODUCERS).map(|at| self.related(at, Relation::Downstream).len()).max();
        let (fed, dials) = (fed.unwrap_or(0), self.dials);
        println!("  followers by depth {depths:?}; a producer feeds {fed} at most; {dials} dials");
    }
}

fn main() {
    let argument = |at, default: u64| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("give numbers"))
    };
    let mut net = Net::new(argument(1, 2_940) as usize, argument(2, 0), argument(3, 1));
    net.time_until_current("joining", 0);
    net.run_ms(SETTLED_MS - net.now.0 % 2_000);
    net.show_shape();
    net.nodes[PRODUCERS..].iter_mut().step_by(5).for_each(|node| *node = None);
    net.time_until_current("a fifth lost", net.finals[0]);
    net.run_ms(20_000);
    net.show_shape();
}
