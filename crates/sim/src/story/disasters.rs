//! What the machines lose in a disaster, and the backups that are left.

use marrowgate_disk::MemDisk;
use marrowgate_types::{BlockRef, Height, ProducerId};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Slip, Story};
use crate::cluster::Bucket;
use crate::setup::pick;
use crate::{Checked, Seen};

/// A copy of a node's files, and the truth about it.
#[derive(Clone)]
pub(super) struct Backup {
    pub(super) disk: MemDisk,
    pub(super) timeline: usize,
    /// Its last final block.
    pub(super) block: BlockRef,
}

/// Both volumes of a machine at one moment.
#[derive(Clone)]
pub(super) struct Snapshot {
    data: MemDisk,
    /// The timeline that its home names.
    timeline: usize,
    marks: Option<MemDisk>,
    /// Its last confirmed block, unless it was stopped.
    confirmed: Option<Height>,
    has_card: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Disaster {
    /// Every machine loses power.
    PowerCut,
    /// Up to half of the producers lose something.
    Minority,
    /// Most of them do.
    Majority,
    /// Some are cut off or destroyed with their keys, as far as the others know.
    LostSite,
}

/// What one machine loses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Loss {
    Home,
    Marks,
    /// A few bytes of its data are spoilt.
    Damage,
    HomeAndMarks,
    /// The home's volume goes back to a snapshot.
    Rollback,
    /// Only its data does, and the home keeps the file of its timeline.
    DataRollback,
    /// Both volumes go back, and the operator deletes the mark.
    MachineRollback,
    /// The home is replaced by a copy in new files, which may lack nothing.
    Copy,
}

impl Story {
    pub(super) fn give_buckets(&mut self) {
        let odds = if self.is_prone_to(Slip::KeepsMark) { 1.0 } else { 0.3 };
        for node in &mut self.run.cluster.nodes {
            node.bucket = self.random.random_bool(odds).then(Bucket::default);
        }
    }

    /// What a node's files hold now, if it runs.
    fn backup_of(&self, at: usize) -> Option<Backup> {
        let (node, audit) = (&self.run.cluster.nodes[at], &self.run.cluster.audit);
        let block = node.replica.as_ref()?.view().finalized.block;
        let backup =
            || Backup { disk: node.disk.snapshot(), timeline: audit.timeline_of(at), block };
        (block.height.0 > 0).then(backup)
    }

    pub(super) fn back_up(&mut self, at: usize) {
        self.shelf.extend(self.backup_of(at));
    }

    fn bucket_of(&self, at: usize) -> Option<Backup> {
        let Bucket { disk, timeline, block } = self.run.cluster.nodes[at].bucket.clone()?;
        Some(Backup { disk, timeline, block: block? })
    }

    /// Names a new place for a node's continuous backup, and keeps the old one.
    pub(super) fn renew_bucket(&mut self, at: usize) {
        self.shelf.extend(self.bucket_of(at));
        self.run.cluster.nodes[at].bucket = Some(Bucket::default());
    }

    /// A continuous backup is never taken back, nor moved to another branch.
    pub(super) fn fill_buckets(&mut self) {
        for at in 0..self.run.size() {
            let Some(old) = self.run.cluster.nodes[at].bucket.as_ref().map(|it| it.block) else {
                continue;
            };
            let Some(Backup { disk, timeline, block }) = self.backup_of(at) else { continue };
            if old.is_some_and(|it| !self.run.cluster.audit.is_final_on(timeline, it)) {
                self.renew_bucket(at);
            } else if old.is_none_or(|it| it.height < block.height) {
                self.run.cluster.nodes[at].bucket =
                    Some(Bucket { disk, timeline, block: Some(block) });
            }
        }
    }

    /// Every backup that the operators can find.
    pub(super) fn backups(&self) -> Vec<Backup> {
        let buckets = (0..self.run.size()).filter_map(|at| self.bucket_of(at));
        buckets.chain(self.shelf.iter().cloned()).collect()
    }

    fn snapshot_of(&self, at: usize) -> Snapshot {
        let node = &self.run.cluster.nodes[at];
        Snapshot {
            data: node.disk.snapshot(),
            timeline: self.run.cluster.audit.timeline_of(at),
            marks: node.marks.as_ref().map(MemDisk::snapshot),
            confirmed: node.replica.as_ref().map(|it| it.view().confirmed.block.height),
            has_card: false,
        }
    }

    pub(super) fn take_snapshot(&mut self, at: usize, has_card: bool) {
        let snapshot = Snapshot { has_card, ..self.snapshot_of(at) };
        self.snapshots[at].push(snapshot);
    }

