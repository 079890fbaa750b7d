//! One state sync under way: which chunks are wanted, which are on the way, and when to give up.
//!
//! Every chunk is checked against a hash that leads back to the root in a final certificate, so
//! chunks may come from anyone, and a late one is as good as any. The target changes only when the
//! peers say that they no longer have it, and all that has been fetched is kept.

use std::collections::BTreeSet;

use marrowgate_disk::Disk;
use marrowgate_state::{MAX_IN_FLIGHT, StateSync};
use marrowgate_types::{BlockRef, Hash};

use super::{Pipes, Target};
use crate::limits::MAX_CHUNKS_ASKED;
use crate::{Activity, Halt, Peer, Request};

/// With no chunk for this long, the target is given up if every peer has refused it.
const STALLED_MS: u64 = 2_000;
/// After this long, one refusal is enough.
const LONG_STALLED_MS: u64 = 10_000;

type Chunks = Vec<(Hash, Vec<u8>)>;

pub(crate) struct Download {
    pub(crate) target: Target,
    /// Absent while a job has it.
    state: Option<Box<StateSync>>,
    /// Hashes that have been handed out and not yet asked for.
    wanted: Vec<Hash>,
    /// Whether the last job found nothing more to hand out until chunks arrive.
    exhausted: bool,
    pipes: Pipes<Hash>,
    /// Whether the sync has come so far down that it asks for what lies below the wanted chunks.
    is_deep: bool,
    /// The request that does so. There is one at a time, since two might bring the same chunks.
    descent: Option<u64>,
    /// For the next job: each peer's chunks, and hashes to hand out again unless they have come.
    arrived: Vec<(Peer, Chunks)>,
    unanswered: Vec<Hash>,
    /// Who has said, since the last progress, that it does not have the target.
    refusers: BTreeSet<Peer>,
    progress_ms: u64,
    since_ms: u64,
    /// What has come from peers, and how much of the target is known to be here.
    pub(crate) fetched_bytes: u64,
    held_bytes: u64,
}

/// The work on the disk that a download needs next.
pub(crate) struct Import {
    state: Box<StateSync>,
    target: Target,
    arrived: Vec<(Peer, Chunks)>,
    unanswered: Vec<Hash>,
}

/// What an [`Import`] found.
pub(crate) struct Imported {
    state: Box<StateSync>,
    wanted: Vec<Hash>,
    pub(crate) liars: Vec<Peer>,
}

impl Import {
    pub(crate) fn run(self, disk: &dyn Disk) -> Result<Imported, Halt> {
        let Self { mut state, target, arrived, unanswered } = self;
        let mut liars = Vec::new();
        for (peer, chunks) in arrived {
            liars.extend((state.accept(&chunks)?.wrong > 0).then_some(peer));
        }
        state.retry(&unanswered);
        if state.root() != target.certificate.block.state_root {
            target.save(disk)?;
            state.retarget(target.certificate.block.state_root);
        }
        Ok(Imported { wanted: state.wanted(MAX_IN_FLIGHT)?, state, liars })
    }
}

impl Download {
    /// A download that waits for [`Self::start`].
    pub(crate) fn new(target: Target, now_ms: u64) -> Self {
        Self {
            target,
            state: None,
            wanted: Vec::new(),
            exhausted: false,
            pipes: Pipes::default(),
            is_deep: false,
            descent: None,
            arrived: Vec::new(),
            unanswered: Vec::new(),
            refusers: BTreeSet::new(),
            progress_ms: now_ms,
            since_ms: now_ms,
            fetched_bytes: 0,
            held_bytes: 0,
        }
    }

    pub(crate) fn start(&mut self, target: Target, state: StateSync) {
        (self.target, self.state) = (target, Some(Box::new(state)));
    }

    pub(crate) fn block(&self) -> BlockRef {
        self.target.certificate.block
    }

    pub(crate) fn activity(&self, now_ms: u64) -> Activity {
        let (bytes, total_bytes) = (self.held_bytes, self.target.bytes.max(self.held_bytes));
        let left = u128::from(total_bytes - bytes) * u128::from(now_ms - self.since_ms);
        let left_ms = left.checked_div(self.fetched_bytes.into()).and_then(|it| it.try_into().ok());
        Activity::SyncingState { target: self.block().height, bytes, total_bytes, left_ms }
    }

