//! Where on this machine a producer marks its votes, so that it notices a rollback of its data.
//!
//! One mark lies in the home, beside `data`. The other lies in a folder of the machine's, which a
//! snapshot of the home's volume is unlikely to include. That folder is not named in the settings,
//! since those are rolled back with the home.
//!
//! Many homes share the folder. A mark there is named after the chain, the key, the home's path and
//! the identity of the home's folder. It counts for a home that has either of the last two: a copy
//! that is put back has the path, and a snapshot that is mounted elsewhere has the identity. A copy
//! at another path has neither, so a rehearsal on it does not make the real home look old.
//!
//! If most producers' containers were made anew without their marks, the chain would wait for a restart. So
//! a node that may get a seat refuses its first start if that folder cannot be written, or would not last
//! as long as its home. Later it only warns. A devnet is exempt.
//!
//! Release 0.4.0 kept marks too, but did not note that in the data. So its data must find a mark, unless that
//! release ran in a container, whose own layer is gone with the upgrade. The file `MARKS-NOTED` keeps that verdict.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use marrowgate_disk::{Disk, FsDisk, identity_of, if_found, user_state_folder};
use marrowgate_replica::trust::{MarkPlace, expect_no_mark, has_noted_mark};
use marrowgate_store::{BlockLog, StoreError};
use marrowgate_types::{Address, Genesis, Hash, encode};
use rustix::fs::{major, minor, stat, statfs};

use super::{Home, HomeError, at, exists, save};
use crate::DEVNET_NAME;

const NAME_IN_HOME: &str = "last-vote";
const NOTED: &str = "MARKS-NOTED";
const DEVNET_PREFIX: &str = "devnet-";
/// Devnets are thrown away without notice, so their marks go once they are unused for this long.
const DEVNET_MARK_LIFE: Duration = Duration::from_secs(24 * 3_600);
/// A power cut can lose the marks of this long.
const SYNC_GAP: Duration = Duration::from_secs(1);

/// What `statfs` calls tmpfs, ramfs, and the overlay that is a container's own layer.
const FLEETING_SYSTEMS: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x794c_7630];

/// Where a producer marks its votes outside its home.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Marks {
    /// In the user's folder for such state.
    #[default]
    Usual,
    /// In this folder.
    In(PathBuf),
    /// Nowhere.
    ///
    /// It lets producers with no second volume that lasts resume by themselves after all have stopped. It is not
    /// the default because a rollback of their homes then goes unnoticed. Choose it only where homes are never
    /// put back from snapshots. See `journal/timelines.md`.
    None,
}

impl FromStr for Marks {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(if text == "none" { Self::None } else { Self::In(text.into()) })
    }
}

/// Whether `folder` is emptied when its machine restarts, or its container is made anew.
fn is_fleeting(folder: &Path) -> bool {
    statfs(folder).is_ok_and(|it| FLEETING_SYSTEMS.contains(&(it.f_type as u32)))
        || is_on_rootless_layer(folder).unwrap_or(false)
}

/// `statfs` has one number for all file systems in user space, so only the table of mounts shows this.
fn is_on_rootless_layer(folder: &Path) -> io::Result<bool> {
    let device = stat(folder)?.st_dev;
    let device = format!("{}:{}", major(device), minor(device));
    let mounts = fs::read_to_string("/proc/self/mountinfo")?;
    let mut own = mounts.lines().filter(|it| it.split(' ').nth(2) == Some(&device));
    Ok(own.any(|it| it.contains(" - fuse.fuse-overlayfs ")))
}

fn default_folder() -> io::Result<PathBuf> {
    let state = user_state_folder().ok_or_else(|| io::Error::other("this user has no home"))?;
    Ok(state.join("marrowgate-marks"))
}

