//! The slow work of a continuous backup, for which no block waits: sending states, and deleting.
//!
//! Where the backup has a gap, an archive could not make its index by account again. So that goes with the
//! next state, and later states keep it. A restored archive brings it up to date from the blocks.
//!
//! An object is deleted well after it has left the backup, since somebody may be reading an earlier
//! manifest. Another sender's object counts as a stray only if this one has gone on putting
//! manifests since it saw that object, and so has not lost the place to the other. A stray parcel
//! stays until the backup has all its blocks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use marrowgate_archive::backup::is_whole;
use marrowgate_disk::{Disk, FsDisk, Overlay};
use marrowgate_os::Priority;
use marrowgate_state::{Options, Store};
use marrowgate_store::{CheckpointList, FileHash, Manifest};
use marrowgate_types::{BlockRef, Hash, Height, Ranges};

use super::catalog::{self, Catalog, FOLDERS, Names, STATE_LIST, stem};
use super::{Origin, Progress};
use crate::backup::objects::{Objects, hash};
use crate::backup::{BackupError, Result, at, snapshot};

/// The state's files only grow, so of their parts only the last ones change.
const PART_BYTES: u64 = 4 << 20;
/// How long a replaced parcel or manifest stays. A reader takes those first.
const PARCEL_GRACE: Duration = Duration::from_secs(20);
/// How long anything else stays. A large state takes long to read.
const GRACE: Duration = Duration::from_secs(900);
/// A sender that has lost its place ends at its next commit, or at the one after if two have crossed.
const SETTLING_COMMITS: usize = 8;
/// The longest that it deletes at a time, and its pause after a failure.
const TURN: Duration = Duration::from_secs(5);

/// Parts of files, by their stems and hashes.
type Parts = BTreeMap<(String, Hash), FileHash>;

/// The sender has put a manifest.
pub(super) struct Commit {
    pub(super) final_height: Height,
    pub(super) checkpoint_height: Height,
    /// The heights of the final blocks that it leads to.
    pub(super) blocks: Ranges,
    pub(super) is_restorable: bool,
    /// The objects that have left the backup.
    pub(super) replaced: Vec<String>,
}

/// A state that is all in the place, and that the manifest may name.
pub(super) struct SentState {
    pub(super) block: BlockRef,
    pub(super) list: FileHash,
    /// What only the state before it needs.
    pub(super) replaced: Vec<String>,
}

pub(super) struct Upkeep<'a> {
    origin: &'a Origin,
    objects: Objects,
    progress: &'a Progress,
    names: &'a Names,
    sent: Sender<SentState>,
    /// The files of the manifest that the sender began with, until what they do not lead to is known.
    inherited: Option<Vec<FileHash>>,
    /// The list of the last state that was sent, and its height.
    list: Option<FileHash>,
    height: Height,
    /// The height of the last state that was not sent, since the node has it damaged.
    refused: Height,
    /// The parts of a state that could not all be sent yet.
    unlisted: Parts,
    /// What seem to be strays, and how many more commits will show that they are.
    strays: (Vec<String>, usize),
    /// What is to be deleted, each with the time from which it may be, the earliest first.
    garbage: VecDeque<(Instant, String)>,
}

impl<'a> Upkeep<'a> {
    pub(super) fn new(
        origin: &'a Origin,
        progress: &'a Progress,
        names: &'a Names,
        manifest: &Manifest,
        sent: Sender<SentState>,
    ) -> Result<Self> {
        Ok(Self {
            objects: Objects::open(&progress.place())?,
            refused: Height::ZERO,
            inherited: Some(manifest.files.clone()),
            list: manifest.files.iter().find(|it| stem(&it.name) == STATE_LIST).cloned(),
            height: manifest.contents.as_ref().map_or(Height::ZERO, |it| it.checkpoint_height),
            unlisted: BTreeMap::new(),
            strays: Default::default(),
            garbage: VecDeque::new(),
            origin,
            progress,
            names,
            sent,
        })
    }

