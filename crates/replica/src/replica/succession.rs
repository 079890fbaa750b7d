//! Where changes of the chain meet the rest of the node, which may get or lose its seat by one.

use std::sync::Arc;

use marrowgate_types::{BlockRef, Certificate, Committees, Handover, Timestamp};
use marrowgate_wire::LEAVER_GRACE_MS;

use super::stall::is_later;
use super::{Replica, Role};
use crate::freshness::Pulses;
use crate::past::Past;
use crate::pool::Mempool;
use crate::pool::inbox::Source;
use crate::producer::Producer;
use crate::succession::Condition;
use crate::{Action, Activity, Halt, Peer, Place, Update, window_ms};

impl Replica {
    pub(super) fn take_handovers(
        &mut self,
        from: Peer,
        handovers: Vec<Arc<Handover>>,
        settled: Option<Arc<Certificate>>,
    ) -> Result<(), Halt> {
        if let Some(restart) = handovers.iter().find(|it| self.port.committees.is_overruled_by(it))
        {
            return self.take_overruling(from, restart);
        }
        let known = self.port.committees.latest().epoch();
        let new: Vec<_> = handovers.into_iter().filter(|it| it.epoch() > known).collect();
        let decided = new.iter().filter_map(|it| it.final_decision());
        let decided = decided.map(|it| Arc::new(it.certificate.clone()));
        let proofs: Vec<_> = decided.chain(settled.iter().cloned()).collect();
        let first = match new.first() {
            Some(next) => next.final_decision().map(|it| it.certificate.block),
            None => settled.as_ref().map(|it| it.block),
        };
        if !self.believes(from, &new, first) {
            return Ok(());
        }
        self.succession.take(&self.config, new)?;
        // A producer shows only what it holds. A producer that is to fetch a follower's blocks hears of
        // those separately, unless it has no seat any more.
        let has_seat =
            self.succession.committees().latest().id_of(self.config.key.address()).is_some();
        let is_hearsay = has_seat && self.role.is_producer() && from.producer().is_none();
        let last = proofs.last().filter(|_| !is_hearsay);
        // It goes first, so that a change which is long over gives this node no role in passing.
        last.iter().for_each(|certificate| self.certify(certificate));
        self.follow_changes()?;
        if let Some(last) = last.filter(|_| from.producer().is_some()) {
            self.with_producer(|it, around| it.consensus.learn(around.io.now, last.clone()));
        }
        Ok(())
    }

    /// Stops at an emergency `restart` that takes the place of a change which is known here, unless it is of a branch
    /// that was given up. Its pledges say that the change's epoch never began, so a chain that moves, or
    /// a producer's own block of that epoch, tells against it.
    fn take_overruling(&mut self, from: Peer, restart: &Arc<Handover>) -> Result<(), Halt> {
        let has_begun = self.chain.confirmed().state.epoch().number >= restart.epoch();
        let is_refuted = has_begun && self.role.is_producer() && from.producer().is_none();
        if is_refuted
            || !self.stands_still()
            || !self.believes(from, std::slice::from_ref(restart), None)
        {
            return Ok(());
        }
        Err(Halt::Restarted { epoch: restart.epoch() })
    }

    /// Whether to follow `handovers` that `from` shows, of which the block `decided` the first. A node that
    /// does not follow them still reaches every change by running the blocks.
    fn believes(&self, from: Peer, handovers: &[Arc<Handover>], decided: Option<BlockRef>) -> bool {
        let (ours, confirmed) = (self.chain.finalized().block, self.chain.confirmed().block);
        match decided {
            Some(block) if self.chain.tree.trunk.find(block.hash).is_some() => return true,
            Some(block) if !is_later(block, ours) => return false,
            _ if self.past == Past::Single => return true,
            _ => {}
        }
        let is_newcomer =
            |key| handovers.iter().any(|it| it.decision.change.newcomer() == Some(key));
        let has_seat = !matches!(from, Peer::Follower(key) if !is_newcomer(key));
        let link = self.peers.links.get(&from);
        if !self.role.is_producer() {
            return has_seat || link.is_some_and(|it| it.is_dialled || it.gets != Place::None);
        }
        let is_finalizing = !self.stands_still() && confirmed.height <= ours.height.next();
        let needs_followers = self.is_stalled()
            && (self.seeks_chain() || handovers.iter().any(|it| it.decision.change.moves_seats()));
        !is_finalizing
            && (from.producer().is_some()
                || self.past == Past::Unknown && (has_seat || needs_followers))
    }

    /// Lends the chain's epoch and the known committees to the other parts and threads, if they have
    /// changed. Nothing else hands a change on.
    pub(super) fn follow_changes(&mut self) -> Result<(), Halt> {
        self.succession.follow(&self.config, &self.chain.tree)?;
        let (epochs, committees) = (self.chain.epochs(), self.succession.committees());
        self.pin.check(committees)?;
        let mark = |it: &Committees| (it.latest().epoch(), it.is_settled());
        let are_new = mark(committees) != mark(&self.port.committees);
        if are_new || !Arc::ptr_eq(epochs.current(), &self.port.epoch) {
            self.port.epoch = epochs.current().clone();
            self.batches.set_epoch(self.port.epoch.clone());
            self.verifier.epochs.replace(epochs.clone(), committees.clone());
        }
        if are_new { self.take_committees() } else { Ok(()) }
    }

