//! Runs in which a site is lost, and the other operators restart the chain without it.
//!
//! The site may be lost in the middle of a change, and may come back at any moment. Every confirmed
//! block must outlast the restart, since nobody lies.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::{CannotPledge, SignedPledge, Stopped};
use marrowgate_types::{Change, Committee, Hash, Phase};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::changes::{FAULTS, TRUSTING_MS};
use crate::faults::{Fault, Repair};
use crate::setup::{address, pick};
use crate::{Checked, Cluster, Report, Run, Seen, Setup};

impl Cluster {
    /// Stops node `at`, and has it pledge for a restart without the nodes that are `gone`, if it may.
    /// Also returns the committee which that ends, or nothing if the disk cannot be read.
    pub fn pledge(
        &mut self,
        at: usize,
        gone: &[usize],
    ) -> Option<(Committee, Result<SignedPledge, CannotPledge>)> {
        self.kill(at);
        let (now, node) = (self.now(), &mut self.nodes[at]);
        let disk: Arc<dyn Disk> = Arc::new(node.disk.clone());
        let stopped = Stopped::open(&node.config, &disk, now).ok()?;
        let old = stopped.committee().clone();
        let leavers: Vec<_> = old.ids().filter(|id| gone.contains(&id.index())).collect();
        let pledge = stopped.pledge(&mut node.config, &leavers);
        tracing::info!(at, epoch = old.epoch(), ?leavers, refused = ?pledge.as_ref().err(), "pledge");
        // Only a newcomer's disk can be doubtful here, when the site was lost before it had recovered.
        node.config.trust_disk = pledge == Err(CannotPledge::Doubtful);
        Some((old, pledge))
    }

    /// Whether a block that some node has confirmed has decided on a change.
    fn has_decided(&self) -> bool {
        self.views().any(|it| it.confirmed.state.decision(1).is_ok_and(|it| it.is_some()))
    }

    /// Stops node `at`, and has its operator accept a restart.
    pub fn accept(&mut self, at: usize, hash: Hash, pledges: &[SignedPledge]) {
        self.kill(at);
        self.nodes[at].config.accept_restart(hash, pledges).expect("a majority has pledged");
        self.nodes[at].config.trust_disk = false;
        self.audit.unaware.retain(|&other| other != at);
        self.audit.restart_epoch = pledges.first().map(|it| it.pledges.epoch + 1);
    }

    /// Whether node `at` may count the votes of the restart's epoch by the committee of another change.
    pub(crate) fn is_overruled(&self, at: usize) -> bool {
        let known = self.nodes[at].replica.as_ref().map(|it| it.committees());
        self.audit.unaware.contains(&at)
            && self
                .audit
                .restart_epoch
                .is_some_and(|epoch| known.is_none_or(|it| it.latest().epoch() == epoch))
    }
}

struct Emergency {
    run: Run,
    faults: Vec<Fault>,
    gone: Vec<usize>,
}

impl Run {
    pub(crate) fn of_emergency_seed(seed: u64, producers: Option<usize>) -> Checked<Report> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Of fewer, a majority is a final quorum.
        let founders = producers.unwrap_or_else(|| random.random_range(5..=8)).max(5);
        let mut run =
            Self::new(Setup::draw_changing(&mut random, Some(founders)), random.random())?;
        run.cluster.audit.unaware = (0..run.size()).collect();
        let kinds = random.random_range(1..=4);
        let faults = FAULTS.sample(&mut random, kinds).copied().collect();
        let gone = (0..founders).sample(&mut random, (founders - 1) / 2);
        let mut emergency = Emergency { run, faults, gone };
        emergency.lose_the_site()?;
        let (hash, pledges) = emergency.gather_pledges()?;
        emergency.accept(hash, &pledges)?;
        emergency.run.heal()
    }
}

impl Emergency {
    /// Lets a little time pass, in which a fault may begin or the site may come back.
    fn dawdle(&mut self) -> Checked {
        let (slot_ms, random) = (self.run.cluster.slot_ms(), &mut self.run.cluster.random);
        let (ms, fault) = (random.random_range(0..2 * slot_ms), pick(random, &self.faults));
        match random.random_range(0..24) {
            0..4 => self.run.inflict(fault)?,
            4 => {
                let restarts = self.gone.iter().map(|&at| Repair::Restart(at));
                restarts.chain([Repair::Network]).try_for_each(|it| self.run.repair(it))?;
            }
            _ => {}
        }
        self.run.pass_ms(ms)
    }