    /// Works until the sender ends.
    pub(super) fn run(mut self, commits: &Receiver<Commit>) {
        Priority::Background.assume();
        while let Ok(first) = commits.recv() {
            let is_state_lost = self.progress.damaged().iter().any(|it| catalog::holds_state(it));
            let (mut is_state_due, mut blocks, mut last) = (false, Ranges::default(), Height::ZERO);
            for commit in [first].into_iter().chain(commits.try_iter()) {
                let step = if self.list.is_some() && commit.is_restorable && !is_state_lost {
                    self.origin.state_blocks
                } else {
                    1
                };
                is_state_due = commit.checkpoint_height == self.height
                    && commit.final_height.0
                        >= self.height.max(self.refused).0.saturating_add(step);
                self.discard(commit.replaced);
                (blocks, last) = (commit.blocks, commit.final_height);
            }
            // Commits that have queued up count as one, since they may be older than the listing.
            self.strays.1 = self.strays.1.saturating_sub(1);
            // A manifest may promise blocks that only strays hold, until they have been sent again.
            if self.strays.1 == 0 && self.progress.is_whole() {
                let is_spare =
                    |it: &mut String| catalog::heights(it).is_none_or(|it| blocks.covers(it));
                let strays = self.strays.0.extract_if(.., is_spare).collect();
                self.discard(strays);
            }
            // Deleting goes on where sending fails, since it may make the room for that.
            let sent = if is_state_due { self.send_state(&blocks, last) } else { Ok(()) };
            let deleted = self.find_strays().and_then(|()| self.delete());
            if let Err(error) = sent.and(deleted) {
                tracing::warn!("the backup's state or tidying must be tried again: {error}");
                std::thread::sleep(TURN);
            }
        }
    }

    fn discard(&mut self, names: Vec<String>) {
        for name in names {
            let grace = if catalog::heights(&name).is_some() || catalog::number(&name).is_some() {
                PARCEL_GRACE
            } else {
                GRACE
            };
            let due = Instant::now() + grace;
            self.garbage.insert(self.garbage.partition_point(|it| it.0 <= due), (due, name));
        }
    }

    fn delete(&mut self) -> Result<()> {
        let began = Instant::now();
        while let Some((_, name)) =
            self.garbage.front().filter(|it| it.0 <= began && began.elapsed() < TURN)
        {
            self.objects.delete(name)?;
            self.garbage.pop_front();
        }
        Ok(())
    }

    /// Notes what earlier senders have left outside the backup. Where a list is damaged, nothing
    /// shows what that is.
    fn find_strays(&mut self) -> Result<()> {
        let Some(files) = self.inherited.clone() else { return Ok(()) };
        let Catalog { files, damaged } = Catalog::read(&self.objects, files)?;
        let needed: BTreeSet<_> = files.into_iter().map(|it| it.name).collect();
        let mut strays = Vec::new();
        for folder in FOLDERS.iter().filter(|_| damaged.is_empty()) {
            strays.extend(self.objects.all_in(folder)?.into_keys());
        }
        strays
            .retain(|it| catalog::is_tagged(it) && !needed.contains(it) && !self.names.is_own(it));
        (self.inherited, self.strays) = (None, (strays, SETTLING_COMMITS));
        Ok(())
    }

    /// Sends those parts of the node's last final checkpoint that the place does not have. It takes the
    /// place of the last state only if all of it can be read from these very files. The place has
    /// `blocks`, and has passed all up to `last`.
    fn send_state(&mut self, blocks: &Ranges, last: Height) -> Result<()> {
        let folder = &self.origin.chain_data;
        let (mut files, _) = snapshot::open_recent(folder)?;
        files.retain(|name, _| catalog::is_of_state(name));
        let disk: Arc<dyn Disk> =
            Arc::new(FsDisk::read_only(folder).frozen(files).map_err(at(folder))?);
        let checkpoints = CheckpointList::load(&*disk, &self.origin.genesis).ok().flatten();
        let block = checkpoints.and_then(|it| Some(it.finals.last()?.block));
        let damaged = self.progress.damaged();
        let is_of_use = |it: &BlockRef| {
            it.height > self.height || it.height == self.height && !damaged.is_empty()
        };
        let Some(block) = block.filter(|it| it.height > self.refused && is_of_use(it)) else {
            return Ok(());
        };
        // An archive's state waits until it is known whether the blocks before it leave a gap.
        let to_come = Ranges::from(last.0 + 1..=block.height.0);
        if self.origin.blocks.is_archive()
            && !to_come.without(&self.origin.blocks.held()).is_empty()
        {
            return Ok(());
        }

        let Catalog { files: earlier, damaged: unread } =
            Catalog::read(&self.objects, Vec::from_iter(self.list.clone()))?;
        // Only the scrubber can tell a lost list from a place that gives nothing back.
        if unread.iter().any(|it| !damaged.contains(it)) {
            return Ok(());
        }
        let (lost, earlier): (Vec<_>, Vec<_>) =
            earlier.iter().partition(|it| damaged.contains(&it.name));
        if block.height == self.height && lost.is_empty() {
            return Ok(());
        }
        let mut earlier: Parts = earlier
            .into_iter()
            .map(|it| ((stem(&it.name).to_owned(), it.hash), it.clone()))
            .collect();
        let mut parts = Vec::new();
        for name in disk.list().map_err(at(folder))? {
            let file = disk.open(&name).map_err(at(folder))?;
            let read = |offset, bytes: &mut [u8]| {
                file.read_at(offset, bytes).map_err(at(&folder.join(&name)))
            };
            parts.extend(self.send_file(
                &name,
                file.size().map_err(at(folder))?,
                read,
                &mut earlier,
            )?);
        }
        if !has_state(disk, block.state_root) {
            let unused = std::mem::take(&mut self.unlisted).into_values().map(|it| it.name);
            self.discard(unused.collect());
            self.refused = block.height;
            return Err(BackupError::OwnState(block.height));
        }
        let is_index_lost = lost.iter().any(|it| catalog::index_part(&it.name).is_some());
        let holes = Ranges::from(1..=last.0).without(blocks);
        parts.extend(self.index_parts(&holes, is_index_lost, &mut earlier)?);
        let list = Manifest::list(self.origin.genesis.hash(), parts);
        let file = self.objects.put(&self.names.tagged(STATE_LIST), &list.to_json())?;
        let listed: BTreeSet<_> = list.files.iter().map(|it| &it.name).collect();
        let unused = std::mem::take(&mut self.unlisted).into_values().map(|it| it.name);
        let unused = unused.filter(|name| !listed.contains(name));
        let replaced =
            earlier.values().chain(lost).map(|it| it.name.clone()).chain(unused).collect();
        (self.list, self.height) = (Some(file.clone()), block.height);
        // A sender that has ended leaves the parts as strays.
        _ = self.sent.send(SentState { block, list: file, replaced });
        Ok(())
    }

