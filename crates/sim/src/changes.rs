//! Runs in which the operators change the chain among its faults.
//!
//! A run has either one suspect, who may lie and have a twin while at least four have seats, or one
//! disk that is wiped. Followers get seats in their order. Those who leave go on as followers.

use marrowgate_ledger::State;
use marrowgate_types::{
    Action, Body, Change, ChangeStep, Committee, Conditions, Nonce, Params, Producer, ProducerId,
    Rules,
};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::check::demand;
use crate::faults::{Fault, Repair};
use crate::setup::{address, pick};
use crate::{
    Checked, Cluster, FIRST_SEED_FROM_RULES_5, FIRST_SEED_WITH_NEW_RULES, Report, Run, Seen, Setup,
};

/// The faults that lose nothing which has been synced.
pub(crate) const FAULTS: [Fault; 13] = [
    Fault::Weather,
    Fault::LostVotes,
    Fault::Partition,
    Fault::OneWay,
    Fault::Pause,
    Fault::SlowJobs,
    Fault::ClockSkew,
    Fault::Kill,
    Fault::PowerCut,
    Fault::Blackout,
    Fault::FailedStart,
    Fault::FailedWrite,
    Fault::Stranger,
];
/// Operators think again if their change has not been decided after so many slots.
const PATIENT_SLOTS: u64 = 12;
/// A wiped producer that can recover does so within this time.
const RECOVERY_MS: u64 = 20_000;

impl Cluster {
    /// The state after the last block that is final anywhere.
    pub fn final_state(&self) -> State {
        self.audit.final_state().clone()
    }

    /// The change that gives the next follower a seat, if there is one.
    pub fn next_seat(&self) -> Option<Change> {
        let at = self.final_state().epoch().committee.roster().len();
        let node =
            self.nodes.get(at).filter(|_| at < self.setup.producers + self.setup.followers)?;
        Some(Change::AddProducer(Producer {
            name: format!("p{at}"),
            key: node.config.key.address(),
        }))
    }

    /// The change that takes the seat of node `at`.
    pub fn unseat(&self, at: usize) -> Change {
        Change::RemoveProducer(self.nodes[at].config.key.address())
    }

    /// Has every producer's operator send an approval of `change` to node `via`.
    pub fn approve(&mut self, change: &Change, via: usize) {
        let epoch = self.final_state().epoch().clone();
        let sign = |id: ProducerId| {
            let key = &self.nodes[id.index()].config.key;
            let step = ChangeStep::Propose { epoch: epoch.stamp(), change: change.clone() };
            let body = Body {
                chain: epoch.committee.chain(),
                sender: key.address(),
                nonce: Nonce(self.random.random_range(0..1 << 32)),
                expires: None,
                key: None,
                conditions: Conditions::NONE,
                action: Action::Change(step),
            };
            body.sign(key).expect("it is small")
        };
        let approvals = epoch.committee.ids().map(sign).collect();
        self.submit(via, approvals);
    }

    pub(crate) fn seated(&self) -> Committee {
        self.final_state().epoch().committee.clone()
    }
}

impl Setup {
    /// A cluster whose followers may get seats.
    pub(crate) fn draw_changing(random: &mut ChaCha8Rng, producers: Option<usize>) -> Self {
        let mut setup = Self::draw(random, producers);
        (setup.followers, setup.seats_change) = (random.random_range(2..=4), true);
        (setup.seeds, setup.members) = (setup.producers + setup.followers, 0);
        (setup.segment_blocks, setup.settings.max_followers) = (pick(random, &[2, 4, 8]), 8);
        tracing::info!(?setup);
        setup
    }
}

/// What the operators are after.
pub(crate) struct Goal {
    epoch: u64,
    change: Change,
    until_ms: u64,
}

