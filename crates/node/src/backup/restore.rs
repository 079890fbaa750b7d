//! Restoring a stopped node's home from backups.

use std::cmp::Reverse;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use marrowgate_archive::backup::{Choices, Flaw, Restore, Restored, Setup, Source, has_given_up};
use marrowgate_disk::{Disk, FsDisk, Overlay, if_found, replace_file, sync_name};
use marrowgate_index::{AccountIndex, Inspection};
use marrowgate_replica::Config;
use marrowgate_state::Store;
use marrowgate_store::CheckpointList;
use marrowgate_types::{Genesis, Height, Ranges};

use super::continuous::catalog::{heights, number};
use super::place::Place;
use super::{BackupError, Result, check_user, snapshot};
use crate::home::{at, close_to_other_users};
use crate::{Home, HomeError, raise_open_file_limit};

/// Lies in `data` while a restore writes there. No node starts on it until then.
pub(crate) const RESTORE_MARK: &str = "RESTORE-UNFINISHED";

/// Lies in `data` while the index by account would be lost by a start, until a restore brings a state.
const INDEX_MARK: &str = "INDEX-AWAITS-RESTORE";

const ADD_A_BACKUP: &str = "Name a further backup that has what is lacking. To go on without that, add \
    --partial: the node then gets it from its peers, if they have it";
const ADD_AN_INDEX: &str = "It cannot be made again, so name a further full backup of an archive. To go on \
    without what it has lost, add --partial";
const CHOOSE_A_BRANCH: &str = "Name only backups of the branch that is to stand, and add any that lie between \
    them. If this home's own data is not of it, move the folder `data` aside first";

/// Brings the home up to the newest of the backups at `paths`, and gives it its share of their history.
/// It reads everything before it writes anything, and removes nothing that the home has of the chain.
pub fn restore(home: &Home, paths: &[PathBuf], choices: Choices) -> Result<Restored> {
    raise_open_file_limit();
    check_user(home)?;
    let _lock = home.lock()?;
    let format = home.earlier_format();
    let restored = restore_locked(home, &home.replica_config(&home.settings()?)?, paths, choices);
    // Opening a home closes it to the release that wrote it, though a refusal has converted nothing.
    if let Some(format) = format.filter(|_| restored.is_err() && !home.has_unfinished_restore()) {
        home.save_format(format)?;
    }
    restored
}

/// The same for the node of `config`, whose home the caller has locked.
pub(crate) fn restore_locked(
    home: &Home,
    config: &Config,
    paths: &[PathBuf],
    choices: Choices,
) -> Result<Restored> {
    let scratch = std::env::var_os("TMPDIR").map_or(home.path().into(), PathBuf::from);
    let places =
        paths.iter().map(|path| Place::open(path, &scratch)).collect::<Result<Vec<_>>>()?;
    let setup = config.backup_setup();
    let opened = places.iter().map(|place| open(place, &setup, choices));
    let (sources, have_manifests) = opened.collect::<Result<(Vec<_>, Vec<_>)>>()?;
    let disk = home.open_disk()?;
    let plan = Restore::plan(&disk, &setup, sources, choices).map_err(|flaw| {
        let is_branch = matches!(flaw, Flaw::Branches { .. } | Flaw::Unrelated { .. });
        let remedy = if is_branch { CHOOSE_A_BRANCH } else { ADD_A_BACKUP };
        BackupError::Unrestorable { cause: flaw.to_string(), remedy }
    })?;
    let (given_up, mut index) = (plan.given_up(), None);
    if setup.archive.is_archive {
        index =
            better_index(&home.data(), &places, &setup.genesis, &given_up, plan.final_height())?;
    }
    if let Some(from) = index.filter(|_| !choices.is_partial)
        && let Some(damage) = snapshot::index_damage(from, &setup.genesis, &given_up)?
    {
        let cause = format!("the index by account in {} is damaged ({damage})", from.display());
        return Err(BackupError::Unrestorable { cause, remedy: ADD_AN_INDEX });
    }
    // This comes last, so that whoever adds --partial for it has first heard of all else that is lacking.
    if let Some(at) = have_manifests.iter().position(|has| !has && !choices.is_partial) {
        return Err(BackupError::NoManifest { path: paths[at].clone(), last: plan.final_height() });
    }

    close_to_other_users(home.path());
    let mark = home.data().join(RESTORE_MARK);
    replace_file(&mark, &[]).map_err(at(&mark))?;
    // It may tell of blocks that the home had lost, and is made again from those that it gets. The index
    // by account stays, since it may be all that is left of some blocks. It checks itself against the chain.
    if plan.advances() {
        let index = home.history_data();
        if_found(fs::remove_dir_all(&index)).map_err(at(&index))?;
        snapshot::note_restore(&home.data())?;
    }
    if let Some(from) = index {
        snapshot::copy_index(from, &home.data())?;
    }
    let restored = plan.run().map_err(BackupError::Interrupted)?;
    if !(given_up.is_empty() && restored.lacking.is_empty())
        && snapshot::has_index(&home.data())?
        && let Err(error) = keep_way_back(home, disk, &setup, restored.final_height)
    {
        tracing::warn!(%error, "the index by account could not be given the restored state");
    }
    take_addresses(home, &places)?;
    for hash in home.accept_restored(restored.restarts.clone())? {
        tracing::warn!(
            "the restored chain has had the emergency restart {hash}, which this home now accepts"
        );
    }
    if restored.has_advanced {
        let awaited = home.data().join(INDEX_MARK);
        if_found(fs::remove_file(&awaited)).map_err(at(&awaited))?;
    }
    fs::remove_file(&mark).and_then(|()| sync_name(&mark)).map_err(at(&mark))?;
    Ok(restored)
}

