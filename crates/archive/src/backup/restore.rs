//! Writing a stopped node's state, log and share of history from one or more backups.
//!
//! The node's own data is read as one more backup, and is only ever added to. So a restore never
//! takes a node back, and one that was cut short can simply be run again.
//!
//! A backup may be anyone's. Its blocks and states are proved by hashes and certificates. Its receipts
//! are proved by a seal or by running their blocks again, and any that are left are marked as unverified.
//!
//! The home's disk may have been replaced since the backup, and lack the seal of the backup's last complete
//! segment. A partial restore then takes blocks only up to the last segment whose seal the home has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_state::Store;
use marrowgate_store::trust::mark_as_copy;
use marrowgate_store::{BlockLog, Checkpoint, CheckpointList, LoggedBlock, Window, intact};
use marrowgate_types::{Certificate, Committee, Committees, Hash, Height, Phase, Ranges};

use super::merge::{Found, Inventory, Merged};
use super::replay::Replay;
use super::succession::Succession;
use super::{Flaw, Setup, Source};
use crate::Options;
use crate::blocks::{Packed, TIGHT_BYTES};
use crate::build::{Draft, scrub};
use crate::files::{Part, Stage};
use crate::seat::Seating;
use crate::{BlockStore, Seal, forget};

/// To prove some receipts, a restore runs at most this many blocks before them unless it is told
/// to. That is some minutes of a busy chain.
const MOST_BLOCKS_TO_REACH: u64 = 50_000;

/// What the operator asks of a restore.
#[derive(Debug, Clone, Copy, Default)]
pub struct Choices {
    /// Go on though blocks are missing or damaged.
    pub is_partial: bool,
    /// Run as many blocks as it takes to prove every receipt.
    pub replays_all: bool,
}

/// What a restore has left on the disk. Each set is of heights.
#[derive(Debug, Clone)]
pub struct Restored {
    /// The producers who must carry the restored chain on.
    pub committee: Arc<Committee>,
    /// The hash of each emergency restart on the way to them.
    pub restarts: Vec<Hash>,
    /// The node's last final block.
    pub final_height: Height,
    /// The last final block that it or a backup tells of. Only a partial restore ends before that.
    pub newest_height: Height,
    /// Whether its state and log were brought forward.
    pub has_advanced: bool,
    /// The segments that were written.
    pub segments: u64,
    /// The blocks of which it should have a share, and has none.
    pub lacking: Ranges,
    /// The blocks whose receipts are marked as unverified.
    pub unverified: Ranges,
    /// Whether a producer got only its pieces, since its disk has no room for the whole segments.
    pub has_pieces_only: bool,
}

/// A state to run blocks from: a source's checkpoint, or the genesis.
type Start = Option<(usize, Checkpoint)>;

fn height_of(start: &Start) -> Height {
    start.as_ref().map_or(Height::ZERO, |(_, checkpoint)| checkpoint.block.height)
}

/// Gives the last saved state on `disk` what it has lost from the states of the `backups`, if none of those
/// reaches as far. It only adds chunks, each under its hash. It says whether it has tried.
fn repair_state(disk: &Arc<dyn Disk>, own: &Source, backups: &[Source]) -> bool {
    let is_latest = backups.iter().all(|it| it.last() < own.last());
    let Some(last) = own.checkpoints.last().filter(|it| is_latest && !own.has_state(it)) else {
        return false;
    };
    let others: Vec<_> = backups.iter().filter_map(|it| it.states().ok()).collect();
    let states = Store::new(disk.clone(), own.setup.state);
    match states.and_then(|it| it.repair_from(&others, last.block.state_root)) {
        Ok(()) => tracing::info!("repaired the state after block {}", last.block.height),
        Err(error) => tracing::warn!(%error, "the backups cannot repair this home's state"),
    }
    true
}

/// A restore that has read everything, and has written nothing yet but a [repair](repair_state).
pub struct Restore {
    disk: Arc<dyn Disk>,
    setup: Setup,
    /// The node's own data is the first source.
    merged: Merged,
    inventory: Inventory,
    /// The state that the node is to start from, unless its own will do.
    base: Option<Start>,
    forgotten: Ranges,
    replays_all: bool,
}

