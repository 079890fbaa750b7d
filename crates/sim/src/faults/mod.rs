//! The faults, and the limits within which they are drawn.
//!
//! A run has a fixed set of *suspects*, fewer than a third of the producers, who may lie, have twins
//! or get old disks back. While there are any, no other producer loses its disk. Other runs have
//! one honest producer whose disk is rolled back with no sign, and again no other loses its disk.
//! In the rest any producer may lose its disk or get a copy back, and that excuses nothing.

mod disks;
mod forks;
mod lines;
mod overload;
mod restores;

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_disk::MemDisk;
use marrowgate_types::{Phase, Rules};
use rand::RngExt;

use crate::setup::{draw_storage, pick};
use crate::{Checked, Lie, Position, Run, Seen, Stranger, Weather};

/// How wrong a repaired clock may still be.
const GOOD_CLOCK_MS: i64 = 10;
const HOUR_MS: i64 = 3_600_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Weather,
    LostVotes,
    Partition,
    OneWay,
    Pause,
    SlowJobs,
    ClockSkew,
    ClockJump,
    Kill,
    PowerCut,
    Blackout,
    FailedStart,
    FailedWrite,
    FullDisk,
    EmptyDisk,
    OldDisk,
    Restore,
    TooManyCopies,
    DamagedDisk,
    /// It is not among [`Self::ALL`], since a longer list would change the run of every seed.
    ReadError,
    /// Nor is this.
    Starvation,
    Lie,
    Fork,
    Stranger,
    ThinLines,
}

impl Fault {
    pub(crate) const ALL: [Self; 23] = [
        Self::Weather,
        Self::LostVotes,
        Self::Partition,
        Self::OneWay,
        Self::Pause,
        Self::SlowJobs,
        Self::ClockSkew,
        Self::ClockJump,
        Self::Kill,
        Self::PowerCut,
        Self::Blackout,
        Self::FailedStart,
        Self::FailedWrite,
        Self::FullDisk,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::Restore,
        Self::TooManyCopies,
        Self::DamagedDisk,
        Self::Lie,
        Self::Fork,
        Self::Stranger,
        Self::ThinLines,
    ];
}

/// What ends a fault.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Repair {
    Weather,
    Network,
    Lines,
    Processors,
    Machine(usize),
    /// Starts the node if it is down, on a disk that works.
    Restart(usize),
    /// Gives the majority that runs on copies its own disks back.
    OwnDisks,
}

/// Who may do or suffer what.
#[derive(Debug, Default)]
pub(crate) struct Limits {
    pub(crate) suspects: Vec<usize>,
    /// The one honest producer whose old disks show no sign.
    pub(crate) rolled_back: Option<usize>,
    /// The producers that have lost a disk and not been seen to recover.
    lost: BTreeSet<usize>,
    /// The nodes of whose disks some bytes cannot be read for now.
    unreadable: BTreeSet<usize>,
    backups: BTreeMap<usize, MemDisk>,
    /// The disks that were taken out of a majority of producers.
    own_disks: BTreeMap<usize, MemDisk>,
}

impl Run {
    /// Begins a fault, if the limits allow it, and sets the time of its repair.
    pub(crate) fn inflict(&mut self, fault: Fault) -> Checked {
        let (size, slot_ms) = (self.size(), self.cluster.slot_ms());
        let random = &mut self.cluster.random;
        let at = random.random_range(0..size);
        let longest_ms = pick(random, &[20, slot_ms, 3 * slot_ms, 3 * slot_ms, 10 * slot_ms]);
        let rare = random.random_ratio(1, 100);
        let lasts_ms = random.random_range(0..=if rare { 12_000 } else { longest_ms });
        tracing::info!(ms = self.cluster.now_ms(), ?fault, at, lasts_ms);
        let repair = match fault {
            Fault::Weather | Fault::LostVotes => self.spoil_weather(fault),
            Fault::Starvation => self.starve(at),
            Fault::ThinLines => self.thin_lines(at),
            Fault::Partition | Fault::OneWay => self.cut_network(fault, at),
            Fault::Pause | Fault::SlowJobs | Fault::ClockJump => self.hamper(fault, at),
            Fault::Kill | Fault::PowerCut | Fault::FailedWrite | Fault::FullDisk => {
                self.fell(fault, at)
            }
            Fault::ReadError => match self.fail_reads(at)? {
                Some(at) => Repair::Restart(at),
                None => return Ok(()),
            },
            Fault::EmptyDisk | Fault::OldDisk | Fault::DamagedDisk => {
                match self.spoil_disk(fault, at) {
                    Some(at) => Repair::Restart(at),
                    None => return Ok(()),
                }
            }
            Fault::Restore => return self.restore_among_strangers(lasts_ms),
            Fault::TooManyCopies if self.restore_majority() => Repair::OwnDisks,
            Fault::TooManyCopies => return Ok(()),
            Fault::ClockSkew => {
                self.skew_clocks();
                return Ok(());
            }
            Fault::FailedStart => self.fail_start(at)?,
            Fault::Blackout => return self.black_out(),
            Fault::Stranger => {
                let stranger = pick(&mut self.cluster.random, &Stranger::ALL);
                self.meet(stranger);
                return Ok(());
            }
            Fault::Lie => {
                self.start_lying();
                return Ok(());
            }
            Fault::Fork => {
                let position = pick(&mut self.cluster.random, &Position::ALL);
                let twins = self.limits.suspects.clone();
                if !self.fork_at(position, &twins, 4)? {
                    return Ok(());
                }
                self.repair_after(lasts_ms + 2 * slot_ms + 300, Repair::Network);
                return Ok(());
            }
        };
        self.repair_after(lasts_ms, repair);
        Ok(())
    }

