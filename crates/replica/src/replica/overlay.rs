//! Where the follower tree meets the rest of the node.

use std::sync::Arc;

use marrowgate_types::{Block, Height};

use super::{Replica, Role};
use crate::chain::tree::Tree;
use crate::overlay::{Around, Feed, Follower, Headway, Position, Waiting, places};
use crate::peers::Link;
use crate::{Endpoint, Peer, Place};

impl Replica {
    fn with_overlay<T>(
        &mut self,
        work: impl FnOnce(&mut Role, &mut Feed, &Tree, &mut Around<'_>) -> T,
    ) -> T {
        let known = self.target().map_or(Height::ZERO, |target| target.height);
        let relays = self.is_relaying();
        let mut around = Around {
            io: io!(self),
            config: &self.config,
            peers: &mut self.peers,
            random: &mut self.random,
            ready: self.readiness.ready,
            relays,
            known,
            dropped: Vec::new(),
        };
        let result = work(&mut self.role, &mut self.feed, &self.chain.tree, &mut around);
        around.dropped.into_iter().for_each(|peer| self.fetcher.forget(peer, self.uptime_ms));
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
        let Self { peers, epoch, me, uptime_ms, .. } = self;
        let (producers, ready) = (self.epoch.committee.size(), self.readiness.ready);
        let (params, relays) = (&epoch.params, self.is_relaying());
        Position { peers, params, me: *me, producers, uptime_ms: *uptime_ms, ready, relays }
    }

    pub(super) fn is_quiet(&self, link: &Link) -> bool {
        self.position().is_quiet(link)
    }

    /// Whether blocks reach this follower.
    pub(super) fn is_rooted(&self) -> bool {
        self.position().is_rooted()
    }

    pub(super) fn fan_out(&self) -> usize {
        places::fan_out(&self.config.settings, self.me, self.epoch.committee.size())
    }

    pub(super) fn vacancies(&self) -> i16 {
        places::vacancies(&self.config.settings, self.position())
    }

    pub(super) fn follow(&mut self) {
        if self.role.is_producer() {
            return;
        }
        let confirmed = self.chain.confirmed().block.height;
        let headway = (self.sync.is_under_way() || self.fetch_failures() > 0).then(|| Headway {
            confirmed,
            batches: self.counters.fetched_batches,
            state_bytes: self.sync.download().map_or(0, |sync| sync.fetched_bytes),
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

    /// Starts on a block that the upstream says has been proposed.
    pub(super) fn foresee(&mut self, block: Arc<Block>) {
        let known = self.target().unwrap_or(self.chain.confirmed().block);
        if let Role::Follower(follower) = &mut self.role
            && self.readiness.ready
            && follower.may_run(&block, known)
        {
            self.chain.tree.add_proposed(block);
        }
    }

    pub(super) fn feed_downstream(&mut self) {
        self.feed.pass(&mut io!(self), &self.chain.tree, &self.peers);
    }
}
