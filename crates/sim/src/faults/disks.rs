//! Disks that are lost, put back from a backup or damaged, as far as the limits allow.

use marrowgate_disk::{Disk, MemDisk};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Fault, Limits};
use crate::{Run, Seen};

impl Run {
    /// Whether a node may lose its disk now. If so, it counts as having lost it.
    fn may_lose_disk(&mut self, at: usize) -> bool {
        let (cluster, Limits { suspects, lost, .. }) = (&self.cluster, &mut self.limits);
        if at >= cluster.setup.producers || !suspects.is_empty() {
            return at >= cluster.setup.producers || suspects.contains(&at);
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
        let at = if is_follower { at } else { suspect.unwrap_or(at) };
        let may_forget = is_follower || suspect.is_some();
        if fault == Fault::OldDisk && !may_forget || !self.may_lose_disk(at) {
            return None;
        }
        let cluster = &mut self.cluster;
        let (disk, seen) = match fault {
            Fault::EmptyDisk => (MemDisk::new(), Seen::EmptyDisk),
            Fault::OldDisk => {
                let backup = cluster.nodes[at].disk.snapshot();
                (self.limits.backups.insert(at, backup)?, Seen::OldDisk)
            }
            _ => return self.damage(at, may_forget),
        };
        if fault == Fault::OldDisk {
            cluster.audit.may_vote_twice(at);
        }
        cluster.replace_disk(at, disk);
        self.count(seen);
        Some(at)
    }

    /// Spoils a byte under a node, which is restarted in half the cases and otherwise left to meet it.
    fn damage(&mut self, at: usize, may_forget: bool) -> Option<usize> {
        let cluster = &mut self.cluster;
        let (disk, copy) = (&cluster.nodes[at].disk, cluster.nodes[at].disk.snapshot());
        // Damage to the last vote looks like a torn write, and so makes an old disk.
        let names = copy.list().ok()?.into_iter().filter(|it| may_forget || it != "votes");
        let sized = names.filter_map(|it| Some((copy.open(&it).ok()?.size().ok()?, it)));
        let (size, name) = sized.filter(|it| it.0 > 0).choose(&mut cluster.random)?;
        tracing::info!(at, name, "damaging");
        disk.spoil(&name, cluster.random.random_range(0..size));
        cluster.audit.damaged(at);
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