impl Restore {
    /// Reads `backups` and the node's own data on `disk`, and checks that they restore it.
    pub fn plan(
        disk: &Arc<dyn Disk>,
        setup: &Setup,
        backups: Vec<Source>,
        choices: Choices,
    ) -> Result<Self, Flaw> {
        let open_own = || Source::open("this home's data".into(), disk.clone(), setup);
        let mut own = open_own()?;
        if repair_state(disk, &own, &backups) {
            own = open_own()?;
        }
        own.is_own = true;
        // A source whose state is lost shows its timeline only once its blocks have been searched.
        let mut sources = Merged::whole([own].into_iter().chain(backups).collect())?.sources;
        for source in &mut sources {
            match source.end_at_fork()? {
                true if source.is_own => return Err(Flaw::Unjoined),
                true => tracing::warn!(
                    "{} is of another timeline than this home, so it counts only up to block {}",
                    source.name,
                    source.last()
                ),
                false => {}
            }
        }
        let forgotten = sources.iter().fold(Ranges::default(), |all, it| all.with(&it.forgotten));
        let mut merged = Merged::whole(sources)?;
        let mut inventory = merged.inventory()?;
        if merged.relate(&inventory, choices.is_partial)? {
            inventory = merged.inventory()?;
        }
        let mut restore = Self {
            inventory,
            disk: disk.clone(),
            setup: setup.clone(),
            base: None,
            replays_all: choices.replays_all,
            merged,
            forgotten,
        };
        let newest = restore.merged.last();
        restore.choose_base()?;
        restore.setup = setup.among(restore.committees());
        match restore.check_complete(newest) {
            Err(flaw) if choices.is_partial => tracing::warn!("going on although {flaw}"),
            checked => checked?,
        }
        Ok(restore)
    }

    /// The last final block that the node is to have.
    pub fn final_height(&self) -> Height {
        self.merged.last()
    }

    /// Whether the node's state and log are to be brought forward.
    pub fn advances(&self) -> bool {
        self.base.is_some()
    }

    /// The blocks that have been given up, and that no source has.
    pub fn given_up(&self) -> Ranges {
        self.merged.layout().heights_in(&self.forgotten).without(&self.inventory.blocks)
    }

    /// Finds the latest certified block that some whole state leads to, and makes it the tip.
    fn choose_base(&mut self) -> Result<(), Flaw> {
        let own = &self.merged.sources[0];
        let own_tip = own.start().ok().map(|_| own.last());
        let mut tips: Vec<_> =
            self.merged.sources.iter().flat_map(|it| it.certificates.clone()).collect();
        for unbroken in self.inventory.blocks.ranges() {
            tips.extend(self.merged.last_certified(unbroken)?);
        }
        tips.sort_by_key(|tip| std::cmp::Reverse(tip.block.height));
        tips.dedup_by_key(|tip| tip.block.height);
        for tip in tips {
            let height = tip.block.height;
            let is_current = own_tip >= Some(height);
            let base = if is_current { None } else { self.start_for(height, height) };
            if is_current || base.is_some() {
                (self.merged.tip, self.base) = (Some(tip), base);
                return Ok(());
            }
        }
        self.merged.tip = None;
        Ok(())
    }

    /// The committees up to the tip, or as far as the node's own data goes. A backup may know later ones,
    /// from blocks that are passed over.
    fn committees(&self) -> Committees {
        let epoch = self.merged.tip.as_ref().map_or(0, |it| it.block.round.epoch());
        let reaching = self.merged.reaching(self.merged.last()).map(|it| &it.1.succession);
        let known = reaching.map(|it| it.up_to(&self.setup, epoch));
        let all = known.chain([self.merged.sources[0].succession.clone()]);
        all.max_by_key(Succession::epoch).expect("its own data is a source").committees
    }

