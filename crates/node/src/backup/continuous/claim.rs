//! Taking up a place: carrying on the backup that is there, or beginning one.
//!
//! A folder whose volume is not mounted looks missing or empty. A backup that was begun there would
//! lie on the machine's own disk, and be lost with it.

use std::fs;
use std::path::{Path, PathBuf};

use marrowgate_disk::{if_found, replace_file, sync_name};
use marrowgate_store::{Contents, Manifest};
use marrowgate_types::{Address, Hash, Height, Ranges};

use super::Origin;
use super::catalog::{self, Latest, Names, WRITER};
use crate::backup::objects::{Objects, is_url};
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
    let latest = match catalog::latest(objects)? {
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
    let (place, genesis) = (objects.place.clone(), origin.genesis.hash());
    let is_foreign = |name: &String| {
        !["", GENESIS, catalog::MANIFESTS, WRITER].contains(&&**name) && !is_clutter(name)
    };
    let json = origin.genesis_json();
    if objects.top()?.iter().any(is_foreign)
        || objects.get(GENESIS)?.is_some_and(|found| found != json)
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
    let manifest = Manifest {
        version: origin.blocks.log().version(),
        genesis,
        contents: Some(contents),
        files,
    };
    let name = names.manifest(0);
    objects.put(&name, &manifest.to_json()).map(|_| (name, manifest))
}
