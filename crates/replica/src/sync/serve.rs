//! Answering the requests of peers that lack something.
//!
//! A reply is one message, so a request costs a bounded read. Blocks and chunks that cannot be read are
//! left out, and the peer asks another.
//!
//! Blocks and state are read on threads of their own, so no one's blocks wait for anyone's state.
//! Followers take turns at each, one read at a time and within a rate that they share. So however many
//! ask for however much, a producer's request waits for one read, and a follower's for one of each other.

use std::iter::successors;

use marrowgate_state::Store;
use marrowgate_store::segments::Location;
use marrowgate_types::{BlockHash, Hash, Height};

use super::{Around, Syncer};
use crate::limits::{FULL_MESSAGE_BYTES, WIDE_LAG_BLOCKS, fill_message};
use crate::sync::{Lease, Leases};
use crate::{
    Action, Allowance, BlockLog, BlockStore, Halt, Header, HeldBatch, JobKind, Lane, Message, Peer,
    Place, Request, Response,
};
use marrowgate_wire::chain_bytes_per_s;

/// A reply aims at this many blocks.
pub(super) const BLOCKS_PER_REPLY: usize = 32;
/// The most reads that one peer may have queued.
const MAX_READS: usize = 20;
/// Replies to followers may take as much as feeding them full blocks would, and at least this.
const LEAST_BYTES_PER_S: u64 = 32 << 20;

/// The service of peers' requests. The turns are the followers'.
#[derive(Default)]
pub(super) struct Service {
    /// By [`Matter`].
    turns: [Turns; 2],
    replies: Allowance,
    pub(super) leases: Leases,
}

#[derive(Default, Clone, Copy)]
struct Turns {
    reading: bool,
    /// Who had the last turn.
    last: Option<Peer>,
}

/// What a request is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Matter {
    Blocks,
    State,
}

impl Matter {
    fn of(request: &Request) -> Self {
        let is_state = matches!(request, Request::Checkpoint { .. } | Request::Chunks { .. });
        if is_state { Self::State } else { Self::Blocks }
    }
}

fn size_bytes(header: &Header) -> usize {
    borsh::object_length(header).unwrap_or(FULL_MESSAGE_BYTES)
}

/// Confirmed blocks from `from` up to one that has a certificate, which proves them all.
fn confirmed(log: &BlockLog, from: Height) -> Vec<Header> {
    let (mut count, mut enough) = (0, false);
    let headers = (from.0..u64::MAX).map_while(|height| {
        let header = log.header(Height(height)).ok().flatten().filter(|_| !enough)?;
        count += 1;
        enough = count >= BLOCKS_PER_REPLY && header.certificate.is_some();
        Some(header)
    });
    let mut headers = fill_message(headers, size_bytes);
    while headers.pop_if(|last| last.certificate.is_none()).is_some() {}
    headers.reverse();
    headers
}

/// `known`, followed by the logged ancestors from the block `next` at `height` down.
fn ancestors(
    log: &BlockLog,
    known: Vec<Header>,
    (mut next, height): (BlockHash, Height),
    above: Height,
) -> Vec<Header> {
    let logged = (above.0.saturating_add(1)..=height.0).rev().map_while(|height| {
        let header =
            log.header(Height(height)).ok().flatten().filter(|it| it.block.hash() == next)?;
        next = header.block.parent;
        Some(header)
    });
    fill_message(known.into_iter().chain(logged).take(BLOCKS_PER_REPLY), size_bytes)
}

/// The hash of the confirmed block at `height`, if this node holds it or its child. Others cannot
/// read a segment that has no seal yet, so this node's word may be all that they can get.
fn held_hash(blocks: &BlockStore, height: Height) -> Option<BlockHash> {
    let child = Height(height.0.checked_add(1)?);
    (blocks.log().hash(height))
        .or_else(|| Some(blocks.archived(height).ok()?.reference.hash))
        .or_else(|| Some(blocks.archived(child).ok()?.block.parent))
}

fn logged_batches(
    log: &BlockLog,
    body: Option<Location>,
    (hash, height): (BlockHash, Height),
    positions: Vec<u16>,
) -> Option<Vec<HeldBatch>> {
    let confirmed = || Some(log.entry(height).ok()?.filter(|it| it.block.hash == hash)?.body);
    let batches = log.batches(body.or_else(confirmed)?, positions).ok()?;
    Some(fill_message(batches, HeldBatch::size_bytes))
}