    pub(crate) fn repair(&mut self, repair: Repair) -> Checked {
        tracing::info!(ms = self.cluster.now_ms(), ?repair);
        let cluster = &mut self.cluster;
        match repair {
            Repair::Weather => cluster.weather = Weather::default(),
            Repair::Lines => cluster.free_lines(),
            Repair::Processors => self.mend_processors(),
            Repair::Network => cluster.partition([]),
            Repair::OwnDisks => self.return_own_disks(),
            Repair::Machine(at) => {
                cluster.resume(at);
                let skew_ms = cluster.random.random_range(-GOOD_CLOCK_MS..=GOOD_CLOCK_MS);
                (cluster.nodes[at].job_ms, cluster.nodes[at].skew_ms) = (1, skew_ms);
                cluster.nodes[at].lag_ms = 0;
            }
            Repair::Restart(at) => {
                // What could not be read is read again only at a start.
                if self.limits.unreadable.remove(&at) {
                    cluster.nodes[at].disk.mend_reads();
                    cluster.kill(at);
                }
                let node = &cluster.nodes[at];
                node.disk.fail_after(None);
                node.disk.set_capacity(None);
                if node.replica.is_none() && !node.is_off {
                    // With a failed write, this is a power cut in the middle of a job.
                    if node.halt.is_some() && cluster.random.random() {
                        cluster.cut_power(at);
                    }
                    if cluster.random.random_ratio(1, 4) {
                        draw_storage(&mut cluster.nodes[at].config.settings, &mut cluster.random);
                    }
                    cluster.start(at)?;
                }
            }
        }
        Ok(())
    }

    fn count(&mut self, seen: Seen) {
        self.cluster.audit.counts[seen] += 1;
    }

    fn spoil_weather(&mut self, fault: Fault) -> Repair {
        let (random, weather) = (&mut self.cluster.random, &mut self.cluster.weather);
        if fault == Fault::LostVotes {
            let phase = pick(random, &[Phase::Prepare, Phase::Confirm, Phase::Finalize]);
            weather.lost_votes = Some((phase, random.random::<u128>() | random.random::<u128>()));
        } else {
            weather.delay_ms = pick(random, &[0, 30, 200, 1_000]);
            weather.loss_percent = pick(random, &[0, 3, 20, 60]);
            weather.duplicate_percent = pick(random, &[0, 0, 20]);
        }
        Repair::Weather
    }

    fn cut_network(&mut self, fault: Fault, at: usize) -> Repair {
        let (count, cluster) = (self.size(), &mut self.cluster);
        let alone: bool = cluster.random.random();
        let side = (0..count).filter(|&it| it == at || !alone && cluster.random.random());
        let side: Vec<_> = side.collect();
        cluster.partition(side.iter().copied());
        if fault == Fault::OneWay {
            let heard: bool = cluster.random.random();
            let nodes = cluster.nodes.iter_mut().enumerate();
            nodes
                .filter(|(at, _)| side.contains(at) == heard)
                .for_each(|(_, it)| it.cut_off = false);
        }
        if side.len() < count {
            self.count(if fault == Fault::OneWay {
                Seen::OneWayPartition
            } else {
                Seen::Partition
            });
        }
        Repair::Network
    }

