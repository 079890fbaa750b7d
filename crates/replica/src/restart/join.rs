//! Taking a stopped node to another timeline, and checking at each start that its data belongs there.
//!
//! A join discards confirmed blocks only for a restart that has declared a loss. Such a block shows any other
//! restart to be void, most often because the producers ran again after they had made their cards.
//!
//! The home names the timeline before the data changes. After a crash in between, the node either does not
//! start or starts blank, and the join can be run again.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_store::trust::{SavedCard, begin_timeline, saved_card};
use marrowgate_store::{Version, leave_timeline};
use marrowgate_types::{BlockRef, Committee, Height, Lineage, Timestamp};

use super::card::handovers_in;
use super::{LINEAGE_FILE, RestartError, SealedFile, follow};
use crate::chain::recovery::{Purpose, Reads, Recovered, recover};
use crate::succession::committees_of;
use crate::{BlockLog, Config, Halt, LogError};

/// Whether a certified `block`, for which these `voters` have voted, is of the history of `lineage`.
pub(super) fn counts(
    config: &Config,
    lineage: &Lineage,
    voters: &Committee,
    block: BlockRef,
) -> bool {
    let Some(base) = lineage.end_of(voters.timeline()) else {
        return voters.timeline() == lineage.timeline();
    };
    let is_below = block.round < base.round && block.height < base.height;
    (is_below || block == base)
        && committees_of(config, lineage).of(block.round).is_some_and(|it| **it == *voters)
}

/// The blocks that a disk shows to be confirmed, though it may be unable to run them.
fn shown(recovered: &Recovered) -> impl Iterator<Item = BlockRef> {
    let Recovered { tree, lost, .. } = recovered;
    let best = tree.best_confirmed.iter().chain(&tree.best_final).map(|it| it.block);
    best.chain(lost.iter().map(|it| it.block))
}

/// Fails if the disk holds a confirmed block that is not of the node's timeline.
pub(crate) fn check_fit(config: &Config, recovered: &Recovered) -> Result<(), Halt> {
    let (tip, committees) =
        (recovered.tree.trunk.confirmed(), committees_of(config, &config.lineage));
    let voters = &tip.state.epoch().committee;
    let fits = counts(config, &config.lineage, voters, tip.block)
        && !shown(recovered).any(|it| committees.has_discarded(it.round));
    let (data, joined) = (voters.timeline(), config.lineage.timeline());
    fits.then_some(()).ok_or(Halt::OtherTimeline { data, joined })
}

/// The timeline of the last block on `disk`, which may have been restored from a backup.
pub fn lineage_on(config: &Config, disk: &Arc<dyn Disk>) -> Result<Lineage, Halt> {
    let tree = recover(disk, config, &mut Reads::watch(disk, config), Purpose::Inspect)?.tree;
    Ok(Lineage::of(&handovers_in(&tree.trunk.confirmed().state)?))
}

/// A join that has read the disk, and has changed nothing yet.
#[derive(Debug)]
pub struct Join {
    /// The node as it will be.
    config: Config,
    now: Timestamp,
    has_card: bool,
    /// If the data is yet to leave the timeline that it was on, the last epoch that the two share.
    leaves_after: Option<u64>,
    sets_aside: bool,
    shares_base: bool,
}

impl Join {
    /// Checks the restart with which `lineage` ends, and finds out what it means for the node on `disk`.
    pub fn plan(
        config: &Config,
        disk: &Arc<dyn Disk>,
        lineage: Lineage,
        now: Timestamp,
    ) -> Result<Self, RestartError> {
        let restart = lineage.handovers().last().and_then(|it| it.restart());
        let restart = restart.ok_or(RestartError::NoRestart)?;
        let base = restart.base.height;
        follow(config, lineage.handovers())?;
        if config.lineage.end_of(lineage.timeline()).is_some() {
            return Err(RestartError::Superseded(config.lineage.timeline()));
        }
        let is_named = |number| restart.cards.contains(&(config.key.address(), number));
        let has_card = match saved_card(disk, &config.start(now))? {
            SavedCard::Live(number) => is_named(number),
            SavedCard::Unmarked(number) if is_named(number) => return Err(RestartError::MarkGone),
            SavedCard::Unmarked(_) | SavedCard::None => false,
        };
        let is_change = config.lineage.timeline() != lineage.timeline();
        let recovered = recover(disk, config, &mut Reads::of_only_copy(disk), Purpose::Inspect)?;
        let own = Lineage::of(&handovers_in(&recovered.tree.trunk.confirmed().state)?);
        let fork = lineage.fork_from(&own);
        // Until the home has joined, blocks of a later epoch than the base's are of the old timeline too.
        let is_beyond = |base: BlockRef| shown(&recovered).any(|it| it.round > base.round);
        let shared = lineage.fork_from(&config.lineage).map_or(0, |it| it.round.epoch());
        let leaves_after = is_change.then_some(shared);
        let config = Config { lineage, ..config.clone() };
        let sets_aside =
            check_fit(&config, &recovered).is_err() || is_change && fork.is_some_and(is_beyond);
        if sets_aside && !config.lineage.declares_loss_since(&own) {
            let heights = shown(&recovered).map(|it| it.height);
            let held = heights.fold(recovered.tree.trunk.confirmed().block.height, Height::max);
            return Err(RestartError::UndeclaredLoss { held, base });
        }
        let holds = |base: BlockRef| recovered.blocks.log().hash(base.height) == Some(base.hash);
        let shares_base = fork.is_some_and(holds);
        Ok(Self { config, now, has_card, leaves_after, sets_aside, shares_base })
    }

    /// Whether the data holds blocks that the restart discards. The caller must then keep all of it as a
    /// backup, and finish on a new disk.
    pub fn sets_aside(&self) -> bool {
        self.sets_aside
    }

    /// Whether that backup leads to the base, so that it is worth restoring onto the new disk.
    pub fn shares_base(&self) -> bool {
        self.shares_base
    }

    /// The node as it will be.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Saves the timeline in `home`, and readies `disk`. It says whether the node is a producer that can
    /// vote without a recovery.
    pub fn finish(self, home: &dyn Disk, disk: &Arc<dyn Disk>) -> Result<bool, RestartError> {
        let Self { config, now, has_card, leaves_after, .. } = self;
        let log = BlockLog::open(disk, config.genesis.chain(), u64::MAX, 0).map_err(Halt::from)?.0;
        log.require(Version::TIMELINES).map_err(Halt::from)?;
        let saved = home.replace(LINEAGE_FILE, &config.lineage.to_file());
        saved.map_err(LogError::io(LINEAGE_FILE)).map_err(Halt::from)?;
        leaves_after.map_or(Ok(()), |epoch| leave_timeline(&**disk, epoch))?;
        let committees = committees_of(&config, &config.lineage);
        let (next, start) = (committees.latest(), config.start(now));
        let has_seat = next.id_of(config.key.address()).is_some();
        Ok(has_seat && begin_timeline(disk, &start, next.epoch(), has_card)?)
    }
}