    /// The parts of the index by account that the next state is to list. They leave `earlier`. The ones
    /// that the place has will do, unless some `is_lost` or they were sent before the last of the `holes`.
    fn index_parts(
        &mut self,
        holes: &Ranges,
        is_lost: bool,
        earlier: &mut Parts,
    ) -> Result<Vec<FileHash>> {
        let data = self.origin.chain_data.parent().expect("the chain's folder lies in `data`");
        let gap_of = |it: &FileHash| Some(catalog::index_part(&it.name)?.gap);
        let sent_for = earlier.values().find_map(gap_of).filter(|_| !is_lost);
        let due = holes.last().filter(|&gap| sent_for < Some(gap));
        let Some(gap) = due.filter(|_| self.has_index_beyond(data, holes)) else {
            return Ok(earlier
                .extract_if(.., |_, it| gap_of(it).is_some())
                .map(|it| it.1)
                .collect());
        };
        let mut parts = Vec::new();
        for folder in &snapshot::INDEX_PARTS[1..] {
            let path = data.join(folder);
            snapshot::each_file(&path, |name, file| {
                let size = file.metadata().map_err(at(&path))?.len();
                let read =
                    |offset, bytes: &mut [u8]| file.read_exact_at(bytes, offset).map_err(at(&path));
                let name = catalog::index_file(gap, folder, name);
                self.send_file(&name, size, read, earlier).map(|sent| parts.extend(sent))
            })?;
        }
        tracing::info!("the backup has the index by account, for the blocks that were given up");
        Ok(parts)
    }

    /// Whether the node has a sound index by account that has passed all `holes`.
    fn has_index_beyond(&self, data: &Path, holes: &Ranges) -> bool {
        if !snapshot::has_index(data).unwrap_or(false) {
            return false;
        }
        let cause = match snapshot::inspect_index(data, &self.origin.genesis, holes) {
            Ok(found) if Some(found.height.0) < holes.last() => {
                "it has not passed the gap yet".into()
            }
            Ok(found) if found.damaged.is_empty() => return true,
            Ok(found) => format!("the entries of blocks {} cannot be read", found.damaged),
            Err(error) => error.to_string(),
        };
        tracing::warn!("the backup lacks the index by account until a later state: {cause}");
        false
    }

    /// Sends the parts of a file that the place lacks, and gives all of them. They leave `earlier`.
    fn send_file(
        &mut self,
        name: &str,
        size: u64,
        read: impl Fn(u64, &mut [u8]) -> Result<()>,
        earlier: &mut Parts,
    ) -> Result<Vec<FileHash>> {
        let mut parts = Vec::new();
        for offset in (0..size.max(1)).step_by(PART_BYTES as usize) {
            let mut bytes = vec![0; PART_BYTES.min(size - offset) as usize];
            read(offset, &mut bytes)?;
            let key = (catalog::part_stem(name, offset), hash(&bytes));
            if !earlier.contains_key(&key) && !self.unlisted.contains_key(&key) {
                let part = self.objects.put(&self.names.tagged(&key.0), &bytes)?;
                self.unlisted.insert(key.clone(), part);
            }
            parts.extend(earlier.remove(&key).or(self.unlisted.get(&key).cloned()));
        }
        Ok(parts)
    }
}

fn has_state(disk: Arc<dyn Disk>, root: Hash) -> bool {
    let options = Options { cache_bytes: PART_BYTES, ..Options::default() };
    let states = Store::new(Arc::new(Overlay::new(disk)), options);
    states.is_ok_and(|states| is_whole(&states, root).unwrap_or(false))
}