    fn hamper(&mut self, fault: Fault, at: usize) -> Repair {
        let (slot_ms, cluster) = (self.cluster.slot_ms(), &mut self.cluster);
        let (random, node) = (&mut cluster.random, &mut cluster.nodes[at]);
        let running = node.is_awake();
        let seen = match fault {
            Fault::SlowJobs => {
                node.job_ms = pick(random, &[10, slot_ms / 4, slot_ms]);
                Seen::SlowJobs
            }
            Fault::ClockJump => {
                // A majority that is far ahead stops the chain until real time catches up.
                let may_lead =
                    at >= cluster.setup.producers || at == 0 && cluster.setup.producers > 2;
                let near_ms = random.random_range(-3 * slot_ms as i64..3 * slot_ms as i64);
                node.skew_ms =
                    pick(random, &[near_ms, -HOUR_MS, if may_lead { HOUR_MS } else { near_ms }]);
                Seen::ClockJump
            }
            _ => {
                cluster.pause(at);
                Seen::Pause
            }
        };
        cluster.audit.counts[seen] += u64::from(running);
        Repair::Machine(at)
    }

    fn skew_clocks(&mut self) {
        let (slot_ms, cluster) = (self.cluster.slot_ms() as i64, &mut self.cluster);
        let most_ms = pick(&mut cluster.random, &[slot_ms / 8, slot_ms / 2, 2 * slot_ms]);
        for node in &mut cluster.nodes {
            node.skew_ms = cluster.random.random_range(-most_ms..=most_ms);
        }
        self.count(Seen::ClockSkew);
    }

    fn fell(&mut self, fault: Fault, at: usize) -> Repair {
        let cluster = &mut self.cluster;
        let (disk, running) = (&cluster.nodes[at].disk, cluster.nodes[at].replica.is_some());
        match fault {
            Fault::FailedWrite => disk.fail_after(Some(cluster.random.random_range(0..30))),
            Fault::FullDisk => {
                disk.set_capacity(Some(disk.used_bytes() + cluster.random.random_range(0..4_000)));
            }
            Fault::Kill => {
                cluster.kill(at);
                cluster.audit.counts[Seen::Kill] += u64::from(running);
            }
            _ => {
                cluster.cut_power(at);
                cluster.audit.counts[Seen::PowerCut] += u64::from(running);
            }
        }
        Repair::Restart(at)
    }

    /// Restarts a node on a disk that soon fails, which cuts its recovery or its catching up short.
    fn fail_start(&mut self, at: usize) -> Checked<Repair> {
        self.cluster.cut_power(at);
        self.cluster.nodes[at].disk.fail_after(Some(self.cluster.random.random_range(0..40)));
        self.cluster.start(at)?;
        self.cluster.audit.counts[Seen::FailedStart] +=
            u64::from(self.cluster.nodes[at].halt.is_some());
        Ok(Repair::Restart(at))
    }

    fn black_out(&mut self) -> Checked {
        let longest_ms =
            pick(&mut self.cluster.random, &[0, 20, 2 * self.cluster.setup.params.block_time_ms]);
        for at in 0..self.cluster.nodes.len() {
            self.cluster.cut_power(at);
            let ms = self.cluster.random.random_range(0..=longest_ms);
            self.repair_after(ms, Repair::Restart(at));
        }
        self.count(Seen::Blackout);
        Ok(())
    }

    /// Stops every node wherever it is, and starts each on rules 4. The other faults go on.
    pub(crate) fn upgrade(&mut self) -> Checked {
        tracing::info!(ms = self.cluster.now_ms(), "upgrade");
        self.cluster.setup.rules = Rules::FOURTH;
        self.cluster.nodes.iter_mut().for_each(|node| node.config.rules = Rules::FOURTH);
        self.black_out()
    }

    fn start_lying(&mut self) {
        for at in self.limits.suspects.clone() {
            let lie = pick(&mut self.cluster.random, &Lie::ALL);
            self.lie(at, lie);
        }
        // Anyone may run a follower, so one may lie in any run.
        if self.cluster.setup.followers > 1 {
            let lie = pick(&mut self.cluster.random, &[Lie::WithholdsBatches, Lie::ServesBadData]);
            self.lie(self.cluster.setup.producers, lie);
        }
    }

    /// Makes a node lie from now on.
    pub fn lie(&mut self, at: usize, lie: Lie) {
        tracing::info!(at, ?lie);
        self.cluster.nodes[at].lie = Some(lie);
        if matches!(lie, Lie::Equivocates | Lie::Misleads) {
            self.cluster.audit.may_vote_twice(at);
        }
    }
}
