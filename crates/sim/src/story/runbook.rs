//! What the operators do after a disaster, and what they may expect of the chain.

use std::sync::Arc;

use marrowgate_archive::backup::{Choices, Restore, Source};
use marrowgate_disk::MemDisk;
use marrowgate_types::{BlockRef, Committee};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Slip, Story};
use crate::check::demand;
use crate::faults::Repair;
use crate::{Checked, Cluster, Report, Run, Seen};

/// The operators give the chain this long, and as many slots again as `PATIENT_SLOTS`, to go on by itself.
const PATIENT_MS: u64 = 20_000;
const PATIENT_SLOTS: u64 = 20;

impl Story {
    /// Gives a machine a new home with its key, the genesis and the pin, and restores the newest backup.
    pub(super) fn rebuild_home(&mut self, at: usize) -> Checked {
        let standing = self.run.cluster.audit.standing();
        let backups: Vec<_> = self.backups().collect();
        let newest = backups.iter().filter(|it| it.timeline == standing).max_by_key(|it| it.height);
        let backup = match self.slips(Slip::RestoresOldBackup) {
            true => backups.choose(&mut self.random),
            false => newest.filter(|_| self.random.random_ratio(3, 4)),
        };
        let (disk, setup) = (MemDisk::new(), self.run.cluster.nodes[at].config.backup_setup());
        if let Some(backup) = backup {
            tracing::info!(at, backup.timeline, %backup.height, "restoring");
            let restore = || {
                let source = Source::open("the backup".into(), Arc::new(backup.disk.snapshot()), &setup)?;
                let choices = Choices { is_partial: true, replays_all: false };
                Restore::plan(&(Arc::new(disk.clone()) as _), &setup, vec![source], choices)?.run()
            };
            let restored = restore().expect("a partial restore takes what it can");
            self.run.cluster.audit.restored_unverified(at, &restored.unverified);
        }
        self.count(if backup.is_some() { Seen::OfflineRestore } else { Seen::EmptyDisk });
        self.run.cluster.replace_disk(at, disk);
        self.run.cluster.audit.put_on(at, backup.map_or(standing, |it| it.timeline));
        Ok(())
    }

    /// Starts every machine within reach. If the chain then makes no block final, it is restarted.
    pub(super) fn recover(&mut self) -> Checked {
        if self.present().len() > 1 && self.slips(Slip::ForgetsNode) {
            let forgotten = self.present().into_iter().choose(&mut self.random);
            self.absent.extend(forgotten);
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

    fn start_all(&mut self) -> Checked {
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

    /// A sound majority needs no operator, whatever else runs beside it.
    fn demand_resumption(&mut self) -> Checked {
        let (running, before) = (self.running(), self.run.cluster.audit.confirmed_height());
        if !self.is_sound_majority(&running) {
            return Ok(());
        }
        self.count(Seen::SoundMajority);
        let mut is_due = true;
        let end_ms = self.run.cluster.now_ms() + self.run.time_for_healing_ms();
        while is_due && self.run.cluster.audit.confirmed_height().0 < before.0 + 2 {
            let nodes = || self.run.cluster.describe();
            demand!(self.run.cluster.now_ms() < end_ms, Stuck, "a sound majority makes no block{}", nodes());
            self.run.pass_slots(1)?;
            // A change that was on its way may have taken a sound producer's seat.
            is_due = self.is_sound_majority(&running);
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
            if Self::last_final_of(&self.run.cluster, &running).is_some_and(|it| it.height > before) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn makes_final_blocks(&mut self) -> Checked<bool> {
        self.finalizes_within(self.patience_ms())
    }

    /// Step 1 of a restart ends when the heights agree. Gives the last final block within reach.
    fn await_agreement(&mut self) -> Checked<Option<BlockRef>> {
        let running = self.running();
        let last = Self::last_final_of(&self.run.cluster, &running);
        if self.slips(Slip::Hurries) {
            return Ok(None);
        }
        self.run.await_that("the heights agree", |run| {
            let heights = running.iter().map(|&at| Self::last_final_of(&run.cluster, &[at]));
            heights.map(|it| it.map(|it| it.height)).all(|it| it >= last.map(|it| it.height))
        })?;
        Ok(last)
    }

    /// One restart must do, unless the operators slip in it. They then make another by the book.
    fn restart_until_it_runs(&mut self) -> Checked {
        let (had_slipped, slips) = (std::mem::take(&mut self.has_slipped), self.slips.clone());
        loop {
            let kept = self.await_agreement()?;
            self.restart(kept)?;
            let has_slipped = std::mem::take(&mut self.has_slipped);
            let ms = if has_slipped { self.patience_ms() } else { self.run.time_for_healing_ms() };
            if self.finalizes_within(ms)? {
                break;
            }
            let nodes = self.run.cluster.describe();
            demand!(has_slipped, Runbook, "a restart by the book makes no block final{nodes}");
            self.count(Seen::SecondRestart);
            self.slips.clear();
            self.start_all()?;
        }
        (self.has_slipped, self.slips) = (had_slipped, slips);
        // Step 4 ends with a backup.
        self.running().into_iter().for_each(|at| self.back_up(at));
        self.run.repair(Repair::Weather)
    }
}

impl Run {
    /// The end of a story. History that only lost disks held may be gone, so it is not demanded.
    pub(super) fn heal_story(mut self) -> Checked<Report> {
        let (start_ms, all) = (self.cluster.now_ms(), Vec::from_iter(0..self.size()));
        self.traffic_ms = None;
        self.probe(&all)?;
        let healing_ms = self.cluster.now_ms() - start_ms;
        self.settle(&all)?;
        let cluster = &mut self.cluster;
        all.iter().try_for_each(|&at| cluster.audit.read_back(at, cluster.replica(at)))?;
        let (counts, trace) = (cluster.audit.counts.clone(), cluster.trace());
        let (producers, syncs_before_overload) = (cluster.setup.producers, counts[Seen::StateSync]);
        Ok(Report { producers, counts, trace, healing_ms, syncs_before_overload, recovery_percent: None })
    }
}
