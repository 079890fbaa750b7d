//! Thin and lossy lines under load, and the demand that throughput comes back after them.

use marrowgate_types::{Action, Call, Transaction, Units};
use rand::RngExt;

use super::Repair;
use crate::check::demand;
use crate::setup::pick;
use crate::{Checked, Checker, Line, Run, Seen, Setup, Violation, Work};

/// So many calls of this size make a slot's load. It fits the smallest block, and is enough to make a
/// producer with five peers send pieces.
const CALLS: usize = 40;
const INPUT_BYTES: usize = 1_800;
const LOADED_SLOTS: u64 = 4;
/// Each line then adds this part of a slot to a trip.
const SLOT_PER_DELAY: u64 = 16;
/// The last of the load must be final within this many slots, and this time.
const LATE_SLOTS: u64 = 3;
const LATE_MS: u64 = 500;

impl Run {
    fn load(&mut self) -> Vec<Transaction> {
        let (input, method, max_units) = (vec![0; INPUT_BYTES], "none".into(), Units(1));
        let call =
            Action::Call(Call { input, method, max_units, ..Work::of(1).call(Setup::worker(0)) });
        (0..CALLS).map(|_| self.clients.next(call.clone())).collect()
    }

    /// Thins the line of one node or of all, and sends a burst through that node.
    pub(super) fn thin_lines(&mut self, at: usize) -> Repair {
        let random = &mut self.cluster.random;
        let line = Line {
            kbit_per_s: Some(pick(random, &[256, 2_000, 20_000])),
            delay_ms: pick(random, &[0, 15, 60]),
            loss_per_10k: pick(random, &[0, 50, 500]),
            site: 0,
        };
        let (all, bursts): (bool, _) = (random.random(), pick(random, &[1, 1, 5]));
        let nodes = self.cluster.nodes.iter_mut().enumerate();
        nodes.filter(|&(other, _)| all || other == at).for_each(|(_, node)| node.line = line);
        let burst = (0..bursts).flat_map(|_| self.load()).collect();
        self.cluster.submit(at, burst);
        self.count(Seen::ThinLine);
        Repair::Lines
    }

    /// After thin lines, and with nobody lying, any node must take a steady load without refusing or
    /// delaying it. So no window has stayed shut, and no queue is still draining.
    pub(crate) fn demand_throughput(&mut self, honest: &[usize]) -> Checked {
        let has_room = self.cluster.setup.settings.pool_bytes >= 1 << 20;
        if self.cluster.audit.counts[Seen::ThinLine] == 0 || honest.len() < self.size() || !has_room
        {
            return Ok(());
        }
        // With no delay at all, even a window that has stayed shut would carry it.
        let line = Line { delay_ms: self.cluster.slot_ms() / SLOT_PER_DELAY, ..Line::default() };
        self.cluster.nodes.iter_mut().for_each(|node| node.line = line);
        let at = pick(&mut self.cluster.random, honest);
        // Damage lies on a disk until it is read, and then stops its node: a fault that healing has not
        // ended. The same node must then pass once all are back, and each spoilt byte earns one more try.
        for _ in 0..self.cluster.audit.counts[Seen::DamagedDisk] {
            let stops = self.cluster.audit.counts[Seen::MetDamage];
            match self.carry_load(at) {
                Err(Violation { checker: Checker::Throughput, .. })
                    if self.cluster.audit.counts[Seen::MetDamage] > stops =>
                {
                    self.settle(honest)?;
                }
                result => return result,
            }
        }
        self.carry_load(at)
    }

    fn carry_load(&mut self, at: usize) -> Checked {
        let mut sent = Vec::new();
        for _ in 0..LOADED_SLOTS {
            let load = self.load();
            sent.extend(load.iter().map(Transaction::id));
            let ticket = self.cluster.submit(at, load);
            self.pass_slots(1)?;
            let refusal = self.cluster.answer(ticket).into_iter().flatten().find(|it| it.is_err());
            demand!(refusal.is_none(), Throughput, "after healing, node {at} says {refusal:?}");
        }
        self.pass_ms((LATE_SLOTS - 1) * self.cluster.slot_ms() + LATE_MS)?;
        sent.retain(|&id| !self.cluster.audit.is_final(id));
        demand!(
            sent.is_empty(),
            Throughput,
            "{} transactions sent to node {at} after healing are not final in time{}",
            sent.len(),
            self.cluster.describe()
        );
        self.count(Seen::Throughput);
        Ok(())
    }
}
