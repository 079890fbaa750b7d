//! Whether the node has caught up, and may serve clients.
//!
//! A node first needs fresh word of how far the chain has come: a producer from the answers to its
//! challenge, and a follower from its upstream. It is ready once it has reached the confirmed and
//! final blocks that it knew of then, is close to the latest, and has read its inbox back. A producer on an
//! old disk must have recovered too, since operators take readiness as leave to touch the next disk.
//! It stays ready until it learns that it is far behind, but is *current* only while it has
//! [recent word](crate::freshness).
//!
//! A node that starts in a halt never gets that far. It may still show what it has, as stale, and carry
//! cancels. But nothing on a follower's disk tells a restart from a volume that was rolled back, so a
//! follower does so only once it is *level*: as far as a peer that is linked to a producer.

use marrowgate_types::{BlockRef, Height, Params};

use super::Pulses;
use crate::chain::Chain;
use crate::limits::blocks_in;
use crate::peers::Peers;
use crate::{Activity, Config, Moment, Peer};

/// The rest of the node, as far as readiness depends on it.
pub(crate) struct Around<'a> {
    pub(crate) params: &'a Params,
    pub(crate) peers: &'a Peers,
    pub(crate) chain: &'a Chain,
    pub(crate) is_fetching_state: bool,
    /// Whether the inbox has been read back from the disk.
    pub(crate) knows_its_inbox: bool,
    /// Whether this is a producer that may have forgotten blocks that it helped to confirm.
    pub(crate) has_old_disk: bool,
    /// See [`crate::pin`].
    pub(crate) has_met_pin: bool,
    /// The block that its timeline goes on from, which may have no certificate that a peer would show.
    pub(crate) base: Option<BlockRef>,
}

impl Around<'_> {
    /// A node that is further behind than this is not ready, whatever it was.
    fn far_blocks(&self) -> u64 {
        blocks_in(self.params, 10_000, 8)
    }

    /// Whether some peer leads to a producer, none that does is ahead, and no known block is lacking.
    fn is_level(&self) -> bool {
        let statuses = self.peers.links.values().map(|link| &link.status);
        let linked = statuses.filter(|it| !it.path.is_empty() || !it.outlet.is_empty());
        let (ours, known_final) = (self.chain.confirmed().block, &self.chain.tree.best_final);
        linked.map(|it| it.confirmed).max().is_some_and(|theirs| theirs <= ours.height)
            && known_final.iter().all(|it| it.block.round <= self.chain.finalized().block.round)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Readiness {
    ready: bool,
    is_abreast: bool,
    goal: Option<Goal>,
    /// Whether this is a follower that has never caught up on this very disk.
    never_caught_up: bool,
    /// Whether this is a follower that has not been seen to be level since it started.
    may_be_rolled_back: bool,
    /// Whether its operator has said to show what the disk has, whatever its past.
    serves_stale: bool,
}

impl Readiness {
    /// A follower `is_blank` if it has never caught up on this very disk.
    pub(crate) fn new(config: &Config, me: Peer, is_blank: bool) -> Self {
        let (is_follower, serves_stale) = (me.producer().is_none(), config.serves_stale);
        Self {
            ready: false,
            is_abreast: false,
            goal: None,
            never_caught_up: is_follower && is_blank,
            may_be_rolled_back: is_follower && !serves_stale,
            serves_stale,
        }
    }

    /// Whether it has all the blocks that its peers show, though it may doubt those or its own disk.
    pub(crate) fn is_abreast(&self) -> bool {
        self.is_abreast
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.ready
    }

    /// Stops serving, whatever the chain shows.
    pub(crate) fn withdraw(&mut self) {
        (self.ready, self.goal) = (false, None);
    }

    /// Judges the node afresh. It `is_informed` once it has been told how far the chain has come.
    pub(crate) fn judge(&mut self, around: &Around<'_>, is_informed: bool) -> Change {
        self.is_abreast = self.has_caught_up(around, is_informed);
        let ready = self.is_abreast && around.has_met_pin && (self.ready || !around.has_old_disk);
        let is_level = self.may_be_rolled_back && (ready || around.is_level());
        self.may_be_rolled_back &= !is_level;
        if ready == self.ready {
            return if is_level { Change::Level } else { Change::None };
        }
        tracing::info!(ready, height = %around.chain.confirmed().block.height, "readiness has changed");
        (self.ready, self.goal) = (ready, None);
        self.never_caught_up &= !ready;
        if ready { Change::Ready } else { Change::NotReady }
    }

    fn has_caught_up(&mut self, around: &Around<'_>, is_informed: bool) -> bool {
        let chain = around.chain;
        let (confirmed, finalized) = (chain.confirmed().block, chain.finalized().block);
        let behind = chain.target_height().0.saturating_sub(confirmed.height.0);
        if around.is_fetching_state {
            return false;
        }
        if self.ready {
            return behind <= around.far_blocks();
        }
        if self.goal.is_none() && is_informed {
            let finalized = chain.tree.best_final.as_ref().map(|best| best.block);
            self.goal = Some(Goal { confirmed: chain.target(), finalized });
        }
        let reached = |ours: BlockRef, goal: Option<BlockRef>| {
            goal.is_none_or(|goal| ours.round >= goal.round || chain.tree.is_dead(goal.hash))
        };
        self.goal
            .is_some_and(|it| reached(confirmed, it.confirmed) && reached(finalized, it.finalized))
            && behind <= blocks_in(around.params, 500, 1)
            && reached(confirmed, around.base)
            && around.knows_its_inbox
    }

    /// Whether the node takes forwarded transactions, and sends cancels on.
    pub(crate) fn is_relaying(&self, around: &Around<'_>) -> bool {
        self.ready
            || !around.is_fetching_state
                && around.knows_its_inbox
                && self.has_something_to_show(around)
    }

    /// Whether what is on the disk is worth serving as stale, though the node may never have been
    /// ready. It is not if the disk is empty or may be old, or a peer shows it to be.
    fn has_something_to_show(&self, around: &Around<'_>) -> bool {
        let height = around.chain.confirmed().block.height;
        let far = height.0 + around.far_blocks();
        let is_old = around.peers.links.values().any(|link| link.status.confirmed.0 > far);
        let is_copy = self.never_caught_up && !self.serves_stale;
        let is_restored = around.has_old_disk || is_copy || self.may_be_rolled_back;
        !is_restored && around.has_met_pin && (self.ready || height > Height::ZERO && !is_old)
    }

    /// What a node that is fetching no state tells its clients.
    pub(crate) fn activity(
        &self,
        around: &Around<'_>,
        pulses: &Pulses,
        now: Moment,
        uptime_ms: u64,
    ) -> Activity {
        let is_fresh = pulses.is_fresh(around.params, now);
        let is_cut_off = !is_fresh && pulses.hears_nothing(around.params, uptime_ms);
        let has_word =
            if self.ready { pulses.has_word(around.params, now) } else { self.goal.is_some() };
        if self.ready && is_fresh && around.knows_its_inbox {
            Activity::Current
        } else if is_cut_off && self.has_something_to_show(around) {
            Activity::CutOff
        } else if has_word {
            Activity::CatchingUp { target: around.chain.target_height() }
        } else {
            Activity::Connecting
        }
    }
}

#[derive(Clone, Copy)]
struct Goal {
    confirmed: Option<BlockRef>,
    finalized: Option<BlockRef>,
}

/// What a judgement has changed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Change {
    None,
    /// The node is not ready yet, but has been seen to be level.
    Level,
    Ready,
    NotReady,
}