    fn lose_the_site(&mut self) -> Checked {
        let (slot_ms, run) = (self.run.cluster.slot_ms(), &mut self.run);
        let calm_ms = run.cluster.random.random_range(0..12 * slot_ms);
        run.pass_ms(calm_ms)?;
        let cluster = &mut run.cluster;
        let steward = Some(Change::Steward(address("user", 1)));
        let changes = [None, steward, cluster.next_seat(), Some(cluster.unseat(self.gone[0]))];
        if let Some(change) = changes.choose(&mut cluster.random).and_then(Option::as_ref) {
            for _ in 0..8 {
                run.cluster.approve(change, 0);
                run.pass_until(2 * slot_ms, Cluster::has_decided)?;
            }
            // The site may then be alone in knowing that the change is final.
            let others = self.gone.iter().fold(u128::MAX, |mask, at| mask & !(1 << at));
            let random = &mut run.cluster.random;
            run.cluster.weather.lost_votes =
                random.random_bool(0.5).then_some((Phase::Finalize, others));
            let most_ms = pick(random, &[4, 12, 40, slot_ms]);
            let late_ms = random.random_range(0..most_ms);
            run.pass_ms(late_ms)?;
            run.repair(Repair::Weather)?;
        }
        match run.cluster.random.random() {
            true => run.cluster.partition(self.gone.clone()),
            false => self.gone.iter().for_each(|&at| run.cluster.cut_power(at)),
        }
        (0..pick(&mut run.cluster.random, &[0, 0, 4, 20])).try_for_each(|_| self.dawdle())
    }

    /// Has operators sign until enough have, for the latest epoch that any of them knows. Returns the
    /// restart's hash and its pledges.
    fn gather_pledges(&mut self) -> Checked<(Hash, Vec<SignedPledge>)> {
        let (mut signed, mut latest) = (BTreeMap::new(), None::<Committee>);
        let is_hasty = self.run.cluster.random.random_ratio(1, 3);
        for _ in 0..30 {
            let mut order: Vec<_> = (0..=self.run.cluster.setup.producers).collect();
            order.retain(|at| !self.gone.contains(at) && !signed.contains_key(at));
            order.shuffle(&mut self.run.cluster.random);
            for at in order {
                if let Some((old, Ok(pledge))) = self.run.cluster.pledge(at, &self.gone) {
                    if latest.as_ref().is_none_or(|it| it.epoch() < old.epoch()) {
                        self.run.cluster.audit.counts[Seen::PledgedAgain] += signed.len() as u64;
                        (signed, latest) = (BTreeMap::new(), Some(old.clone()));
                    }
                    let hash = old.without(&pledge.leavers).expect("it has pledged").hash();
                    signed.extend((latest.as_ref() == Some(&old)).then_some((at, pledge)));
                    if signed.contains_key(&at) && signed.len() >= old.majority() {
                        return Ok((hash, signed.into_values().collect()));
                    }
                }
                self.run.cluster.cut_power(at);
                self.run.repair(Repair::Restart(at))?;
                if !is_hasty {
                    self.dawdle()?;
                }
            }
            let is_trusting = self.run.cluster.nodes.iter().any(|it| it.config.trust_disk);
            self.run.pass_ms(if is_trusting {
                TRUSTING_MS
            } else {
                4 * self.run.cluster.slot_ms()
            })?;
        }
        let nodes = self.run.cluster.describe();
        Err(crate::check::violation!(Progress, "a majority never gets to pledge{nodes}"))
    }

    /// Has every operator accept the restart in turn. One producer may then lose its disk.
    fn accept(&mut self, hash: Hash, pledges: &[SignedPledge]) -> Checked {
        let mut order: Vec<_> = (0..self.run.size()).collect();
        order.shuffle(&mut self.run.cluster.random);
        for at in order {
            self.run.cluster.accept(at, hash, pledges);
            self.run.repair(Repair::Restart(at))?;
            self.dawdle()?;
        }
        let cluster = &mut self.run.cluster;
        if cluster.random.random_ratio(1, 3) {
            let at =
                pledges[cluster.random.random_range(0..pledges.len())].pledges.signed[0].0.index();
            self.run.await_that("the restart is final", |run| run.cluster.seated().is_restart())?;
            self.run.cluster.replace_disk(at, MemDisk::new());
            self.run.cluster.audit.counts[Seen::WipedAfterRestart] += 1;
        }
        Ok(())
    }
}
