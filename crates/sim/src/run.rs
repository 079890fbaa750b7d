//! One run: traffic and faults for a while, then healing and the demand for progress.

use marrowgate_disk::Disk;
use marrowgate_types::{Action, Amount, Height, Params, Rules, TxId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::check::{demand, violation};
use crate::faults::{Fault, Limits, Repair};
use crate::setup::{address, pick};
use crate::{Checked, Clients, Cluster, Counts, Seen, Setup};

/// Lower seeds have none, so that those which once found a bug still run as they did.
pub const FIRST_SEED_WITH_READ_ERRORS: u64 = 1_000_000;
/// From this seed to the next kind, nodes also run short of processor time.
pub const FIRST_SEED_WITH_STARVATION: u64 = 1_250_000;
/// The same for rivals that pay if they lose their nonce.
pub const FIRST_SEED_WITH_LARGE_RIVALS: u64 = 1_500_000;
/// From this seed to the next kind, half of the traffic concerns a token.
pub const FIRST_SEED_WITH_TOKENS: u64 = 1_625_000;
/// From this seed on, up to those with an upgrade, most of the traffic concerns members' accounts.
pub const FIRST_SEED_WITH_MEMBERS: u64 = 1_750_000;
/// The same, and all devices but one have passkeys that sign for themselves.
pub const FIRST_SEED_WITH_PASSKEYS: u64 = 1_875_000;
/// From this seed on, a chain begins under rules 3, and is upgraded to rules 4 among its faults.
pub const FIRST_SEED_WITH_UPGRADE: u64 = 2_000_000;
/// From this seed on, the operators change seats and parameters among a narrower set of faults.
pub const FIRST_SEED_WITH_CHANGES: u64 = 3_000_000;
/// From this seed to the next kind, such a chain begins under rules 4, and its changes bring later ones.
pub const FIRST_SEED_WITH_NEW_RULES: u64 = 3_500_000;
/// From this seed to the next kind, it begins under rules 5.
pub const FIRST_SEED_FROM_RULES_5: u64 = 3_750_000;
/// From this seed on, a site is lost and the other operators restart the chain without it.
pub const FIRST_SEED_WITH_EMERGENCY: u64 = 4_000_000;
/// From this seed on, disasters strike, and operators recover from them by the runbook.
pub const FIRST_SEED_WITH_STORY: u64 = 5_000_000;
/// From this seed on, a producer may be far behind when the disaster strikes, and all may run again after their cards.
pub const FIRST_SEED_WITH_LAGGARDS: u64 = 6_000_000;
/// Healing may take this long, and as many slots again as `HEALING_SLOTS`. The slowest waits in a
/// node are about 30 s: a shunned peer, and a round's longest time-out.
const HEALING_MS: u64 = 90_000;
const HEALING_SLOTS: u64 = 200;
/// With packs this small, a short run fills, prunes and compacts them among its faults.
const SMALL_PACK_BYTES: u32 = 4 << 10;

/// What a run that passed has to show.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// How many producers it had.
    pub producers: usize,
    /// What it reached.
    pub counts: Counts,
    /// A checksum of every message, with its time and its sender.
    pub trace: u32,
    /// The time from healing until every node had made a new transaction final.
    pub healing_ms: u64,
    /// How many state syncs there were before the closing overload.
    pub syncs_before_overload: u64,
    /// How much of its bound the recovery from that overload took, if it was held to one.
    pub recovery_percent: Option<u64>,
}

/// A cluster with clients, and with someone to restart the nodes that stop.
pub struct Run {
    /// The nodes.
    pub cluster: Cluster,
    /// The clients.
    pub clients: Clients,
    /// The mean time between two submissions, or `None` for no traffic.
    pub traffic_ms: Option<u64>,
    pub(crate) limits: Limits,
    repairs: Vec<(u64, Repair)>,
    next_traffic_ms: u64,
}

impl Run {
    /// Starts a cluster, and waits for a node to acknowledge the deployment of the contracts.
    pub fn new(setup: Setup, seed: u64) -> Checked<Self> {
        let cluster = Cluster::new(setup, seed)?;
        let clients = Clients::new(cluster.genesis.chain());
        let (limits, repairs) = (Limits::default(), Vec::new());
        let mut run =
            Self { cluster, clients, traffic_ms: None, limits, repairs, next_traffic_ms: 0 };
        run.await_that("node 0 is ready", |run| run.cluster.view(0).ready)?;
        let mut founding = run.clients.founding(&run.cluster.setup);
        let mut ticket = run.cluster.submit(0, founding.clone());
        // A dividend must find all its members. Other calls may well come before their contract.
        if run.cluster.setup.members > 0 {
            run.await_that("the treasury is founded", |Self { cluster, .. }| {
                // The pool may not take all the modules at once.
                founding.retain(|transaction| !cluster.audit.is_final(transaction.id()));
                if cluster.answer(ticket).is_some_and(|it| it.iter().any(Result::is_err)) {
                    ticket = cluster.submit(0, founding.clone());
                }
                // A block that holds a chunk may only have parked it.
                founding.is_empty() && cluster.audit.open_calls() == 0
            })?;
            run.clients.basis = run.cluster.audit.final_basis();
        }
        run.traffic_ms = Some(run.cluster.slot_ms());
        Ok(run)
    }

