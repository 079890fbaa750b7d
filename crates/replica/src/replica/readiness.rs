//! Whether the node has caught up, and may serve clients.
//!
//! A node first needs fresh word of how far the chain has come: a producer from the answers to its
//! challenge, and a follower from its upstream. It is ready once it has reached the confirmed and
//! final blocks that it knew of then, is close to the latest, and has read its inbox back. It stays ready until it learns
//! that it is far behind, but is *current* only while it has [recent word](crate::freshness).
//!
//! A node that starts in a halt never gets that far. It may still show what it has, as stale, and carry
//! cancels. But nothing on a follower's disk tells a restart from a volume that was rolled back, so a
//! follower does so only once it is *level*: as far as a peer that is linked to a producer.

use marrowgate_consensus::Standing;
use marrowgate_disk::Disk;
use marrowgate_store::trust::{Trust, judge_follower, note_caught_up};
use marrowgate_types::{BlockRef, Height, Timestamp};

use super::{Replica, Role};
use crate::limits::blocks_in;
use crate::{Activity, Config, Halt, JobKind, Peer, Update};

pub(super) struct Readiness {
    pub(super) ready: bool,
    goal: Option<Goal>,
    /// Whether this is a follower that has never caught up on this very disk.
    never_caught_up: bool,
    /// Whether this is a follower that has not been seen to be level since it started.
    may_be_rolled_back: bool,
}

impl Readiness {
    pub(super) fn open(
        disk: &dyn Disk,
        config: &Config,
        me: Peer,
        now: Timestamp,
    ) -> Result<Self, Halt> {
        let is_doubted = me.producer().is_none();
        let never_caught_up =
            is_doubted && judge_follower(disk, &config.start(now))? != Trust::Sound;
        let may_be_rolled_back = is_doubted && !config.trust_disk;
        Ok(Self { ready: false, goal: None, never_caught_up, may_be_rolled_back })
    }
}

#[derive(Clone, Copy)]
struct Goal {
    confirmed: Option<BlockRef>,
    finalized: Option<BlockRef>,
}

impl Replica {
    /// Whether this node has been told how far the chain has come.
    fn is_informed(&self) -> bool {
        match &self.role {
            Role::Producer(producer) => producer.consensus.standing() != Standing::Challenging,
            Role::Follower(follower) => follower.up_to_date && self.is_rooted(),
        }
    }

    /// The last confirmed block that is known and that can still be reached.
    pub(super) fn target(&self) -> Option<BlockRef> {
        let best = self.chain.tree.best_confirmed.as_ref().map(|best| best.block);
        best.filter(|best| !self.chain.tree.is_dead(best.hash))
    }

    pub(super) fn target_height(&self) -> Height {
        self.target().map_or(Height::ZERO, |target| target.height)
    }

    pub(super) fn judge_readiness(&mut self) {
        let (confirmed, finalized) = (self.chain.confirmed(), self.chain.finalized());
        let behind = self.target_height().0.saturating_sub(confirmed.block.height.0);
        let ready = if self.sync.is_under_way() {
            false
        } else if self.readiness.ready {
            behind <= blocks_in(&self.epoch.params, 10_000, 8)
        } else {
            if self.readiness.goal.is_none() && self.is_informed() {
                let finalized = self.chain.tree.best_final.as_ref().map(|best| best.block);
                self.readiness.goal = Some(Goal { confirmed: self.target(), finalized });
            }
            let reached = |ours: BlockRef, goal: Option<BlockRef>| {
                goal.is_none_or(|goal| {
                    ours.round >= goal.round || self.chain.tree.is_dead(goal.hash)
                })
            };
            self.readiness.goal.is_some_and(|goal| {
                reached(confirmed.block, goal.confirmed) && reached(finalized.block, goal.finalized)
            }) && behind <= blocks_in(&self.epoch.params, 500, 1)
                && self.mempool.knows_its_inbox()
        };
        if self.readiness.may_be_rolled_back && (ready || self.is_level()) {
            (self.readiness.may_be_rolled_back, self.pass_due) = (false, true);
        }
        if ready != self.readiness.ready {
            tracing::info!(ready, height = %confirmed.block.height, "readiness has changed");
            (self.readiness.ready, self.readiness.goal) = (ready, None);
            self.pass_due = true;
            self.pulses.hurry();
            self.publish(Update::Ready(ready));
            if ready {
                self.sift_outbox();
            }
            if ready && std::mem::take(&mut self.readiness.never_caught_up) {
                let disk = self.disk.clone();
                self.run(JobKind::Prune, move || Ok(note_caught_up(&*disk)?), |_, ()| {});
            }
        }
    }

    /// Whether some peer leads to a producer, none that does is ahead, and no known block is lacking.
    fn is_level(&self) -> bool {
        let statuses = self.peers.links.values().map(|link| &link.status);
        let linked = statuses.filter(|it| !it.path.is_empty() || !it.outlet.is_empty());
        let (ours, known_final) = (self.chain.confirmed().block, &self.chain.tree.best_final);
        linked.map(|it| it.confirmed).max().is_some_and(|theirs| theirs <= ours.height)
            && known_final.iter().all(|it| it.block.round <= self.chain.finalized().block.round)
    }

    /// Whether it takes forwarded transactions, and sends cancels on.
    pub(super) fn is_relaying(&self) -> bool {
        self.readiness.ready
            || !self.sync.is_under_way()
                && self.mempool.knows_its_inbox()
                && self.has_something_to_show()
    }

    /// Whether what is on the disk is worth serving as stale, though the node may never have been
    /// ready. It is not if the disk is empty or may be old, or a peer shows it to be.
    fn has_something_to_show(&self) -> bool {
        let height = self.chain.confirmed().block.height;
        let far = height.0 + blocks_in(&self.epoch.params, 10_000, 8);
        let is_old = self.peers.links.values().any(|link| link.status.confirmed.0 > far);
        let Readiness { never_caught_up, may_be_rolled_back, .. } = self.readiness;
        let is_restored = self.has_old_disk() || never_caught_up || may_be_rolled_back;
        !is_restored && (self.readiness.ready || height > Height::ZERO && !is_old)
    }

    /// Whether this producer may have forgotten blocks that it helped to confirm.
    pub(super) fn has_old_disk(&self) -> bool {
        self.role.producer().is_some_and(|producer| producer.has_old_disk())
    }

    pub(super) fn activity(&self) -> Activity {
        let (pulses, params) = (&self.pulses, &self.epoch.params);
        let is_fresh = pulses.is_fresh(params, self.clocks.steady);
        let is_cut_off = !is_fresh && pulses.hears_nothing(params, self.uptime_ms);
        match self.sync.download() {
            Some(sync) => sync.activity(self.uptime_ms),
            None if self.readiness.ready && is_fresh && self.mempool.knows_its_inbox() => {
                Activity::Current
            }
            None if is_cut_off && self.has_something_to_show() => Activity::CutOff,
            None if self.readiness.ready && !pulses.has_word(params, self.clocks.steady) => {
                Activity::Connecting
            }
            None if self.readiness.ready => Activity::CatchingUp { target: self.target_height() },
            None if self.readiness.goal.is_none() => Activity::Connecting,
            None => Activity::CatchingUp { target: self.target_height() },
        }
    }
}
