//! What the operators do after a disaster, and what they may expect of the chain.

use marrowgate_archive::backup::Flaw;
use marrowgate_disk::MemDisk;
use marrowgate_replica::{Hindrance, Replica};
use marrowgate_types::{BlockRef, Committee, ProducerId, Rules};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Slip, Story};
use crate::check::{demand, violation};
use crate::{Checked, Cluster, Report, Run, Seen};

/// The operators give the chain this long, and as many slots again as `PATIENT_SLOTS`, to go on by itself.
const PATIENT_MS: u64 = 4_000;
const PATIENT_SLOTS: u64 = 16;

impl Story {
    /// Gives a machine a new home with its key, the genesis and the pin, and restores the newest backup.
    pub(super) fn rebuild_home(&mut self, at: usize) -> Checked {
        let (mut backups, mut timeline) = (self.backups(), self.run.cluster.audit.standing());
        if timeline > 0 && self.slips(Slip::ReusesFile) {
            timeline = self.random.random_range(0..timeline);
            backups.retain(|it| it.timeline == timeline);
            self.absent.push(at);
            self.run.cluster.nodes[at].is_off = false;
        }
        self.needs_join.remove(&at);
        let cluster = &mut self.run.cluster;
        cluster.replace_disk(at, MemDisk::new());
        cluster.pin(at, &cluster.lineages[timeline].clone());
        let of_standing = backups.iter().filter(|it| it.timeline == timeline);
        let newest = of_standing.max_by_key(|it| it.block.height);
        let backup = match self.slips(Slip::RestoresOldBackup) {
            true => backups.choose(&mut self.random),
            false => newest.filter(|_| self.random.random_ratio(3, 4)),
        };
        self.count(if backup.is_some() { Seen::OfflineRestore } else { Seen::EmptyDisk });
        let Some(backup) = backup else { return Ok(()) };
        tracing::info!(at, backup.timeline, %backup.block.height, "restoring");
        let restored = self.run.cluster.restore(at, &backup.disk);
        restored.map(drop).map_err(|flaw| violation!(Runbook, "a restore is refused: {flaw}"))
    }

    /// Starts every machine within reach. If the chain then makes no block final, it is restarted.
    pub(super) fn recover(&mut self) -> Checked {
        if self.present().len() > 1 && self.slips(Slip::ForgetsNode) {
            let forgotten = self.present().into_iter().choose(&mut self.random);
            self.absent.extend(forgotten);
        }
        if self.is_hasty {
            for at in self.present() {
                self.bring_to_standing_timeline(at)?;
                self.switch_on(at)?;
            }
            return self.restart_until_it_runs();
        }
        self.start_all()?;
        self.demand_resumption()?;
        if self.makes_final_blocks()? {
            self.count(Seen::Resumed);
            // Operators may restart a chain that does not need it, as after an upgrade.
            if self.random.random_ratio(3, 4) {
                return Ok(());
            }
        }
        self.restart_until_it_runs()
    }

    /// Excuses the history so far, of which lost disks and producers may have held too many pieces. Whatever
    /// of it a node still gives must be true.
    pub(super) fn forfeit_history(&mut self) {
        let cluster = &mut self.run.cluster;
        cluster
            .forfeits
            .extend(0..=cluster.audit.confirmed_height().0 / cluster.setup.segment_blocks);
    }

    /// At the end every machine is within reach, and the operators make no more slips.
    pub(super) fn tidy_up(&mut self) -> Checked {
        (self.absent, self.slips) = Default::default();
        self.run.repair_all()?;
        self.start_all()?;
        self.demand_resumption()?;
        match self.makes_final_blocks()? {
            true => Ok(()),
            false => self.restart_until_it_runs(),
        }
    }

    pub(super) fn start_all(&mut self) -> Checked {
        for at in self.present() {
            self.bring_to_standing_timeline(at)?;
            self.switch_on(at)?;
            let most_ms = crate::setup::pick(&mut self.random, &[1, 50, 2_000]);
            self.run.pass_ms(self.random.random_range(0..most_ms))?;
        }
        Ok(())
    }

    /// The nodes that run on the standing timeline, within the operators' reach.
    pub(super) fn running(&self) -> Vec<usize> {
        let Cluster { nodes, audit, .. } = &self.run.cluster;
        let runs = |&at: &usize| !nodes[at].is_off && audit.timeline_of(at) == audit.standing();
        self.present().into_iter().filter(runs).collect()
    }

    /// Whether those of `some` whose disks are truly sound are a majority of every committee at work.
    pub(super) fn is_sound_majority(&self, some: &[usize]) -> bool {
        let audit = &self.run.cluster.audit;
        let is_sound = |at: usize| some.contains(&at) && audit.has_voted_again(at);
        let has_majority =
            |it: &Committee| it.ids().filter(|id| is_sound(id.index())).count() >= it.majority();
        audit.committees_at_work().iter().all(has_majority)
    }

