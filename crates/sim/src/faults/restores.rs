//! Honest producers that are restored from a backup, at the moments when that does most harm.

use marrowgate_disk::{COPY_MARK, Disk, MemDisk};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Repair;
use crate::cluster::restore;
use crate::{Checked, Run, Seen};

/// Whether a restored disk can be told from the node's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Backup {
    Copy,
    Snapshot,
}

impl Run {
    /// Takes a new backup of a node, and returns the one before.
    pub(super) fn back_up(&mut self, at: usize) -> Option<MemDisk> {
        self.limits.backups.insert(at, self.cluster.nodes[at].disk.snapshot())
    }

    /// Kills an honest producer and gives it `backup`, if the limits allow that.
    pub(super) fn restore(&mut self, at: usize, backup: &MemDisk) -> Option<Backup> {
        if self.limits.rolled_back != Some(at) {
            return self.may_lose_disk(at).then(|| self.restore_copy(at, backup));
        }
        self.cluster.audit.rolled_back(at);
        self.cluster.replace_disk(at, backup.snapshot());
        let of_three = self.cluster.setup.producers == 3;
        self.count(if of_three { Seen::SnapshotOfThree } else { Seen::Snapshot });
        Some(Backup::Snapshot)
    }

    fn restore_copy(&mut self, at: usize, backup: &MemDisk) -> Backup {
        let marked = self.cluster.random.random_ratio(1, 4);
        if marked && self.cluster.now_ms().is_multiple_of(2) {
            self.restore_offline(at, backup);
            return Backup::Copy;
        }
        let disk = if marked { backup.snapshot() } else { backup.copy() };
        if marked {
            disk.open(COPY_MARK).expect("memory does not fail");
        }
        self.cluster.replace_disk(at, disk);
        self.count(if marked { Seen::MarkedCopy } else { Seen::CopiedDisk });
        Backup::Copy
    }

    /// Gives a producer an empty disk, and whatever `marrowgate restore --partial` makes of `backup`.
    fn restore_offline(&mut self, at: usize, backup: &MemDisk) {
        let disk = MemDisk::new();
        let restored = restore(&self.cluster.nodes[at].config, &disk, backup);
        let restored = restored.expect("a partial restore takes what it can");
        self.cluster.audit.restored_unverified(at, &restored.unverified);
        self.cluster.replace_disk(at, disk);
        self.count(Seen::OfflineRestore);
    }

    /// Has a producer make blocks with a bare quorum, forget them, and join those who missed them.
    pub(super) fn restore_among_strangers(&mut self, lasts_ms: u64) -> Checked {
        if !self.limits.suspects.is_empty() {
            return Ok(());
        }
        let (slot_ms, committee) = (self.cluster.slot_ms(), self.cluster.committee().clone());
        let random = &mut self.cluster.random;
        let at = self.limits.rolled_back.unwrap_or(random.random_range(0..committee.size()));
        let quorum = if random.random() { committee.majority() } else { committee.final_quorum() };
        let friends = (0..committee.size()).filter(|&it| it != at).sample(random, quorum - 1);
        let [before_ms, after_ms] = [2, 4].map(|slots| random.random_range(0..=slots * slot_ms));
        let in_blackout = random.random_ratio(1, 3);

        self.cluster.partition(friends.iter().copied().chain([at]));
        self.pass_ms(before_ms)?;
        let backup = self.cluster.nodes[at].disk.snapshot();
        self.pass_ms(after_ms)?;
        if let Some(backup) = self.restore(at, &backup) {
            self.cluster.partition(friends);
            self.count(match (backup, in_blackout) {
                (Backup::Copy, false) => Seen::CopyInSplit,
                (Backup::Copy, true) => Seen::CopyInBlackout,
                (Backup::Snapshot, false) => Seen::SnapshotInSplit,
                (Backup::Snapshot, true) => Seen::SnapshotInBlackout,
            });
            match in_blackout {
                true => self.black_out()?,
                false => self.repair(Repair::Restart(at))?,
            }
        }
        self.repair_after(lasts_ms + 3 * slot_ms + 300, Repair::Network);
        Ok(())
    }

    /// Gives a majority or more of the producers copies of their last backups, and says if it did.
    pub(super) fn restore_majority(&mut self) -> bool {
        let limits = &self.limits;
        if !limits.suspects.is_empty()
            || limits.rolled_back.is_some()
            || !limits.own_disks.is_empty()
        {
            return false;
        }
        let (producers, majority) =
            (self.cluster.setup.producers, self.cluster.committee().majority());
        let count = self.cluster.random.random_range(majority..=producers);
        for at in (0..producers).sample(&mut self.cluster.random, count) {
            self.cluster.kill(at);
            let own = self.cluster.nodes[at].disk.snapshot();
            let backup = self.back_up(at).unwrap_or_else(|| own.snapshot());
            self.limits.own_disks.insert(at, own);
            self.restore_copy(at, &backup);
            self.repair_after(0, Repair::Restart(at));
        }
        self.count(Seen::TooManyCopies);
        true
    }

    /// The copies go all at once, since a sound majority would let the last of them vote.
    pub(super) fn return_own_disks(&mut self) {
        for (at, disk) in std::mem::take(&mut self.limits.own_disks) {
            self.cluster.replace_disk(at, disk);
            self.repair_after(0, Repair::Restart(at));
        }
    }
}
