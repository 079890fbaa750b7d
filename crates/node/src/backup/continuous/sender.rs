//! Sending final blocks, in order, and a manifest after them.
//!
//! Small parcels are joined, so that a quiet chain makes few objects. A request that fails is repeated
//! until it succeeds. Only the sender changes the manifest: the upkeep and the scrubber hand it their work.

use std::convert::Infallible;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use marrowgate_archive::backup::Item;
use marrowgate_store::{BadManifest, Contents, FileHash, Manifest};
use marrowgate_types::{BlockHash, Height, Ranges};
use tokio::sync::watch;

use super::catalog::{
    self, BLOCK_LIST, Beyond, Catalog, MANIFESTS, Names, STATE_LIST, heights, stem,
};
use super::packer::{Packer, Parcel, SETTLED_BYTES};
use super::scrubber::{Committed, Repair, Scrubber};
use super::upkeep::{Commit, SentState, Upkeep};
use super::{Origin, POLL, Progress, RETRY, claim};
use crate::backup::objects::Objects;
use crate::backup::{BackupError, Result, at};

/// The least time from one parcel of new blocks to the next, since a bucket charges for each request.
const PACE: Duration = Duration::from_secs(1);
/// Parcels below [`SETTLED_BYTES`] are joined, this many at a time.
const JOINED: usize = 32;
/// How many parcels move from the manifest to a list.
const LISTED: usize = 64;
/// How many go into each list when all are listed anew.
const RELISTED: usize = 1024;

pub(super) struct Sender<'a> {
    origin: &'a Origin,
    objects: &'a Objects,
    progress: &'a Progress,
    names: &'a Names,
    /// The latest manifest in the place, and its name.
    committed_name: String,
    committed: Manifest,
    /// The highest number of a manifest that readers can find. A listing may be late.
    findable: u64,
    /// What the next manifest will have.
    files: Vec<FileHash>,
    contents: Contents,
    /// The objects that the next manifest no longer leads to.
    replaced: Vec<String>,
    packer: Packer<'a>,
    /// The latest parcels, while they are small. They are the last of `files`.
    loose: Vec<Parcel>,
}

/// How the sender tells its helpers what it has committed, and gets their work.
struct Helpers {
    commits: mpsc::Sender<Commit>,
    states: mpsc::Receiver<SentState>,
    committed: watch::Sender<Committed>,
    repairs: mpsc::Receiver<Repair>,
}

/// The last block that has been sent. If its parcel is lost, it is the last that the manifest proves.
fn last_block(
    objects: &Objects,
    manifest: &Manifest,
    contents: &Contents,
) -> Result<(Height, BlockHash)> {
    let proved = contents.certificate.as_ref().map(|it| (it.block.height, it.block.hash));
    let proved = proved.unwrap_or((Height::ZERO, manifest.genesis));
    let last = manifest.files.iter().rev().find_map(|it| Some((it, *heights(&it.name)?.end())));
    let Some((file, height)) = last else { return Ok(proved) };
    let hash = |item| if let Item::Block { hash, .. } = item { Some(hash) } else { None };
    let parcel = objects.get_sound(file)?.unwrap_or_default();
    Ok(Item::all_in(&parcel).filter_map(hash).last().map_or(proved, |hash| (Height(height), hash)))
}

fn number_of(manifest: &str) -> u64 {
    catalog::number(manifest).expect("it is a manifest")
}