    /// A sound majority needs no operator, whatever else runs beside it. If all the other producers run
    /// too, they recover, and blocks become final.
    pub(super) fn demand_resumption(&mut self) -> Checked {
        let (running, before) = (self.running(), self.run.cluster.audit.confirmed_height());
        let end_ms = self.run.cluster.now_ms() + self.run.time_for_healing_ms();
        if self.is_sound_majority(&running) {
            self.count(Seen::SoundMajority);
        }
        // A change that was on its way may take a sound producer's seat.
        while self.is_sound_majority(&running) {
            let audit = &self.run.cluster.audit;
            let runs = |it: &Committee| it.ids().all(|id| running.contains(&id.index()));
            let (height, what) = match audit.committees_at_work().iter().all(runs) {
                true => (audit.finalized().height, "final"),
                false => (audit.confirmed_height(), "confirmed"),
            };
            if height.0 >= before.0 + 2 {
                break;
            }
            let nodes = || self.run.cluster.describe();
            demand!(
                self.run.cluster.now_ms() < end_ms,
                Stuck,
                "a sound majority makes no block {what}{}",
                nodes()
            );
            self.run.pass_slots(1)?;
        }
        Ok(())
    }

    fn patience_ms(&self) -> u64 {
        PATIENT_MS + PATIENT_SLOTS * self.run.cluster.slot_ms()
    }

    /// The last final block of any of these nodes.
    pub(super) fn last_final_of(cluster: &Cluster, nodes: &[usize]) -> Option<BlockRef> {
        let views = nodes.iter().filter_map(|&at| Some(cluster.nodes[at].replica.as_ref()?.view()));
        views.map(|it| it.finalized.block).max_by_key(|it| it.height)
    }

