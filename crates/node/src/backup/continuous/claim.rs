//! Taking up a place: carrying on the backup that is there, or beginning one.
//!
//! A folder whose volume is not mounted looks missing or empty. A backup that was begun there would
//! lie on the machine's own disk, and be lost with it.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;

use marrowgate_disk::{if_found, replace_file, sync_name};
use marrowgate_store::{BadManifest, Contents, FileHash, Manifest};
use marrowgate_types::{Address, BlockRef, Certificate, Hash, Height, Ranges};

use super::catalog::{self, Beyond, FOLDERS, Latest, MANIFESTS, Names, WRITER, is_content};
use super::packer::Packer;
use super::{Origin, POLL, Progress};
use crate::backup::objects::{Listing, Objects, hash, is_url};
use crate::backup::place::{GENESIS, check_outside, is_clutter};
use crate::backup::{BackupError, Result, at};

/// The file in a node's `data` that names the folder in which it last had a backup.
const RECORD: &str = "backup-place";

/// Opens `place`. A folder is created only if its parent holds the node's data, and so is surely mounted.
pub(super) fn open(origin: &Origin, place: &Path) -> Result<Objects> {
    if !is_url(place) {
        let data = origin.chain_data.parent().expect("the chain's folder lies in `data`");
        let unusable =
            |error: std::io::Error| BackupError::Unusable(place.into(), error.to_string());
        let exists = place.try_exists().map_err(unusable)?;
        check_outside(place, data)?;
        let parent = place.parent().and_then(|it| it.canonicalize().ok());
        let data = data.canonicalize().map_err(at(data))?;
        if !exists && parent.is_some_and(|it| data.starts_with(it)) {
            fs::create_dir(place).and_then(|()| sync_name(place)).map_err(unusable)?;
        }
        if marrowgate_disk::is_folder(place).map_err(unusable)? {
            crate::home::close_to_other_users(place);
        }
    }
    Objects::open(place)
}

/// The last manifest's name, and the last sound manifest. If the place has none, it makes the first.
pub(super) fn adopt(
    origin: &Origin,
    objects: &Objects,
    progress: &Progress,
    names: &Names,
) -> Result<(String, Manifest)> {
    let (place, record): (PathBuf, _) =
        (objects.place.clone(), origin.chain_data.with_file_name(RECORD));
    let folder = (!is_url(&place)).then(|| place.canonicalize()).transpose().map_err(at(&place))?;
    let folder = folder.map(|it| it.into_os_string().into_encoded_bytes());
    let is_recorded =
        folder.is_some() && if_found(fs::read(&record)).map_err(at(&record))? == folder;
    let latest = match catalog::latest(objects) {
        Err(damage @ BackupError::Manifest(_, BadManifest::Damaged)) => {
            Some(stand_in(origin, objects)?.ok_or(damage)?)
        }
        found => found?,
    };
    let latest = match latest {
        Some(found) if found.manifest.genesis != origin.genesis.hash() => {
            Err(BackupError::OtherChain(place))
        }
        Some(Latest { name, manifest, .. }) => claim(origin, objects).map(|()| (name, manifest)),
        None if is_recorded => Err(BackupError::Vanished { place, record: record.clone() }),
        None => begin(origin, objects, progress, names),
    }?;
    if let Some(folder) = folder.filter(|_| !is_recorded) {
        replace_file(&record, &folder).map_err(at(&record))?;
    }
    Ok(latest)
}

/// What takes the place of manifests that are all damaged.
fn stand_in(origin: &Origin, objects: &Objects) -> Result<Option<Latest>> {
    let last = objects.all_in(MANIFESTS)?.into_keys().rfind(|it| catalog::number(it).is_some());
    let json = origin.genesis_json();
    // A late listing names only deleted manifests, and then a sound one may follow.
    let is_there = |name: &String| !matches!(objects.get(name), Ok(None));
    let Some(name) = last.filter(is_there) else { return Ok(None) };
    if objects.get_readable(GENESIS)?.is_none_or(|found| found != json) {
        return Ok(None);
    }
    let (manifest, beyond) = of_parcels(origin, objects)?;
    Ok(beyond.proof.map(|_| Latest { name, is_damaged: true, manifest }))
}

/// A manifest that promises every block up to the last that the parcels prove, and names none. So the node
/// must be on their branch, and it sends them all again. Until it has, the metric promises nothing, and the
/// old parcels stay.
fn of_parcels(origin: &Origin, objects: &Objects) -> Result<(Manifest, Beyond)> {
    let beyond = Beyond::read(objects, &bare_manifest(origin, None))?;
    let mut manifest = bare_manifest(origin, beyond.proof.as_deref());
    if let Some((contents, last)) = manifest.contents.as_mut().zip(beyond.certified) {
        contents.holes = origin.blocks.given_up()?.within(&(1..=last.height.0).into());
    }
    Ok((manifest, beyond))
}