    /// Whether the target is not to be had from `sources`.
    pub(crate) fn is_stalled(&self, sources: &[Peer], now_ms: u64) -> bool {
        let idle_ms = now_ms - self.progress_ms;
        idle_ms >= STALLED_MS && sources.iter().all(|peer| self.refusers.contains(peer))
            || idle_ms >= LONG_STALLED_MS && !self.refusers.is_empty()
    }

    pub(crate) fn turn_to(&mut self, target: Target, now_ms: u64) {
        self.wanted.clear();
        self.refusers.clear();
        (self.target, self.pipes) = (target, Pipes::default());
        (self.progress_ms, self.exhausted) = (now_ms, false);
    }

    /// Takes back what was asked of peers that are gone or silent.
    pub(crate) fn expire(&mut self, now_ms: u64, is_linked: impl Fn(Peer) -> bool) {
        self.unanswered.extend(self.pipes.overdue(now_ms, is_linked));
    }

    /// Asks `peer` for as much as its pipe has room for. `send` gives the request's id.
    pub(crate) fn ask(&mut self, peer: Peer, now_ms: u64, mut send: impl FnMut(Request) -> u64) {
        loop {
            let room = self.pipes.room(peer, now_ms);
            let count = room.min(self.wanted.len()).min(MAX_CHUNKS_ASKED);
            if count == 0 {
                return;
            }
            let hashes = self.wanted.split_off(self.wanted.len() - count);
            let below = self.is_deep && self.descent.is_none_or(|id| !self.pipes.awaits(id));
            let bytes = self.pipes.most_bytes(if below { room } else { count });
            let root = self.block().state_root;
            let id = send(Request::Chunks { root, hashes: hashes.clone(), bytes, below });
            self.descent = below.then_some(id).or(self.descent);
            self.pipes.asked(peer, id, hashes, now_ms);
        }
    }

    pub(crate) fn reply(&mut self, from: Peer, id: u64, chunks: Chunks, now_ms: u64) {
        let sizes = chunks.iter().map(|(_, bytes)| bytes.len());
        let asked = self.pipes.answered(from, id, sizes, now_ms);
        if chunks.is_empty() {
            self.refusers.extend(asked.is_some().then_some(from));
        } else if asked.is_some() || self.arrived.iter().all(|(peer, _)| *peer != from) {
            // Of the replies that nothing awaits, one for each peer bounds the memory.
            self.arrived.push((from, chunks));
        }
        self.unanswered.extend(asked.into_iter().flatten());
    }

    /// Whether no job is at work on it.
    pub(crate) fn is_idle(&self) -> bool {
        self.state.is_some()
    }

    /// The state, if all of it is here.
    pub(crate) fn take_whole(&mut self) -> Option<StateSync> {
        let root = self.block().state_root;
        self.state.take_if(|state| state.is_done() && state.root() == root).map(|state| *state)
    }

    /// The next job, if there is anything for one to do.
    pub(crate) fn import(&mut self) -> Option<Import> {
        let root = self.block().state_root;
        let news = !self.arrived.is_empty() || !self.unanswered.is_empty();
        let due = news || !self.exhausted && self.wanted.is_empty();
        Some(Import {
            state: self.state.take_if(|state| due && (!state.is_done() || state.root() != root))?,
            target: self.target.clone(),
            arrived: std::mem::take(&mut self.arrived),
            unanswered: std::mem::take(&mut self.unanswered),
        })
    }

    pub(crate) fn imported(&mut self, Imported { state, mut wanted, .. }: Imported, now_ms: u64) {
        if state.root() == self.block().state_root {
            self.exhausted = wanted.is_empty() && state.in_flight() > 0;
            self.wanted.append(&mut wanted);
            self.is_deep = state.is_deep();
            if state.held_bytes() != self.held_bytes {
                self.refusers.clear();
                self.progress_ms = now_ms;
            }
        }
        (self.fetched_bytes, self.held_bytes) = (state.fetched_bytes(), state.held_bytes());
        self.state = Some(state);
    }
}
