//! The guard against going on from old or empty disks while another node knows of later blocks.
//!
//! A producer on `--trust-disk` or on an unproven disk may go on with no witness. So it *seeks* the chain
//! until it votes, and goes on only if none of these holds:
//!
//! - Followers may not yet have had the time to bring it an [offer](crate::overlay::offer).
//! - It has an offer. It then catches up from a follower that has the block, as from any peer, but never in
//!   a way that skips a block which nobody could fetch later. Or its operator brings the blocks over.
//! - It has no block at all, and so does not even know who the producers are.
//! - Its marks show producers that it does not know. If it is alone, any later epoch counts as that.
//! - Its disk is unproven, no producer is free of that doubt, and a seed has not answered. That seed may have
//!   become a producer since.

use std::collections::BTreeSet;

use marrowgate_consensus::Hindrance;
use marrowgate_store::trust::{Marked, Trust, Votes};
use marrowgate_types::{BlockRef, Height, Round};

use super::{Around, Producer};
use crate::io::Io;
use crate::limits::{MAX_DEPTH, heartbeat_ms};
use crate::overlay::LONGEST_PAUSE_BEATS;
use crate::overlay::offer::is_later;
use crate::{Action, Config, Endpoint, Peer, Place, Tip};

/// In this many heartbeats, a producer that has just linked to the others hears whether they make blocks.
const HEARING_BEATS: u64 = 4;

/// What a producer that seeks the chain is waiting for. Times are uptimes.
#[derive(Default)]
pub(super) struct Wait {
    /// Each may be the seed of others, which show their offers only when they next dial it.
    met_followers: BTreeSet<Peer>,
    /// The latest epoch that it knows. With each new one it can be shown further offers.
    epoch: u64,
    /// The rounds of the last final and confirmed blocks of which it has told consensus.
    told: [Round; 2],
    /// When a node or an epoch last turned up, and when a producer did.
    last_ms: u64,
    last_producer_ms: u64,
    /// Since when too few producers have been able to make blocks.
    stalled_ms: Option<u64>,
    /// The height of the offer.
    offered: Option<Height>,
    lacks_first_block: bool,
    /// The seeds that an unproven producer has not reached in this run.
    silent_seeds: BTreeSet<Endpoint>,
    dial_due_ms: u64,
    /// What its marks show, while that may be producers that it does not know.
    later_change: Option<Marked>,
    /// Whether a linked producer has blocks, and does not seek the chain itself.
    has_settled_peer: bool,
}

impl Wait {
    pub(super) fn new(config: &Config, votes: &Votes, is_unproven: bool) -> Self {
        let lacks_first_block = config.trust_disk && !config.from_genesis;
        let others = config.seeds.iter().filter(|&it| Some(it) != config.advertise.as_ref());
        let silent_seeds = others.filter(|_| is_unproven).cloned().collect();
        let later_change =
            (!config.from_genesis && !config.ignore_followers).then(|| votes.marked());
        Self { lacks_first_block, silent_seeds, later_change, ..Self::default() }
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

    /// Whether followers have had two turns to dial since a majority and the seeds were reached, and since
    /// a node last turned up.
    /// Anyone can make new followers, so those count only for as long as the deepest tree needs.
    fn have_followers_had_time(&mut self, around: &mut Around<'_>) -> bool {
        let turn_ms = u64::from(LONGEST_PAUSE_BEATS) * heartbeat_ms(around.io.params);
        let now_ms = around.io.uptime_ms;
        let followers_count = now_ms < self.last_producer_ms + MAX_DEPTH as u64 * turn_ms;
        for (&peer, link) in &around.peers.links {
            if peer.producer().is_some() {
                self.last_producer_ms = self.last_producer_ms.max(link.since_ms);
            } else if followers_count && self.met_followers.insert(peer) {
                self.last_ms = now_ms;
            }
        }
        self.call_seeds(around, turn_ms);
        let epoch = around.io.committee.epoch();
        if std::mem::replace(&mut self.epoch, epoch) != epoch
            || around.peers.producers().len() < around.io.producers / 2
            || self.awaited_seeds().is_some()
        {
            self.last_ms = now_ms;
        }
        around.io.reached(self.last_ms.max(self.last_producer_ms) + 2 * turn_ms)
    }
}

impl Producer {
    pub(crate) fn seeks_chain(&self) -> bool {
        self.asks_followers && self.has_old_disk()
    }

