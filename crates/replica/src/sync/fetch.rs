//! Asking peers for the blocks and batches that the tree lacks.
//!
//! What is wanted follows from the tree alone. Each want has at most one request in flight, and goes
//! from peer to peer until it is met. Nothing that arrives is trusted: a block counts only with a
//! certificate or as the parent of one that counts, and a batch only if a block names its hash.

mod stripes;

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_types::{BatchHash, Block, BlockHash, Height};
use rand::seq::{IndexedRandom, SliceRandom};

use self::stripes::{FEW_BYTES, Striping};
use super::serve::BLOCKS_PER_REPLY;
use super::{Around, Syncer};
use crate::chain::tree::{Candidate, Gathering, MAX_VOUCHED, Stage, Tree};
use crate::peers::Link;
use crate::sync::Pipes;
use crate::{Header, HeldBatch, Message, Peer, Place, Request, Response};

/// The most missing blocks that are asked for by hash at once.
const MAX_BY_HASH: usize = 4;
/// A request's first time-out. It doubles with each that passes, up to the longest.
const TIMEOUT_MS: u64 = 500;
const LONGEST_TIMEOUT_MS: u64 = 8_000;
/// About the most that one peer is asked for beside a block's stripes. A far and lossy connection
/// needs 10 s for a full reply, in which the same would be asked of four more peers.
const BYTES_BESIDE_STRIPES: u64 = 32 << 10;
/// A block that so many peers in a row have failed to supply may have lost to another, and then nobody
/// has it. It gets no stripes, whose empty replies would leave no peer to ask for the block that won.
const DOUBTFUL_FAILURES: u64 = 2;
/// The pause after each empty reply grows by this, up to the longest.
const PAUSE_MS: u64 = 10;
const LONGEST_PAUSE_MS: u64 = 500;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Want {
    /// The confirmed blocks from this height up.
    Confirmed(Height),
    Block(Height, BlockHash),
    Batches(BlockHash),
}

#[derive(Debug, Default)]
struct Attempts {
    /// The request in flight.
    asked: Option<(u64, Peer)>,
    /// When it times out, or when the next may be sent.
    until_ms: u64,
    timeouts: u32,
    /// Those that brought nothing since the last that did.
    failures: u64,
    /// The peers that have been asked in this round of all of them.
    tried: BTreeSet<Peer>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    attempts: BTreeMap<Want, Attempts>,
    last_id: u64,
    /// When a peer may next be asked for a state to sync to.
    pub(super) target_due_ms: u64,
    /// The batches that are on their way, each with the block that it was asked for.
    batches: Pipes<(BlockHash, BatchHash)>,
}

impl Fetcher {
    /// Those of the `missing` batches that may be asked for beside the stripes. While little is on the way a repeat
    /// costs little, and gets past a silent peer. On a full link it would only delay the first reply.
    fn worth_asking(&self, block: &Block, missing: Vec<u16>, now_ms: u64) -> Vec<u16> {
        let on_the_way = self.batches.bytes();
        if on_the_way <= BYTES_BESIDE_STRIPES {
            missing
        } else if on_the_way <= FEW_BYTES + self.batches.window_bytes(now_ms) {
            let patience_ms = self.batches.patience_ms(now_ms).max(TIMEOUT_MS);
            self.unasked(block, missing, (now_ms + 1).saturating_sub(patience_ms))
        } else {
            Vec::new()
        }
    }

    /// Those of the `positions` in `block` whose batches have not been asked for from `since_ms` on. A
    /// request for a proposal that has failed serves the next one too.
    fn unasked(&self, block: &Block, mut positions: Vec<u16>, since_ms: u64) -> Vec<u16> {
        let asked: BTreeSet<_> = self.batches.items(since_ms).map(|&(_, batch)| batch).collect();
        positions.retain(|&position| !asked.contains(&block.batches[usize::from(position)]));
        positions
    }

    /// Takes note of the reply to a stripe of a block. Empty ones count as failures too: one large stripe fills the
    /// pipes, so nothing else might ever be asked, and fail.
    fn striped(&mut self, block: BlockHash, is_useful: bool, is_empty: bool) {
        let attempts = self.attempts.entry(Want::Batches(block));
        if is_useful {
            attempts.and_modify(|attempts| attempts.failures = 0);
        } else {
            attempts.or_default().failures += u64::from(is_empty);
        }
    }

