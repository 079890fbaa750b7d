//! A node's home: the folder with its key, genesis, settings and data.
//!
//! Only one process has a home open at a time. Everything that a node stores is under `data`, which
//! may be deleted or replaced by an older copy while the node is stopped.

mod emergency;
mod format;
mod marks;
mod room;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind::NotFound};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_disk::{Disk, FsDisk, create_folder, if_found, replace_file, sync_path, sync_tree};
use marrowgate_keyfile::KeyFileError;
use marrowgate_replica::restart::{BadFile, LINEAGE_FILE, load_lineage};
use marrowgate_replica::{Config, Halt, StoreError, trust};
use marrowgate_types::{Address, BadGenesis, Epochs, Genesis, Lineage, SecretKey};

pub use self::marks::Marks;
pub(crate) use self::marks::keep_marks_synced;
use crate::backup::{RESTORE_MARK, UNFINISHED_MARK};
use crate::memory::{file_cache_bytes, most_cache_bytes, most_checkpoint_bytes};
use crate::{DEVNET_NAME, Settings};

/// The version of everything under `data`. A release that changes any layout there raises it.
/// Later rules do not: the log says which it needs, in its [`Version`](marrowgate_store::Version).
pub const DISK_FORMAT: u32 = 4;
/// How deep the folders in `data` go.
const DATA_DEPTH: u32 = 2;
/// How long a node that was just killed is given to let go of its home and ports.
pub(crate) const HANDOVER_TIME: Duration = Duration::from_secs(2);
pub(crate) const HANDOVER_POLL: Duration = Duration::from_millis(20);

/// Why a home cannot be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum HomeError {
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error("{0} is missing: make a home with `marrowgate init` and `marrowgate genesis join`")]
    Missing(PathBuf),
    #[error("{path} is not valid: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("the genesis in {path} cannot start a chain")]
    Genesis { path: PathBuf, source: BadGenesis },
    #[error("{0} has already joined a chain: use a new home for another one")]
    Joined(PathBuf),
    #[error("another process is running a node in {0}: stop it first, or use another home")]
    InUse(PathBuf),
    #[error(
        "the data in {path} has format {found}, and this release reads format {DISK_FORMAT}: run \
         the release that wrote it, or a later one. If none did, delete the file FORMAT there"
    )]
    Format { path: PathBuf, found: u32 },
    #[error(
        "{0} is a backup that never finished, and may lack blocks: restore another. To use it all \
         the same, delete the file {UNFINISHED_MARK} there"
    )]
    UnfinishedBackup(PathBuf),
    #[error(
        "a restore into {0} did not finish: run `marrowgate restore` again. To start from the other \
         nodes instead, move that folder aside"
    )]
    UnfinishedRestore(PathBuf),
    #[error(
        "this archive's index by account cannot be made again, and has no state to go back to now that a \
         restart has discarded its last blocks. First `marrowgate restore` the backups that the producers \
         went on from. To give its old histories up instead, delete {0}"
    )]
    IndexAwaitsRestore(PathBuf),
    #[error(
        "the folder of marks, {folder}, {reason}, so a rollback of this home could go unnoticed: give \
         --marks a folder on a volume that lasts, other than the home's. Without one, give --marks none"
    )]
    FleetingMarks { folder: PathBuf, reason: &'static str },
    /// Its message already holds its cause.
    #[error("{0}")]
    Halt(Halt),
    #[error("cannot use {path}")]
    Io { path: PathBuf, source: io::Error },
}

impl From<StoreError> for HomeError {
    fn from(error: StoreError) -> Self {
        Self::Halt(error.into())
    }
}

/// The folder of one node.
#[derive(Debug, Clone)]
pub struct Home(PathBuf);

/// Keeps other processes out of a home until it is dropped or the process ends.
#[derive(Debug)]
pub struct HomeLock {
    _folder: File,
}

impl Home {
    /// The home in `folder`, which need not exist yet.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The folder with everything that the node stores.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// Whether some acknowledged transactions may lie in files that could not be read.
    pub(crate) fn has_unreadable_inbox(&self) -> Result<bool, HomeError> {
        let folder = self.chain_data();
        let look =
            FsDisk::new(&folder).and_then(|it| marrowgate_replica::has_unreadable_inbox(&it));
        look.map_err(at(&folder))
    }