impl Sender<'_> {
    /// Carries on the backup in `objects`, until something goes wrong that repeating cannot mend.
    pub(super) fn run(
        origin: &Origin,
        objects: &Objects,
        progress: &Progress,
    ) -> Result<Infallible> {
        let names = &Names::new(&origin.genesis);
        let (committed_name, committed) = claim::adopt(origin, objects, progress, names)?;
        let contents = committed
            .contents
            .clone()
            .ok_or(BackupError::Manifest(objects.place.clone(), BadManifest::Damaged))?;
        let (last, hash) = last_block(objects, &committed, &contents)?;
        let beyond = Beyond::read(objects, &committed)?.certified;
        let proved = beyond.or(contents.certificate.as_ref().map(|it| it.block));
        if proved.is_some_and(|it| origin.lineage.has_discarded(it.round)) {
            return Err(BackupError::OtherBranch(objects.place.clone()));
        }
        if let Some(block) = beyond {
            claim::check_branch(origin, progress, block, contents.clone())?;
        }
        let ((commits, heard), (sent, states)) = (mpsc::channel(), mpsc::channel());
        let upkeep = Upkeep::new(origin, progress, names, &committed, sent)?;
        let (told, watched) = watch::channel(Committed {
            name: committed_name.clone(),
            manifest: committed.clone(),
            is_own_branch: false,
        });
        let (mended, repairs) = mpsc::channel();
        let scrubber = Scrubber::new(origin, progress, names, watched, mended)?;
        let helpers = Helpers { commits, states, committed: told, repairs };
        let sender = Sender {
            files: committed.files.clone(),
            findable: number_of(&committed_name),
            replaced: Vec::new(),
            packer: Packer::new(origin, progress, last, Some(hash)),
            loose: Vec::new(),
            origin,
            objects,
            progress,
            names,
            committed_name,
            committed,
            contents,
        };
        thread::scope(|scope| {
            let (thread, failed) =
                (|name: &str| thread::Builder::new().name(name.into()), at(&objects.place));
            thread("backup-upkeep")
                .spawn_scoped(scope, move || upkeep.run(&heard))
                .map_err(&failed)?;
            thread("backup-scrubber")
                .spawn_scoped(scope, move || scrubber.run())
                .map_err(&failed)?;
            // The helpers may take long to end.
            sender.follow(helpers).inspect_err(|error| progress.stopped(error))
        })
    }

    fn follow(mut self, helpers: Helpers) -> Result<Infallible> {
        let (mut state, mut is_own_branch) = (None, false);
        self.promise(is_own_branch)?;
        loop {
            let (began, tip) = (Instant::now(), self.origin.views.borrow().finalized.block);
            let has_news = self.packer.next <= tip.height;
            if has_news {
                is_own_branch |= self.send_parcel(tip.height)?;
            }
            state = state.or_else(|| helpers.states.try_recv().ok());
            if let Some(state) = state.take_if(|it| it.block.height <= self.contents.final_height) {
                self.take_state(state);
            }
            let repair = helpers.repairs.try_recv().ok();
            self.contents.holes.extend(repair.iter().flat_map(|it| it.holes.ranges()));
            if let Some(repair) = repair.as_ref().filter(|it| it.changes_files()) {
                self.take_repair(repair)?;
            }
            if self.files != self.committed.files || repair.is_some() {
                // Without the upkeep, the blocks still make a sound backup.
                _ = helpers.commits.send(self.commit()?);
                helpers.committed.send_modify(|it| {
                    (it.name, it.manifest) = (self.committed_name.clone(), self.committed.clone());
                });
            }
            drop(repair);
            let is_at_tip = self.packer.parent == Some(tip.hash);
            is_own_branch |= is_at_tip;
            helpers.committed.send_modify(|it| it.is_own_branch = is_own_branch);
            let is_promised = self.promise(is_own_branch)?;
            if is_promised && is_at_tip && catalog::restorable(&self.contents) == tip.height {
                self.progress.was_current(began);
            } else if self.packer.next > tip.height.next() {
                self.progress.warn(&BackupError::Ahead(self.objects.place.clone()));
            }
            if self.packer.next > tip.height {
                sleep(if has_news || !is_promised {
                    PACE.saturating_sub(began.elapsed())
                } else {
                    POLL
                });
            }
        }
    }

    /// Lets the metric tell of the latest manifest if readers can find it, and says whether they can. After a
    /// restart, blocks that the node has yet to reach may be of a lost timeline, whose heights mean nothing.
    fn promise(&mut self, is_own_branch: bool) -> Result<bool> {
        let number = number_of(&self.committed_name);
        if number > self.findable {
            let from = catalog::manifest_stem(number.saturating_sub(catalog::MOST_UNLISTED));
            let listed = self.insist(|| self.objects.all_after(MANIFESTS, Some(&from)))?;
            self.findable = self.names.findable(&listed);
        }
        if number <= self.findable && (is_own_branch || self.origin.lineage.timeline().is_first()) {
            self.progress.reached(catalog::restorable(&self.contents));
        }
        Ok(number <= self.findable)
    }

    fn insist<T>(&self, request: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            match request() {
                Err(error @ BackupError::Unusable(..)) => self.progress.warn(&error),
                ended => return ended,
            }
            sleep(RETRY);
        }
    }

    fn put(&self, stem: &str, bytes: &[u8]) -> Result<FileHash> {
        let name = self.names.tagged(stem);
        self.insist(|| self.objects.put(&name, bytes))
    }

    /// Sends the next blocks up to `tip`, or as many as make a parcel. Says whether it had any.
    fn send_parcel(&mut self, tip: Height) -> Result<bool> {
        if let Some(parcel) = self.packer.pack(tip, &mut self.contents)? {
            let (bytes, began) = (parcel.1.len(), Instant::now());
            self.add_parcel(parcel)?;
            self.packer.adapt(bytes, began.elapsed());
            return Ok(true);
        }
        if let Some(height) = self.packer.skip_given_up()? {
            self.contents.holes.set(height.0, true);
            self.loose.clear();
        }
        Ok(false)
    }

    fn add_parcel(&mut self, (mut heights, mut parcel): Parcel) -> Result<()> {
        if self.loose.len() + 1 == JOINED {
            let joined = self.files.split_off(self.files.len() - self.loose.len());
            self.replaced.extend(joined.into_iter().map(|it| it.name));
            heights = *self.loose[0].0.start()..=*heights.end();
            parcel = self.loose.drain(..).flat_map(|(_, bytes)| bytes).chain(parcel).collect();
        }
        if self.loose.is_empty() && self.files.len() > LISTED {
            self.list_parcels()?;
        }
        self.files.push(self.put(&catalog::parcel_stem(&heights), &parcel)?);
        match parcel.len() < SETTLED_BYTES {
            true => self.loose.push((heights, parcel)),
            false => self.loose.clear(),
        }
        Ok(())
    }

    /// Moves the manifest's parcels to a list.
    fn list_parcels(&mut self) -> Result<()> {
        let moves = |it: &mut FileHash| heights(&it.name).is_some() || stem(&it.name) == BLOCK_LIST;
        let files = self.files.extract_if(.., moves).collect();
        let list = Manifest::list(self.committed.genesis, files);
        self.files.push(self.put(BLOCK_LIST, &list.to_json())?);
        Ok(())
    }

    /// Lists all parcels anew, since each list has the hash of the one before it.
    fn take_repair(&mut self, repair: &Repair) -> Result<()> {
        let others: Vec<_> =
            self.files.extract_if(.., |it| !catalog::holds_state(&it.name)).collect();
        let Catalog { mut files, damaged } =
            self.insist(|| Catalog::read(self.objects, others.clone()))?;
        let leaves = |it: &mut FileHash| {
            repair.obsolete.contains(&it.name)
                || stem(&it.name) == BLOCK_LIST && !damaged.contains(&it.name)
        };
        for added in repair.added.iter().filter_map(|it| heights(&it.name)) {
            self.contents.holes.remove(added);
        }
        // Nothing replaces a lost parcel with blocks that were given up, and it may yet be put back.
        let holes = &self.contents.holes;
        let is_spare = |name: &String| heights(name).is_none_or(|it| !holes.overlaps(it));
        let left = files.extract_if(.., leaves).map(|it| it.name);
        self.replaced.extend(left.filter(|name| catalog::is_tagged(name) && is_spare(name)));
        files.extend(repair.added.iter().cloned());
        files.sort_by_key(|it| heights(&it.name).map(|it| *it.end()));
        self.loose.clear();
        let last = files.pop();
        for some in files.chunks(RELISTED) {
            self.files.extend_from_slice(some);
            self.list_parcels()?;
        }
        self.files.extend(last);
        self.contents.unverified.extend(repair.unverified.ranges());
        Ok(())
    }

    fn take_state(&mut self, SentState { block, list, replaced }: SentState) {
        self.files.retain(|it| stem(&it.name) != STATE_LIST);
        self.files.insert(0, list);
        self.replaced.extend(replaced);
        self.contents.checkpoint_height = block.height;
        self.contents.checkpoint_root = block.state_root;
    }

    /// Puts the next manifest, unless another sender has put one.
    fn commit(&mut self) -> Result<Commit> {
        let (contents, files) = (Some(self.contents.clone()), self.files.clone());
        let version = self.committed.version.max(self.origin.blocks.log().version());
        let manifest = Manifest { version, genesis: self.committed.genesis, contents, files };
        let place = self.objects.place.clone();
        let own = &self.committed_name;
        let listed = self.insist(|| self.objects.first_after(MANIFESTS, stem(own)))?;
        if listed.keys().any(|it| it > own && catalog::number(it).is_some()) {
            return Err(BackupError::OtherWriter(place));
        }
        self.findable = self.findable.max(self.names.findable(&listed));
        if !listed.contains_key(own) && self.insist(|| self.objects.get(own))?.is_none() {
            return Err(BackupError::Manifest(place, BadManifest::Missing));
        }
        let name = self.names.manifest(number_of(own) + 1);
        self.insist(|| self.objects.put(&name, &manifest.to_json()))?;
        self.replaced.push(std::mem::replace(&mut self.committed_name, name));
        self.committed = manifest;
        Ok(Commit {
            final_height: self.contents.final_height,
            checkpoint_height: self.contents.checkpoint_height,
            blocks: Ranges::from(1..=self.contents.final_height.0).without(&self.contents.holes),
            is_restorable: catalog::restorable(&self.contents) > Height::ZERO,
            replaced: std::mem::take(&mut self.replaced),
        })
    }
}
