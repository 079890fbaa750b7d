//! Sending final blocks, in order, and a manifest after them.
//!
//! A block is sent only if it is the child of the one before, so a backup is of one branch. Small
//! parcels are joined, so that a quiet chain makes few objects. A request that fails is repeated
//! until it succeeds.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use marrowgate_archive::backup::Item;
use marrowgate_replica::Lookup;
use marrowgate_store::{BadManifest, Contents, FileHash, Manifest};
use marrowgate_types::{Address, BlockHash, Hash, Height, Ranges, encode};

use super::catalog::{self, BLOCK_LIST, Names, STATE_LIST, WRITER, heights, stem};
use super::upkeep::{Commit, SentState, Upkeep};
use super::{Origin, Progress, RETRY};
use crate::backup::objects::Objects;
use crate::backup::place::{GENESIS, is_clutter};
use crate::backup::{BackupError, Result, at};

/// The least time from one parcel of new blocks to the next, since a bucket charges for each request.
const PACE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
/// A parcel ends once it has this size.
const PARCEL_BYTES: usize = 8 << 20;
/// A parcel of this size is never sent again. Smaller ones are joined, this many at a time.
const SETTLED_BYTES: usize = 256 << 10;
const JOINED: usize = 32;
/// How many parcels move from the manifest to a list.
const LISTED: usize = 64;
/// How long the sending waits for a seal that peers must give.
const SEAL_PATIENCE: Duration = Duration::from_millis(500);
/// A block that peers have not given in this time is reported.
const BLOCK_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct Sender<'a> {
    origin: &'a Origin,
    objects: &'a Objects,
    progress: &'a Progress,
    names: &'a Names,
    /// The latest manifest in the place, and its name.
    committed_name: String,
    committed: Manifest,
    /// What the next manifest will have.
    files: Vec<FileHash>,
    contents: Contents,
    /// The objects that the next manifest no longer leads to.
    replaced: Vec<String>,
    /// The next block to send, and its parent unless that was given up.
    next: Height,
    parent: Option<BlockHash>,
    /// The latest parcels, while they are small. They are the last of `files`.
    loose: Vec<(RangeInclusive<u64>, Vec<u8>)>,
    /// The last heights of the segments whose seals are yet to be sent.
    unsealed: VecDeque<Height>,
}

/// Makes the place this node's, unless it is another's. Of two that try at once, at most one finds
/// itself alone afterwards.
fn claim(origin: &Origin, objects: &Objects) -> Result<()> {
    let own = format!("{WRITER}/{}", origin.key);
    let is_claim =
        |name: &String| name.rsplit('/').next().is_some_and(|it| it.parse::<Address>().is_ok());
    if !objects.all_in(WRITER)?.iter().any(is_claim) {
        objects.put(&own, &[])?;
    }
    let other = objects.all_in(WRITER)?.into_iter().find(|it| is_claim(it) && *it != own);
    other.map_or(Ok(()), |other| Err(BackupError::Claimed(objects.place.clone(), other)))
}

/// The latest manifest of `objects` with its name. If the place is empty, it makes the first.
fn adopt(origin: &Origin, objects: &Objects, names: &Names) -> Result<(String, Manifest)> {
    let (place, genesis) = (objects.place.clone(), origin.genesis.hash());
    match catalog::latest(objects)? {
        Some((_, found)) if found.genesis != genesis => return Err(BackupError::OtherChain(place)),
        Some(found) => return claim(origin, objects).map(|()| found),
        None => {}
    }
    let is_foreign = |name: &String| {
        !["", GENESIS, catalog::MANIFESTS, WRITER].contains(&&**name) && !is_clutter(name)
    };
    let json = serde_json::to_vec_pretty(&*origin.genesis).expect("a genesis is JSON");
    if objects.top()?.iter().any(is_foreign)
        || objects.get(GENESIS, json.len() as u64)?.is_some_and(|found| found != json)
    {
        return Err(BackupError::Occupied(place));
    }
    claim(origin, objects)?;
    let contents = Contents {
        final_height: Height::ZERO,
        certificate: None,
        checkpoint_height: Height::ZERO,
        checkpoint_root: Hash::ZERO,
        holes: Ranges::default(),
        unverified: Ranges::default(),
        segments: Vec::new(),
    };
    let files = vec![objects.put(GENESIS, &json)?];
    let manifest = Manifest { genesis, contents: Some(contents), files };
    let name = names.tagged(&catalog::manifest_stem(0));
    objects.put(&name, &manifest.to_json()).map(|_| (name, manifest))
}