fn chunks(store: &Store, hashes: &[Hash], bytes: u64, below: bool) -> Result<Response, Halt> {
    let read = if below { Store::chunks_and_below } else { Store::chunks };
    let chunks = read(store, hashes, bytes.min(FULL_MESSAGE_BYTES as u64) as usize)?;
    Ok(Response::Chunks(fill_message(chunks, |(_, bytes)| bytes.len())))
}

impl Syncer {
    pub(crate) fn serve(&mut self, around: &mut Around<'_>, peer: Peer, id: u64, request: Request) {
        let Some(link) = around.peers.links.get_mut(&peer) else { return };
        let stranger = link.gives == Place::None && peer.producer().is_none();
        if stranger || link.reads + link.requests.len() >= MAX_READS {
            around.io.send(vec![peer], &Message::Reply { id, response: Response::Nothing });
        } else if peer.producer().is_some() {
            self.answer(around, peer, id, request);
        } else {
            link.requests.push_back((id, request));
        }
    }

    pub(crate) fn serve_followers(&mut self, around: &mut Around<'_>) {
        self.service.leases.expire(around.io.uptime_ms);
        [Matter::Blocks, Matter::State]
            .into_iter()
            .for_each(|matter| self.give_turn(around, matter));
    }

    fn give_turn(&mut self, around: &mut Around<'_>, matter: Matter) {
        let is_it = |(_, request): &(u64, Request)| Matter::of(request) == matter;
        let Turns { reading, last } = self.service.turns[matter as usize];
        let waiting = around.peers.matching(|_, link| link.requests.iter().any(is_it));
        let next = waiting.iter().find(|&&peer| Some(peer) > last);
        let Some(&peer) = next.or(waiting.first()) else { return };
        if !reading
            && around.io.reached(self.service.replies.due_ms())
            && let Some(link) = around.peers.links.get_mut(&peer)
            && let Some(at) = link.requests.iter().position(is_it)
            && let Some((id, request)) = link.requests.remove(at)
        {
            self.service.turns[matter as usize] = Turns { reading: true, last: Some(peer) };
            self.answer(around, peer, id, request);
        }
    }

    fn served_follower(&mut self, around: &mut Around<'_>, matter: Matter, bytes: usize) {
        let feeds = chain_bytes_per_s(around.io.params).saturating_mul(around.fan_out as u64);
        self.service.replies.spend(around.io.uptime_ms, bytes as u64, feeds.max(LEAST_BYTES_PER_S));
        self.service.turns[matter as usize].reading = false;
    }

    fn answer(&mut self, around: &mut Around<'_>, peer: Peer, id: u64, request: Request) {
        let log = around.chain.log.clone();
        match request {
            Request::Confirmed { from } => {
                self.read_for(around, peer, id, move || Response::Blocks(confirmed(&log, from)));
            }
            Request::Ancestors { hash, height, above } => {
                let known = successors(around.chain.tree.header(hash), |it| {
                    around.chain.tree.header(it.block.parent)
                });
                let known: Vec<_> = known.take(BLOCKS_PER_REPLY).collect();
                let parent = |it: &Header| (it.block.parent, Height(it.block.height.0.max(1) - 1));
                let next = known.last().map_or((hash, height), parent);
                self.read_for(around, peer, id, move || {
                    Response::Blocks(ancestors(&log, known, next, above))
                });
            }
            Request::Batches { hash, height, positions, certified } => {
                let candidate = around.chain.tree.get(hash);
                let held = positions.iter().filter_map(|&position| {
                    let named = || candidate?.block.batches.get(usize::from(position)).copied();
                    candidate?.batch(position).cloned().or_else(|| around.batches.get(named()?))
                });
                let batches = fill_message(held, HeldBatch::size_bytes);
                // A vote may be waiting for these, so a producer's request skips the queue.
                if !batches.is_empty() && peer.producer().is_some() {
                    let response = Response::Batches { batches, certified };
                    return around.io.send(vec![peer], &Message::Reply { id, response });
                }
                let body = candidate.and_then(|candidate| candidate.stored.location());
                self.read_for(around, peer, id, move || {
                    let batches = Some(batches).filter(|held| !held.is_empty());
                    let batches =
                        batches.or_else(|| logged_batches(&log, body, (hash, height), positions));
                    Response::Batches { batches: batches.unwrap_or_default(), certified }
                });
            }
            Request::Checkpoint { base } => self.offer_state(around, peer, id, base),
            Request::Chunks { root, hashes, bytes, below } => {
                let store = around.chain.ledger.store().clone();
                let held = self.lease(around, peer, root).is_some()
                    || self.is_mending()
                    || store.open(root).is_some()
                    || self.lease_stand_in(around, peer, root);
                self.reply_with(around, Matter::State, peer, id, move || match held {
                    true => chunks(&store, &hashes, bytes, below),
                    false => Ok(Response::Nothing),
                });
            }
        }
    }