    /// The folder with the state and the log of blocks.
    pub fn chain_data(&self) -> PathBuf {
        self.data().join("chain")
    }

    pub(crate) fn history_data(&self) -> PathBuf {
        self.data().join("history")
    }

    pub(crate) fn accounts_data(&self) -> PathBuf {
        self.data().join("accounts")
    }

    pub(crate) fn rerun_data(&self) -> PathBuf {
        self.data().join("rerun")
    }

    /// Frees the room of the index that only an archive keeps up.
    pub(crate) fn remove_account_index(&self) -> Result<(), HomeError> {
        let folder = self.accounts_data();
        if_found(fs::remove_dir_all(&folder)).map(drop).map_err(at(&folder))
    }

    pub(crate) fn addresses_file(&self) -> PathBuf {
        self.data().join("addresses.json")
    }

    /// The settings file.
    pub fn settings_file(&self) -> PathBuf {
        self.0.join("settings.toml")
    }

    pub(crate) fn key_file(&self) -> PathBuf {
        self.0.join("key.json")
    }

    fn genesis_file(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    /// Whether a release of disk format 2 or 3 has started here. Those left this file beside `data`.
    pub(crate) fn has_started(&self) -> Result<bool, HomeError> {
        exists(&self.0.join("STARTED"))
    }

    /// Makes the folder and a new key in it.
    pub fn init(&self) -> Result<SecretKey, HomeError> {
        self.init_with(|_| Ok(()))
    }

    /// The same, where `prepare` writes what goes with the key's address. The key is saved last, so
    /// after a crash either all is done or it can all be done again.
    pub fn init_with<E: From<HomeError>>(
        &self,
        prepare: impl FnOnce(Address) -> Result<(), E>,
    ) -> Result<SecretKey, E> {
        create_folder(&self.0).map_err(at(&self.0))?;
        let key = marrowgate_keyfile::generate();
        let _lock = self.lock()?;
        if exists(&self.key_file())? {
            return Err(HomeError::Key(KeyFileError::Exists(self.key_file())).into());
        }
        close_to_other_users(&self.0);
        trust::note_new_key(&*self.open_disk()?, key.address()).map_err(HomeError::from)?;
        prepare(key.address())?;
        marrowgate_keyfile::write(&self.key_file(), &key).map_err(HomeError::Key)?;
        Ok(key)
    }

    /// Ties the home to a chain. A settings file that is already there is kept, and admits only producers
    /// unless it says otherwise. The genesis is saved last, so after a crash either all is done or it can be run again.
    pub fn join(&self, genesis: &Genesis, settings: &Settings) -> Result<(), HomeError> {
        let _lock = self.lock()?;
        let key = self.key()?.address();
        if exists(&self.genesis_file())? {
            return Err(HomeError::Joined(self.0.clone()));
        }
        self.prepare_data()?;
        if !exists(&self.settings_file())? {
            self.save_settings(settings)?;
        }
        if self.settings()?.peers.is_undecided() {
            self.save_admitted(&[])?;
        }
        let is_producer = Epochs::new(genesis).committee().id_of(key).is_some();
        trust::join(&*self.open_disk()?, genesis, is_producer.then_some(key))?;
        write_genesis(&self.genesis_file(), genesis)
    }

    /// Takes the home for this process. The lock is on the folder itself, so it outlasts `data`.
    pub fn lock(&self) -> Result<HomeLock, HomeError> {
        let folder = File::open(&self.0).map_err(missing_or_at(&self.0))?;
        let start = Instant::now();
        loop {
            match folder.try_lock() {
                Ok(()) => return Ok(HomeLock { _folder: folder }),
                Err(TryLockError::Error(error)) => return Err(at(&self.0)(error)),
                Err(TryLockError::WouldBlock) if start.elapsed() > HANDOVER_TIME => {
                    return Err(HomeError::InUse(self.0.clone()));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(HANDOVER_POLL),
            }
        }
    }

    /// The node's key.
    pub fn key(&self) -> Result<SecretKey, HomeError> {
        marrowgate_keyfile::read(&self.key_file()).map_err(|error| match error {
            KeyFileError::Missing(path) => HomeError::Missing(path),
            KeyFileError::Io { path, source } => HomeError::Io { path, source },
            other => other.into(),
        })
    }

    /// Makes the key readable only by its owner, and closes the folder. A node still runs if it cannot, since a key that a
    /// supervisor mounts is not the node's to change.
    pub(crate) fn guard(&self) {
        close_to_other_users(&self.0);
        match marrowgate_keyfile::make_private(&self.key_file()) {
            Ok(false) => {}
            Ok(true) => tracing::warn!("other users had access to the key, and now have none"),
            Err(error) => {
                tracing::warn!(%error, "other users have access to the key: take it away")
            }
        }
    }

    /// The chain that the home has joined.
    pub fn genesis(&self) -> Result<Genesis, HomeError> {
        let path = self.genesis_file();
        if exists(&path)? { read_genesis(&path) } else { Err(HomeError::Missing(path)) }
    }

    /// The timeline that the home has joined.
    pub fn lineage(&self) -> Result<Lineage, HomeError> {
        let path = self.0.join(LINEAGE_FILE);
        load_lineage(&FsDisk::read_only(&self.0)).map_err(|error| match error {
            BadFile::Io(error) => at(&path)(error),
            damaged => invalid(&path)(damaged),
        })
    }

    /// The files beside `data`.
    pub(crate) fn folder(&self) -> Result<FsDisk, HomeError> {
        FsDisk::new(&self.0).map_err(at(&self.0))
    }

    /// The operator's choices.
    pub fn settings(&self) -> Result<Settings, HomeError> {
        let path = self.settings_file();
        let text = fs::read_to_string(&path).map_err(missing_or_at(&path))?;
        let advice = "A setting such as `chain.archive` is written as `archive`, under the heading [chain] that the \
                      file already has. No heading may be there twice";
        toml::from_str(&text).map_err(|error| invalid(&path)(format!("{error}{advice}")))
    }

    /// Replaces the settings file.
    pub fn save_settings(&self, settings: &Settings) -> Result<(), HomeError> {
        save(&self.settings_file(), &settings.to_commented_toml())
    }

    /// Has the node admit only `keys`, and leaves the rest of the settings file as the operator has written it.
    pub fn save_admitted(&self, keys: &[Address]) -> Result<(), HomeError> {
        let path = self.settings_file();
        let text = fs::read_to_string(&path).map_err(missing_or_at(&path))?;
        let mut settings: toml_edit::DocumentMut = text.parse().map_err(invalid(&path))?;
        let keys = toml_edit::Array::from_iter(keys.iter().map(Address::to_string));
        let peers = settings.entry("peers").or_insert(toml_edit::table());
        peers["admit"] = toml_edit::value(keys);
        if peers.get("admit_anyone").is_some() {
            peers["admit_anyone"] = toml_edit::value(false);
        }
        save(&path, &settings.to_string())
    }

    /// Who this node is, and what it keeps.
    pub(crate) fn replica_config(&self, settings: &Settings) -> Result<Config, HomeError> {
        let (key, genesis) = (self.key()?, Arc::new(self.genesis()?));
        let kept_all = genesis.name == DEVNET_NAME || self.is_upgraded()?;
        let mut config = Config::new(genesis, key, marrowgate_keyfile::generate().seed());
        (config.settings, config.restarts) = (settings.chain.clone(), self.restarts()?);
        config.lineage = self.lineage()?;
        (config.latest_rules, config.has_started) = (crate::latest_rules(), self.has_started()?);
        config.settings.archive.get_or_insert(kept_all && settings.chain.keep_blocks.is_none());
        config.settings.cache_bytes = settings.chain.cache_bytes.min(most_cache_bytes());
        config.settings.checkpoint_bytes =
            settings.chain.checkpoint_bytes.min(most_checkpoint_bytes());
        config.file_cache_bytes = file_cache_bytes(config.settings.cache_bytes);
        Ok(config)
    }

    /// Whether a restore may have begun to write.
    pub(crate) fn has_unfinished_restore(&self) -> bool {
        exists(&self.data().join(RESTORE_MARK)).unwrap_or(true)
    }

    /// Refuses data that a restore has only begun to write. A backup that was copied into the place of
    /// `data` loses its manifest, which is about to be untrue, and the genesis that shows it had one.
    pub(crate) fn prepare_start(&self) -> Result<(), HomeError> {
        if exists(&self.data().join(RESTORE_MARK))? {
            return Err(HomeError::UnfinishedRestore(self.data()));
        }
        [crate::backup::SAVED_GENESIS, marrowgate_store::Manifest::NAME].iter().try_for_each(
            |name| {
                let file = self.data().join(name);
                if_found(fs::remove_file(&file)).map(drop).map_err(at(&file))
            },
        )
    }

    /// The replica's part of `data`. The whole home is durable on return.
    pub(crate) fn open_disk(&self) -> Result<Arc<dyn Disk>, HomeError> {
        self.prepare_data()?;
        self.sync()?;
        let folder = self.chain_data();
        Ok(Arc::new(FsDisk::new(&folder).map_err(at(&folder))?))
    }

    /// Makes durable all that a start relies on. A home that has just been restored or moved is
    /// still only in the system's cache.
    fn sync(&self) -> Result<(), HomeError> {
        sync_tree(&self.data(), DATA_DEPTH).map_err(at(&self.data()))?;
        let mut paths = vec![self.chain_data(), self.key_file(), self.genesis_file()];
        paths.push(self.settings_file());
        paths.iter().try_for_each(|path| sync_path(path).map_err(at(path)))
    }
}

/// Reads a genesis file, and checks that it can start a chain.
pub fn read_genesis(path: &Path) -> Result<Genesis, HomeError> {
    let bytes = fs::read(path).map_err(at(path))?;
    let genesis: Genesis = serde_json::from_slice(&bytes).map_err(invalid(path))?;
    genesis.check().map_err(|source| HomeError::Genesis { path: path.into(), source })?;
    Ok(genesis)
}

/// Writes a genesis file.
pub fn write_genesis(path: &Path, genesis: &Genesis) -> Result<(), HomeError> {
    save(path, &(serde_json::to_string_pretty(genesis).expect("a genesis is JSON") + "\n"))
}

/// Replaces a file, so that a crash leaves the old one or the new one.
pub(crate) fn save(path: &Path, text: &str) -> Result<(), HomeError> {
    replace_file(path, text.as_bytes()).map_err(at(path))
}

/// Closes a folder that holds the chain's data. Some volumes have no modes, so a failure stops nothing.
pub(crate) fn close_to_other_users(folder: &Path) {
    if let Err(error) = marrowgate_disk::close_folder(folder) {
        let folder = folder.display();
        tracing::warn!(%error, "other users can read every account in {folder}: take that away");
    }
}

fn exists(path: &Path) -> Result<bool, HomeError> {
    path.try_exists().map_err(at(path))
}

pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> HomeError {
    move |source| HomeError::Io { path: path.into(), source }
}

fn missing_or_at(path: &Path) -> impl Fn(io::Error) -> HomeError {
    move |error| match error.kind() {
        NotFound => HomeError::Missing(path.into()),
        _ => at(path)(error),
    }
}

fn invalid<E: ToString>(path: &Path) -> impl Fn(E) -> HomeError {
    move |error| HomeError::Invalid { path: path.into(), reason: error.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_init_that_was_cut_short_can_be_run_again_and_a_whole_one_cannot() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::new(folder.path());
        assert!(home.init_with(|_| Err(HomeError::Missing("card".into()))).is_err());
        let key = home.init().unwrap().address();
        assert!(home.init_with::<HomeError>(|_| panic!("it would overwrite the card")).is_err());
        assert_eq!(home.key().unwrap().address(), key);
    }

    #[test]
    fn a_key_that_cannot_be_read_is_worth_another_start_and_a_malformed_one_is_not() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::new(folder.path());
        let needs_operator = || crate::NodeError::from(home.key().unwrap_err()).needs_operator();
        // It opens, and then fails at the read.
        fs::create_dir(home.key_file()).unwrap();
        assert!(!needs_operator());
        fs::remove_dir(home.key_file()).unwrap();
        fs::write(home.key_file(), "{}").unwrap();
        assert!(needs_operator());
    }
}
