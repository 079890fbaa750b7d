//! The commands that operators run on stopped nodes: restore, and a restart's card, assemble and join.
//!
//! Each calls the product's own function, as the command does, and tells the checkers what was chosen.

use std::sync::Arc;

use marrowgate_archive::backup::{self, Flaw, Restore, Restored, Source};
use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::Config;
use marrowgate_replica::restart::{self, Assembled, Card, Choices, Join, RestartError};
use marrowgate_store::scope_of;
use marrowgate_types::{Lineage, Timeline};
use rand::RngExt;

use super::Cluster;
use crate::check::violation;
use crate::{Checked, Seen};

/// What a join has done.
#[derive(Debug)]
pub struct Joined {
    /// Whether the node can vote without a recovery.
    pub votes: bool,
    /// Its old data, if that had blocks which the restart discards.
    pub aside: Option<MemDisk>,
}

fn shared(disk: &MemDisk) -> Arc<dyn Disk> {
    Arc::new(disk.clone())
}

/// What `marrowgate restore --partial` makes of `backup` on `disk`.
pub(crate) fn restore(config: &Config, disk: &MemDisk, backup: &MemDisk) -> Result<Restored, Flaw> {
    let setup = config.backup_setup();
    let source = Source::open("the backup".into(), shared(&backup.snapshot()), &setup)?;
    let choices = backup::Choices { is_partial: true, replays_all: false };
    Restore::plan(&shared(disk), &setup, vec![source], choices)?.run()
}

impl Cluster {
    /// Stops node `at`, and restores `backup` onto its disk.
    pub fn restore(&mut self, at: usize, backup: &MemDisk) -> Result<Restored, Flaw> {
        self.kill(at);
        let restored = restore(&self.nodes[at].config, &self.nodes[at].disk, backup)?;
        self.audit.restored_unverified(at, &restored.unverified);
        self.audit.lost_proof(at);
        Ok(restored)
    }

    /// Stops node `at`, and makes its card.
    pub fn card(&mut self, at: usize) -> Result<Card, RestartError> {
        let _span = self.span(at);
        self.kill(at);
        let (config, now) = (self.nodes[at].configured(self.random.random()), self.clock(at).wall);
        let card = restart::card(&config, &shared(&self.nodes[at].disk), now)?;
        let restart::Holdings { block, lock, met, .. } = &card.holdings;
        tracing::info!(%block.height, %block.round, ?lock, ?met, "card");
        Ok(card)
    }

    /// Makes a restart, which then stands. Unless it was chosen that it may lose blocks, it must lose none.
    pub fn assemble(
        &mut self,
        cards: &[Card],
        choices: &Choices,
    ) -> Result<Assembled, RestartError> {
        let assembled = restart::assemble(&self.nodes[0].config, cards, choices)?;
        let Assembled { base, lineage, old, next, is_lossless, .. } = &assembled;
        tracing::info!(%base.height, %base.round, is_lossless, seats = ?next.seats(), "assembled");
        self.setup.seats_change |= next.size() < old.size();
        if self.lineages.iter().all(|it| it != lineage) {
            let is_claimed = *is_lossless || !choices.may_lose_blocks;
            self.audit.begin_timeline(*base, self.number_of(old.timeline()), is_claimed);
            self.lineages.push(lineage.clone());
        }
        self.audit.let_stand(self.number_of(lineage.timeline()));
        Ok(assembled)
    }

    /// The checkers number the timelines in the order in which they were assembled.
    pub(crate) fn number_of(&self, timeline: Timeline) -> usize {
        let position = self.lineages.iter().position(|it| it.timeline() == timeline);
        position.expect("it was assembled here")
    }

    /// Puts the file of a timeline into the home of node `at`, as an operator does who rebuilds that.
    pub fn pin(&mut self, at: usize, lineage: &Lineage) {
        self.nodes[at].config.lineage = lineage.clone();
        self.audit.put_on(at, self.number_of(lineage.timeline()));
    }

    /// Stops node `at`, and has it join a restart.
    pub fn join(&mut self, at: usize, lineage: &Lineage) -> Result<Joined, RestartError> {
        let _span = self.span(at);
        self.kill(at);
        let (config, now) = (self.nodes[at].configured(self.random.random()), self.clock(at).wall);
        let names = self.nodes[at].disk.list().unwrap_or_default();
        let unclassed = Vec::from_iter(names.iter().filter(|it| scope_of(it).is_none()));
        assert!(
            unclassed.is_empty(),
            "say in store/src/files.rs whether these outlast a join: {unclassed:?}"
        );
        let join = Join::plan(&config, &shared(&self.nodes[at].disk), lineage.clone(), now)?;
        let aside = join.sets_aside().then(|| self.nodes[at].disk.snapshot());
        if let Some(old) = &aside {
            let disk = MemDisk::new();
            if join.shares_base() {
                let restored = restore(join.config(), &disk, old);
                let restored = restored.expect("what a join sets aside can be restored");
                self.audit.restored_unverified(at, &restored.unverified);
            }
            self.replace_disk(at, disk);
            self.audit.counts[Seen::SetAside] += 1;
        }
        let home = MemDisk::new();
        let votes = join.finish(&home, &shared(&self.nodes[at].disk));
        tracing::info!(?votes, sets_aside = aside.is_some(), "joined");
        // A join that fails half way may have changed the home.
        if restart::load_lineage(&home).is_ok_and(|it| it == *lineage) {
            self.pin(at, lineage);
        }
        Ok(Joined { votes: votes?, aside })
    }

    /// A whole restart by the book, after which the `nodes` are stopped. It leaves out every producer that is
    /// not among them.
    pub fn restart(&mut self, nodes: &[usize], may_lose_blocks: bool) -> Checked<Assembled> {
        let mut steps = || {
            let cards = nodes.iter().map(|&at| self.card(at)).collect::<Result<Vec<_>, _>>()?;
            let mut choices = Choices { may_lose_blocks, ..Choices::default() };
            choices.without = self.lacking_cards(&cards, &choices)?;
            let assembled = self.assemble(&cards, &choices)?;
            nodes.iter().try_for_each(|&at| self.join(at, &assembled.lineage).map(drop))?;
            Ok(assembled)
        };
        steps().map_err(|error: RestartError| violation!(Runbook, "a restart is refused: {error}"))
    }

    /// The producers of the base who have given none of the `cards`.
    pub(crate) fn lacking_cards(
        &self,
        cards: &[Card],
        choices: &Choices,
    ) -> Result<Vec<marrowgate_types::Address>, RestartError> {
        let committee = choices.committee(&self.nodes[0].config, cards)?;
        Ok(committee.keys().filter(|&key| cards.iter().all(|it| it.holdings.key != key)).collect())
    }
}