/// A manifest that names no block and no state.
fn bare_manifest(origin: &Origin, proof: Option<&Certificate>) -> Manifest {
    let json = origin.genesis_json();
    let genesis = FileHash { name: GENESIS.into(), bytes: json.len() as u64, hash: hash(&json) };
    let contents = Contents {
        final_height: proof.map_or(Height::ZERO, |it| it.block.height),
        certificate: proof.cloned(),
        checkpoint_height: Height::ZERO,
        checkpoint_root: Hash::ZERO,
        holes: Ranges::default(),
        unverified: Ranges::default(),
        segments: Vec::new(),
    };
    Manifest {
        version: origin.blocks.log().version(),
        genesis: origin.genesis.hash(),
        contents: Some(contents),
        files: vec![genesis],
    }
}

/// Makes the place this node's, unless it is another's. Of two that try at once, at most one finds
/// itself alone afterwards.
fn claim(origin: &Origin, objects: &Objects) -> Result<()> {
    if !objects.all_in(WRITER)?.keys().any(|it| claimant(it).is_some()) {
        objects.put(&format!("{WRITER}/{}", origin.key), &[])?;
    }
    let other = other_claim(objects, origin.key)?;
    other.map_or(Ok(()), |other| Err(BackupError::Claimed(objects.place.clone(), other)))
}

fn claimant(name: &str) -> Option<Address> {
    name.rsplit('/').next()?.parse().ok()
}

/// The object by which another node than the one with this `key` claims the place.
pub(super) fn other_claim(objects: &Objects, key: Address) -> Result<Option<String>> {
    Ok(objects.all_in(WRITER)?.into_keys().find(|it| claimant(it).is_some_and(|it| it != key)))
}

/// Waits until the node has come as far as a `block` of the place, and fails if it has another there.
/// It says whether the node has that block, and has not given it up.
pub(super) fn check_branch(
    origin: &Origin,
    progress: &Progress,
    block: BlockRef,
    mut contents: Contents,
) -> Result<bool> {
    let mut packer = Packer::new(origin, progress, Height(block.height.0 - 1), None);
    loop {
        if origin.views.borrow().finalized.block.height < block.height {
            progress.warn(&BackupError::Ahead(progress.place()));
        } else if packer.pack(block.height, &mut contents)?.is_some() || packer.is_given_up()? {
            return match packer.parent.is_none_or(|own| own == block.hash) {
                true => Ok(packer.parent.is_some()),
                false => Err(BackupError::OtherBranch(progress.place())),
            };
        }
        sleep(POLL);
    }
}

/// Puts the first manifest. The place may have what is left of a backup of this branch, since a node goes
/// on putting objects until it notices that the place was emptied.
fn begin(
    origin: &Origin,
    objects: &Objects,
    progress: &Progress,
    names: &Names,
) -> Result<(String, Manifest)> {
    let occupied = || BackupError::Occupied(objects.place.clone());
    let is_known = |name: &String| name.split('/').any(is_clutter) || is_content(name);
    let (mark, mut is_all_marked) = (catalog::chain_mark(&origin.genesis), true);
    let mut is_leftover = |found: Listing| {
        is_all_marked &= found.keys().all(|it| !is_content(it) || it.contains(&mark));
        !found.is_empty() && found.keys().all(is_known)
    };
    for name in objects.top()? {
        let is_own = match &*name {
            "" | GENESIS | MANIFESTS | WRITER => true,
            _ if FOLDERS.contains(&&*name) => is_leftover(objects.all_in(&name)?),
            _ => is_clutter(&name),
        };
        if !is_own {
            return Err(occupied());
        }
    }
    let json = origin.genesis_json();
    let genesis = objects.get(GENESIS)?;
    if genesis.as_ref().is_some_and(|found| *found != json) {
        return Err(occupied());
    }
    let (manifest, Beyond { certified, unread, .. }) = of_parcels(origin, objects)?;
    if unread > certified.map_or(Height::ZERO, |it| it.height) {
        return Err(occupied());
    }
    let check = |(block, contents)| check_branch(origin, progress, block, contents);
    let has_own_block = certified.zip(manifest.contents.clone()).map_or(Ok(false), check)?;
    // What is left will be deleted, so something must show that it is this chain's.
    if genesis.is_none() && !has_own_block && !is_all_marked {
        return Err(occupied());
    }
    claim(origin, objects)?;
    objects.put(GENESIS, &json)?;
    let name = names.manifest(0);
    objects.put(&name, &manifest.to_json()).map(|_| (name, manifest))
}