    /// The latest whole state at `most` or before, from which every block up to `last` is here.
    fn start_for(&self, most: Height, last: Height) -> Option<Start> {
        let leads_on =
            |height: Height| height <= most && self.inventory.blocks.covers(height.0 + 1..=last.0);
        let sources = self.merged.sources.iter().enumerate();
        let mut all: Vec<_> =
            sources.flat_map(|(at, it)| it.checkpoints.iter().map(move |it| (at, it))).collect();
        all.retain(|(_, checkpoint)| leads_on(checkpoint.block.height));
        all.sort_by_key(|(_, checkpoint)| std::cmp::Reverse(checkpoint.block.height));
        let whole =
            all.into_iter().find(|&(at, checkpoint)| self.merged.sources[at].has_state(checkpoint));
        whole
            .map(|(at, checkpoint)| Some((at, checkpoint.clone())))
            .or(leads_on(Height::ZERO).then_some(None))
    }

    /// Fails unless the node gets every final block that the backups had, or that it should keep.
    fn check_complete(&self, newest: Height) -> Result<(), Flaw> {
        let last = self.merged.last();
        if last < newest {
            let state =
                self.merged.newest().checkpoints.last().map_or(Height::ZERO, |it| it.block.height);
            let lacking = Ranges::from(state.0 + 1..=newest.0).without(&self.inventory.blocks);
            return Err(if lacking.is_empty() { Flaw::State(state) } else { Flaw::Lacks(lacking) });
        }
        for backup in self.merged.sources[1..].iter().filter(|it| !it.is_cut) {
            match backup.tip() {
                Err(Flaw::Short { due, .. }) if due <= last => {}
                Err(Flaw::DamagedEnd { last: its_last, .. }) if its_last < last => {}
                tip => _ = tip?,
            }
        }
        // The node's own piece does not make up for a full backup's blocks, since it gives none alone.
        let lacking = self.lost().with(&self.lacking());
        let undeclared = lacking.without(&self.merged.layout().heights_in(&self.forgotten));
        if undeclared.is_empty() { Ok(()) } else { Err(Flaw::Lacks(undeclared)) }
    }

    /// The forgotten segments that this restore neither brings back nor ends before. A follower keeps no
    /// complete segment, so it brings none back to the chain.
    fn still_forgotten(&self) -> Ranges {
        let (layout, all) = (self.merged.layout(), Ranges::from(1..=self.merged.last().0));
        let unkept =
            if self.keeps_history() { Ranges::default() } else { layout.complete_in(&all) };
        layout
            .touched_by(&all.without(&self.inventory.blocks))
            .with(&unkept)
            .within(&self.forgotten)
    }

    fn keeps_history(&self) -> bool {
        self.setup.archive.me.is_some() || self.setup.archive.is_archive
    }

    /// The blocks that some full backup should have, and that no source has.
    fn lost(&self) -> Ranges {
        let promised = self.merged.sources.iter().filter_map(|it| it.due).max();
        Ranges::from(1..=promised.unwrap_or_default().0).without(&self.inventory.blocks)
    }

    /// The blocks that no source has, and of which none has this node's piece either. A follower has no
    /// share, so it lacks only what the backups have lost.
    fn lacking(&self) -> Ranges {
        let layout = self.merged.layout();
        if !self.keeps_history() {
            return self.lost();
        }
        let lacking = Ranges::from(1..=self.merged.last().0).without(&self.inventory.blocks);
        let segments = layout.touched_by(&lacking);
        let with_piece =
            segments.iter().filter(|&it| !self.own_pieces(it).is_empty()).map(|it| it..=it);
        lacking.without(&layout.heights_in(&with_piece.collect()))
    }