impl Home {
    /// The places of this producer's marks. A folder that the operator names must be usable. The
    /// default one need not, since an earlier release's service may write nowhere but in the home.
    pub(crate) fn mark_places(
        &self,
        marks: &Marks,
        genesis: &Genesis,
        key: Address,
    ) -> Result<Vec<MarkPlace>, HomeError> {
        let disk = Arc::new(FsDisk::new(&self.0).map_err(at(&self.0))?);
        let (name, earlier_names) = (NAME_IN_HOME.into(), vec![]);
        let mut places = vec![MarkPlace {
            disk,
            name,
            earlier_names,
            is_outside_home: false,
            is_expected: false,
        }];
        let place_in = |folder: &Path| self.mark_place_in(folder, genesis, key);
        // A devnet's marks in the usual folder are swept away, so its data never counts on them.
        let is_devnet = genesis.name == DEVNET_NAME;
        if is_devnet && !matches!(marks, Marks::In(_)) {
            expect_no_mark(&*self.open_disk()?)?;
        }
        match marks {
            Marks::None => {}
            Marks::In(folder) => places.push(place_in(folder).map_err(at(folder))?),
            Marks::Usual => match default_folder().and_then(|folder| place_in(&folder)) {
                Ok(place) => places.push(MarkPlace { is_outside_home: !is_devnet, ..place }),
                Err(error) => tracing::debug!(%error, "the default folder of marks is unusable"),
            },
        }
        let outside = places.last_mut().filter(|it| it.is_outside_home && !is_devnet);
        if self.expects_mark_of_0_4_0(outside.is_some())?
            && let Some(place) = outside
        {
            place.is_expected = true;
            if !has_mark(place) {
                // The operator may have named a folder only now.
                let usual = default_folder().ok().filter(|it| it.metadata().is_ok());
                match usual.and_then(|it| place_in(&it).ok()).filter(has_mark) {
                    Some(usual) => places.push(usual),
                    None => tracing::warn!(
                        "release 0.4.0 has voted on this data, and its mark is gone. If that release could keep none, \
                         and this home was not rolled back, start once with --marks none"
                    ),
                }
            }
        }
        Ok(places)
    }

    /// Whether the data must find a mark that it has not noted, if there `is_kept` one at all. The first
    /// verdict is saved, since a start leaves the traces of a later release.
    fn expects_mark_of_0_4_0(&self, is_kept: bool) -> Result<bool, HomeError> {
        let (disk, file) = (self.open_disk()?, self.data().join(NOTED));
        let saved = if_found(fs::read(&file)).map_err(at(&file))?.map(|it| !it.is_empty());
        let is_expected = is_kept
            && !has_noted_mark(&*disk)?
            && match saved {
                Some(saved) => saved,
                None => {
                    exists(&self.0.join(NAME_IN_HOME))?
                        && !self.is_volume_of_a_container()
                        && BlockLog::may_be_of_0_4_0(&disk).map_err(StoreError::from)?
                }
            };
        if saved != Some(is_expected) {
            save(&file, if is_expected { "0.4.0 has left a mark\n" } else { "" })?;
        }
        Ok(is_expected)
    }

    fn is_volume_of_a_container(&self) -> bool {
        is_fleeting(Path::new("/")) && !is_fleeting(&self.0)
    }

    /// Fails if those `places` plainly have no mark that outlasts the home. Neither a devnet nor a home
    /// that is fleeting itself needs one.
    pub(crate) fn check_marks_last(
        &self,
        marks: &Marks,
        genesis: &Genesis,
        places: &[MarkPlace],
    ) -> Result<(), HomeError> {
        let folder = match marks {
            Marks::None => return Ok(()),
            Marks::In(folder) => folder.clone(),
            Marks::Usual => default_folder().unwrap_or_else(|_| "~/.local/state".into()),
        };
        let reason = if !places.iter().any(|place| place.is_outside_home) {
            "cannot be written"
        } else if is_fleeting(&folder) {
            "is in memory, or in a container's own layer"
        } else {
            return Ok(());
        };
        let is_needed = genesis.name != DEVNET_NAME && !is_fleeting(&self.0);
        if is_needed { Err(HomeError::FleetingMarks { folder, reason }) } else { Ok(()) }
    }