    fn take_committees(&mut self) -> Result<(), Halt> {
        let committees = self.succession.committees().clone();
        let before = std::mem::replace(&mut self.port.committees, committees.clone());
        self.port.pass_due = true;
        if committees.latest().epoch() > before.latest().epoch() {
            let (epoch, producers) = (committees.latest().epoch(), committees.latest().size());
            tracing::info!(epoch, producers, "a change of the chain is final");
        }
        // These go out before any link is ended below.
        self.peers
            .links
            .values_mut()
            .for_each(|it| (it.wants_handovers, it.handovers_ms) = (it.has_spoken, 0));
        self.show_handovers()?;
        self.send_status(self.peers.matching(|_, _| true));
        let me = committees.peer(self.config.key.address());
        let is_new_role = me != std::mem::replace(&mut self.port.me, me);
        // A link is made for what its two ends are, so it is made again when either has changed.
        for peer in self.peers.matching(|peer, _| is_new_role || !self.is_known_as(peer)) {
            self.peers.disconnect(&mut self.port.io(), peer, "a seat has changed hands");
        }
        self.succession.met.retain(|&peer, _| {
            committees.key(peer).is_some_and(|key| committees.peer(key) == peer)
        });
        self.health.make_room(committees.latest());
        self.forget_closed();
        self.with_pulses(Pulses::reseat);
        self.timekeeper.seat(committees.latest(), me);
        self.archive.seat(&committees, me.producer());
        if is_new_role {
            self.change_role()?;
        }
        let (decided, handovers) =
            (self.succession.last_certificate(), self.succession.all().to_vec());
        let decided = decided.filter(|it| self.chain.tree.knows(it.block.hash));
        decided.iter().for_each(|certificate| self.certify(certificate));
        self.with_producer(|producer, around| {
            producer.unsaved_handovers = handovers;
            producer.consensus.set_committees(committees);
            decided.into_iter().for_each(|it| producer.consensus.learn(around.io.now, it));
        });
        Ok(())
    }

    fn show_handovers(&mut self) -> Result<(), Halt> {
        let is_making_blocks = self.role.is_producer() && !self.stands_still();
        let tree = &self.chain.tree;
        self.succession.show(&mut self.port.io(), &mut self.peers, tree, is_making_blocks)
    }

    /// Whether `peer` is still what its key stands for.
    pub(super) fn is_known_as(&self, peer: Peer) -> bool {
        let committees = &self.port.committees;
        committees.key(peer).is_some_and(|key| committees.peer(key) == peer)
    }

    /// A former producer knows that it is admitted only while it gets blocks from well after its grace.
    pub(super) fn is_leaving(&self) -> bool {
        let (key, latest) = (self.config.key.address(), self.port.committees.latest());
        if latest.id_of(key).is_some() || !latest.roster().contains(&key) {
            return false;
        }
        let epochs = self.chain.epochs().all().iter().rev();
        let first_without = epochs.take_while(|it| it.committee.id_of(key).is_none()).last();
        self.activity() != Activity::Current
            || first_without.is_none_or(|epoch| {
                let began = epoch.slots.next_start(Timestamp::ZERO);
                let since_ms = self.chain.confirmed().state.time().ms_since(began);
                since_ms < 2 * LEAVER_GRACE_MS + window_ms(&epoch.params)
            })
    }

    fn change_role(&mut self) -> Result<(), Halt> {
        let met: Vec<_> = self.succession.met.values().cloned().collect();
        self.batches.set_author(self.port.me.producer());
        if let Some(id) = self.port.me.producer() {
            tracing::info!(producer = id.0, "this node now has a seat");
            // This reads one small file, once in the life of a key.
            let (genesis, tree) = (self.chain.manifest().genesis, &self.chain.tree);
            let producer = Producer::open(
                &self.config,
                id,
                &self.disk,
                genesis,
                tree,
                &self.succession,
                self.port.now,
            )?;
            self.role = Role::Producer(Box::new(producer));
            // It was ready on one upstream's word, and a producer must have heard from the others.
            self.readiness.withdraw();
            self.publish(Update::Ready(false));
            met.into_iter().for_each(|endpoint| self.port.io().act(Action::Dial(endpoint)));
        } else {
            tracing::warn!(
                "this node's seat has been removed, and it goes on as a follower, but only of nodes that list its \
                 key by `marrowgate peers admit`. Without those it stands still, and so does its continuous \
                 backup. Once the others have rebuilt its share of history, stop it and destroy its key"
            );
            self.role = Role::Follower(Box::default());
            self.take_leads(&met);
        }
        self.with_mempool(Mempool::change_role);
        Ok(())
    }

    /// Shows handovers to those who lack them, and says so if this node is ready for a change.
    pub(super) fn tend_changes(&mut self) -> Result<(), Halt> {
        self.show_handovers()?;
        let is_current = self.activity() == Activity::Current
            && self.role.producer().is_none_or(|it| it.consensus.is_sure());
        let state = &self.chain.confirmed().state;
        let condition = |next: &[_]| {
            let settled = self.peers.links.iter().filter(|(_, link)| {
                link.status.epoch >= state.epoch().number && !link.status.is_rebuilding
            });
            let settled: Vec<_> = settled.filter_map(|(peer, _)| peer.producer()).collect();
            let has_spares = is_current && self.archive.prepare_for_seats(next, &settled);
            let has_history = has_spares && !self.archive.is_rebuilding_without(1);
            Condition { is_current, has_spares, has_history }
        };
        let own = self.succession.declarations(&self.port.io(), &self.config, state, condition)?;
        if !own.is_empty() {
            // Like a follower's, they need no answer, and are sent again if no block holds them.
            self.with_mempool(|mempool, around| mempool.submit(around, Source::Follower, own));
            self.port.pass_due = true;
        }
        Ok(())
    }
}
