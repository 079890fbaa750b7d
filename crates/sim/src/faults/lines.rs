//! Thin and lossy lines under load, and the demand that throughput comes back after them.

use std::collections::BTreeSet;

use marrowgate_replica::Relation;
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
    /// delaying it. So no window has stayed shut, and no queue is still draining. Then every pool must empty.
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
        self.carry_load_past_damage(at, honest)?;
        self.await_steps("every pool is empty and no call is open", |run| {
            run.cluster.views().all(|view| view.counters.pool_transactions == 0)
                && run.cluster.audit.open_calls() == 0
        })
    }

    /// Damage lies on a disk until it is read, and then stops its node: a fault that healing has not ended.
    /// Node `at` must then pass once all are back. Each node that the load depends on earns one more try.
    fn carry_load_past_damage(&mut self, at: usize, honest: &[usize]) -> Checked {
        let mut excused = BTreeSet::new();
        loop {
            let stops = |it| (it, self.cluster.audit.damage_stops(it));
            let before: Vec<_> =
                self.carriers(at).difference(&excused).copied().map(stops).collect();
            let result = self.carry_load(at);
            let stopped =
                before.iter().filter(|&&(it, stops)| self.cluster.audit.damage_stops(it) > stops);
            let stopped: Vec<_> = stopped.map(|&(it, _)| it).collect();
            let is_late = matches!(result, Err(Violation { checker: Checker::Throughput, .. }));
            if !is_late || stopped.is_empty() {
                return result;
            }
            excused.extend(stopped);
            self.count(Seen::RepeatedLoad);
            self.settle(honest)?;
        }
    }

    /// The producers, and the nodes on the way from `at` up to one.
    fn carriers(&self, mut at: usize) -> BTreeSet<usize> {
        let mut carriers: BTreeSet<_> = (0..self.cluster.setup.producers).collect();
        while carriers.insert(at) && self.cluster.nodes[at].replica.is_some() {
            let peers = self.cluster.view(at).peers;
            let upstream = peers.iter().find(|it| it.relation == Relation::Upstream);
            at = upstream.map_or(at, |it| self.cluster.identity(it.peer));
        }
        carriers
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

#[cfg(test)]
mod tests {
    use marrowgate_disk::Disk;

    use super::*;

    const ALL: [usize; 6] = [0, 1, 2, 3, 4, 5];

    /// Four producers and two followers of theirs, with the state of node `spoilt` damaged and not yet read.
    fn with_damage(spoilt: usize) -> Run {
        let mut setup = Setup::new(4, 2);
        setup.settings.cache_bytes = 0;
        let mut run = Run::new(setup, 1).unwrap();
        run.traffic_ms = None;
        run.pass_slots(40).unwrap();
        let disk = &run.cluster.nodes[spoilt].disk;
        for name in disk.list().unwrap().iter().filter(|it| it.ends_with(".pack")) {
            let size = disk.open(name).unwrap().size().unwrap();
            (0..size).for_each(|offset| disk.spoil(name, offset));
        }
        run.cluster.audit.damaged(spoilt);
        run
    }

    fn stops_and_repeats(run: &Run) -> [u64; 2] {
        [Seen::MetDamage, Seen::RepeatedLoad].map(|seen| run.cluster.audit.counts[seen])
    }

    #[test]
    fn the_load_is_repeated_if_damage_stops_its_node() {
        let mut run = with_damage(2);
        run.carry_load_past_damage(2, &ALL).unwrap();
        assert_eq!(stops_and_repeats(&run), [1, 1]);
        assert_eq!(run.cluster.audit.counts[Seen::Throughput], 1);
    }

    #[test]
    fn damage_that_stops_an_unrelated_follower_excuses_no_late_load() {
        let mut run = with_damage(5);
        run.cluster.pause(4);
        assert_eq!(run.carry_load_past_damage(4, &ALL).unwrap_err().checker, Checker::Throughput);
        assert_eq!(stops_and_repeats(&run), [1, 0]);
    }
}