    pub(crate) fn note_reached(&mut self, endpoint: &Endpoint) {
        self.wait.silent_seeds.remove(endpoint);
    }

    /// Says once that a recovery on the operator's word has ended.
    pub(crate) fn has_just_gone_back(&mut self) -> bool {
        !self.has_old_disk() && std::mem::take(&mut self.is_going_back)
    }

    /// Whether its committee can make no blocks, and that is not just because it has yet to hear them.
    pub(crate) fn is_surely_stalled(&self, io: &Io<'_>) -> bool {
        let hearing_ms = HEARING_BEATS * heartbeat_ms(io.params);
        self.wait.stalled_ms.is_some_and(|since_ms| since_ms + hearing_ms <= io.uptime_ms)
    }

    fn is_about_to_go_on(&self) -> bool {
        self.consensus.is_about_to_trust()
            || self.consensus.would_trust_after_changes()
            || self.consensus.is_awaiting_proof()
    }

    /// Once the others have gone on, a later block may be of a branch that they gave up.
    fn follows_offers(&self, io: &Io<'_>) -> bool {
        self.seeks_chain() && self.is_about_to_go_on() && self.is_surely_stalled(io)
    }

    /// What keeps it from going on, if time alone will not end that.
    pub(super) fn lasting_wait(&self) -> Option<Hindrance> {
        match self.wait.offered {
            _ if !self.is_about_to_go_on() || matches!(self.trust, Trust::LacksBlock(_)) => None,
            Some(height) => Some(Hindrance::LaterBlock { height }),
            None if self.consensus.is_awaiting_proof() => self
                .consensus
                .hindrance()
                .or(self.wait.awaited_seeds().map(|_| Hindrance::SilentSeeds)),
            None if self.wait.lacks_first_block => Some(Hindrance::NoBlocks),
            None => self.wait.later_change.map(|_| Hindrance::LaterChange),
        }
    }

    /// Keeps a producer that seeks the chain from going on too soon, or past the block that is `offered`.
    /// One that no longer seeks it lets the followers go.
    pub(crate) fn await_followers(&mut self, around: &mut Around<'_>, offered: Option<Height>) {
        let (seeks_chain, wait) = (self.seeks_chain(), &mut self.wait);
        wait.offered = offered;
        wait.lacks_first_block &= around.chain.confirmed().block.height == Height::ZERO;
        let known = around.io.committee;
        wait.later_change.take_if(|marked| {
            // If the mark has no roster, any later change may have added producers.
            let is_harmless = marked.roster > 0 && known.size() > 1;
            marked.roster <= known.roster().len() && (marked.epoch <= known.epoch() || is_harmless)
        });
        wait.stalled_ms =
            self.consensus.is_stalled().then(|| wait.stalled_ms.unwrap_or(around.io.uptime_ms));
        let held = around.chain.confirmed().block.round;
        let is_fetching = around.chain.target().is_some_and(|it| it.round > held);
        let must_wait = seeks_chain
            && (!wait.have_followers_had_time(around) || offered.is_some() || is_fetching);
        if self.asks_followers && !seeks_chain {
            around.peers.links.values_mut().for_each(|link| link.gets = Place::None);
        }
        self.consensus.set_awaiting_blocks(
            must_wait || wait.lacks_first_block || wait.later_change.is_some(),
        );
        if seeks_chain {
            self.tell_consensus(around);
        }
    }

    /// Consensus passes on whatever it knows, so it hears of a follower's blocks only once they are here.
    fn tell_consensus(&mut self, around: &Around<'_>) {
        let tips = [around.chain.finalized(), around.chain.confirmed()];
        for (Tip { block, certificate, .. }, told) in tips.into_iter().zip(&mut self.wait.told) {
            if let Some(certificate) = certificate
                && std::mem::replace(told, block.round) != block.round
            {
                self.consensus.learn(around.io.now, certificate.clone());
            }
        }
    }

    /// Says whether to fetch a certified block that a follower shows and holds, and if so keeps that
    /// follower to fetch it from.
    pub(crate) fn keep_source(
        &self,
        around: &mut Around<'_>,
        from: Peer,
        theirs: BlockRef,
    ) -> bool {
        let Some(link) = around.peers.links.get_mut(&from) else { return false };
        let is_source = self.follows_offers(&around.io)
            && from.producer().is_none()
            && link.status.confirmed >= theirs.height
            && is_later(theirs, around.chain.last_final());
        if is_source {
            link.gets = Place::Spare;
        }
        is_source
    }
}