    fn lease(&mut self, around: &mut Around<'_>, peer: Peer, root: Hash) -> Option<&Lease> {
        let on_disk = (around.chain.ledger.store(), &around.chain.manifest().finals[..]);
        self.service.leases.keep(peer, root, on_disk, around.io.uptime_ms)
    }

    fn lease_stand_in(&mut self, around: &mut Around<'_>, peer: Peer, root: Hash) -> bool {
        let on_disk = (around.chain.ledger.store(), &around.chain.manifest().finals[..]);
        self.service.leases.keep_stand_in(peer, root, on_disk, around.io.uptime_ms).is_some()
    }

    /// Names the last final checkpoint, or the last state that is leased if no more can be.
    fn offer_state(&mut self, around: &mut Around<'_>, peer: Peer, id: u64, base: Height) {
        let last = around.chain.manifest().finals.last().and_then(|it| it.certificate.clone());
        // A peer that has restarted asks too, and then goes on with the state that it was fetching.
        let its_own = self.service.leases.held_by(peer).map(|lease| lease.bytes.clone());
        let offer = last.clone().zip(its_own).or_else(|| {
            let roots = [last.map(|it| it.block.state_root), self.service.leases.newest()];
            roots.into_iter().flatten().find_map(|root| {
                self.lease(around, peer, root)
                    .map(|lease| (lease.certificate.clone(), lease.bytes.clone()))
            })
        });
        let (store, blocks) = (around.chain.ledger.store().clone(), around.archive.store().clone());
        self.reply_with(around, Matter::State, peer, id, move || {
            let Some((certificate, estimate)) = offer else { return Ok(Response::Nothing) };
            let bytes = match estimate.get() {
                Some(&bytes) => bytes,
                None => store.estimate_bytes(certificate.block.state_root)?,
            };
            _ = estimate.set(bytes);
            let (table, base) = (blocks.last_table(base), held_hash(&blocks, base));
            Ok(Response::Checkpoint { certificate, bytes, base, table })
        });
    }

    fn read_for(
        &mut self,
        around: &mut Around<'_>,
        peer: Peer,
        id: u64,
        read: impl FnOnce() -> Response + Send + 'static,
    ) {
        self.reply_with(around, Matter::Blocks, peer, id, || Ok(read()));
    }

    fn reply_with(
        &mut self,
        around: &mut Around<'_>,
        matter: Matter,
        peer: Peer,
        id: u64,
        read: impl FnOnce() -> Result<Response, Halt> + Send + 'static,
    ) {
        around.peers.links.entry(peer).and_modify(|link| link.reads += 1);
        let work = move || Ok(Message::Reply { id, response: read()? }.packet());
        let kind = if matter == Matter::State { JobKind::ServeState } else { JobKind::Serve };
        around.run(kind, work, move |syncer, around, mut packet| {
            if peer.producer().is_none() {
                syncer.served_follower(around, matter, packet.bytes.len());
            }
            if let Some(link) = around.peers.links.get_mut(&peer) {
                link.reads = link.reads.saturating_sub(1);
                let confirmed = around.chain.confirmed().block.height;
                let lag_blocks = confirmed.0.saturating_sub(link.status.confirmed.0);
                if peer.producer().is_none() && lag_blocks >= WIDE_LAG_BLOCKS {
                    packet.lane = Lane::Batches;
                }
                around.io.act(Action::Send { to: vec![peer], packet });
            }
        });
    }
}