    /// Each of this producer's pieces of a segment that some source has, with the seal that it goes with.
    /// It keeps several once there are fewer producers than pieces.
    fn own_pieces(&self, segment: u64) -> Vec<(&Source, Part, Arc<Seal>)> {
        let Options { committees, me, .. } = &self.setup.archive;
        let ends = Height(*self.merged.layout().heights_of(segment).end());
        let find = |part| {
            let mut holders = self
                .merged
                .reaching(ends)
                .filter(|(_, it)| it.blocks.segment_store.holds(segment, part));
            holders.find_map(|(_, source)| Some((source, part, source.seal(segment)?)))
        };
        let duty = Seating::new(committees, *me).own_duty();
        let mut pieces: Vec<_> = duty.into_iter().map(Part::Piece).filter_map(find).collect();
        // All must be cut from the same bytes, and the node's own stay.
        let seal = pieces.iter().min_by_key(|it| !it.0.is_own).map(|it| it.2.clone());
        pieces.retain(|it| seal.as_ref().is_some_and(|seal| seal.table == it.2.table));
        pieces
    }

    /// The blocks to run, and the state from which each run of them begins, by its height.
    fn runs(&self) -> (Ranges, BTreeMap<Height, Start>) {
        let (last, Inventory { blocks, proved, .. }) = (self.merged.last(), &self.inventory);
        let (mut runs, mut starts) = (Ranges::default(), BTreeMap::new());
        if let Some(base) = &self.base {
            runs.insert(height_of(base).0 + 1..=last.0);
            starts.insert(height_of(base), base.clone());
        }
        let kept = match self.keeps_history() {
            true => Ranges::from(1..=last.0),
            false => self.window(),
        };
        for unproved in kept.within(blocks).without(proved).without(&runs).ranges() {
            let (first, last) = unproved.into_inner();
            let start_at = |most: u64| {
                let is_near =
                    |it: &Start| self.replays_all || most - height_of(it).0 < MOST_BLOCKS_TO_REACH;
                self.start_for(Height(most), Height(last)).filter(is_near)
            };
            // Where no state comes before these blocks, the first one among them proves the rest.
            let saved = self.merged.sources.iter().flat_map(|it| &it.checkpoints);
            let among = saved.map(|it| it.block.height.0).filter(|it| (first..last).contains(it));
            let heights: BTreeSet<_> = among.chain([first - 1]).collect();
            if let Some(start) = heights.into_iter().find_map(start_at) {
                runs.insert(height_of(&start).0 + 1..=last);
                starts.entry(height_of(&start)).or_insert(start);
            }
        }
        (runs, starts)
    }

    /// The heights that the node's window has room for.
    fn window(&self) -> Ranges {
        let (last, layout) = (self.merged.last().0, self.merged.layout());
        let first = match self.setup.archive.window {
            Window::Blocks(most) => last.saturating_sub(most) + 1,
            Window::Bytes(most) => {
                let mut total = 0;
                let fits = self.inventory.bytes.iter().rev().take_while(|&(_, &bytes)| {
                    total += Window::counted_bytes(bytes, layout.segment_blocks);
                    total <= most
                });
                fits.last().map_or(last + 1, |(&segment, _)| *layout.heights_of(segment).start())
            }
        };
        Ranges::from(first..=last)
    }

    /// Whether the disk has room for every whole, beside the pieces, the log and the node's growth.
    fn has_room_for_wholes(&self) -> bool {
        let layout = self.merged.layout();
        let new = self
            .inventory
            .bytes
            .iter()
            .filter(|(segment, _)| !layout.holds(**segment, Part::Whole));
        let bytes: u64 = new.map(|(_, bytes)| bytes).sum();
        let window = layout.touched_by(&self.window());
        let logged: u64 = window.iter().filter_map(|it| self.inventory.bytes.get(&it)).sum();
        let needed = bytes + bytes / layout.code.needed as u64 + logged;
        self.disk.free_bytes().is_none_or(|free| free >= needed + needed.min(2 * TIGHT_BYTES))
    }