    fn mark_place_in(
        &self,
        folder: &Path,
        genesis: &Genesis,
        key: Address,
    ) -> io::Result<MarkPlace> {
        let short = |bytes: &[u8]| Hash::of(bytes).to_string()[..16].to_owned();
        let kind = if genesis.name == DEVNET_NAME { DEVNET_PREFIX } else { "" };
        let owner = format!("{kind}{}-", short(&encode(&(genesis.hash(), key))));
        let path = short(fs::canonicalize(&self.0)?.as_os_str().as_encoded_bytes());
        let identity = short(&encode(&identity_of(&self.0)?));
        let (disk, name) = (FsDisk::new(folder)?, format!("{owner}{path}-{identity}"));
        // This also shows that the folder can be written, and keeps the mark from being swept.
        disk.open(&name)?;
        let mut earlier_names = Vec::new();
        for other in disk.list()?.into_iter().filter(|other| *other != name) {
            let home = other.strip_prefix(&owner).and_then(|rest| rest.split_once('-'));
            if home.is_some_and(|home| home.0 == path || home.1 == identity) {
                earlier_names.push(other);
            } else if other.starts_with(DEVNET_PREFIX) {
                // Another node may be sweeping too, and a mark that stays does no harm.
                let _ = remove_if_unused(&folder.join(other));
            }
        }
        Ok(MarkPlace {
            disk: Arc::new(disk),
            name,
            earlier_names,
            is_outside_home: true,
            is_expected: false,
        })
    }
}

fn has_mark(place: &MarkPlace) -> bool {
    let is_written =
        |name: &String| place.disk.read(name).is_ok_and(|it| it.is_some_and(|it| !it.is_empty()));
    place.earlier_names.iter().chain([&place.name]).any(is_written)
}

fn remove_if_unused(mark: &Path) -> io::Result<()> {
    let unused = fs::metadata(mark)?.modified()?.elapsed().unwrap_or_default();
    if unused > DEVNET_MARK_LIFE { fs::remove_file(mark) } else { Ok(()) }
}

/// Syncs the marks on a thread of their own, so that no vote waits for a second disk.
pub(crate) fn keep_marks_synced(places: Vec<MarkPlace>) -> io::Result<()> {
    let sync = move || {
        loop {
            std::thread::sleep(SYNC_GAP);
            for error in places.iter().filter_map(|place| place.sync().err()) {
                tracing::debug!(%error, "cannot sync a mark of votes");
            }
        }
    };
    std::thread::Builder::new().name("marks".into()).spawn(sync).map(drop)
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;
    use crate::read_genesis;

    const GENESIS: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/data/format-1/genesis.json");

    fn place(home: &Path, folder: &Path, chain: &str, key: u8) -> MarkPlace {
        fs::create_dir_all(home).unwrap();
        let genesis = Genesis { name: chain.into(), ..read_genesis(GENESIS.as_ref()).unwrap() };
        Home::new(home).mark_place_in(folder, &genesis, Address([key; 32])).unwrap()
    }

    #[test]
    fn a_mark_follows_its_homes_path_and_its_folder_and_counts_for_no_other_home() {
        let scratch = tempfile::tempdir().unwrap();
        let [home, other, moved, marks] = ["a", "b", "c", "m"].map(|it| scratch.path().join(it));
        let first = place(&home, &marks, "coop", 1).name;
        for (home, chain, key) in [(&other, "coop", 1), (&home, "coop", 2), (&home, "bank", 1)] {
            let place = place(home, &marks, chain, key);
            assert!(place.name != first && place.earlier_names.is_empty());
        }
        fs::rename(&home, &moved).unwrap();
        for home in [moved, home] {
            assert_eq!(place(&home, &marks, "coop", 1).earlier_names, std::slice::from_ref(&first));
        }
    }

    #[test]
    fn only_the_marks_of_other_devnets_are_swept_and_only_when_long_unused() {
        let scratch = tempfile::tempdir().unwrap();
        let (home, marks) = (scratch.path().join("home"), scratch.path().join("marks"));
        let [real, own, thrown_away, fresh] =
            [("coop", 1), (DEVNET_NAME, 1), (DEVNET_NAME, 2), (DEVNET_NAME, 3)]
                .map(|(chain, key)| marks.join(place(&home, &marks, chain, key).name));
        for mark in [&real, &own, &thrown_away] {
            let long_ago = SystemTime::now() - 2 * DEVNET_MARK_LIFE;
            fs::File::open(mark).unwrap().set_modified(long_ago).unwrap();
        }
        place(&home, &marks, DEVNET_NAME, 1);
        assert_eq!(
            [real, own, thrown_away, fresh].map(|it| it.try_exists().unwrap()),
            [true, true, false, true]
        );
    }
}
