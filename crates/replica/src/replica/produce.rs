//! Where a producer's part meets the rest of the node.

use marrowgate_consensus as consensus;
use marrowgate_types::{BlockRef, MAX_EXTENSIONS, Rules};

use super::Replica;
use crate::chain::Naming;
use crate::producer::{Around, Producer, taken_up_to};
use crate::{Halt, Peer};

impl Replica {
    /// Lets the producer work, if this node is one.
    pub(super) fn with_producer<T>(
        &mut self,
        work: impl FnOnce(&mut Producer, &mut Around<'_>) -> T,
    ) -> Option<T> {
        let mut around = Around {
            io: self.port.io(),
            disk: &self.disk,
            peers: &mut self.peers,
            chain: &mut self.chain,
            health: &mut self.health,
            has_voted: false,
        };
        let result = work(self.role.producer_mut()?, &mut around);
        if around.has_voted && self.heartbeat.bring_forward(&around.io) {
            self.pulses.hurry_peers();
        }
        Some(result)
    }

    /// Whether this is a producer that may have forgotten blocks that it helped to confirm.
    pub fn has_old_disk(&self) -> bool {
        self.role.producer().is_some_and(Producer::has_old_disk)
    }

    pub(super) fn votes_saved(&mut self) {
        self.with_producer(|producer, _| producer.consensus.saved());
    }

    /// Takes a message from one that has a seat, or takes itself to have one.
    pub(super) fn hear_producer(&mut self, from: Peer, message: consensus::Message) {
        if let consensus::Message::Proofs { certificates, .. } = &message {
            for certificate in certificates {
                self.with_syncer(|syncer, around| {
                    syncer.compare_final(around, certificate, Some(from))
                });
            }
        }
        if let Some(from) = from.producer() {
            self.with_producer(|producer, around| producer.hear(around, from, message));
        }
    }

    pub(super) fn produce(&mut self) -> Result<(), Halt> {
        while let Some(parent) = self.role.producer().map(Producer::next_parent) {
            let clocks = self.port.clocks;
            self.timekeeper.review(&self.port.io(), clocks, &self.chain, parent);
            self.read_time();
            let has_met_pin = self.pin.is_met();
            self.with_producer(|producer, around| {
                producer.consensus.set_doubts_chain(!has_met_pin);
                producer.pass(around)
            })
            .transpose()?;
            if self.build().is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Which extensions this leader names on `parent` after so many `failures`, the most of them, and its
    /// plan for the next block.
    pub(super) fn naming(
        &mut self,
        parent: BlockRef,
        failures: usize,
    ) -> Option<(Naming, u8, Option<u8>)> {
        let slot_ms = self.port.io().params.block_time_ms;
        // With a final quorum at hand, finality lags only because some of its voters do.
        let voters_lag = self.role.producer()?.consensus.spare_voters().is_some()
            && self.chain.tree.trunk.finalized().block.height.next() < parent.height;
        let naming = match failures {
            0 if voters_lag || self.health.is_entrance_late(parent, slot_ms, &self.peers) => {
                Naming::Few
            }
            0 => Naming::All,
            _ => Naming::None,
        };
        let planned = self.chain.plan_extensions(&self.port.io(), &self.peers);
        // The parent's leader may have planned more than the producers have room for.
        Some((naming, planned.map_or(MAX_EXTENSIONS, |it| it + 1), planned))
    }

    /// Collects the block of this producer's turn from the parts, if they all have their share ready.
    fn build(&mut self) -> Option<()> {
        let turn = self.role.producer_mut()?.turn()?;
        let (naming, most, planned) = self.naming(turn.parent, turn.failures(&self.chain.tree))?;
        let begun =
            self.with_chain(|chain, around| chain.begun_after(around, turn.parent, naming, most))?;
        if self.with_mempool(|mempool, around| mempool.awaits_batch(around, turn.came_ms)) {
            return None;
        }
        self.review_capacity();
        let epoch = self.chain.tree.epoch_after(&turn.parent)?.clone();
        let capacity = self.batches.capacity().min(epoch.params.ordinary_units);
        let budget = turn.budget(&self.chain.tree, capacity, self.batches.weight());
        let taken = taken_up_to(&self.chain.tree, turn.parent);
        let named = self.with_chain(|chain, around| chain.named(around, turn.round, turn.parent));
        let ((continuations, extensions), time, first) = match named {
            Some(it) if it.time == epoch.slots.start(turn.time) => {
                ((it.continuations, it.extensions), it.time, it.batches)
            }
            _ => (begun, turn.time, Vec::new()),
        };
        let batches = self.with_mempool(|mempool, around| {
            mempool.fill_block(around, &first, budget, &taken, turn.parent.height, turn.time)
        });
        let handover = self.succession.handover(turn.round.epoch());
        let handover =
            handover.filter(|it| it.epoch() > epoch.number).map(|it| Box::new((**it).clone()));
        let planned = planned.filter(|_| epoch.rules >= Rules::SIXTH).unwrap_or(0);
        let begun = match self.chain.steps_after_loss(turn.parent, handover.as_deref()) {
            Some(continuations) => (continuations, 0, planned),
            None => (continuations, extensions, planned),
        };
        self.role.producer_mut()?.propose((epoch.rules, time), begun, batches, handover);
        Some(())
    }
}
