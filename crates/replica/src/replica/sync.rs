//! Where fetching and serving meet the rest of the node.

use std::sync::Arc;

use marrowgate_types::Certificate;

use super::Replica;
use crate::Update;
use crate::chain::Chain;
use crate::sync::{Around, Jumped, Syncer};

impl Replica {
    pub(super) fn with_syncer<T>(
        &mut self,
        work: impl FnOnce(&mut Syncer, &mut Around<'_>) -> T,
    ) -> T {
        let mut around = Around {
            seeks_chain: self.seeks_chain(),
            past: self.past.of_blocks(&self.config, self.chain.finalized()),
            fan_out: self.fan_out(),
            io: self.port.io(),
            config: &self.config,
            disk: &self.disk,
            random: &mut self.random,
            counters: &mut self.counters,
            peers: &mut self.peers,
            chain: &mut self.chain,
            batches: &mut self.batches,
            archive: &mut self.archive,
            succession: &self.succession,
            ready: self.readiness.is_ready(),
            halts: Vec::new(),
            jumped: None,
        };
        let result = work(&mut self.syncer, &mut around);
        let Around { halts, jumped, .. } = around;
        halts.into_iter().for_each(|halt| self.check(Err(halt)));
        self.forget_closed();
        if let Some(Jumped { tip, manifest, log_start, stands, is_logged }) = jumped {
            self.with_chain(|chain, around| {
                chain.jump(around, tip.clone(), manifest, log_start, is_logged)
            });
            self.publish(Update::Synced(tip));
            self.settle(Some(stands), Vec::new());
            self.with_chain(Chain::prune);
        }
        result
    }

    pub(super) fn certify(&mut self, certificate: &Arc<Certificate>) {
        self.with_syncer(|syncer, around| syncer.certify(around, certificate));
    }

    pub(super) fn sync_state(&mut self) {
        if self.with_syncer(Syncer::pass).is_some_and(|undone| self.may_undo(undone)) {
            self.with_syncer(Syncer::jump);
        }
    }
}
