//! More requests than the processors can check, and the demand that this ends when they do.

use marrowgate_types::{Action, Amount, Transaction};
use rand::RngExt;

use super::Repair;
use crate::check::demand;
use crate::setup::{address, pick};
use crate::{Checked, Processor, Run, Seen};

/// The slow processors check this many signatures in a slot, and are offered three times as many.
const CAPACITY: u64 = 10;
const OFFERED: u64 = 3 * CAPACITY;
const SURGE_SLOTS: u64 = 4;
/// Afterwards every node must make a new transaction final within this time and so many slots. Those
/// are what it takes to check all that was offered twice, and then a usual wait.
const RECOVERY_MS: u64 = 2_000;
const RECOVERY_SLOTS: u64 = 2 * SURGE_SLOTS * OFFERED / CAPACITY + 4;

impl Run {
    fn slow_processor(&self) -> Processor {
        let slot_ns = self.cluster.slot_ms() * 1_000_000;
        // An idle round then takes about a tenth of the thread for votes.
        let message_ns = slot_ns / 200 / self.cluster.setup.producers as u64;
        let signature_ns = 2 * slot_ns / CAPACITY;
        Processor { signature_ns, message_ns, vote_ns: message_ns, ..Processor::SMALL }
    }

    fn payment(&mut self) -> Transaction {
        self.clients.next(Action::Transfer { to: address("user", 1), amount: Amount(1) })
    }

    /// Leaves one node or all too little time even for their votes, and sends a crowd to that node.
    pub(super) fn starve(&mut self, at: usize) -> Repair {
        let (slow, random) = (self.slow_processor(), &mut self.cluster.random);
        let (all, times): (bool, _) = (random.random(), pick(random, &[1, 10, 30]));
        let (message_ns, vote_ns) = (times * slow.message_ns, times * slow.vote_ns);
        let nodes = self.cluster.nodes.iter_mut().enumerate();
        for (_, node) in nodes.filter(|&(other, _)| all || other == at) {
            node.processor = Processor { message_ns, vote_ns, ..slow };
        }
        for _ in 0..OFFERED {
            let payment = self.payment();
            _ = self.cluster.request(at, vec![payment]);
        }
        self.count(Seen::Starved);
        Repair::Processors
    }

    /// Gives every node a sound processor. It is still charged, so that nothing overtakes its queues.
    pub(super) fn mend_processors(&mut self) {
        let nodes = self.cluster.nodes.iter_mut();
        for node in nodes.filter(|it| it.processor != Processor::default()) {
            node.processor = Processor::SMALL;
        }
    }

    /// Makes a new payment final through each node's door. One that has had no answer for some slots
    /// is sent again, since its node may have restarted.
    fn pay_through_each(&mut self, nodes: &[usize]) -> Checked {
        let mut payments = Vec::from_iter(nodes.iter().map(|&at| (at, self.payment(), 0, 0)));
        self.await_that("the overload is over at every node", |Self { cluster, .. }| {
            payments.retain(|(_, payment, ..)| !cluster.audit.is_final(payment.id()));
            for (at, payment, ticket, due_ms) in &mut payments {
                let is_taken = cluster.answer(*ticket).map(|answer| answer[0].is_ok());
                if !is_taken.unwrap_or(cluster.now_ms() < *due_ms) {
                    let asked = cluster.request(*at, vec![payment.clone()]);
                    let patience_ms = asked.err().unwrap_or(SURGE_SLOTS * cluster.slot_ms());
                    (*ticket, *due_ms) = (asked.unwrap_or(0), cluster.now_ms() + patience_ms);
                }
            }
            payments.is_empty()
        })
    }

    /// Offers one node three times what any can check, from senders who retry and fail over. When they
    /// stop the processors stay slow, and every node must soon be as good as before. If a node lies
    /// or damage stops one, it has the usual time for healing. Otherwise this gives the percentage of
    /// the bound that it took.
    pub(crate) fn demand_recovery(&mut self, honest: &[usize]) -> Checked<Option<u64>> {
        let (slow, slot_ms) = (self.slow_processor(), self.cluster.slot_ms());
        self.cluster.nodes.iter_mut().for_each(|node| node.processor = slow);
        self.cluster.earlier_batches.close();
        let stops = |run: &Self| run.cluster.audit.counts[Seen::MetDamage];
        let (stops_before, first) = (stops(self), pick(&mut self.cluster.random, honest));
        let mut due: Vec<(u64, usize, Transaction)> = Vec::new();
        for _ in 0..SURGE_SLOTS * OFFERED {
            let now_ms = self.cluster.now_ms();
            due.push((now_ms, first, self.payment()));
            for (_, at, payment) in Vec::from_iter(due.extract_if(.., |it| it.0 <= now_ms)) {
                if let Err(ms) = self.cluster.request(at, vec![payment.clone()]) {
                    due.push((now_ms + ms, pick(&mut self.cluster.random, honest), payment));
                }
            }
            self.pass_ms(slot_ms / OFFERED)?;
        }
        let ended_ms = self.cluster.now_ms();
        self.pay_through_each(honest)?;
        let took_ms = self.cluster.now_ms() - ended_ms;
        let is_bound = honest.len() == self.size() && stops(self) == stops_before;
        tracing::info!(took_ms, slot_ms, is_bound, "recovered");
        let bound_ms = RECOVERY_MS + RECOVERY_SLOTS * slot_ms;
        if is_bound {
            demand!(
                took_ms <= bound_ms,
                Recovery,
                "new transactions were final only {took_ms} ms after the overload{}",
                self.cluster.describe()
            );
            self.count(Seen::Recovery);
        }
        self.mend_processors();
        self.settle(honest)?;
        Ok(is_bound.then_some(100 * took_ms / bound_ms))
    }
}