    /// The whole run of a seed. Each seed uses only some kinds of fault, so that those meet often.
    pub(crate) fn of_seed(seed: u64, producers: Option<usize>) -> Checked<Report> {
        if seed >= FIRST_SEED_WITH_STORY {
            return Self::of_story_seed(seed, producers);
        }
        if seed >= FIRST_SEED_WITH_EMERGENCY {
            return Self::of_emergency_seed(seed, producers);
        }
        if seed >= FIRST_SEED_WITH_CHANGES {
            return Self::of_changing_seed(seed, producers);
        }
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut setup = Setup::draw(&mut random, producers);
        if seed % 5 == 1 {
            setup.pack_bytes = SMALL_PACK_BYTES;
        }
        setup.segment_blocks = [2, 4, 8][seed as usize % 3];
        setup.bundle_files = [2, 5, 512][seed as usize / 3 % 3];
        if seed >= FIRST_SEED_WITH_UPGRADE {
            setup.rules = Rules::THIRD;
        }
        tracing::info!(?setup);
        let mut run = Self::new(setup, random.random())?;
        let (producers, slot_ms) = (run.cluster.setup.producers, run.cluster.slot_ms());
        let kinds = random.random_range(2..=Fault::ALL.len());
        let mut faults: Vec<_> = Fault::ALL.sample(&mut random, kinds).copied().collect();
        run.clients.large_rivals = seed >= FIRST_SEED_WITH_LARGE_RIVALS;
        if (FIRST_SEED_WITH_TOKENS..FIRST_SEED_WITH_MEMBERS).contains(&seed) {
            run.clients.issue_token(&mut run.cluster);
            run.pass_ms(2 * slot_ms)?;
        }
        if (FIRST_SEED_WITH_MEMBERS..FIRST_SEED_WITH_UPGRADE).contains(&seed) {
            run.await_that("the members' guardian is deployed", |run| {
                let guardian = run.cluster.audit.final_state().code(Setup::worker(0));
                guardian.expect("memory does not fail").is_some()
            })?;
            run.clients.passkeys = seed >= FIRST_SEED_WITH_PASSKEYS;
            run.clients.invite_members(&mut run.cluster);
            run.pass_ms(2 * slot_ms)?;
        }
        if seed >= FIRST_SEED_WITH_READ_ERRORS {
            faults.extend([Fault::ReadError; 3]);
        }
        if (FIRST_SEED_WITH_STARVATION..FIRST_SEED_WITH_LARGE_RIVALS).contains(&seed) {
            faults.extend([Fault::Starvation; 3]);
        }
        if producers >= 4 && random.random() {
            run.limits.suspects = (0..producers).sample(&mut random, (producers - 1) / 3);
            faults.extend([Fault::Lie, pick(&mut random, &[Fault::Fork, Fault::OldDisk])]);
        } else if producers >= 2 && random.random_ratio(1, 3) {
            run.limits.rolled_back = Some(random.random_range(0..producers));
            faults.push(Fault::Restore);
        }
        tracing::info!(suspects = ?run.limits.suspects, rolled_back = run.limits.rolled_back);
        let long = producers < 20 && random.random_ratio(1, 40);
        let slots = if long { random.random_range(60..=150) } else { random.random_range(10..=24) };
        let end_ms = run.cluster.now_ms() + slots * slot_ms;
        let gap_ms = pick(&mut random, &[1, 3, 6, 12]) * slot_ms / 3;
        let mut upgrade_ms = (seed >= FIRST_SEED_WITH_UPGRADE)
            .then(|| end_ms - random.random_range(0..slots * slot_ms));
        while run.cluster.now_ms() < end_ms {
            run.pass_ms(random.random_range(0..=gap_ms))?;
            // A slot's work is done in its first few milliseconds, which chance would seldom hit.
            if random.random_ratio(1, 3) {
                run.pass_ms(slot_ms - run.cluster.now().0 % slot_ms + random.random_range(0..25))?;
            }
            run.inflict(pick(&mut random, &faults))?;
            if upgrade_ms.take_if(|at_ms| *at_ms <= run.cluster.now_ms()).is_some() {
                run.upgrade()?;
            }
        }
        run.pass_ms(random.random_range(0..=slot_ms))?;
        if random.random() {
            run.stop_lying();
        }
        run.heal()
    }

