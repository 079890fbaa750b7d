//! The guard against going on from old or empty disks while a follower holds later blocks.
//!
//! A producer on `--trust-disk` or on an unproven disk may go on with no witness. So it *seeks* the chain
//! until it votes, and says so in its status. Followers then find it and show their last certificates
//! (`overlay/seekers.rs`). If they are of later blocks, consensus gets them, and goes on from nothing earlier.
//!
//! The producer then catches up from that follower as from any peer, but never in a way that skips a
//! block which nobody could fetch later. Otherwise it waits, and the follower keeps its blocks since the
//! chain stands still, until the operator has brought them over with `backup` and `restore`.
//!
//! If it finds no block at all, it has learnt nothing, not even who the producers are. It then waits too.
//!
//! Unproven disks may all be from before the chain had its present producers. So unless one producer is
//! free of that doubt, they also wait until each of their seeds has answered.

use std::collections::BTreeSet;

use marrowgate_types::{BlockRef, Height};

use super::{Around, Producer};
use crate::limits::{MAX_DEPTH, heartbeat_ms};
use crate::overlay::LONGEST_PAUSE_BEATS;
use crate::{Action, Config, Endpoint, Peer, Place};

/// The nodes that have turned up while a producer seeks the chain. Each may be the seed of followers
/// that hear of the search only when they next dial it. Times are uptimes.
#[derive(Default)]
pub(super) struct Arrivals {
    met: BTreeSet<Peer>,
    last_ms: u64,
    last_producer_ms: u64,
    /// The seeds that an unproven producer has not reached in this run.
    silent_seeds: BTreeSet<Endpoint>,
    dial_due_ms: u64,
    /// Whether a linked producer has blocks, and does not seek the chain itself.
    has_settled_peer: bool,
}

impl Arrivals {
    pub(super) fn expecting_seeds(config: &Config) -> Self {
        let others = config.seeds.iter().filter(|&it| Some(it) != config.advertise.as_ref());
        Self { silent_seeds: others.cloned().collect(), ..Self::default() }
    }

    pub(super) fn awaited_seeds(&self) -> Option<&BTreeSet<Endpoint>> {
        Some(&self.silent_seeds).filter(|it| !it.is_empty() && !self.has_settled_peer)
    }

    /// Dials the awaited seeds once a turn, since the mesh does not say which of them it has reached.
    fn call_seeds(&mut self, around: &mut Around<'_>, turn_ms: u64) {
        let links = &around.peers.links;
        self.silent_seeds
            .retain(|seed| links.values().all(|it| it.status.endpoint.as_ref() != Some(seed)));
        self.has_settled_peer = links.iter().any(|(peer, it)| {
            peer.producer().is_some()
                && it.status.confirmed > Height::ZERO
                && !it.status.seeks_chain
        });
        if let Some(seeds) = self.awaited_seeds()
            && around.io.reached(self.dial_due_ms)
        {
            seeds.iter().for_each(|seed| around.io.act(Action::Dial(seed.clone())));
            self.dial_due_ms = around.io.uptime_ms + turn_ms;
        }
    }

    /// Whether followers have had two turns to dial since a majority and the seeds were reached, and since the
    /// last new node turned up.
    /// Anyone can make new followers, so those count only for as long as the deepest tree needs.
    fn have_ended(&mut self, around: &mut Around<'_>) -> bool {
        let turn_ms = u64::from(LONGEST_PAUSE_BEATS) * heartbeat_ms(around.io.params);
        let now_ms = around.io.uptime_ms;
        for &peer in around.peers.links.keys() {
            let is_producer = peer.producer().is_some();
            let counts = is_producer || now_ms < self.last_producer_ms + MAX_DEPTH as u64 * turn_ms;
            if counts && self.met.insert(peer) {
                self.last_ms = now_ms;
                if is_producer {
                    self.last_producer_ms = now_ms;
                }
            }
        }
        self.call_seeds(around, turn_ms);
        if around.peers.producers().len() < around.io.producers / 2
            || self.awaited_seeds().is_some()
        {
            self.last_ms = now_ms;
        }
        around.io.reached(self.last_ms + 2 * turn_ms)
    }
}

impl Producer {
    pub(crate) fn seeks_chain(&self) -> bool {
        self.asks_followers && self.has_old_disk()
    }

    pub(crate) fn note_reached(&mut self, endpoint: &Endpoint) {
        self.arrivals.silent_seeds.remove(endpoint);
    }

    /// Says once that a recovery on the operator's word has ended.
    pub(crate) fn has_just_gone_back(&mut self) -> bool {
        !self.has_old_disk() && std::mem::take(&mut self.is_going_back)
    }

    /// Keeps a producer that seeks the chain from going on until every running follower has had
    /// the time to find it. One that no longer seeks it lets the followers go.
    pub(crate) fn await_followers(&mut self, around: &mut Around<'_>) {
        self.lacks_first_block &= around.chain.confirmed().block.height == Height::ZERO;
        let may_come = self.seeks_chain() && !self.arrivals.have_ended(around);
        if self.asks_followers && !self.seeks_chain() {
            around.peers.links.values_mut().for_each(|link| link.gets = Place::None);
        }
        self.consensus.set_awaiting_blocks(may_come || self.lacks_first_block);
    }

    /// Says whether to go on from a certified block that a follower shows, and if so keeps that follower.
    pub(crate) fn take_offer(&self, around: &mut Around<'_>, from: Peer, theirs: BlockRef) -> bool {
        let ours = around.chain.last_final();
        let is_later = theirs.height > ours.height && theirs.round > ours.round;
        // Once the others have gone on, a follower's later block may be of a branch that they gave up.
        let may_go_on = self.consensus.is_about_to_trust() || self.consensus.is_awaiting_proof();
        if !self.seeks_chain() || !may_go_on || !is_later {
            return false;
        }
        if let Some(link) = around.peers.links.get_mut(&from)
            && std::mem::replace(&mut link.gets, Place::Spare) == Place::None
        {
            tracing::warn!(
                "{from}, or a follower linked to it, holds block {} ({}), which this disk lacks, so \
                 the chain goes on from no earlier one. \
                 If this producer does not catch up, make a `backup --partial` of that \
                 follower and `restore` it here together with your latest full backup. To give those \
                 blocks up, start the producers with --trust-disk --ignore-followers",
                theirs.height,
                theirs.hash,
            );
        }
        true
    }
}