    /// Gives up on what was asked of a peer that is gone.
    pub(super) fn forget(&mut self, peer: Peer, uptime_ms: u64) {
        for attempts in self.attempts.values_mut() {
            if attempts.asked.take_if(|(_, asked)| *asked == peer).is_some() {
                attempts.until_ms = uptime_ms;
            }
        }
    }
}

/// How long after a batch has come by itself the others of a new block are left to do the same. They race
/// its proposal, and asking for what is about to arrive would double the checks when they are scarcest.
fn grace_ms(around: &Around<'_>) -> u64 {
    (around.io.params.block_time_ms / 16).min(100)
}

/// The positions of the batches that a block lacks, but for those that are here and only await their check.
fn absent(around: &Around<'_>, block: &Block, gathering: &Gathering) -> Vec<u16> {
    let mut positions = gathering.missing_positions();
    positions.retain(|&at| around.batches.get_unchecked(block.batches[usize::from(at)]).is_none());
    positions
}

impl Syncer {
    /// How often in a row the peers have failed to supply some part of a certified block.
    pub(crate) fn fetch_failures(&self, tree: &Tree) -> u64 {
        let certified = |want: &Want| match *want {
            Want::Batches(hash) => tree.get(hash).is_some_and(|it| it.certified),
            Want::Confirmed(_) | Want::Block(..) => true,
        };
        let attempts = self.fetcher.attempts.iter().filter(|(want, _)| certified(want));
        attempts.map(|(_, attempts)| attempts.failures).max().unwrap_or(0)
    }

    /// Sends a request, and returns its id.
    pub(super) fn ask(&mut self, around: &mut Around<'_>, peer: Peer, request: Request) -> u64 {
        self.fetcher.last_id += 1;
        if let Request::Batches { hash, positions, .. } = &request
            && let Some(Candidate { block, .. }) = around.chain.tree.get(*hash)
        {
            let items =
                positions.iter().map(|&at| (*hash, block.batches[usize::from(at)])).collect();
            self.fetcher.batches.asked(peer, self.fetcher.last_id, items, around.io.uptime_ms);
        }
        around.io.send(vec![peer], &Message::Ask { id: self.fetcher.last_id, request });
        self.fetcher.last_id
    }

    pub(crate) fn fetch(&mut self, around: &mut Around<'_>) {
        let wants = self.wants(around);
        let mut known = std::mem::take(&mut self.fetcher.attempts);
        let links = &around.peers.links;
        for (hash, _) in
            self.fetcher.batches.overdue(around.io.uptime_ms, |it| links.contains_key(&it))
        {
            known.entry(Want::Batches(hash)).or_default();
        }
        for want in wants {
            let striping = match want {
                Want::Batches(hash) => {
                    let failures = known.get(&want).map_or(0, |it| it.failures);
                    self.stripe(around, hash, failures < DOUBTFUL_FAILURES)
                }
                Want::Confirmed(_) | Want::Block(..) => Striping::No,
            };
            if striping == Striping::FromHolders && !known.contains_key(&want) {
                continue;
            }
            let mut attempts = known.remove(&want).unwrap_or_default();
            if around.io.reached(attempts.until_ms) {
                self.attempt(around, want, striping, &mut attempts);
            }
            self.fetcher.attempts.insert(want, attempts);
        }
    }