    /// The producers and followers, without twins.
    pub(crate) fn size(&self) -> usize {
        self.cluster.setup.producers + self.cluster.setup.followers
    }

    pub(crate) fn repair_after(&mut self, ms: u64, repair: Repair) {
        self.repairs.push((self.cluster.now_ms() + ms, repair));
    }

    /// Lets time pass, with traffic.
    pub fn pass_ms(&mut self, ms: u64) -> Checked {
        self.pass_until(ms, |_| false)
    }

    /// Lets slots pass, with traffic.
    pub fn pass_slots(&mut self, slots: u64) -> Checked {
        self.pass_ms(slots * self.cluster.slot_ms())
    }

    pub(crate) fn pass_until(&mut self, ms: u64, done: impl Fn(&Cluster) -> bool) -> Checked {
        let end_ms = self.cluster.now_ms() + ms;
        while self.cluster.now_ms() < end_ms {
            self.attend()?;
            let due = self.repairs.iter().map(|&(time_ms, _)| time_ms);
            let due_ms = due.fold(end_ms.min(self.next_traffic_ms), u64::min);
            if self.cluster.run_until(due_ms - self.cluster.now_ms(), &done)? {
                break;
            }
        }
        Ok(())
    }

    /// Does what is due from the clients and the operators.
    fn attend(&mut self) -> Checked {
        let (now_ms, slot_ms) = (self.cluster.now_ms(), self.cluster.slot_ms());
        let due: Vec<_> = self.repairs.extract_if(.., |it| it.0 <= now_ms).collect();
        due.into_iter().try_for_each(|(_, repair)| self.repair(repair))?;
        for at in 0..self.cluster.nodes.len() {
            let awaited =
                |(_, it): &(u64, Repair)| matches!(*it, Repair::Restart(node) if node == at);
            if self.cluster.nodes[at].halt.is_some() && !self.repairs.iter().any(awaited) {
                self.repair_after(slot_ms, Repair::Restart(at));
            }
        }
        if self.next_traffic_ms <= now_ms {
            let mean_ms = self.traffic_ms.inspect(|_| self.clients.act(&mut self.cluster));
            let gap_ms = self.cluster.random.random_range(1..=2 * mean_ms.unwrap_or(slot_ms));
            self.next_traffic_ms = now_ms + gap_ms;
        }
        Ok(())
    }

    /// Lets time pass until `done` holds, which it must within the time for healing.
    pub fn await_that(&mut self, what: &str, done: impl FnMut(&mut Self) -> bool) -> Checked {
        self.await_or(what, done, |_| 0)
    }

    /// Lets time pass until `done` holds. Strangers may have left more steps than the time for
    /// healing has room for. So that time lasts while blocks have held nine tenths of what they can,
    /// but only for as many steps as the calls that have yet to end have paid for by now.
    pub(crate) fn await_steps(
        &mut self,
        what: &str,
        done: impl FnMut(&mut Self) -> bool,
    ) -> Checked {
        let Params { block_units, step_units, .. } = self.cluster.setup.params;
        let steps = |run: &Self| run.cluster.audit.counts[Seen::Step];
        let (before, per_block) = (steps(self), block_units.0 / step_units.0);
        let prepaid: u64 = self.cluster.audit.unended().map(|it| it.0.div_ceil(step_units.0)).sum();
        self.await_or(what, done, |run| 10 * (steps(run) - before).min(prepaid) / (9 * per_block))
    }

    pub(crate) fn time_for_healing_ms(&self) -> u64 {
        HEALING_MS + HEALING_SLOTS * self.cluster.slot_ms()
    }

    /// Waits for the time for healing, or for as many slots as are `earned` if that is longer.
    fn await_or(
        &mut self,
        what: &str,
        mut done: impl FnMut(&mut Self) -> bool,
        earned: impl Fn(&Self) -> u64,
    ) -> Checked {
        let (start_ms, slot_ms) = (self.cluster.now_ms(), self.cluster.slot_ms());
        while !done(self) {
            let limit_ms = self.time_for_healing_ms().max(earned(self) * slot_ms);
            demand!(
                self.cluster.now_ms() < start_ms + limit_ms,
                Progress,
                "it is never so that {what}{}",
                self.cluster.describe()
            );
            self.pass_ms(slot_ms / 4)?;
        }
        Ok(())
    }