    pub(super) fn strike(&mut self) -> Checked {
        if let Some(at) = self.laggard.take()
            && self.random.random_ratio(1, 3)
        {
            return self.spare_only(at);
        }
        use Disaster::{LostSite, Majority, Minority, PowerCut};
        let disaster = pick(&mut self.random, &[PowerCut, Minority, Majority, Majority, LostSite]);
        let (committee, size) = (self.run.cluster.seated(), self.run.size());
        let count = match disaster {
            PowerCut => 0,
            Minority => self.random.random_range(0..=committee.size() / 2),
            Majority => self.random.random_range(committee.majority()..=committee.size()),
            LostSite => self.random.random_range(committee.size() / 3..committee.size()),
        };
        let mut struck = committee.ids().map(ProducerId::index).sample(&mut self.random, count);
        let followers = (0..size).filter(|&at| !committee.has(ProducerId(at as u16)));
        let odds = pick(&mut self.random, &[0.0, 0.5, 1.0]);
        struck.extend(followers.filter(|_| disaster != PowerCut && self.random.random_bool(odds)));
        tracing::info!(ms = self.run.cluster.now_ms(), ?disaster, ?struck);
        self.run.repair_all()?;
        if disaster == LostSite {
            return self.lose_site(struck);
        }
        if self.run.cluster.audit.is_handing_over() {
            self.count(Seen::DisasterInHandover);
        }
        // Those that are spared may be out of reach, with the only copies of the last blocks.
        if disaster == Majority && self.random.random_ratio(1, 3) {
            self.absent = (0..size).filter(|at| !struck.contains(at)).collect();
            self.run.cluster.partition(self.absent.clone());
        }
        let usual = self.draw_loss();
        for at in struck {
            let loss = if self.random.random() { usual } else { self.draw_loss() };
            self.suffer(at, loss)?;
        }
        if disaster == PowerCut || self.random.random_ratio(1, 3) {
            for at in 0..size {
                self.run.cluster.cut_power(at);
                self.run.cluster.nodes[at].is_off = true;
            }
            self.count(Seen::Blackout);
        }
        // Some machines may take long to come back.
        if disaster == PowerCut && self.absent.is_empty() && self.random.random() {
            let spare = committee.size() - committee.majority();
            self.absent = committee.ids().map(ProducerId::index).sample(&mut self.random, spare);
        }
        Ok(())
    }

    /// The power fails, and every other home is lost with all recent backups.
    fn spare_only(&mut self, spared: usize) -> Checked {
        self.run.repair_all()?;
        self.run.cluster.cut_power(spared);
        self.switch_off(spared);
        for node in &mut self.run.cluster.nodes {
            node.bucket.iter_mut().for_each(|it| *it = Bucket::default());
        }
        (0..self.run.size())
            .filter(|&at| at != spared)
            .try_for_each(|at| self.suffer(at, Loss::Home))
    }

    fn draw_loss(&mut self) -> Loss {
        use Loss::{
            Copy, Damage, DataRollback, Home, HomeAndMarks, MachineRollback, Marks, Rollback,
        };
        let losses = [
            Home,
            Home,
            HomeAndMarks,
            Marks,
            Rollback,
            DataRollback,
            MachineRollback,
            Copy,
            Damage,
        ];
        match self.is_prone_to(Slip::KeepsMark) && self.random.random() {
            true => MachineRollback,
            false => pick(&mut self.random, &losses),
        }
    }

    /// Whether a node's bucket shows that a rollback to `snapshot` has lost blocks.
    fn is_behind_bucket(&self, at: usize, snapshot: &Snapshot) -> bool {
        let bucket = self.bucket_of(at).filter(|it| it.timeline == snapshot.timeline);
        // Its log may hold a few blocks more than it has run.
        bucket.zip(snapshot.confirmed).is_some_and(|(it, own)| it.block.height.0 > own.0 + 3)
    }

    fn suffer(&mut self, at: usize, loss: Loss) -> Checked {
        tracing::info!(at, ?loss);
        self.switch_off(at);
        let now = self.snapshot_of(at);
        let with_card = self.snapshots[at].iter().rfind(|it| it.has_card);
        let with_card = with_card.filter(|_| self.random.random());
        let earlier =
            with_card.or(self.snapshots[at].choose(&mut self.random)).unwrap_or(&now).clone();
        if self.random.random_ratio(1, 6) {
            self.run.cluster.nodes[at].bucket.iter_mut().for_each(|it| *it = Bucket::default());
        }
        // No mark can show a rollback to the last second before a power cut.
        self.run.cluster.nodes[at].sync_marks();
        let keeps_mark = loss == Loss::MachineRollback
            && self.is_behind_bucket(at, &earlier)
            && self.slips(Slip::KeepsMark);
        if matches!(loss, Loss::Marks | Loss::HomeAndMarks | Loss::MachineRollback) {
            self.run.cluster.lose_marks(at);
            self.count(Seen::LostMarks);
        }
        self.has_lost_data |= loss != Loss::Marks;
        let (data, timeline, seen) = match loss {
            Loss::Marks => return Ok(()),
            Loss::Damage => {
                (0..self.random.random_range(1..=4)).for_each(|_| _ = self.run.damage(at, false));
                return Ok(());
            }
            Loss::Home | Loss::HomeAndMarks => return self.rebuild_home(at),
            Loss::Rollback => (earlier.data.snapshot(), earlier.timeline, Seen::RolledBackHome),
            Loss::DataRollback => (earlier.data.snapshot(), now.timeline, Seen::RolledBackData),
            Loss::MachineRollback => {
                (earlier.data.snapshot(), earlier.timeline, Seen::RolledBackMachine)
            }
            Loss::Copy if self.random.random() => (now.data.copy(), now.timeline, Seen::CopiedDisk),
            Loss::Copy => (earlier.data.copy(), earlier.timeline, Seen::CopiedDisk),
        };
        let cluster = &mut self.run.cluster;
        cluster.replace_disk(at, data);
        cluster.pin(at, &cluster.lineages[timeline].clone());
        cluster.audit.counts[Seen::RolledBackToCard] +=
            u64::from(earlier.has_card && loss != Loss::Copy);
        self.count(seen);
        if loss == Loss::DataRollback {
            self.needs_join.insert(at);
        }
        if keeps_mark {
            self.run.cluster.nodes[at].marks = earlier.marks.as_ref().map(MemDisk::snapshot);
            self.needs_join.remove(&at);
            self.switch_on(at)?;
        }
        Ok(())
    }
}