    fn wants(&self, around: &Around<'_>) -> Vec<Want> {
        if self.progress.shuts_out_blocks(around.io.uptime_ms) {
            return Vec::new();
        }
        let confirmed = around.chain.confirmed().block.height;
        let linked = around.chain.linked_height();
        let reach = BLOCKS_PER_REPLY as u64;
        let (near, far): (Vec<_>, Vec<_>) =
            around.chain.missing().iter().partition(|(height, _)| height.0 <= linked.0 + reach);
        // A proposal may have lost, and must not take the room in the pipes from the block that won.
        let mut gathering = around.chain.gathering().to_vec();
        gathering.sort_by_key(|&hash| around.chain.tree.get(hash).is_none_or(|it| !it.certified));
        let mut wants: Vec<_> = gathering.into_iter().map(Want::Batches).collect();
        wants
            .extend(near.iter().take(MAX_BY_HASH).map(|&(height, hash)| Want::Block(height, hash)));
        // A producer vouches only for blocks that are linked.
        let most_ahead = 2 * reach + around.chain.vouching_reach(&around.io);
        if !far.is_empty() && linked.0 < confirmed.0 + most_ahead {
            let onward = Want::Confirmed(linked.next());
            wants.push(onward);
            // A peer names its blocks from below only up to one that it has run and has a certificate of.
            // Those that it has merely vouched for must be fetched from above.
            let has_failed = self
                .fetcher
                .attempts
                .get(&onward)
                .is_some_and(|it| it.failures >= DOUBTFUL_FAILURES);
            let vouched = far
                .first()
                .filter(|it| has_failed && it.0.0 <= linked.0 + reach + MAX_VOUCHED as u64);
            wants.extend(vouched.map(|&(height, hash)| Want::Block(height, hash)));
        }
        wants
    }

    fn attempt(
        &mut self,
        around: &mut Around<'_>,
        want: Want,
        striping: Striping,
        attempts: &mut Attempts,
    ) {
        let now_ms = around.io.uptime_ms;
        let (request, height, leader) = match want {
            Want::Confirmed(from) => (Request::Confirmed { from }, from, None),
            Want::Block(height, hash) => {
                // At or below the linked height it is on a fork, which may start anywhere.
                let linked = around.chain.linked_height();
                let above =
                    if height > linked { linked } else { around.chain.finalized().block.height };
                (Request::Ancestors { hash, height, above }, height, None)
            }
            Want::Batches(hash) => {
                let Some(candidate) = around.chain.tree.get(hash) else { return };
                let Stage::Gathering(gathering) = &candidate.stage else { return };
                let (height, certified) = (candidate.block.height, candidate.certified);
                let leader = Peer::Producer(candidate.block.producer);
                let due_ms = gathering.progress_ms + if certified { 0 } else { grace_ms(around) };
                if due_ms > around.io.uptime_ms {
                    around.io.reached(due_ms);
                    return;
                }
                let missing = absent(around, &candidate.block, gathering);
                let mut positions = self.fetcher.worth_asking(&candidate.block, missing, now_ms);
                if positions.is_empty() {
                    around.io.reached(now_ms + TIMEOUT_MS / 4);
                    return;
                }
                if striping != Striping::No {
                    positions.shuffle(around.random);
                    positions.truncate(self.fetcher.batches.items_in(BYTES_BESIDE_STRIPES));
                    positions.sort_unstable();
                }
                (Request::Batches { hash, height, positions, certified }, height, Some(leader))
            }
        };
        if attempts.asked.take().is_some() {
            attempts.timeouts += 1;
            attempts.failures += 1;
        }
        let Some(peer) = self.choose_source(around, height, leader, &mut attempts.tried) else {
            return;
        };
        attempts.asked = Some((self.ask(around, peer, request), peer));
        let timeout_ms = (TIMEOUT_MS << attempts.timeouts.min(8)).min(LONGEST_TIMEOUT_MS);
        attempts.until_ms = around.io.uptime_ms + timeout_ms;
        around.io.reached(attempts.until_ms);
    }

    /// One of the peers most likely to hold the block at `height`, among those not yet `tried`.
    fn choose_source(
        &mut self,
        around: &mut Around<'_>,
        height: Height,
        leader: Option<Peer>,
        tried: &mut BTreeSet<Peer>,
    ) -> Option<Peer> {
        let sources: Vec<_> = around.peers.sources(around.io.is_producer()).collect();
        if sources.iter().all(|(peer, _)| tried.contains(peer)) {
            tried.clear();
        }
        let rank = |&(peer, link): &(Peer, &Link)| {
            let logged = link.status.has_logged(height);
            let recent = height > link.status.confirmed;
            let first_hand = recent && (link.gets == Place::Fed || Some(peer) == leader);
            (
                !tried.contains(&peer),
                !link.is_quiet(around.io.params, around.io.uptime_ms),
                logged || first_hand,
                recent,
            )
        };
        let best = sources.iter().map(rank).max()?;
        let best: Vec<_> = sources.iter().filter(|it| rank(it) == best).map(|it| it.0).collect();
        let peer = *best.choose(around.random)?;
        tried.insert(peer);
        Some(peer)
    }

