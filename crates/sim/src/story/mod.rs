//! Runs that tell a story of disasters, and of the operators who recover from them.
//!
//! Each machine has a home, a volume of marks and perhaps a bucket, which fail separately. A story has
//! up to three acts. In each the chain lives for a while, a disaster strikes, and the operators follow
//! the runbook. In half the stories they sometimes slip. A slip may cost a further restart, but never a
//! promise, and a story without one needs no step beyond the runbook's.
//!
//! | Module | Job |
//! | --- | --- |
//! | `disasters` | what the machines lose, and the backups that are left |
//! | `site` | a site that is lost, perhaps in the middle of a change |
//! | `runbook` | what the operators do about it, and what they may expect |
//! | `restart` | card, assemble and join |

mod disasters;
mod restart;
mod runbook;
mod site;

use std::collections::BTreeSet;

use marrowgate_types::{ProducerId, Rules};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::disasters::Backup;
use crate::changes::FAULTS;
use crate::cluster::FAR_BLOCKS;
use crate::faults::{Fault, Repair};
use crate::setup::pick;
use crate::{Checked, FIRST_SEED_WITH_LAGGARDS, Report, Run, Seen, Setup};

/// A mistake of the operators.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Slip {
    /// A node is left out of a recovery, and so stays on the branch that is lost.
    ForgetsNode,
    /// A backup is restored that is not the newest, and may be of a timeline that has ended.
    RestoresOldBackup,
    /// The cards are made before the heights agree.
    Hurries,
    /// A machine is rolled back with its mark, which nobody deletes. Only its bucket shows that.
    KeepsMark,
    StartsAfterCard,
    /// A second file is made from the same cards, and some nodes join that.
    AssemblesTwice,
    /// A node is given the file of an earlier or a rival timeline.
    ReusesFile,
    /// The power fails in a card or a join, which is then run again.
    PullsThePlug,
    /// A supervisor starts every node again while the cards are collected. Only later seeds draw it.
    RunsAfterCards,
}

impl Slip {
    const ALL: [(Self, Seen); 8] = [
        (Self::ForgetsNode, Seen::ForgottenNode),
        (Self::RestoresOldBackup, Seen::OldBackup),
        (Self::Hurries, Seen::Hurry),
        (Self::KeepsMark, Seen::KeptMark),
        (Self::StartsAfterCard, Seen::StartAfterCard),
        (Self::AssemblesTwice, Seen::RivalFile),
        (Self::ReusesFile, Seen::ReusedFile),
        (Self::PullsThePlug, Seen::PulledPlug),
    ];
}

struct Story {
    run: Run,
    random: ChaCha8Rng,
    /// The faults of ordinary life, which lose nothing.
    faults: Vec<Fault>,
    /// The slips that these operators are prone to.
    slips: Vec<(Slip, Seen)>,
    has_slipped: bool,
    has_ever_slipped: bool,
    has_lost_data: bool,
    /// Whether the next restart's cards are made at once, as the final heights seem to agree.
    is_hasty: bool,
    /// The producer that is far behind, until the disaster has struck.
    laggard: Option<usize>,
    /// Whether followers give cards too, since the base once had none of the signers as a producer.
    asks_everyone: bool,
    /// Every backup that was made by hand, and the buckets that are no longer written.
    shelf: Vec<Backup>,
    /// By machine, snapshots of its volumes.
    snapshots: Vec<Vec<disasters::Snapshot>>,
    /// The machines that the operators cannot reach, or have forgotten.
    absent: Vec<usize>,
    /// Those whose data was replaced, and may be of another timeline than their homes.
    needs_join: BTreeSet<usize>,
}

impl Run {
    pub(crate) fn of_story_seed(seed: u64, producers: Option<usize>) -> Checked<Report> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let has_laggards = seed >= FIRST_SEED_WITH_LAGGARDS;
        let sizes =
            if has_laggards { &[3, 4, 4, 5, 5, 6][..] } else { &[1, 1, 2, 3, 3, 4, 4, 4, 5, 6] };
        let founders = producers.unwrap_or_else(|| pick(&mut random, sizes));
        let mut setup = Setup::draw_changing(&mut random, Some(founders));
        // Only real signatures show whether a vote names its timeline.
        setup.signer = random.random_ratio(1, 8).then(|| crate::setup::address("client", 0));
        // A chain that 0.5.0 may have run keeps some doubts until its first restart.
        if random.random_ratio(1, 4) {
            setup.rules = Rules::FIFTH;
        }
        // A producer logs no further ahead than a state sync would skip.
        if has_laggards {
            setup.settings.sync_gap_blocks = 1_000;
        }
        let mut story = Story::new(setup, random)?;
        let slips = if story.random.random() { story.random.random_range(1..=5) } else { 0 };
        story.slips = Slip::ALL.sample(&mut story.random, slips).copied().collect();
        if has_laggards && story.random.random_ratio(1, 3) {
            story.slips.push((Slip::RunsAfterCards, Seen::RunAfterCards));
        }
        tracing::info!(faults = ?story.faults, slips = ?story.slips, rules = %story.run.cluster.setup.rules);
        story.give_buckets();
        for _ in 0..story.random.random_range(1..=3) {
            story.live()?;
            if has_laggards && story.random.random_ratio(2, 3) {
                story.let_one_lag()?;
            }
            story.strike()?;
            story.recover()?;
            if story.run.cluster.audit.counts[Seen::LossyRestart] > 0 || story.has_lost_data {
                story.forfeit_history();
            }
        }
        story.live()?;
        story.tidy_up()?;
        story.run.heal_story()
    }
}