    /// Writes it all. The node must not be started unless this has returned.
    pub fn run(self) -> Result<Restored, Flaw> {
        let list = CheckpointList::load(&*self.disk, &self.setup.genesis)?;
        let last_file = list.iter().flat_map(CheckpointList::all).map(|it| it.segment).max();
        let (log, _) = BlockLog::open(
            &self.disk,
            self.setup.genesis.chain(),
            u64::MAX,
            last_file.unwrap_or(0),
        )?;
        let blocks = BlockStore::open(&self.disk, log, &self.setup.archive)?;
        let states = Store::new(self.disk.clone(), self.setup.state)?;
        let (runs, starts) = self.runs();
        tracing::info!(
            "writing blocks up to {}, and running {} of them again",
            self.merged.last(),
            runs.count()
        );
        let mut writer = Writer {
            restored: Restored {
                final_height: self.merged.last(),
                newest_height: (self.merged.sources.iter().map(Source::last_known))
                    .fold(self.merged.last(), Height::max),
                has_advanced: self.advances(),
                lacking: self.lacking(),
                has_pieces_only: self.setup.archive.me.is_some()
                    && !blocks.segment_store.keeps_wholes()
                    && !self.has_room_for_wholes(),
                committee: self.setup.archive.committees.latest().clone(),
                restarts: (self.setup.archive.committees.all().iter())
                    .filter(|it| it.is_restart() && it.timeline().is_first())
                    .map(|it| it.hash())
                    .collect(),
                segments: 0,
                unverified: Ranges::default(),
            },
            kept_roots: states.roots(),
            window: self.window(),
            plan: &self,
            replay: None,
            unfinalized: None,
            must_log_next: false,
            is_marked: false,
            blocks,
            states,
            runs,
            starts,
        };
        writer.run()?;
        Ok(writer.restored)
    }
}

/// One pass over the blocks, from the first to the last.
struct Writer<'a> {
    plan: &'a Restore,
    blocks: BlockStore,
    states: Store,
    /// The states that must stay on disk meanwhile.
    kept_roots: Vec<Hash>,
    runs: Ranges,
    starts: BTreeMap<Height, Start>,
    replay: Option<Replay>,
    window: Ranges,
    /// The latest final certificate of a block that has been logged, until it is logged itself.
    unfinalized: Option<Arc<Certificate>>,
    /// Whether the last logged block is proved final only by a descendant.
    must_log_next: bool,
    /// Whether the disk has been marked as a copy.
    is_marked: bool,
    restored: Restored,
}