impl Run {
    pub(crate) fn of_changing_seed(seed: u64, producers: Option<usize>) -> Checked<Report> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut setup = Setup::draw_changing(&mut random, producers);
        if seed >= FIRST_SEED_WITH_NEW_RULES {
            setup.rules = if seed < FIRST_SEED_FROM_RULES_5 { Rules::FOURTH } else { Rules::FIFTH };
        }
        let mut run = Self::new(setup, random.random())?;
        let (founders, slot_ms) = (run.cluster.setup.producers, run.cluster.slot_ms());
        let kinds = random.random_range(1..=5);
        let mut faults: Vec<_> = FAULTS.sample(&mut random, kinds).copied().collect();
        if founders >= 4 && random.random() {
            run.limits.suspects = vec![random.random_range(0..founders)];
            faults.push(Fault::Lie);
        }
        let may_wipe = run.limits.suspects.is_empty() && random.random();
        let mut wiped = None;
        let mut sleeper = random.random_ratio(1, 3).then(|| random.random_range(0..run.size()));
        sleeper.into_iter().for_each(|at| run.cluster.kill(at));
        let (end_ms, mut goal) =
            (run.cluster.now_ms() + random.random_range(40..=80) * slot_ms, None);
        while run.cluster.now_ms() < end_ms {
            run.govern(&mut goal);
            // The moments that matter are the few between a decision and its epoch's first final block.
            let is_decided = |it: &Cluster| it.audit.is_handing_over();
            let was_decided = is_decided(&run.cluster);
            run.pass_until(random.random_range(slot_ms..3 * slot_ms), |it| {
                !was_decided && is_decided(it)
            })?;
            let is_handing_over = is_decided(&run.cluster);
            let most_ms = pick(&mut random, &[30, slot_ms]);
            run.pass_ms(random.random_range(0..most_ms))?;
            if let Some(at) = sleeper.take_if(|_| run.cluster.seated().epoch() >= 2) {
                run.cluster.audit.counts[Seen::SleptThroughTwo] +=
                    u64::from(run.cluster.nodes[at].replica.is_none());
                run.repair(Repair::Restart(at))?;
            }
            match random.random_range(0..if is_handing_over { 4 } else { 10 }) {
                0 if may_wipe && wiped.is_none() && is_handing_over => {
                    wiped = run.wipe_in_handover()
                }
                1 if is_handing_over => run.leave_a_bare_majority()?,
                2 if !is_handing_over && run.decide_on_both_sides()? => goal = None,
                3 | 4 => run.inflict(pick(&mut random, &faults))?,
                _ => {}
            }
        }
        run.stop_lying();
        let mended_ms = run.cluster.now_ms();
        wiped.into_iter().try_for_each(|id| run.restart_if_stranded(id))?;
        // The operators' wait is part of the time for healing.
        let left_ms = run.time_for_healing_ms().saturating_sub(run.cluster.now_ms() - mended_ms);
        let report = run.heal()?;
        demand!(report.healing_ms <= left_ms, Progress, "healing took too long after a wipe");
        Ok(report)
    }

    /// Sends the approvals of the present goal again, or of a new one.
    pub(crate) fn govern(&mut self, goal: &mut Option<Goal>) {
        let (epoch, now_ms) = (self.cluster.seated().epoch(), self.cluster.now_ms());
        goal.take_if(|it| it.epoch != epoch || it.until_ms <= now_ms);
        let until_ms = now_ms + PATIENT_SLOTS * self.cluster.slot_ms();
        let goal = goal.get_or_insert_with(|| Goal { epoch, change: self.draw_change(), until_ms });
        let via = self.cluster.random.random_range(0..self.cluster.setup.seeds);
        self.cluster.approve(&goal.change, via);
    }

    fn draw_change(&mut self) -> Change {
        let (cluster, least) =
            (&mut self.cluster, if self.limits.suspects.is_empty() { 1 } else { 4 });
        let (state, kind) = (cluster.final_state(), cluster.random.random_range(0..8));
        let (committee, params) = (&state.epoch().committee, state.params());
        let leaver = committee.ids().choose(&mut cluster.random).expect("there is a producer");
        let block_time_ms =
            cluster.slot_ms() / if params.block_time_ms < cluster.slot_ms() { 1 } else { 2 };
        let faster = Change::Params(Box::new(Params { block_time_ms, ..params.clone() }));
        match kind {
            0..=3 if state.rules() < Rules::CURRENT => {
                Change::Rules { rules: state.rules().next(), release: "later".into() }
            }
            0 => Change::Steward(address("user", cluster.random.random_range(0..3))),
            1..=3 if committee.size() > least => cluster.unseat(leaver.index()),
            1..=6 => cluster.next_seat().unwrap_or(faster),
            _ => faster,
        }
    }

    /// Empties the disk of a producer, if there are over two, and names it.
    fn wipe_in_handover(&mut self) -> Option<ProducerId> {
        let committee = self.cluster.seated();
        let id =
            committee.ids().choose(&mut self.cluster.random).filter(|_| committee.size() > 2)?;
        self.cluster.replace_disk(id.index(), marrowgate_disk::MemDisk::new());
        self.cluster.audit.counts[Seen::WipedInHandover] += 1;
        let down_ms = self.cluster.random.random_range(0..self.cluster.slot_ms());
        self.repair_after(down_ms, Repair::Restart(id.index()));
        Some(id)
    }

    /// A newcomer's disk counts as empty until it has recovered. If those are a majority with the `wiped` one,
    /// the chain stops and must say so. Their operators then start every node, and restart the
    /// chain. No block may be lost by that.
    fn restart_if_stranded(&mut self, wiped: ProducerId) -> Checked {
        self.repair_all()?;
        self.pass_until(RECOVERY_MS, |cluster| {
            let replica = cluster.nodes[wiped.index()].replica.as_ref();
            replica.is_some_and(|it| !it.has_old_disk() && it.view().ready)
        })?;
        let Cluster { setup, nodes, .. } = &self.cluster;
        let hindered = |id: ProducerId| {
            let replica = nodes[id.index()].replica.as_ref();
            replica.filter(|it| it.has_old_disk() && it.view().hindrance.is_some())
        };
        let Some(committees) = hindered(wiped).map(|it| it.committees()) else {
            return Ok(());
        };
        let is_empty = |&id: &ProducerId| {
            (id == wiped || id.index() >= setup.producers) && hindered(id).is_some()
        };
        let is_empty_majority = |it: &Committee| it.ids().filter(is_empty).count() >= it.majority();
        if committees.active().iter().any(|it| is_empty_majority(it)) {
            self.cluster.audit.counts[Seen::RestartAfterWipe] += 1;
            let (all, before) =
                (Vec::from_iter(0..self.size()), self.cluster.audit.confirmed_height());
            let base = self.cluster.restart(&all, true)?.base.height;
            demand!(base >= before, Kept, "a restart from block {base} loses block {before}");
            self.repair_all()?;
        }
        Ok(())
    }

    /// Cuts off all the producers that a majority can spare, for a few slots.
    fn leave_a_bare_majority(&mut self) -> Checked {
        let committee = self.cluster.seated();
        let spare = committee.size() - committee.majority();
        let cut = committee.ids().map(ProducerId::index).sample(&mut self.cluster.random, spare);
        self.cluster.partition(cut);
        let (confirmed, finalized) =
            (self.cluster.audit.confirmed_height(), self.cluster.audit.finalized());
        self.pass_slots(6)?;
        let has_gone_on = self.cluster.audit.confirmed_height().0 >= confirmed.0 + 3;
        let is_bare = self.cluster.audit.finalized().height.0 <= finalized.height.0 + 2;
        self.cluster.audit.counts[Seen::BareMajorityInHandover] +=
            u64::from(has_gone_on && is_bare);
        self.repair(Repair::Network)
    }

    /// With a twin, five producers make two majorities. Each is asked to remove one of the other.
    fn decide_on_both_sides(&mut self) -> Checked<bool> {
        let (committee, suspect) = (self.cluster.seated(), self.limits.suspects.first().copied());
        let is_seated = |&at: &usize| committee.has(ProducerId(at as u16)) && committee.size() == 5;
        let Some(suspect) = suspect.filter(is_seated) else { return Ok(false) };
        let mut honest: Vec<_> =
            committee.ids().map(ProducerId::index).filter(|&it| it != suspect).collect();
        honest.shuffle(&mut self.cluster.random);
        self.stop_lying();
        let twin = self.cluster.start_twin(suspect)?;
        [suspect, twin].into_iter().for_each(|at| self.cluster.nodes[at].has_twin = true);
        self.cluster.partition([honest[0], honest[1], suspect]);
        self.cluster.nodes.iter_mut().for_each(|node| node.camp = node.side);
        for _ in 0..4 {
            self.pass_ms(self.cluster.slot_ms().max(500) * 2)?;
            // A second removal would leave three, who survive no liar.
            if self.cluster.seated().epoch() > committee.epoch() {
                break;
            }
            for (via, leaver) in [(honest[0], honest[2]), (honest[2], honest[0])] {
                self.cluster.approve(&self.cluster.unseat(leaver), via);
            }
        }
        self.pass_slots(4)?;
        self.stop_lying();
        self.repair(Repair::Network).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// About one seed in 20,000 comes to this.
    #[test]
    fn a_wipe_beside_a_newcomer_that_has_not_recovered_stops_the_chain_until_a_restart() -> Checked
    {
        let mut run = Run::new(Setup { seats_change: true, seeds: 3, ..Setup::new(2, 1) }, 0)?;
        let seat = run.cluster.next_seat().unwrap();
        run.await_that("the seat is given", |run| {
            run.cluster.approve(&seat, 0);
            run.pass_until(2_000, |it| it.audit.is_handing_over()).unwrap();
            run.cluster.audit.is_handing_over()
        })?;
        // Only the run that said that it is ready knows that it has never voted.
        run.cluster.kill(2);
        run.cluster.replace_disk(1, marrowgate_disk::MemDisk::new());
        run.repair_all()?;
        run.pass_slots(4)?;
        let stopped_at = run.cluster.audit.confirmed_height();
        run.pass_slots(100)?;
        assert_eq!(run.cluster.audit.confirmed_height(), stopped_at);

        run.restart_if_stranded(ProducerId(1))?;
        let counts = run.heal()?.counts;
        assert_eq!([counts[Seen::RestartAfterWipe], counts[Seen::Restart]], [1, 1]);
        Ok(())
    }
}
