//! One simulated machine, and what can happen to its process and its disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::trust::MarkPlace;
use marrowgate_replica::{Config, Halt, Peer, Queue, Replica, Update, create_producer};
use marrowgate_types::{BatchHash, BlockRef, Committee, Committees, Genesis, SecretKey, Timeline};
use rand::RngExt;

use super::line::Queues;
use super::processor::Checks;
use super::wire::Link;
use super::{Cluster, Delivery, Line, Processor, Step};
use crate::{Checked, Lie, Seen, Setup};

/// The name of the one file on a volume of marks.
const MARK: &str = "mark";

/// A node's continuous backup, and the truth about it.
#[derive(Clone, Default)]
pub(crate) struct Bucket {
    pub(crate) disk: MemDisk,
    pub(crate) timeline: usize,
    /// Its last final block.
    pub(crate) block: Option<BlockRef>,
}

/// A machine.
pub struct Node {
    /// Its disk. Replace it only while the node is down.
    pub disk: MemDisk,
    /// Its second volume, if its votes are marked there.
    pub(crate) marks: Option<MemDisk>,
    pub(crate) bucket: Option<Bucket>,
    /// Whether its operator keeps it stopped.
    pub(crate) is_off: bool,
    /// What it is next started with.
    pub config: Config,
    /// Its process, if that is running.
    pub replica: Option<Replica>,
    /// Why its process stopped by itself, if it did.
    pub halt: Option<Halt>,
    /// What it has published since its start, if a test has asked for that to be kept.
    pub updates: Option<Vec<Update>>,
    /// Who the others take it for, until seats change.
    pub peer: Peer,
    /// How far its clock is ahead.
    pub skew_ms: i64,
    /// The longest that a job takes.
    pub job_ms: u64,
    /// What the running of each block takes on top of that.
    pub lag_ms: u64,
    /// What each sync of a file adds to its job.
    pub sync_ms: u64,
    /// Its connection to the network.
    pub line: Line,
    /// Its cores.
    pub processor: Processor,
    /// How it lies, if it does.
    pub lie: Option<Lie>,
    /// Whether any of its messages has been altered, which may still be on its way.
    pub(crate) has_lied: bool,
    /// The bytes that it has sent.
    pub sent_bytes: u64,
    /// The index of the first node with its key.
    pub(crate) identity: usize,
    /// The one that its process names in a handshake.
    pub(super) timeline: Timeline,
    /// Its side of the partition.
    pub(crate) side: bool,
    /// Whether nothing that it sends reaches the other side.
    pub cut_off: bool,
    /// Its side of the last split among twins, and whether it is one of those, who talk to no other.
    pub(crate) camp: bool,
    pub(crate) has_twin: bool,
    /// By the other end's identity.
    pub(super) links: BTreeMap<usize, Link>,
    /// What waits for its line, going out and coming in.
    pub(super) outward: Queues,
    pub(super) inward: Queues,
    pub(super) checks: Checks,
    /// When the batches in that queue will have been checked.
    pub(super) checking: BTreeMap<BatchHash, u64>,
    /// The thread for votes, and the messages that await it. It is at work on the first.
    pub(super) vote_checks: Checks,
    pub(super) votes: VecDeque<Delivery>,
    pub(super) starts: u64,
    /// The blocks that it has run far below the last final one, since its last commit.
    pub(super) uncommitted: u64,
    /// What has come due while it is paused.
    pub(super) backlog: Option<Vec<Step>>,
    pub(super) deadline_ms: u64,
    /// Whether it has been handed an event since it was last polled.
    pub(super) stirred: bool,
    pub(super) queues_free_ms: [u64; Queue::ALL.len()],
    /// When each queue's last sync ends.
    pub(super) queues_synced_ms: [u64; Queue::ALL.len()],
}

impl Node {
    pub(super) fn new(
        identity: usize,
        key: SecretKey,
        setup: &Setup,
        genesis: &Arc<Genesis>,
        committee: &Committee,
    ) -> Self {
        let (disk, address) = (MemDisk::new(), key.address());
        let peer = committee.id_of(address).map_or(Peer::Follower(address), Peer::Producer);
        if peer.producer().is_some() {
            let disk: Arc<dyn Disk> = Arc::new(disk.clone());
            create_producer(&disk, genesis).expect("the disk is new");
        }
        let mut config = Config {
            seeds: (0..setup.seeds).map(|at| at.to_string()).collect(),
            advertise: Some(identity.to_string()),
            settings: setup.settings.clone(),
            pack_bytes: setup.pack_bytes,
            segment_blocks: setup.segment_blocks,
            bundle_files: setup.bundle_files,
            rules: setup.rules,
            sign_votes: setup.signer.is_some(),
            ..Config::new(genesis.clone(), key, [0; 32])
        };
        // No retired key forges a chain here, so the founders' hash is as good as a later one.
        config.settings.committee = Some(Committees::new(genesis).latest().hash());
        Self {
            disk,
            marks: setup.has_marks.then(MemDisk::new),
            bucket: None,
            is_off: false,
            config,
            replica: None,
            halt: None,
            updates: None,
            peer,
            skew_ms: 0,
            job_ms: 1,
            sync_ms: 0,
            line: Line::default(),
            processor: Processor::default(),
            lag_ms: 0,
            uncommitted: 0,
            lie: None,
            has_lied: false,
            sent_bytes: 0,
            identity,
            timeline: Timeline::FIRST,
            side: false,
            cut_off: false,
            camp: false,
            has_twin: false,
            links: BTreeMap::new(),
            outward: Queues::default(),
            inward: Queues::default(),
            checks: Checks::default(),
            checking: BTreeMap::new(),
            vote_checks: Checks::default(),
            votes: VecDeque::new(),
            starts: 0,
            backlog: None,
            deadline_ms: 0,
            stirred: false,
            queues_free_ms: Default::default(),
            queues_synced_ms: Default::default(),
        }
    }