    /// Ends every lie and every twin.
    pub fn stop_lying(&mut self) {
        let size = self.size();
        self.repairs.retain(|(_, it)| !matches!(*it, Repair::Restart(at) if at >= size));
        for at in size..self.cluster.nodes.len() {
            self.cluster.kill(at);
            self.cluster.nodes[at].halt = None;
        }
        self.cluster.nodes.iter_mut().for_each(|node| (node.lie, node.has_twin) = (None, false));
    }

    /// Ends every fault but the lies.
    pub(crate) fn repair_all(&mut self) -> Checked {
        self.repairs.clear();
        self.repair(Repair::OwnDisks)?;
        let machines = (0..self.cluster.nodes.len()).map(Repair::Machine);
        let repairs = machines.chain((0..self.size()).map(Repair::Restart));
        repairs
            .chain([Repair::Weather, Repair::Network, Repair::Lines, Repair::Processors])
            .try_for_each(|it| self.repair(it))
    }

    /// Ends every fault but the lies. Then each honest node must catch up, vote if it is a
    /// producer and make a new transaction final, and all that is open or owed must end.
    pub fn heal(mut self) -> Checked<Report> {
        let (start_ms, size) = (self.cluster.now_ms(), self.size());
        self.traffic_ms = None;
        self.repair_all()?;
        let honest =
            |&at: &usize| self.cluster.nodes[at].lie.is_none() && !self.cluster.nodes[at].has_twin;
        let honest: Vec<_> = (0..size).filter(honest).collect();

        self.probe(&honest)?;
        let healing_ms = self.cluster.now_ms() - start_ms;
        let height = self.settle(&honest)?;
        let cluster = &mut self.cluster;
        honest.iter().try_for_each(|&at| cluster.audit.read_back(at, cluster.replica(at)))?;
        self.check_history(&honest, height)?;
        self.demand_throughput(&honest)?;
        let syncs_before_overload = self.cluster.audit.counts[Seen::StateSync];
        let recovery_percent = self.demand_recovery(&honest)?;
        let cluster = &mut self.cluster;
        cluster.audit.count_forks();
        cluster.audit.counts[Seen::ReadError] =
            cluster.nodes.iter().map(|node| node.disk.failed_reads()).sum();
        let (counts, trace) = (cluster.audit.counts.clone(), cluster.trace());
        let producers = cluster.setup.producers;
        Ok(Report { producers, counts, trace, healing_ms, syncs_before_overload, recovery_percent })
    }

    /// Waits until nothing is owed or open, and then until every node has the block that was last final.
    pub(crate) fn settle(&mut self, honest: &[usize]) -> Checked<Height> {
        let owed =
            |run: &mut Self| honest.iter().find_map(|&at| Some((at, run.cluster.audit.owed(at)?)));
        let settled = self.await_steps("all is settled", |run| {
            owed(run).is_none() && run.cluster.audit.open_calls() == 0
        });
        if let Some((at, id)) = owed(self)
            .filter(|_| settled.as_ref().is_err_and(|it| it.checker == crate::Checker::Progress))
        {
            return Err(violation!(
                Acknowledged,
                "node {at} acknowledged {id}, which never became final"
            ));
        }
        settled?;
        let height = self.cluster.audit.finalized().height;
        self.await_that("every node is current and every producer votes", |run| {
            honest.iter().all(|&at| {
                let view = run.cluster.nodes[at].replica.as_ref().map(|replica| replica.view());
                view.is_some_and(|it| {
                    it.activity == marrowgate_replica::Activity::Current
                        && it.finalized.block.height >= height
                        && it.voting == it.producer.is_some()
                })
            })
        })?;
        Ok(height)
    }

    /// Sends each node a transaction of its own, again and again until it is final.
    pub(crate) fn probe(&mut self, nodes: &[usize]) -> Checked {
        let transfer = Action::Transfer { to: address("user", 1), amount: Amount(1) };
        let mut probes: Vec<_> =
            nodes.iter().map(|&at| (at, self.clients.next(transfer.clone()), 0)).collect();
        self.await_that("every node makes a new transaction final", |Self { cluster, .. }| {
            let is_final = |id: TxId| cluster.audit.is_final(id);
            probes.retain(|(_, transaction, _)| !is_final(transaction.id()));
            for (at, transaction, ticket) in &mut probes {
                if cluster.answer(*ticket) != Some(&[Ok(())]) {
                    *ticket = cluster.submit(*at, vec![transaction.clone()]);
                }
            }
            probes.is_empty()
        })
    }
}
