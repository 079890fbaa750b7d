//! A site that is lost or cut off, perhaps in the middle of a change.
//!
//! In the seeds from `FIRST_SEED_WITH_EMERGENCY` that is the whole story. A bare majority is left on sound
//! disks, so every confirmed block must outlast its restart, and the run ends with all the usual checks.
//! One of the site's producers may be Byzantine.

use marrowgate_disk::MemDisk;
use marrowgate_types::{Change, Phase};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Story;
use crate::check::demand;
use crate::faults::Repair;
use crate::setup::{address, pick};
use crate::{Checked, Cluster, Lie, Report, Run, Seen, Setup};

impl Run {
    pub(crate) fn of_emergency_seed(seed: u64, producers: Option<usize>) -> Checked<Report> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Of fewer, a majority is a final quorum.
        let founders = producers.unwrap_or_else(|| random.random_range(5..=8)).max(5);
        let site = (0..founders).sample(&mut random, (founders - 1) / 2);
        let mut story = Story::new(Setup::draw_changing(&mut random, Some(founders)), random)?;
        let has_byzantine = story.random.random_ratio(1, 3);
        if has_byzantine {
            story.run.lie(site[0], pick(&mut story.random, &Lie::ALL));
            story.count(Seen::RestartAfterLies);
        }
        story.run.pass_ms(story.random.random_range(0..12 * story.run.cluster.slot_ms()))?;
        story.lose_site(site)?;
        for _ in 0..pick(&mut story.random, &[0, 0, 4, 20]) {
            story.run.pass_ms(story.random.random_range(0..2 * story.run.cluster.slot_ms()))?;
            if let Some(&fault) =
                story.faults.choose(&mut story.random).filter(|_| story.random.random_ratio(1, 6))
            {
                story.run.inflict(fault)?;
            }
        }
        story.end_faults()?;
        story.start_all()?;
        story.demand_resumption()?;
        let audit = &story.run.cluster.audit;
        let confirmed =
            if has_byzantine { audit.finalized().height } else { audit.confirmed_height() };
        story.restart_until_it_runs()?;
        let base = story.run.cluster.standing().restart().expect("there has been one").base.height;
        demand!(base >= confirmed, Kept, "a restart from block {base} loses block {confirmed}");
        if story.random.random_ratio(1, 3) {
            let at = story.running().into_iter().choose(&mut story.random).expect("some run");
            story.run.cluster.replace_disk(at, MemDisk::new());
            story.count(Seen::WipedAfterRestart);
        }
        story.run.stop_lying();
        story.tidy_up()?;
        story.run.heal()
    }
}

impl Cluster {
    /// Whether a block that some node has confirmed has decided on the next change.
    fn has_decided(&self) -> bool {
        let next = self.seated().epoch() + 1;
        self.views().any(|it| it.confirmed.state.decision(next).is_ok_and(|it| it.is_some()))
    }
}

impl Story {
    pub(super) fn lose_site(&mut self, site: Vec<usize>) -> Checked {
        self.begin_a_change(&site)?;
        if self.run.cluster.audit.is_handing_over() {
            self.count(Seen::DisasterInHandover);
        }
        if self.random.random() {
            self.run.cluster.partition(site.iter().copied());
        } else {
            for &at in &site {
                self.run.cluster.cut_power(at);
                self.run.cluster.nodes[at].is_off = true;
            }
        }
        self.absent.extend(site);
        self.count(Seen::LostSite);
        Ok(())
    }

    /// Ends every fault but a partition, which may be all that keeps a lost site away.
    pub(super) fn end_faults(&mut self) -> Checked {
        self.run.repair_all()?;
        self.run.cluster.partition(self.absent.clone());
        Ok(())
    }

    fn begin_a_change(&mut self, site: &[usize]) -> Checked {
        let (run, random) = (&mut self.run, &mut self.random);
        let (slot_ms, steward) = (run.cluster.slot_ms(), Change::Steward(address("user", 1)));
        let leaver = site.first().map(|&at| run.cluster.unseat(at));
        let changes = [None, Some(steward), run.cluster.next_seat(), leaver];
        let Some(change) = changes.choose(random).and_then(Option::as_ref) else { return Ok(()) };
        for _ in 0..8 {
            if !run.cluster.has_decided() {
                run.cluster.approve(change, 0);
                run.pass_until(2 * slot_ms, Cluster::has_decided)?;
            }
        }
        // The site may then be alone in knowing that the change is final.
        let others = site.iter().fold(u128::MAX, |mask, at| mask & !(1 << at));
        run.cluster.weather.lost_votes =
            random.random_bool(0.5).then_some((Phase::Finalize, others));
        let most_ms = pick(random, &[4, 12, 40, slot_ms]);
        run.pass_ms(random.random_range(0..most_ms))?;
        run.repair(Repair::Weather)
    }
}