/// The last block that has been sent.
fn last_block(objects: &Objects, manifest: &Manifest) -> Result<(Height, BlockHash)> {
    let last = manifest.files.iter().rev().find_map(|it| Some((it, *heights(&it.name)?.end())));
    let Some((file, height)) = last else { return Ok((Height::ZERO, manifest.genesis)) };
    let hash = |item| if let Item::Block { hash, .. } = item { Some(hash) } else { None };
    let parcel = objects.get_sound(file)?.unwrap_or_default();
    let (path, files) = (objects.place.clone(), vec![file.name.clone()]);
    let hash = Item::all_in(&parcel).filter_map(hash).last();
    Ok((Height(height), hash.ok_or(BackupError::Damaged { path, files })?))
}

impl Sender<'_> {
    /// Carries on the backup in `objects`, until something goes wrong that repeating cannot mend.
    pub(super) fn run(
        origin: &Origin,
        objects: &Objects,
        progress: &Progress,
    ) -> Result<Infallible> {
        let names = &Names::new();
        let (committed_name, committed) = adopt(origin, objects, names)?;
        let (last, hash) = last_block(objects, &committed)?;
        let contents = committed
            .contents
            .clone()
            .ok_or(BackupError::Manifest(objects.place.clone(), BadManifest::Damaged))?;
        progress.reached(catalog::restorable(&contents));
        let ((commits, heard), (sent, states)) = (mpsc::channel(), mpsc::channel());
        let upkeep = Upkeep::new(origin, &objects.place, names, &committed, sent)?;
        let sender = Sender {
            files: committed.files.clone(),
            replaced: Vec::new(),
            next: last.next(),
            parent: Some(hash),
            loose: Vec::new(),
            unsealed: (1..=last.0)
                .rev()
                .map(Height)
                .filter(|&it| origin.blocks.ends_segment(it))
                .take(2)
                .collect(),
            origin,
            objects,
            progress,
            names,
            committed_name,
            committed,
            contents,
        };
        thread::scope(|scope| {
            let thread = thread::Builder::new().name("backup-upkeep".into());
            thread.spawn_scoped(scope, move || upkeep.run(&heard)).map_err(at(&objects.place))?;
            sender.follow(commits, &states)
        })
    }

    fn follow(
        mut self,
        commits: mpsc::Sender<Commit>,
        states: &mpsc::Receiver<SentState>,
    ) -> Result<Infallible> {
        let mut state = None;
        loop {
            let (began, tip) = (Instant::now(), self.origin.views.borrow().finalized.block);
            let has_news = self.next <= tip.height;
            if has_news {
                self.send_parcel(tip.height)?;
            }
            state = state.or_else(|| states.try_recv().ok());
            if let Some(state) = state.take_if(|it| it.block.height <= self.contents.final_height) {
                self.take_state(state);
            }
            if self.files != self.committed.files {
                // Without the upkeep, the blocks still make a sound backup.
                _ = commits.send(self.commit()?);
            }
            let is_current =
                self.parent == Some(tip.hash) && catalog::restorable(&self.contents) == tip.height;
            if is_current {
                self.progress.was_current(began);
            } else if self.next > tip.height.next() {
                self.progress.warn(&BackupError::Ahead(self.objects.place.clone()));
            }
            if self.next > tip.height {
                sleep(if has_news { PACE.saturating_sub(began.elapsed()) } else { POLL });
            }
        }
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

    /// Sends the next blocks up to `tip`, or as many as make a parcel.
    fn send_parcel(&mut self, tip: Height) -> Result<()> {
        let (first, mut parcel) = (self.next, Vec::new());
        while self.next <= tip && parcel.len() < PARCEL_BYTES {
            let Some(item) = self.read_next()? else { break };
            parcel.extend(encode(&item));
            if self.origin.blocks.ends_segment(self.next) {
                self.add_seals(&mut parcel);
                self.unsealed.push_front(self.next);
            }
            self.next = self.next.next();
        }
        if !parcel.is_empty() {
            return self.add_parcel(first.0..=self.next.0 - 1, parcel);
        }
        if self.origin.blocks.given_up()?.contains(first.0) {
            self.contents.holes.set(first.0, true);
            (self.next, self.parent) = (first.next(), None);
            self.loose.clear();
        }
        Ok(())
    }

    /// The next block, unless it has been given up or does not come soon.
    fn read_next(&mut self) -> Result<Option<Item>> {
        let (began, height) = (Instant::now(), self.next);
        let (block, item) = loop {
            match self.origin.blocks.item(height)? {
                Lookup::Found(found) => break found,
                _ if self.origin.blocks.given_up()?.contains(height.0) => return Ok(None),
                Lookup::Elsewhere(needs) => (self.origin.recall)(needs),
            }
            if began.elapsed() > BLOCK_PATIENCE {
                self.progress.warn(&BackupError::Awaited(height));
                return Ok(None);
            }
            sleep(POLL);
        };
        if self.parent.replace(block.hash()).is_some_and(|parent| parent != block.parent) {
            return Err(BackupError::OtherBranch(self.objects.place.clone()));
        }
        if let Item::Block { certificate, is_verified, .. } = &item {
            self.contents.unverified.set(height.0, !is_verified);
            if certificate.is_some() {
                self.contents.final_height = height;
                self.contents.certificate = certificate.as_deref().cloned();
            }
        }
        Ok(Some(item))
    }

    /// Adds the seals that can be had. It waits only for the latest, which is a segment old by now.
    /// A restore runs the blocks again where a seal never came.
    fn add_seals(&mut self, parcel: &mut Vec<u8>) {
        let (began, latest) = (Instant::now(), self.unsealed.front().copied());
        self.unsealed.truncate(JOINED);
        loop {
            self.unsealed.retain(|&height| match self.origin.blocks.seal(height) {
                Lookup::Found(seal) => {
                    parcel.extend(encode(&Item::Seal(seal)));
                    false
                }
                Lookup::Elsewhere(needs) => {
                    (self.origin.recall)(needs);
                    true
                }
            });
            if latest.is_none_or(|it| !self.unsealed.contains(&it))
                || began.elapsed() > SEAL_PATIENCE
            {
                return;
            }
            sleep(POLL);
        }
    }

    fn add_parcel(&mut self, mut heights: RangeInclusive<u64>, mut parcel: Vec<u8>) -> Result<()> {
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
        let list = Manifest { genesis: self.committed.genesis, contents: None, files };
        self.files.push(self.put(BLOCK_LIST, &list.to_json())?);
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
        let manifest = Manifest { genesis: self.committed.genesis, contents, files };
        let place = self.objects.place.clone();
        match self.insist(|| catalog::latest_name(self.objects))? {
            Some(latest) if latest == self.committed_name => {}
            Some(_) => return Err(BackupError::OtherWriter(place)),
            None => return Err(BackupError::Manifest(place, BadManifest::Missing)),
        }
        let number = catalog::number(&self.committed_name).expect("it is a manifest") + 1;
        self.committed_name = self.put(&catalog::manifest_stem(number), &manifest.to_json())?.name;
        self.committed = manifest;
        self.progress.reached(catalog::restorable(&self.contents));
        Ok(Commit {
            final_height: self.contents.final_height,
            checkpoint_height: self.contents.checkpoint_height,
            is_restorable: catalog::restorable(&self.contents) > Height::ZERO,
            replaced: std::mem::take(&mut self.replaced),
        })
    }
}