    pub(crate) fn reply(
        &mut self,
        around: &mut Around<'_>,
        from: Peer,
        id: u64,
        response: Response,
    ) {
        if let Response::Blocks(headers) = &response {
            self.compare_headers(around, headers);
        }
        if self.progress.shuts_out_blocks(around.io.uptime_ms)
            || matches!(response, Response::Checkpoint { .. })
        {
            return self.sync_reply(around, from, id, response);
        }
        let batches =
            if let Response::Batches { batches, .. } = &response { &batches[..] } else { &[] };
        let (sizes, is_empty) = (batches.iter().map(HeldBatch::size_bytes), batches.is_empty());
        let stripe = self.fetcher.batches.answered(from, id, sizes, around.io.uptime_ms);
        // A reply that comes after its time-out is as good as any.
        let useful = match response {
            Response::Blocks(headers) => self.take_blocks(around, headers),
            Response::Batches { batches, certified } => {
                self.take_batches(around, &batches, certified)
            }
            Response::Nothing | Response::Checkpoint { .. } | Response::Chunks(_) => false,
        };
        let mut all = self.fetcher.attempts.values_mut();
        let Some(attempts) = all.find(|attempts| attempts.asked == Some((id, from))) else {
            if let Some(&(hash, _)) = stripe.as_ref().and_then(|it| it.first()) {
                self.fetcher.striped(hash, useful, is_empty);
            }
            return;
        };
        attempts.asked = None;
        // This peer was a guess, so an empty reply says nothing of the blocks that it claims.
        self.fetcher.batches.end_rest(from);
        attempts.failures = if useful { 0 } else { attempts.failures + 1 };
        attempts.until_ms =
            around.io.uptime_ms + (attempts.failures * PAUSE_MS).min(LONGEST_PAUSE_MS);
        if useful {
            attempts.tried.remove(&from);
        }
    }

    fn take_blocks(&mut self, around: &mut Around<'_>, headers: Vec<Header>) -> bool {
        let mut proven: BTreeSet<_> =
            around.chain.missing().iter().map(|&(_, hash)| hash).collect();
        let before = around.counters.fetched_blocks;
        for Header { block, certificate } in headers {
            let hash = block.hash();
            if certificate.is_none() && !proven.contains(&hash) {
                continue;
            }
            proven.insert(block.parent);
            let new = !around.chain.tree.knows(hash)
                && block.height > around.chain.finalized().block.height;
            around.counters.fetched_blocks += u64::from(new);
            around.chain.tree.add_certified(block);
            certificate.iter().for_each(|certificate| self.certify(around, certificate));
        }
        around.counters.fetched_blocks > before
    }

    fn take_batches(
        &mut self,
        around: &mut Around<'_>,
        batches: &[HeldBatch],
        unchecked: bool,
    ) -> bool {
        let before = around.counters.fetched_batches;
        if !unchecked && around.io.is_producer() {
            batches.iter().for_each(|batch| around.batches.keep_fetched(batch));
        }
        // An author that was linked throughout the slot has no excuse for a missing batch.
        let linked_by_ms = around.io.uptime_ms.saturating_sub(2 * around.io.params.block_time_ms);
        for hash in around.chain.gathering().to_vec() {
            let candidate = around.chain.tree.get_mut(hash).filter(|it| it.certified || !unchecked);
            let Some(candidate) = candidate else { continue };
            for batch in batches {
                if candidate.offer(batch, around.io.roomiest) {
                    // Its author's own copy may still be on its way.
                    around.batches.checked().add(&[batch.hash()]);
                    around.counters.fetched_batches += 1;
                    let author = around.peers.links.get(&Peer::Producer(batch.author()));
                    if !candidate.certified && author.is_none_or(|it| it.since_ms <= linked_by_ms) {
                        candidate.fetched.insert(batch.author());
                    }
                }
            }
        }
        around.counters.fetched_batches > before
    }
}