impl Story {
    fn new(setup: Setup, mut random: ChaCha8Rng) -> Checked<Self> {
        let run = Run::new(Setup { has_marks: true, ..setup }, random.random())?;
        let kinds = random.random_range(0..=3);
        Ok(Self {
            faults: FAULTS.sample(&mut random, kinds).copied().collect(),
            slips: Vec::new(),
            has_slipped: false,
            has_ever_slipped: false,
            has_lost_data: false,
            is_hasty: false,
            laggard: None,
            asks_everyone: false,
            shelf: Vec::new(),
            snapshots: vec![Vec::new(); run.size()],
            absent: Vec::new(),
            needs_join: BTreeSet::new(),
            run,
            random,
        })
    }

    fn count(&mut self, seen: Seen) {
        tracing::info!(ms = self.run.cluster.now_ms(), ?seen);
        self.run.cluster.audit.counts[seen] += 1;
    }

    fn is_prone_to(&self, slip: Slip) -> bool {
        self.slips.iter().any(|it| it.0 == slip)
    }

    /// Whether the operators make this slip now.
    fn slips(&mut self, slip: Slip) -> bool {
        let prone = self.slips.iter().find(|it| it.0 == slip).map(|it| it.1);
        let seen = prone.filter(|_| self.random.random());
        self.has_slipped |= seen.is_some();
        self.has_ever_slipped |= seen.is_some();
        seen.inspect(|&it| self.count(it)).is_some()
    }

    /// The machines within the operators' reach.
    fn present(&self) -> Vec<usize> {
        (0..self.run.size()).filter(|at| !self.absent.contains(at)).collect()
    }

    /// Stops a node, and keeps anything else from starting it.
    fn switch_off(&mut self, at: usize) {
        self.run.cluster.kill(at);
        self.run.cluster.nodes[at].is_off = true;
    }

    fn switch_on(&mut self, at: usize) -> Checked {
        // Its start would be refused, with the advice to join.
        if self.needs_join.contains(&at) && self.run.cluster.lineages.len() > 1 {
            return Ok(());
        }
        self.needs_join.remove(&at);
        self.run.cluster.nodes[at].is_off = false;
        self.run.repair(Repair::Restart(at))
    }

    /// A producer goes on logging blocks and voting for them, but takes long to run each.
    fn let_one_lag(&mut self) -> Checked {
        self.run.repair_all()?;
        let seats = self.run.cluster.seated().ids().map(ProducerId::index).collect::<Vec<_>>();
        let at = pick(&mut self.random, &seats);
        self.run.cluster.nodes[at].lag_ms = 10 * self.run.cluster.slot_ms();
        self.run.pass_slots(self.random.random_range(20..70))?;
        self.fill_buckets();
        let cluster = &self.run.cluster;
        let own = cluster.nodes[at].replica.as_ref().map(|it| it.view().confirmed.block.height);
        if own.is_some_and(|it| it.0 + FAR_BLOCKS < cluster.audit.confirmed_height().0) {
            self.count(Seen::Laggard);
            (self.laggard, self.is_hasty) = (Some(at), self.random.random());
        }
        Ok(())
    }

    /// Ordinary life: traffic, changes, backups, nodes that sleep, and absent ones that come back as they are.
    fn live(&mut self) -> Checked {
        let (slot_ms, size) = (self.run.cluster.slot_ms(), self.run.size());
        let (governs, mut goal) = (self.random.random_ratio(2, 3), None);
        for _ in 0..pick(&mut self.random, &[2, 6, 12, 24]) {
            if governs {
                self.run.govern(&mut goal);
            }
            self.run.pass_ms(self.random.random_range(slot_ms / 2..3 * slot_ms))?;
            self.fill_buckets();
            let at = self.random.random_range(0..size);
            match self.random.random_range(0..12) {
                0 | 1 => self.back_up(at),
                2 | 3 => (0..size).for_each(|at| self.take_snapshot(at, false)),
                4 if self.present().iter().all(|&it| !self.run.cluster.nodes[it].is_off) => {
                    self.switch_off(at);
                }
                5 => {
                    let off = (0..size).filter(|&it| self.run.cluster.nodes[it].is_off);
                    off.choose(&mut self.random).map_or(Ok(()), |at| self.switch_on(at))?;
                }
                6 => self.run.repair(Repair::Network)?,
                7 | 8 if !self.faults.is_empty() => {
                    self.run.inflict(pick(&mut self.random, &self.faults))?;
                }
                _ => {}
            }
        }
        // The moments of a handover are few, and a disaster would seldom hit them by chance.
        if governs && self.random.random_ratio(1, 3) {
            self.run.govern(&mut goal);
            self.run.pass_until(4 * slot_ms, |it| it.audit.is_handing_over())?;
            let most_ms = pick(&mut self.random, &[10, 40, slot_ms]);
            self.run.pass_ms(self.random.random_range(0..most_ms))?;
        }
        Ok(())
    }
}