impl Writer<'_> {
    fn run(&mut self) -> Result<(), Flaw> {
        let Restore { disk, merged, base, .. } = self.plan;
        if base.is_some() {
            self.mark()?;
            let versions = merged.sources.iter().map(|source| source.blocks.log().version());
            self.blocks.log().require(versions.max().unwrap_or_default())?;
            self.blocks.doubt_above(merged.sources[0].last())?;
        }
        self.blocks.log().version().let_squeeze(&self.states);
        forget::change(&**disk, |_| self.plan.still_forgotten())?;
        merged.segments().try_for_each(|segment| self.segment(segment))?;
        if let Some((base, tip)) = base.as_ref().zip(merged.tip.as_ref()) {
            self.start_replay(merged.last())?;
            if self.replay.as_ref().is_none_or(|replay| replay.tip() != tip.block) {
                return Err(Flaw::Diverged(merged.last()));
            }
            self.blocks.log().finalize(tip)?;
            self.save_checkpoint(base)?;
        }
        Ok(())
    }

    /// A disk whose log was written by another than its node may lack what that node voted on.
    fn mark(&mut self) -> Result<(), Flaw> {
        if !std::mem::replace(&mut self.is_marked, true) {
            mark_as_copy(&*self.plan.disk)?;
        }
        Ok(())
    }

    fn save_checkpoint(&self, base: &Start) -> Result<(), Flaw> {
        let (Restore { disk, setup, merged, .. }, log) = (self.plan, self.blocks.log());
        log.roll()?;
        let mut segment = log.last_segment();
        for height in (height_of(base).0..=merged.last().0).map(Height) {
            segment = log.entry(height)?.map_or(segment, |entry| segment.min(entry.body.segment));
        }
        let mut list = CheckpointList::new(Replay::new(setup, self.states.clone(), None)?.tip());
        list.finals.extend(
            base.iter().map(|(_, checkpoint)| Checkpoint { segment, ..checkpoint.clone() }),
        );
        Ok(list.save(&**disk, &self.states)?)
    }

    fn segment(&mut self, segment: u64) -> Result<(), Flaw> {
        let (plan, segment_store) = (self.plan, self.blocks.segment_store.clone());
        let is_complete = plan.inventory.blocks.covers(segment_store.heights_of(segment))
            && *segment_store.heights_of(segment).end() <= plan.merged.last().0;
        let seal = plan.merged.seal(segment);
        let mut draft = if is_complete { self.begin_draft(segment, seal.is_some())? } else { None };
        let mut unlogged = Vec::new();
        for height in plan.merged.heights_of(segment).map(Height) {
            let Some((block, packed)) = self.read(height)? else {
                self.finalize()?;
                continue;
            };
            let is_logged = self.log(&block, is_complete)?;
            if (is_logged || segment_store.share().next().is_some()) && block.is_unverified {
                self.restored.unverified.set(height.0, true);
            }
            if !is_logged && height > plan.merged.sources[0].last() {
                unlogged.push((height, block.reference.hash));
            }
            if let Some(draft) = &mut draft {
                draft.add(&segment_store, &block.block, &packed)?;
            }
        }
        self.finalize()?;
        self.blocks.log().roll()?;
        self.blocks.log().keep_hashes_of(unlogged.into_iter());
        match draft {
            Some(draft) => self.finish_draft(segment, draft, seal),
            None if !is_complete => self.copy_pieces(segment),
            None => Ok(()),
        }
    }

    /// The block at `height`, with the best receipts that can be had.
    fn read(&mut self, height: Height) -> Result<Option<(LoggedBlock, Packed)>, Flaw> {
        let Some(Found { block, packed, .. }) = self.plan.merged.block(height)? else {
            return Ok(None);
        };
        self.start_replay(Height(height.0 - 1))?;
        if let Some(mut replay) = self.replay.take().filter(|_| self.runs.contains(height.0)) {
            match replay.run(&block) {
                Ok(block) => {
                    replay.spill(&self.kept_roots)?;
                    self.replay = Some(replay);
                    let bytes = self.blocks.pack(&block);
                    return Ok(Some((block, Packed { bytes, is_verified: true })));
                }
                Err(error @ Flaw::Diverged(_)) if !self.is_after_base(height) => {
                    tracing::warn!(%error, "the receipts from here on cannot be computed again");
                }
                Err(error) => return Err(error),
            }
        }
        let is_verified = self.plan.inventory.proved.contains(height.0);
        Ok(Some((
            LoggedBlock { is_unverified: !is_verified, ..block },
            Packed { is_verified, ..packed },
        )))
    }

    /// Begins a run after the block at `height`, if one is planned there.
    fn start_replay(&mut self, height: Height) -> Result<(), Flaw> {
        let Some(start) = self.starts.remove(&height) else { return Ok(()) };
        if let Some((source, checkpoint)) = &start {
            let root = checkpoint.block.state_root;
            self.states.copy_from(&self.plan.merged.sources[*source].states()?, root)?;
            self.kept_roots.push(root);
        }
        let checkpoint = start.as_ref().map(|(_, checkpoint)| checkpoint);
        self.replay = Some(Replay::new(&self.plan.setup, self.states.clone(), checkpoint)?);
        Ok(())
    }

    fn is_after_base(&self, height: Height) -> bool {
        self.plan.base.as_ref().is_some_and(|base| height > height_of(base))
    }

    /// Logs a block if the node needs it there, and says whether it is in the log. A start needs the
    /// blocks after its state, and those of an incomplete segment have no other place.
    fn log(&mut self, block: &LoggedBlock, is_in_complete_segment: bool) -> Result<bool, Flaw> {
        let (merged, height) = (&self.plan.merged, block.reference.height);
        let (log, is_new) = (self.blocks.log().clone(), height > merged.sources[0].last());
        let own = if is_new { None } else { intact(log.any_block(height))?.flatten() };
        if own
            .is_some_and(|own| !own.is_unverified || block.is_unverified || is_in_complete_segment)
        {
            return Ok(true);
        }
        let (logged, keeps_history) =
            (merged.logged(height)?, self.blocks.segment_store.share().next().is_some());
        let is_needed = self.is_after_base(height) || keeps_history && !is_in_complete_segment;
        let is_useful =
            std::mem::take(&mut self.must_log_next) || is_new && self.window.contains(height.0);
        if !(is_needed || is_useful && logged.is_some()) {
            self.finalize()?;
            return Ok(false);
        }
        self.mark()?;
        let certificate = logged.flatten().filter(|it| it.block == block.reference);
        let body = log.write_block(block.block.clone(), &block.batches, false)?;
        log.confirm(&LoggedBlock { certificate: certificate.clone(), ..block.clone() }, body)?;
        let proof = certificate.filter(|it| it.phase == Phase::Finalize);
        self.must_log_next = proof.is_none();
        self.unfinalized = proof.or(self.unfinalized.take());
        Ok(true)
    }

    /// Makes the logged blocks final. The log keeps no block before a gap that is not.
    fn finalize(&mut self) -> Result<(), Flaw> {
        Ok(self.unfinalized.take().map_or(Ok(()), |it| self.blocks.log().finalize(&it))?)
    }

    /// Begins the files of a complete segment, unless the node has no use for any.
    ///
    /// A producer gets the whole too, which it deletes once every piece is held again. Without room
    /// for that it gets only its piece of a segment that `has_seal`.
    fn begin_draft(&mut self, segment: u64, has_seal: bool) -> Result<Option<Draft>, Flaw> {
        let segment_store = &self.blocks.segment_store;
        scrub(segment_store, segment);
        let is_producer = segment_store.is_producer();
        let wants_whole = is_producer && !(self.restored.has_pieces_only && has_seal);
        let is_sound = segment_store.sound_stage(segment).is_some()
            && segment_store.lacking(segment).is_empty()
            && (!wants_whole || segment_store.holds(segment, Part::Whole));
        let is_verified =
            segment_store.own_seal(segment).is_some_and(|(seal, _)| seal.is_verified());
        if segment_store.share().next().is_none() || is_sound && is_verified {
            return Ok(None);
        }
        Ok(Some(Draft::begin(segment_store, segment, wants_whole || segment_store.keeps_wholes())?))
    }

    fn finish_draft(
        &mut self,
        segment: u64,
        draft: Draft,
        seal: Option<Arc<Seal>>,
    ) -> Result<(), Flaw> {
        let segment_store = &self.blocks.segment_store;
        draft.finish(segment_store)?;
        if let Some((seal, (own, Stage::Tabled))) = seal.zip(segment_store.own_seal(segment))
            && seal.table == own.table
        {
            let seal = Seal { is_verified_here: own.is_verified_here, ..Seal::clone(&seal) };
            segment_store.save_seal(&seal, Stage::Sealed)?;
        }
        self.restored.segments += 1;
        Ok(())
    }

    /// Takes this producer's own pieces of a segment that no backup has in full.
    fn copy_pieces(&mut self, segment: u64) -> Result<(), Flaw> {
        let (own, mut pieces) = (&self.blocks.segment_store, self.plan.own_pieces(segment));
        pieces.retain(|it| !it.0.is_own);
        for (source, part, seal) in &pieces {
            let (name, from) = (part.name(segment), &source.blocks.segment_store.disk);
            let copy = || from.read(&name)?.map_or(Ok(()), |it| own.disk.replace(&name, &it));
            copy().map_err(marrowgate_store::LogError::io(&name))?;
            own.add(segment, *part);
            own.save_seal(&Seal { is_verified_here: false, ..Seal::clone(seal) }, Stage::Sealed)?;
        }
        self.restored.segments += u64::from(!pieces.is_empty());
        Ok(())
    }
}