/// Keeps the node from starting until a further restore, if the data that a join has `kept` had given
/// up blocks, and its index by account is in the home.
pub(crate) fn guard_index(home: &Home, kept: &Path) -> Result<()> {
    let had_gap = has_given_up(&FsDisk::read_only(kept.join("chain")));
    if had_gap.map_err(BackupError::Interrupted)? && snapshot::has_index(&home.data())? {
        let mark = home.data().join(INDEX_MARK);
        replace_file(&mark, &[]).map_err(at(&mark))?;
    }
    Ok(())
}

/// Refuses the start that [`guard_index`] forbids.
pub(crate) fn check_index(home: &Home) -> std::result::Result<(), HomeError> {
    let mark = home.data().join(INDEX_MARK);
    match mark.try_exists().map_err(at(&mark))? {
        true => Err(HomeError::IndexAwaitsRestore(mark)),
        false => Ok(()),
    }
}

/// Opens a backup, and says whether it has a manifest.
///
/// A full one may have damaged files, since the restore checks that it gets all that
/// the manifest promises. Where nothing says how far a backup went, damage may hide its last blocks.
fn open(place: &Place, setup: &Setup, choices: Choices) -> Result<(Source, bool)> {
    let tolerate = |damage: BackupError, is_checked_later: bool| {
        if !is_checked_later && !choices.is_partial {
            return Err(BackupError::Unrestorable {
                cause: damage.to_string(),
                remedy: ADD_A_BACKUP,
            });
        }
        tracing::warn!("{damage}");
        Ok(())
    };
    let mut manifest = match place.manifest() {
        Err(damage @ BackupError::Manifest(..)) => tolerate(damage, false).map(|()| None),
        read => read,
    }?;
    let files = place.load(setup, manifest.as_mut())?;
    if let Some(manifest) = &manifest {
        if !files.is_empty() {
            let is_checked_later = manifest.contents.as_ref().is_some_and(|promised| {
                let is_later = |name: &String| {
                    number(name).is_some()
                        || heights(name).is_some_and(|it| *it.end() > promised.final_height.0)
                };
                !files.iter().any(is_later)
            });
            tolerate(BackupError::Damaged { path: place.path.clone(), files }, is_checked_later)?;
        }
    } else {
        let path = place.path.display();
        tracing::warn!("{path} has no manifest, so nothing shows whether it once had later blocks");
    }
    Ok((place.source(setup, manifest.as_ref())?, manifest.is_some()))
}

/// The data of the backup whose index by account will list most blocks up to `last`, and is the newest such, if that lists more
/// than the one in `own`. One that cannot be read through comes last.
fn better_index<'a>(
    own: &Path,
    places: &'a [Place],
    genesis: &Genesis,
    given_up: &Ranges,
    last: Height,
) -> Result<Option<&'a Path>> {
    let worth = |data: &Path| {
        let found = snapshot::inspect_index(data, genesis, given_up).inspect_err(|error| {
            tracing::warn!(%error, "the index by account in {} is damaged", data.display());
        });
        let Inspection { height, mut unlisted, .. } = found.ok()?;
        // One that has yet to cross a gap can go on only from the restored state.
        let ahead = given_up.clone().without(&(0..=height.0).into());
        unlisted.extend(ahead.first().map(|gap| gap..=last.0));
        Some((Reverse(unlisted.count()), height))
    };
    let mut found = Vec::new();
    for place in places {
        if snapshot::has_index(&place.data)? {
            found.push((worth(&place.data), &*place.data));
        }
    }
    let Some((best, data)) = found.into_iter().max() else { return Ok(None) };
    let is_better = !snapshot::has_index(own)? || best.map(|it| it.0) > worth(own).map(|it| it.0);
    Ok(is_better.then_some(data))
}

/// Lets an index by account that is beyond the block `restored` go back to the restored state.
fn keep_way_back(
    home: &Home,
    disk: Arc<dyn Disk>,
    setup: &Setup,
    restored: Height,
) -> std::result::Result<(), Box<dyn Error>> {
    let disk = Arc::new(Overlay::new(disk));
    let list = CheckpointList::load(&*disk, &setup.genesis)?;
    let Some(saved) = list.and_then(|mut it| it.finals.pop()) else { return Ok(()) };
    let (states, folder) = (Store::new(disk, setup.state)?, home.data().join(snapshot::INDEX));
    Ok(AccountIndex::keep_way_back(folder, restored, (&states, saved.block.state_root))?)
}

/// Tells a home that has no address book where the producers last were. Each address is signed.
fn take_addresses(home: &Home, places: &[Place]) -> Result<()> {
    let own = home.addresses_file();
    let name = own.file_name().expect("it is a file");
    let book = places.iter().find_map(|place| fs::read(place.data.join(name)).ok());
    let has_own = own.try_exists().map_err(at(&own))?;
    match book.filter(|_| !has_own) {
        Some(book) => Ok(replace_file(&own, &book).map_err(at(&own))?),
        None => Ok(()),
    }
}
