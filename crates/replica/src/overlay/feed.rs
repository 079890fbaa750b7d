//! Feeding the followers that hold a place here.
//!
//! A node passes a block on before running it, so each level adds one trip and one certificate check.
//! It does so as soon as the block is proposed, so followers run it while the producers do. It remembers its
//! recent batches, and a follower that comes from another upstream is first sent those that it lacks, so
//! it has nothing to fetch.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use marrowgate_types::{Block, BlockHash, Certificate, Params, Phase, Round};

use super::Tending;
use crate::chain::tree::Tree;
use crate::io::{BUNDLE_BYTES, Io};
use crate::limits::{MAX_HOLDS, batch_interval_ms};
use crate::peers::{Link, Peers};
use crate::{Action, Allowance, HeldBatch, Message, PassedOn, Peer, Place, Update};
use marrowgate_wire::forwarded_bytes_per_s;

/// A producer gathers batches for this long, or up to a bundle. A follower passes them on at once.
const GATHER_MS: u64 = 20;
/// The most that is kept for new followers.
const RECENT_BYTES: usize = 32 << 20;
const BEAT_MS: u64 = 150;

#[derive(Default)]
pub(crate) struct Feed {
    /// Batches are relayed in bundles, or each of 60 authors' would cost every follower a message.
    bundle: Vec<HeldBatch>,
    bundle_bytes: usize,
    /// When the first of them came.
    bundled_ms: u64,
    /// Those that have been passed on, each with when, and the names of these and some before.
    recent: VecDeque<(u64, HeldBatch)>,
    recent_bytes: usize,
    names: VecDeque<(u64, u64)>,
    /// The last proposal that was passed on.
    proposed: Option<BlockHash>,
    /// What has been sent again to new followers.
    resent: Allowance,
    beat_ms: u64,
    /// The rounds of the last confirmed and final blocks that were announced.
    confirmed: Round,
    finalized: Round,
    pub(crate) last_confirmed: Option<Arc<Block>>,
    pub(crate) passed_on: PassedOn,
}

/// A new follower is sent the batches of this long ago, which covers one that left for being behind.
fn recent_ms(params: &Params) -> u64 {
    params.block_time_ms.saturating_mul(3).clamp(1_500, 6_000)
}

fn short_name(batch: &HeldBatch) -> u64 {
    u64::from_le_bytes(marrowgate_wire::short_name(batch.hash()))
}

impl Feed {
    pub(crate) fn relay(&mut self, batch: HeldBatch, uptime_ms: u64) {
        if self.bundle.is_empty() {
            self.bundled_ms = uptime_ms;
        }
        self.bundle_bytes += batch.size_bytes();
        self.bundle.push(batch);
    }

    /// What to tell a new upstream that this node has.
    pub(super) fn holds(&self) -> Vec<u64> {
        self.names.iter().rev().take(MAX_HOLDS).map(|&(_, name)| name).collect()
    }

    /// Sends a new follower the latest certificates, after the recent batches if it says which it `holds`.
    pub(crate) fn welcome(
        &mut self,
        io: &mut Io<'_>,
        tree: &Tree,
        peer: Peer,
        holds: Option<Vec<u64>>,
    ) {
        if let Some(holds) = holds.filter(|_| self.resent.due_ms() <= io.uptime_ms) {
            let holds = BTreeSet::from_iter(holds);
            let lacking =
                self.recent.iter().filter(|(_, batch)| !holds.contains(&short_name(batch)));
            let lacking: Vec<_> = lacking.map(|(_, batch)| batch.clone()).collect();
            let bytes = HeldBatch::total_bytes(&lacking);
            self.resent.spend(io.uptime_ms, bytes, forwarded_bytes_per_s(io.params));
            io.send_in_bundles(&[peer], &lacking);
        }
        self.show_latest(io, tree, peer);
        io.send(vec![peer], &Message::UpToDate);
    }

    /// Sends a follower the latest certificates.
    pub(crate) fn show_latest(&mut self, io: &mut Io<'_>, tree: &Tree, peer: Peer) {
        for certificate in tree.best_confirmed.iter().chain(&tree.best_final).cloned() {
            let block = self.block_of(tree, &certificate);
            self.pass_on(io, vec![peer], certificate, block);
        }
    }

