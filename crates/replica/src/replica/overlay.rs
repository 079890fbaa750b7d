//! Where the follower tree meets the rest of the node.

use std::sync::Arc;

use marrowgate_types::Block;

use super::{Replica, Role};
use crate::chain::tree::Tree;
use crate::io::Port;
use crate::overlay::{Around, Feed, Follower, Headway, Position, Waiting, places};
use crate::{Activity, Endpoint, Peer, Place};

/// A chain stands still once it has had no block for this many slots.
const STILL_SLOTS: u64 = 2;

impl Replica {
    fn with_overlay<T>(
        &mut self,
        work: impl FnOnce(&mut Role, &mut Feed, &Tree, &mut Around<'_>) -> T,
    ) -> T {
        let known = self.chain.target_height();
        let relays = self.is_relaying();
        let mut around = Around {
            io: self.port.io(),
            config: &self.config,
            peers: &mut self.peers,
            random: &mut self.random,
            ready: self.readiness.is_ready(),
            relays,
            known,
        };
        let result = work(&mut self.role, &mut self.feed, &self.chain.tree, &mut around);
        self.forget_closed();
        result
    }

    /// Lets a follower work. A producer looks for no place, and takes none.
    fn with_follower(&mut self, work: impl FnOnce(&mut Follower, &Feed, &mut Around<'_>)) {
        self.with_overlay(|role, feed, _, around| {
            if let Role::Follower(follower) = role {
                work(follower, feed, around);
            }
        });
    }

    pub(super) fn position(&self) -> Position<'_> {
        let (peers, Port { epoch, me, uptime_ms, .. }) = (&self.peers, &self.port);
        let (producers, ready) = (self.port.committees.latest().size(), self.readiness.is_ready());
        let (params, relays) = (&epoch.params, self.is_relaying());
        Position { peers, params, me: *me, producers, uptime_ms: *uptime_ms, ready, relays }
    }

    pub(super) fn fan_out(&self) -> usize {
        places::fan_out(&self.config.settings, self.port.me, self.port.committees.latest().size())
    }

    pub(super) fn vacancies(&self) -> i16 {
        places::vacancies(&self.config.settings, self.position())
    }

    pub(super) fn follow(&mut self) {
        if self.role.is_producer() {
            return;
        }
        let confirmed = self.chain.confirmed().block.height;
        let headway = (self.syncer.is_fetching_state()
            || self.syncer.fetch_failures(&self.chain.tree) > 0)
            .then(|| Headway {
                confirmed,
                batches: self.counters.fetched_batches,
                state_bytes: self.syncer.fetched_state_bytes(),
            });
        let waiting = Waiting {
            headway,
            oldest: self.mempool.oldest().map(|at| (at, self.mempool.slow_headway())),
            has_unkept: self.mempool.has_unkept(),
            word_ms: self.pulses.heard_ms,
            confirmed,
        };
        self.with_follower(|follower, feed, around| follower.pass(around, feed, waiting));
    }

    pub(super) fn dial_ended(&mut self, endpoint: &Endpoint, peer: Option<Peer>) {
        self.with_follower(|follower, feed, around| {
            follower.dial_ended(around, feed, endpoint, peer)
        });
    }

    pub(super) fn placed(&mut self, peer: Peer, place: Place, referrals: Vec<Endpoint>) {
        self.with_follower(|follower, feed, around| {
            follower.placed(around, feed, peer, place, referrals)
        });
        if place == Place::Fed {
            // A new upstream can date its word only once it has had a pulse.
            self.pulses.hurry();
        }
    }

    pub(super) fn take_leads(&mut self, leads: &[Endpoint]) {
        self.with_follower(|follower, _, around| follower.take_leads(around, leads));
    }

    pub(super) fn join(&mut self, peer: Peer, asked: Place, can_wait: bool) {
        let status = self.status();
        self.with_overlay(|_, feed, tree, around| {
            let holds = around.peers.links.get_mut(&peer).and_then(|link| link.holds.take());
            if places::join(around, &status, peer, asked, can_wait) {
                feed.welcome(&mut around.io, tree, peer, holds);
            } else if status.path.is_empty()
                && around.peers.links.get(&peer).is_some_and(|link| link.gives == Place::Spare)
            {
                // In a halt nobody is fed, and it may have missed the last blocks.
                feed.show_latest(&mut around.io, tree, peer);
            }
        });
    }

    pub(super) fn dismiss_guests(&mut self, is_over: bool) {
        self.with_overlay(|_, _, _, around| places::dismiss_guests(around, is_over));
    }

    pub(super) fn stands_still(&self) -> bool {
        let age_ms = self.port.now.ms_since(self.chain.confirmed().state.time());
        self.activity() != Activity::Current
            || age_ms > STILL_SLOTS * self.port.epoch.params.block_time_ms
    }

    /// Starts on a block that the upstream says has been proposed.
    pub(super) fn foresee(&mut self, block: Arc<Block>) {
        let known = self.chain.target().unwrap_or(self.chain.confirmed().block);
        if let Role::Follower(follower) = &mut self.role
            && self.readiness.is_ready()
            && follower.may_run(&block, known)
        {
            self.chain.tree.add_proposed(block);
        }
    }

    pub(super) fn feed_downstream(&mut self) {
        self.feed.pass(&mut self.port.io(), &self.chain.tree, &self.peers);
    }
}
