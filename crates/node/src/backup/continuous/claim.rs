//! Taking up a place: carrying on the backup that is there, or beginning one.
//!
//! A folder whose volume is not mounted looks missing or empty. A backup that was begun there would
//! lie on the machine's own disk, and be lost with it.

use std::fs;
use std::path::{Path, PathBuf};

use marrowgate_disk::{if_found, replace_file, sync_name};
use marrowgate_store::{BadManifest, Contents, FileHash, Manifest};
use marrowgate_types::{Address, Certificate, Hash, Height, Ranges};

use super::Origin;
use super::catalog::{self, Beyond, Latest, MANIFESTS, Names, WRITER};
use crate::backup::objects::{Objects, hash, is_url};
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
    }
    Objects::open(place)
}

/// The last manifest's name, and the last sound manifest. If the place is new and empty, it makes the first.
pub(super) fn adopt(
    origin: &Origin,
    objects: &Objects,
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
        None => begin(origin, objects, names),
    }?;
    if let Some(folder) = folder.filter(|_| !is_recorded) {
        replace_file(&record, &folder).map_err(at(&record))?;
    }
    Ok(latest)
}

/// What takes the place of manifests that are all damaged. It promises every block up to the last that the
/// parcels prove, and names none. So the node must be on their branch, and it sends them all again. Until
/// it has, it promises nothing, and the old parcels stay.
fn stand_in(origin: &Origin, objects: &Objects) -> Result<Option<Latest>> {
    let last = objects.all_in(MANIFESTS)?.into_keys().rfind(|it| catalog::number(it).is_some());
    let json = origin.genesis_json();
    // A late listing names only deleted manifests, and then a sound one may follow.
    let is_there = |name: &String| !matches!(objects.get(name), Ok(None));
    let Some(name) = last.filter(is_there) else { return Ok(None) };
    if objects.get_readable(GENESIS)?.is_none_or(|found| found != json) {
        return Ok(None);
    }
    let genesis = FileHash { name: GENESIS.into(), bytes: json.len() as u64, hash: hash(&json) };
    let empty = bare_manifest(origin, genesis.clone(), None);
    let Some(proof) = Beyond::read(objects, &empty)?.proof else { return Ok(None) };
    let mut manifest = bare_manifest(origin, genesis, Some(&proof));
    if let Some(contents) = &mut manifest.contents {
        contents.holes = origin.blocks.given_up()?.within(&(1..=contents.final_height.0).into());
    }
    Ok(Some(Latest { name, is_damaged: true, manifest }))
}

/// A manifest that names no block and no state.
fn bare_manifest(origin: &Origin, genesis: FileHash, proof: Option<&Certificate>) -> Manifest {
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
    let own = format!("{WRITER}/{}", origin.key);
    let is_claim =
        |name: &String| name.rsplit('/').next().is_some_and(|it| it.parse::<Address>().is_ok());
    if !objects.all_in(WRITER)?.keys().any(is_claim) {
        objects.put(&own, &[])?;
    }
    let other = objects.all_in(WRITER)?.into_keys().find(|it| is_claim(it) && *it != own);
    other.map_or(Ok(()), |other| Err(BackupError::Claimed(objects.place.clone(), other)))
}

fn begin(origin: &Origin, objects: &Objects, names: &Names) -> Result<(String, Manifest)> {
    let place = objects.place.clone();
    let is_foreign =
        |name: &String| !["", GENESIS, MANIFESTS, WRITER].contains(&&**name) && !is_clutter(name);
    let json = origin.genesis_json();
    if objects.top()?.iter().any(is_foreign)
        || objects.get(GENESIS)?.is_some_and(|found| found != json)
    {
        return Err(BackupError::Occupied(place));
    }
    claim(origin, objects)?;
    let manifest = bare_manifest(origin, objects.put(GENESIS, &json)?, None);
    let name = names.manifest(0);
    objects.put(&name, &manifest.to_json()).map(|_| (name, manifest))
}