    /// A follower may show the block before this node does, so this node's readers are told first.
    fn pass_on(
        &mut self,
        io: &mut Io<'_>,
        to: Vec<Peer>,
        certificate: Arc<Certificate>,
        block: Option<Arc<Block>>,
    ) {
        if to.is_empty() {
            return;
        }
        let (round, PassedOn { confirmed, finalized }) =
            (certificate.block.round, &mut self.passed_on);
        *confirmed = round.max(*confirmed);
        if certificate.phase == Phase::Finalize {
            *finalized = round.max(*finalized);
        }
        io.act(Action::Publish(Update::PassingOn));
        io.send(to, &Message::Certified { certificate, block });
    }

    fn remember(&mut self, batches: Vec<HeldBatch>, io: &Io<'_>) {
        let (now_ms, recent_ms) = (io.uptime_ms, recent_ms(io.params));
        for batch in batches {
            self.recent_bytes += batch.size_bytes();
            self.names.push_back((now_ms, short_name(&batch)));
            self.recent.push_back((now_ms, batch));
        }
        while let Some((_, old)) = (self.recent).pop_front_if(|(at_ms, _)| {
            *at_ms + recent_ms <= now_ms || self.recent_bytes > RECENT_BYTES
        }) {
            self.recent_bytes -= old.size_bytes();
        }
        // They may have reached this node sooner than its next upstream.
        while self.names.pop_front_if(|(at_ms, _)| *at_ms + 2 * recent_ms <= now_ms).is_some() {}
    }

    /// The latest proposal on the last certified block, once its batches are here.
    fn proposal(tree: &Tree) -> Option<(BlockHash, &Arc<Block>)> {
        let parent = tree.best_confirmed.as_ref()?.block.hash;
        let children =
            tree.candidates().filter(|(_, it)| it.block.parent == parent && !it.certified);
        let gathered = children.filter(|(_, it)| it.batches().is_some());
        gathered.map(|(hash, it)| (hash, &it.block)).max_by_key(|(_, block)| block.round)
    }

    fn block_of(&self, tree: &Tree, certificate: &Certificate) -> Option<Arc<Block>> {
        let candidate = tree.get(certificate.block.hash).map(|candidate| &candidate.block);
        // After a state sync the last block confirmed is not the last of the chain.
        let last = || self.last_confirmed.as_ref().filter(|it| it.hash() == certificate.block.hash);
        candidate.or_else(last).cloned()
    }

    /// Sends what is due.
    pub(crate) fn pass(&mut self, io: &mut Io<'_>, tree: &Tree, peers: &Peers) {
        let newer = |best: &Option<Arc<Certificate>>, round| {
            best.clone().filter(|best| best.block.round > round && tree.knows(best.block.hash))
        };
        let confirmed = newer(&tree.best_confirmed, self.confirmed);
        let finalized = newer(&tree.best_final, self.finalized);
        let (downstream, now_ms) = (peers.downstream(), io.uptime_ms);
        if !downstream.is_empty() && io.reached(self.beat_ms) {
            self.beat_ms = now_ms + BEAT_MS;
            io.reached(self.beat_ms);
            io.send(downstream.clone(), &Message::Tending(Tending::Beat));
        }
        let gathers = io.me.producer().is_some() && !downstream.is_empty();
        let proposed = Self::proposal(tree).filter(|&(hash, _)| Some(hash) != self.proposed);
        let is_awaited = confirmed.is_some() || proposed.is_some();
        let flush = !gathers || is_awaited || self.bundle_bytes >= BUNDLE_BYTES;
        let due_ms = self.bundled_ms + GATHER_MS.min(batch_interval_ms(io.params));
        let mut passed = Vec::new();
        if !self.bundle.is_empty() && (flush || io.reached(due_ms)) {
            (passed, self.bundle_bytes) = (std::mem::take(&mut self.bundle), 0);
            io.send_in_bundles(&downstream, &passed);
            let has_place = |link: &Link| link.gives != Place::None || link.gets != Place::None;
            if !peers.links.values().any(has_place) {
                passed.clear();
            }
        }
        self.remember(passed, io);
        for certificate in confirmed.into_iter().chain(finalized) {
            let round = certificate.block.round;
            let (new, is_final) = (round > self.confirmed, certificate.phase == Phase::Finalize);
            if new || is_final && round > self.finalized {
                let block = self.block_of(tree, &certificate).filter(|_| new);
                self.confirmed = self.confirmed.max(round);
                self.finalized = if is_final { round } else { self.finalized };
                self.pass_on(io, downstream.clone(), certificate, block);
            }
        }
        if let Some((hash, block)) = proposed {
            self.proposed = Some(hash);
            io.send(downstream, &Message::Tending(Tending::Proposed(block.clone())));
        }
    }
}