    fn mark_place(&self) -> Option<MarkPlace> {
        let (disk, name) = (Arc::new(self.marks.clone()?), MARK.into());
        Some(MarkPlace {
            disk,
            name,
            earlier_names: Vec::new(),
            is_outside_home: true,
            is_expected: false,
        })
    }

    pub(crate) fn sync_marks(&self) {
        self.mark_place().iter().for_each(|it| it.sync().expect("memory does not fail"));
    }

    /// What its process or a command is given, with this `entropy`.
    pub(crate) fn configured(&self, entropy: [u8; 32]) -> Config {
        let mut config = Config { entropy, ..self.config.clone() };
        config.marks.extend(self.mark_place());
        config.backed_up = self.bucket.as_ref().and_then(|it| it.block).or(config.backed_up);
        config
    }

    /// Whether it is running and not paused.
    pub(crate) fn is_awake(&self) -> bool {
        self.replica.is_some() && self.backlog.is_none()
    }
}

impl Cluster {
    /// Starts a node that is down.
    pub fn start(&mut self, at: usize) -> Checked {
        let _span = self.span(at);
        let (clock, node) = (self.clock(at), &mut self.nodes[at]);
        assert!(node.replica.is_none(), "node {at} is already running");
        tracing::info!("starting");
        node.starts += 1;
        node.uncommitted = 0;
        (node.halt, node.deadline_ms, node.stirred) = (None, self.now_ms, false);
        (node.queues_free_ms, node.queues_synced_ms) = Default::default();
        node.updates.iter_mut().for_each(Vec::clear);
        let config = node.configured(self.random.random());
        node.timeline = config.lineage.timeline();
        match Replica::open(config, Arc::new(node.disk.clone()), clock) {
            Ok(replica) => self.audit.started(at, node.replica.insert(replica)),
            Err(halt) => self.halted(at, halt),
        }
    }

    /// Kills a node's process, which closes its links and loses nothing that it has written.
    pub fn kill(&mut self, at: usize) {
        for other in self.nodes[at].links.keys().copied().collect::<Vec<_>>() {
            self.unlink(at, other);
        }
        self.end_process(at);
    }

    /// Cuts a node's power. What it had not synced is lost or torn, and its peers are not told.
    pub fn cut_power(&mut self, at: usize) {
        self.end_process(at);
        let node = &mut self.nodes[at];
        let left = node.disk.crash(self.random.random());
        let lost = left.used_bytes() < node.disk.used_bytes();
        self.audit.counts[Seen::UnsyncedLost] += u64::from(lost);
        node.disk = left;
        node.marks = node.marks.take().map(|it| it.crash(self.random.random()));
        self.audit.lost_power(at);
    }

    fn end_process(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        node.links.clear();
        (node.votes, node.checking) = Default::default();
        (node.outward, node.inward, node.checks, node.vote_checks) = Default::default();
        (node.replica, node.backlog) = (None, None);
    }

    pub(super) fn halted(&mut self, at: usize, halt: Halt) -> Checked {
        tracing::info!(%halt, "halted");
        self.kill(at);
        self.audit.halted(at, self.nodes[at].halt.insert(halt))
    }

    /// Kills a node and gives it another disk, which lacks what the node has promised so far.
    pub fn replace_disk(&mut self, at: usize, disk: MemDisk) {
        self.kill(at);
        self.nodes[at].disk = disk;
        self.audit.lost_disk(at);
        self.count_forfeits();
    }

    /// Kills a node and empties its volume of marks.
    pub fn lose_marks(&mut self, at: usize) {
        self.kill(at);
        self.nodes[at].marks = Some(MemDisk::new());
        self.audit.lost_marks(at, self.clock(at).wall);
    }

    /// Freezes a running node. Its links stay up.
    pub fn pause(&mut self, at: usize) {
        if self.nodes[at].is_awake() {
            self.nodes[at].backlog = Some(Vec::new());
        }
    }

    /// Wakes a node if it is paused.
    pub fn resume(&mut self, at: usize) {
        let starts = self.nodes[at].starts;
        let backlog = self.nodes[at].backlog.take().into_iter().flatten();
        let due = self.agenda.entry(self.now_ms).or_default();
        due.splice(..0, backlog.map(|step| (at, starts, step)));
    }

    /// Starts a second process with a producer's key and a copy of its disk, in place of any
    /// earlier twin of it, and returns its index.
    pub(crate) fn start_twin(&mut self, of: usize) -> Checked<usize> {
        let known = (of + 1..self.nodes.len()).find(|&at| self.nodes[at].identity == of);
        let at = known.unwrap_or_else(|| {
            let key = self.nodes[of].config.key.clone();
            self.nodes.push(Node::new(of, key, &self.setup, &self.genesis, &self.committee));
            self.audit.add_node();
            self.nodes.len() - 1
        });
        self.audit.may_vote_twice(of);
        self.audit.may_vote_twice(at);
        if self.audit.is_damaged(of) {
            self.audit.damaged(at);
        }
        self.replace_disk(at, self.nodes[of].disk.snapshot());
        self.audit.counts[Seen::Twin] += 1;
        self.start(at).map(|()| at)
    }
}