    /// Waits for up to `ms` until a node within reach has a final block that is new to everyone.
    fn finalizes_within(&mut self, ms: u64) -> Checked<bool> {
        let (running, before) = (self.running(), self.run.cluster.audit.confirmed_height());
        let end_ms = self.run.cluster.now_ms() + ms;
        while self.run.cluster.now_ms() < end_ms {
            self.run.pass_slots(1)?;
            if Self::last_final_of(&self.run.cluster, &running).is_some_and(|it| it.height > before)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn makes_final_blocks(&mut self) -> Checked<bool> {
        self.finalizes_within(self.patience_ms())
    }

    /// Step 1 of a restart ends when the producers have the last final block within reach, which this gives.
    fn await_agreement(&mut self) -> Checked<Option<BlockRef>> {
        let running = self.running();
        let last = Self::last_final_of(&self.run.cluster, &running);
        let Some(last) = last.filter(|_| !self.slips(Slip::Hurries)) else { return Ok(None) };
        // A follower that is behind catches up only once blocks are made again, so nobody waits for one.
        let cluster = &self.run.cluster;
        let committees = cluster.audit.committees_after(last);
        let is_inherited =
            cluster.standing().restart().is_some_and(|it| last.height <= it.base.height);
        let has_seat = |&at: &usize| match is_inherited {
            true => {
                cluster.nodes[at].replica.as_ref().is_some_and(|it| it.view().producer.is_some())
            }
            false => committees.iter().all(|it| it.has(ProducerId(at as u16))),
        };
        let producers: Vec<_> = running.iter().copied().filter(has_seat).collect();
        let has_it = |cluster: &Cluster, at: usize| {
            let replica = cluster.nodes[at].replica.as_ref();
            replica.is_some_and(|it| it.view().confirmed.block.height >= last.height)
        };
        // Below a base that none of them holds they fetch nothing from each other, and one card is enough.
        let needed = if is_inherited { producers.len().min(1) } else { producers.len() };
        let agree = |cluster: &Cluster| {
            producers.iter().filter(|&&at| has_it(cluster, at)).count() >= needed
        };
        self.run.pass_until(self.patience_ms(), agree)?;
        // The runbook has a follower that stays ahead saved, and restored into a producer. A producer must say
        // that it needs this, unless its disk is damaged or 0.5.0 may have run the chain.
        let cluster = &mut self.run.cluster;
        let is_doubted = cluster.setup.rules <= Rules::FIFTH && cluster.audit.standing() == 0;
        let is_asked =
            cluster.views().any(|it| matches!(it.hindrance, Some(Hindrance::LaterBlock { .. })));
        let is_damaged = producers.iter().any(|&at| cluster.audit.is_damaged(at));
        if (is_doubted || is_asked || is_damaged)
            && producers.iter().all(|&at| !has_it(cluster, at))
            && let Some(&at) = producers.first()
            && let Some(&ahead) = running.iter().find(|&&it| has_it(cluster, it))
        {
            let backup = cluster.nodes[ahead].disk.snapshot();
            let mut restored = cluster.restore(at, &backup);
            // With blocks missing between the two, the refusal says to move the home's own data aside.
            if matches!(restored, Err(Flaw::Unrelated { .. })) {
                cluster.replace_disk(at, MemDisk::new());
                (restored, self.has_lost_data) = (cluster.restore(at, &backup), true);
            }
            restored.map_err(|flaw| violation!(Runbook, "a restore is refused: {flaw}"))?;
            self.count(Seen::FollowerRestored);
            self.switch_on(at)?;
        }
        // On such a chain a node stays where it is if nobody can show what follows its blocks. Its log then
        // says to move its data aside.
        if is_doubted {
            self.run.pass_until(self.run.time_for_healing_ms(), agree)?;
            for &at in &producers {
                let cluster = &mut self.run.cluster;
                if !has_it(cluster, at) && producers.iter().any(|&it| has_it(cluster, it)) {
                    cluster.replace_disk(at, MemDisk::new());
                    self.has_lost_data = true;
                    self.switch_on(at)?;
                }
            }
        }
        self.run.await_that("the heights agree", |run| agree(&run.cluster))?;
        Ok(producers.first().map(|_| last))
    }

    /// One restart must do, unless the operators slip in it. They then make another by the book.
    pub(super) fn restart_until_it_runs(&mut self) -> Checked {
        let slips = self.slips.clone();
        loop {
            self.has_slipped = false;
            let is_hasty = std::mem::take(&mut self.is_hasty);
            let kept = if is_hasty { None } else { self.await_agreement()? };
            if self.restart(kept)? {
                let has_slipped = self.has_slipped;
                let ms =
                    if has_slipped { self.patience_ms() } else { self.run.time_for_healing_ms() };
                if self.finalizes_within(ms)? {
                    break;
                }
                let nodes = self.run.cluster.describe();
                demand!(has_slipped, Runbook, "a restart by the book makes no block final{nodes}");
                self.count(Seen::SecondRestart);
            } else {
                // No producer is within reach, so they wait until the others are.
                self.absent.clear();
                self.run.repair_all()?;
            }
            self.slips.clear();
            self.start_all()?;
        }
        self.slips = slips;
        // Step 4 ends with a backup.
        self.running().into_iter().for_each(|at| self.back_up(at));
        Ok(())
    }
}

impl Run {
    /// Whether node `at` is a follower that must stay where it is, since 0.5.0 may have run the chain and no node has
    /// the block after its last. Its log then says to move its data aside.
    fn is_left_below_a_gap(&self, at: usize) -> bool {
        let cluster = &self.cluster;
        let Some(view) = cluster.nodes[at].replica.as_ref().map(Replica::view) else {
            return false;
        };
        let last = view.finalized.block.height;
        let may_show = |it: &Replica| {
            it.block_store().holds(last.next()) || it.view().history.shared.contains(last.next().0)
        };
        cluster.setup.rules <= Rules::FIFTH
            && view.producer.is_none()
            && view.finalized.state.epoch().committee.timeline().is_first()
            && cluster
                .standing()
                .restart()
                .is_some_and(|it| (1..it.base.height.0).contains(&last.0))
            && !cluster.nodes.iter().filter_map(|it| it.replica.as_ref()).any(may_show)
    }

    /// The end of a story.
    pub(super) fn heal_story(mut self) -> Checked<Report> {
        let (start_ms, all) = (self.cluster.now_ms(), Vec::from_iter(0..self.size()));
        self.traffic_ms = None;
        for &at in &all {
            if self.is_left_below_a_gap(at) {
                self.pass_ms(self.time_for_healing_ms())?;
            }
            if self.is_left_below_a_gap(at) {
                self.cluster.replace_disk(at, MemDisk::new());
                self.cluster.start(at)?;
            }
        }
        self.probe(&all)?;
        let healing_ms = self.cluster.now_ms() - start_ms;
        let height = self.settle(&all)?;
        let cluster = &mut self.cluster;
        all.iter().try_for_each(|&at| cluster.audit.read_back(at, cluster.replica(at)))?;
        self.check_history(&all, height)?;
        let cluster = &self.cluster;
        let (counts, trace) = (cluster.audit.counts.clone(), cluster.trace());
        let (producers, syncs_before_overload) = (cluster.setup.producers, counts[Seen::StateSync]);
        Ok(Report {
            producers,
            counts,
            trace,
            healing_ms,
            syncs_before_overload,
            recovery_percent: None,
        })
    }
}
