//! What the machines lose in a disaster, and the backups that are left.

use marrowgate_disk::MemDisk;
use marrowgate_types::{Height, ProducerId};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Story;
use crate::cluster::Bucket;
use crate::setup::pick;
use crate::{Checked, Seen};

/// A copy of a node's files, and the truth about it.
#[derive(Clone)]
pub(super) struct Backup {
    pub(super) disk: MemDisk,
    pub(super) timeline: usize,
    pub(super) height: Height,
}

/// Both volumes of a machine at one moment.
#[derive(Clone)]
pub(super) struct Snapshot {
    home: MemDisk,
    timeline: usize,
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
    HomeAndMarks,
    /// The home's volume goes back to a snapshot.
    Rollback,
    /// Both volumes do, and the operator deletes the mark.
    MachineRollback,
    /// The home is replaced by a copy in new files, which may lack nothing.
    Copy,
}

impl Story {
    pub(super) fn give_buckets(&mut self) {
        for node in &mut self.run.cluster.nodes {
            node.bucket = self.random.random_ratio(1, 3).then(Bucket::default);
        }
    }

    /// What a node's files hold now, if it runs.
    fn backup_of(&self, at: usize) -> Option<Backup> {
        let (node, audit) = (&self.run.cluster.nodes[at], &self.run.cluster.audit);
        let height = node.replica.as_ref()?.view().finalized.block.height;
        Some(Backup { disk: node.disk.snapshot(), timeline: audit.timeline_of(at), height })
    }

    pub(super) fn back_up(&mut self, at: usize) {
        self.shelf.extend(self.backup_of(at));
    }

    /// A continuous backup is never taken back, nor moved to another timeline.
    pub(super) fn fill_buckets(&mut self) {
        for at in 0..self.run.size() {
            let Some(old) = &self.run.cluster.nodes[at].bucket else { continue };
            let is_later = |new: &Backup| {
                new.height > old.height && (new.timeline == old.timeline || old.height.0 == 0)
            };
            if let Some(Backup { disk, timeline, height }) = self.backup_of(at).filter(is_later) {
                self.run.cluster.nodes[at].bucket = Some(Bucket { disk, timeline, height });
            }
        }
    }

    /// Every backup that the operators can find.
    pub(super) fn backups(&self) -> impl Iterator<Item = Backup> {
        let buckets = self.run.cluster.nodes.iter().filter_map(|node| node.bucket.clone());
        let buckets = buckets.map(|Bucket { disk, timeline, height }| Backup { disk, timeline, height });
        buckets.chain(self.shelf.iter().cloned()).filter(|it| it.height.0 > 0)
    }

    pub(super) fn take_snapshot(&mut self, at: usize) {
        let (node, audit) = (&self.run.cluster.nodes[at], &self.run.cluster.audit);
        let snapshot = Snapshot { home: node.disk.snapshot(), timeline: audit.timeline_of(at) };
        self.snapshots[at].push(snapshot);
    }

    pub(super) fn strike(&mut self) -> Checked {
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
        if self.run.cluster.audit.is_handing_over() {
            self.count(Seen::DisasterInHandover);
        }
        self.run.repair_all()?;
        if disaster == LostSite {
            return self.lose_site(struck);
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
        let late = if self.random.random() { committee.size() - committee.majority() } else { 0 };
        for at in committee.ids().map(ProducerId::index).sample(&mut self.random, late) {
            if disaster == PowerCut && self.absent.is_empty() {
                self.absent.push(at);
            }
        }
        Ok(())
    }

    fn lose_site(&mut self, site: Vec<usize>) -> Checked {
        if self.random.random() {
            self.run.cluster.partition(site.iter().copied());
        } else {
            for &at in &site {
                self.run.cluster.cut_power(at);
                self.run.cluster.nodes[at].is_off = true;
            }
        }
        self.absent.retain(|at| !site.contains(at));
        self.absent.extend(site);
        self.count(Seen::LostSite);
        Ok(())
    }

    fn draw_loss(&mut self) -> Loss {
        use Loss::{Copy, Home, HomeAndMarks, MachineRollback, Marks, Rollback};
        pick(&mut self.random, &[Home, Home, HomeAndMarks, Marks, Rollback, MachineRollback, Copy])
    }

    fn suffer(&mut self, at: usize, loss: Loss) -> Checked {
        tracing::info!(at, ?loss);
        self.switch_off(at);
        let timeline = self.run.cluster.audit.timeline_of(at);
        let now = Snapshot { home: self.run.cluster.nodes[at].disk.snapshot(), timeline };
        let earlier = self.snapshots[at].choose(&mut self.random).unwrap_or(&now).clone();
        if self.random.random_ratio(1, 6) {
            self.run.cluster.nodes[at].bucket.iter_mut().for_each(|it| *it = Bucket::default());
        }
        // No mark can show a rollback to the last second before a power cut.
        self.run.cluster.nodes[at].sync_marks();
        if matches!(loss, Loss::Marks | Loss::HomeAndMarks | Loss::MachineRollback) {
            self.run.cluster.lose_marks(at);
            self.count(Seen::LostMarks);
        }
        let (home, timeline, seen) = match loss {
            Loss::Marks => return Ok(()),
            Loss::Home | Loss::HomeAndMarks => return self.rebuild_home(at),
            Loss::Rollback => (earlier.home.snapshot(), earlier.timeline, Seen::RolledBackHome),
            Loss::MachineRollback => (earlier.home.snapshot(), earlier.timeline, Seen::RolledBackMachine),
            Loss::Copy => {
                let source = if self.random.random() { now } else { earlier };
                (source.home.copy(), source.timeline, Seen::CopiedDisk)
            }
        };
        self.run.cluster.replace_disk(at, home);
        self.run.cluster.audit.put_on(at, timeline);
        self.count(seen);
        Ok(())
    }
}
