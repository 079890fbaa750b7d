//! Disks that are lost, put back from a backup or damaged, as far as the limits allow.

use marrowgate_disk::{Disk, MemDisk};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Fault, Limits};
use crate::{Checked, Run, Seen};

impl Run {
    /// Whether a node may lose its disk now. If so, it counts as having lost it.
    pub(super) fn may_lose_disk(&mut self, at: usize) -> bool {
        let Limits { suspects, rolled_back, lost, own_disks, .. } = &mut self.limits;
        let cluster = &self.cluster;
        if at >= cluster.setup.producers || suspects.contains(&at) || *rolled_back == Some(at) {
            return true;
        }
        if !suspects.is_empty() || rolled_back.is_some() || !own_disks.is_empty() {
            return false;
        }
        lost.retain(|&at| cluster.audit.is_damaged(at) || !cluster.audit.has_voted_again(at));
        let may = lost.contains(&at) || lost.len() + 1 < cluster.committee().majority();
        lost.extend(may.then_some(at));
        may
    }

    /// Returns the node whose disk it has spoilt, if any.
    pub(super) fn spoil_disk(&mut self, fault: Fault, at: usize) -> Option<usize> {
        let suspect = self.limits.suspects.choose(&mut self.cluster.random).copied();
        let is_follower = at >= self.cluster.setup.producers;
        let at = if is_follower { at } else { suspect.or(self.limits.rolled_back).unwrap_or(at) };
        let may_forget = is_follower || suspect.is_some();
        if fault == Fault::OldDisk && !may_forget {
            let backup = self.back_up(at)?;
            return self.restore(at, &backup).map(|_| at);
        }
        if !self.may_lose_disk(at) {
            return None;
        }
        let (disk, seen) = match fault {
            Fault::EmptyDisk => (MemDisk::new(), Seen::EmptyDisk),
            Fault::OldDisk => (self.back_up(at)?, Seen::OldDisk),
            _ => return self.damage(at, may_forget),
        };
        if fault == Fault::OldDisk {
            self.cluster.audit.may_vote_twice(at);
        }
        self.cluster.replace_disk(at, disk);
        self.count(seen);
        Some(at)
    }

    /// Makes the end of one file unreadable under a node, which is restarted in half the cases. The
    /// bytes stay, so no block is excused.
    pub(super) fn fail_reads(&mut self, at: usize) -> Checked<Option<usize>> {
        let is_allowed = self.limits.rolled_back != Some(at) && self.may_lose_disk(at);
        let Some((size, name)) = self.choose_file(at, true).filter(|_| is_allowed) else {
            return Ok(None);
        };
        let cluster = &mut self.cluster;
        tracing::info!(at, name, "failing reads");
        cluster.nodes[at].disk.fail_reads(&name, cluster.random.random_range(0..size)..u64::MAX);
        cluster.audit.damaged(at);
        self.limits.unreadable.insert(at);
        if cluster.random.random() {
            cluster.kill(at);
            cluster.start(at)?;
        }
        Ok(Some(at))
    }

    /// The size and the name of some file of a node that is not empty.
    fn choose_file(&mut self, at: usize, may_be_votes: bool) -> Option<(u64, String)> {
        let copy = self.cluster.nodes[at].disk.snapshot();
        let names = copy.list().ok()?.into_iter().filter(|it| may_be_votes || it != "votes");
        let sized = names.filter_map(|it| Some((copy.open(&it).ok()?.size().ok()?, it)));
        sized.filter(|it| it.0 > 0).choose(&mut self.cluster.random)
    }

    /// Spoils a byte under a node, which is restarted in half the cases and otherwise left to meet it.
    pub(crate) fn damage(&mut self, at: usize, may_forget: bool) -> Option<usize> {
        // Damage to the last vote looks like a torn write, and so makes an old disk.
        let (size, name) = self.choose_file(at, may_forget)?;
        let cluster = &mut self.cluster;
        tracing::info!(at, name, "damaging");
        cluster.nodes[at].disk.spoil(&name, cluster.random.random_range(0..size));
        cluster.audit.damaged(at);
        cluster.count_forfeits();
        if name == "votes" {
            cluster.audit.may_vote_twice(at);
        }
        if cluster.random.random() {
            cluster.kill(at);
        }
        self.count(Seen::DamagedDisk);
        Some(at)
    }
}
