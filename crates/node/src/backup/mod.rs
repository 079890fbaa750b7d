//! Making a backup, once or [continuously](continuous), verifying one, restoring a home, and giving
//! up lost blocks.
//!
//! A backup is a copy of a home's `data`, completed with every old block, beside the chain's genesis
//! and a [`Manifest`]. This module deals with homes and folders. What is in them is the business of
//! [`marrowgate_archive::backup`].

mod bucket;
pub(crate) mod continuous;
mod objects;
mod place;
mod restore;
mod scratch;
mod snapshot;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use marrowgate_archive::backup::{self, Flaw, Remote, Setup, Source};
use marrowgate_disk::{Disk, FsDisk, if_found, is_folder, sync_name};
use marrowgate_replica::Config;
use marrowgate_store::{BadManifest, Contents, LogError, Manifest};
use marrowgate_types::{Committee, Genesis, Height, Ranges};

pub use self::bucket::trust_for_buckets;
pub(crate) use self::place::GENESIS as SAVED_GENESIS;
use self::place::Place;
pub use self::restore::restore;
pub(crate) use self::restore::{RESTORE_MARK, check_index, guard_index, restore_locked};
use crate::{Home, HomeError, raise_open_file_limit};

/// Exists in a copy until it is complete.
pub(crate) const UNFINISHED_MARK: &str = "BACKUP-UNFINISHED";
/// How often the files of a running node are read, if it deletes one meanwhile.
const READ_ATTEMPTS: usize = 5;

/// Why an offline command has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BackupError {
    #[error(
        "{0} has no data, or only an unfinished backup or restore: give the home of a node that has joined a chain"
    )]
    NoData(PathBuf),
    #[error("{0} is not an empty folder: name a new one, so that no earlier backup is lost")]
    Occupied(PathBuf),
    #[error("{0} lies inside the data that is to be copied: name a folder outside it")]
    Inside(PathBuf),
    #[error(
        "{0} is a URL, and this command writes to a folder. For a bucket, set `backup.to` in the node's settings"
    )]
    Url(PathBuf),
    #[error("cannot use {0}: {1}")]
    Unusable(PathBuf, String),
    #[error(
        "{0} does not exist. Mount its volume, or create the folder if the backup is a new one"
    )]
    NoFolder(PathBuf),
    #[error(
        "{place} no longer holds this node's backup: mount its volume. To begin a new backup there, \
         empty the folder and delete {record}"
    )]
    Vanished { place: PathBuf, record: PathBuf },
    #[error(
        "{0} holds no backup, as when its volume is not mounted or the bucket is another. A new place \
         looks the same, so name one only for a later start without --trust-disk"
    )]
    Empty(PathBuf),
    #[error(
        "this node's own state after block {0} is damaged, so the backup keeps its earlier one"
    )]
    OwnState(Height),
    #[error("{0} lacks blocks {1}")]
    Lacks(PathBuf, Ranges),
    #[error(
        "{path} has no manifest, so it may be a copy that was cut short. There are sound blocks up to \
         {last}. Copy it again, or add --partial if that is where they should end"
    )]
    NoManifest { path: PathBuf, last: Height },
    #[error(
        "{0} belongs to user {1}, whose node could not use the files that root would leave there. Run the \
         command as that user, as with `sudo -E -u '#{1}' marrowgate`"
    )]
    OtherUser(PathBuf, u32),
    #[error("cannot unpack the backup in {0}: {1}. Set TMPDIR to a folder with room for all of it")]
    Scratch(PathBuf, String),
    #[error("another node is writing to {0}: give each node a place of its own in `backup.to`")]
    OtherWriter(PathBuf),
    #[error(
        "{0} belongs to another node: give each node a place of its own in `backup.to`. If that node is \
         gone for good, delete `{1}` there, and this one carries its backup on"
    )]
    Claimed(PathBuf, String),
    #[error(
        "the continuous backup holds final blocks up to {saved}, and this disk only up to {own}. First \
         run `marrowgate restore --home HOME {place}`"
    )]
    Unrestored { place: PathBuf, saved: Height, own: Height },
    #[error(
        "{0} holds another branch than this node's, and is left as it is: name a new place in `backup.to`"
    )]
    OtherBranch(PathBuf),
    #[error(
        "{0} can restore no block yet: wait until `marrowgate_backup_height` is above 0 on its node"
    )]
    NotBegun(PathBuf),
    #[error(
        "{0} has no state yet from after its gap, which ends at block {1}: wait until \
         `marrowgate_backup_height` is above 0 on its node. Until then `restore --partial` takes what \
         lies before the gap"
    )]
    AcrossGap(PathBuf, u64),
    #[error("{0} has later blocks than this node")]
    Ahead(PathBuf),
    #[error(
        "no peer has given block {0} yet. If it is gone for good, say so with `marrowgate history forget`"
    )]
    Awaited(Height),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("the files in {0} change faster than they can be opened: try again")]
    Restless(PathBuf),
    #[error("cannot use {path}, so the backup is incomplete")]
    Io { path: PathBuf, source: io::Error },
    #[error("cannot copy {from} to {to}, so the backup is incomplete")]
    Copy { from: PathBuf, to: PathBuf, source: io::Error },
    #[error(
        "{0}, so the backup is incomplete. Make another while the node and all producers run, name a running \
         producer with --api, or back up another node. With --partial it holds only what is on this disk"
    )]
    Incomplete(Flaw),
    #[error(
        "{0} holds no backup: name the folder that `backup` made, which has a folder `chain` in it, or the place that a node has as `backup.to`"
    )]
    NoBackup(PathBuf),
    #[error(
        "{0} was made by a release that did not save the genesis with it: name that with --genesis"
    )]
    NoGenesis(PathBuf),
    #[error("{0} is a backup of another chain")]
    OtherChain(PathBuf),
    #[error("{0} cannot be used as it is, since {1}")]
    Manifest(PathBuf, BadManifest),
    #[error("{path} is damaged: {} missing or changed", listed(.files))]
    Damaged { path: PathBuf, files: Vec<String> },
    #[error(
        "the index by account is damaged ({0}) and cannot be made again, so the backup is incomplete. Keep \
         the earlier ones. Stop the node and `restore` it from one of them, or copy `data/accounts` from \
         another archive. Failing both, move that folder elsewhere, which gives up its old histories"
    )]
    OwnIndex(String),
    #[error("{0} is not a sound, full backup: its index by account is damaged ({1})")]
    DamagedIndex(PathBuf, String),
    #[error("{0} does not hold what its manifest says")]
    Misdescribed(PathBuf),
    #[error("{0} is not a sound, full backup: {1}")]
    Unsound(PathBuf, Flaw),
    #[error("{cause}, so nothing was restored. {remedy}")]
    Unrestorable { cause: String, remedy: &'static str },
    #[error(
        "{0}, so the restore is unfinished. Put that right and run it again: the node does not start until then"
    )]
    Interrupted(Flaw),
    #[error("{0}")]
    Unforgotten(Flaw),
    #[error(transparent)]
    Home(#[from] HomeError),
}

/// As in "a and 2 more files are".
fn listed(files: &[String]) -> String {
    match files {
        [only] => format!("{only} is"),
        _ => {
            format!("{} and {} more files are", files.first().map_or("", |it| it), files.len() - 1)
        }
    }
}

type Result<T> = std::result::Result<T, BackupError>;

fn at(path: &Path) -> impl Fn(io::Error) -> BackupError {
    move |source| BackupError::Io { path: path.into(), source }
}

/// Refuses to write as root to the home of a node that runs as another user.
pub(crate) fn check_user(home: &Home) -> Result<()> {
    match node_user(home) {
        Some(user) if user != 0 && rustix::process::geteuid().is_root() => {
            Err(BackupError::OtherUser(home.path().into(), user))
        }
        _ => Ok(()),
    }
}

/// The user who last wrote the node's data, or else the only one who can read its key, or else the home's owner.
fn node_user(home: &Home) -> Option<u32> {
    let key = || fs::metadata(home.key_file()).ok().filter(|it| it.mode() & 0o044 == 0);
    let files = fs::read_dir(home.chain_data()).into_iter().flatten();
    let newest =
        files.filter_map(|it| it.ok()?.metadata().ok()).max_by_key(|it| it.modified().ok());
    let owned = newest.or_else(|| fs::metadata(home.chain_data()).ok()).or_else(key);
    owned.or_else(|| fs::metadata(home.path()).ok()).map(|it| it.uid())
}

/// What makes a backup a full one.
pub struct Full<'a> {
    /// The final block that it must reach, if its node runs and has said so.
    pub due: Option<Height>,
    /// Where the blocks that the node lacks come from.
    pub remote: &'a mut dyn Remote,
}

/// Files are read as by a follower, so whoever does that needs no access to the node's key.
fn reading(genesis: Genesis) -> Setup {
    Config::new(Arc::new(genesis), marrowgate_keyfile::generate(), [0; 32]).backup_setup()
}

/// Makes `folder` a backup of the home, and returns its manifest. Unless it is to be `full`, it has only
/// the blocks and pieces that the home has.
pub fn backup(home: &Home, folder: &Path, full: Option<Full<'_>>) -> Result<Manifest> {
    raise_open_file_limit();
    let data = home.data();
    let has = |name| data.join(name).try_exists().map_err(at(&data));
    if !is_folder(&home.chain_data()).map_err(at(&data))?
        || has(UNFINISHED_MARK)?
        || has(RESTORE_MARK)?
    {
        return Err(BackupError::NoData(home.path().into()));
    }
    place::check_new(folder, &data)?;
    snapshot::copy(&data, folder)?;
    let setup = reading(home.genesis()?);
    let contents = full.map(|full| complete(&data, folder, &setup, full)).transpose()?;
    let manifest = place::describe(folder, &setup.genesis, contents)?;
    let unfinished = folder.join(UNFINISHED_MARK);
    fs::remove_file(&unfinished).and_then(|()| sync_name(&unfinished)).map_err(at(&unfinished))?;
    Ok(manifest)
}

/// Adds the old blocks to the copy of `data` in `folder`, and reads all of it back.
fn complete(
    data: &Path,
    folder: &Path,
    setup: &Setup,
    Full { due, remote }: Full<'_>,
) -> Result<Contents> {
    let chain = folder.join("chain");
    let disk: Arc<dyn Disk> = Arc::new(FsDisk::new(&chain).map_err(at(&chain))?);
    let mut completed = backup::complete(&disk, setup, due, remote);
    if let Err(Flaw::TooEarly { height, ends }) = completed {
        tracing::info!(
            "block {height} is skipped or damaged, so the backup waits for block {ends}"
        );
        remote
            .block(ends)
            .map_err(|cause| BackupError::Incomplete(Flaw::Unfetched { height, cause }))?;
        for part in snapshot::PARTS[1..].iter().chain([&snapshot::INDEX]).map(|it| folder.join(it))
        {
            if_found(fs::remove_dir_all(&part)).map_err(at(&part))?;
        }
        snapshot::copy(data, folder)?;
        completed = backup::complete(&disk, setup, due, remote);
    }
    let verify = |()| {
        let mut source = Source::open("this node".into(), disk, setup)?;
        due.into_iter().for_each(|due| source.expect(due, None));
        backup::verify(source, true)
    };
    let contents = completed.and_then(verify).map_err(BackupError::Incomplete)?;
    let damage = snapshot::index_damage(folder, &setup.genesis, &contents.holes)?;
    damage.map_or(Ok(contents), |cause| Err(BackupError::OwnIndex(cause)))
}

/// What a backup was found to hold.
#[derive(Debug, Clone)]
pub struct Verified {
    /// Its blocks and its state.
    pub contents: Contents,
    /// The producers who would have to carry on a chain that is restored from it.
    pub committee: Committee,
    /// Its manifest, unless an earlier release made it.
    pub manifest: Option<Manifest>,
}

/// Reads all of the backup at `path`, and changes nothing. It is held against `genesis` if that is
/// given, and otherwise against its own copy of that. Unless it `may_be_short`, it needs a manifest.
pub fn verify(path: &Path, genesis: Option<Genesis>, may_be_short: bool) -> Result<Verified> {
    raise_open_file_limit();
    let place = Place::open(path, &std::env::temp_dir())?;
    let mut manifest = place.manifest()?;
    let setup = reading(genesis.map_or_else(|| place.genesis(manifest.as_ref()), Ok)?);
    let files = place.load(&setup, manifest.as_mut())?;
    if !files.is_empty() {
        return Err(BackupError::Damaged { path: path.into(), files });
    }
    let promised = manifest.as_ref().map(|it| it.contents.as_ref());
    if let Some(gap) = promised.flatten().and_then(continuous::catalog::gap_after_state) {
        return Err(BackupError::AcrossGap(path.into(), gap));
    }
    let source = place.source(&setup, manifest.as_ref())?;
    let committee = source.committee();
    let contents = backup::verify(source, promised != Some(None));
    let contents = contents.map_err(|flaw| BackupError::Unsound(path.into(), flaw))?;
    let is_kept = |promised: &Contents| match place.is_continuous() {
        // It may have blocks that no manifest names yet, and its node works out no segment's hash.
        true => {
            promised.final_height <= contents.final_height
                && promised.checkpoint_height == contents.checkpoint_height
                && contents.holes.clone().without(&promised.holes).is_empty()
        }
        false => *promised == contents,
    };
    if !promised.flatten().is_none_or(is_kept) {
        return Err(BackupError::Misdescribed(path.into()));
    }
    if promised != Some(None)
        && let Some(cause) = snapshot::index_damage(&place.data, &setup.genesis, &contents.holes)?
    {
        return Err(BackupError::DamagedIndex(path.into(), cause));
    }
    if manifest.is_none() && !may_be_short {
        return Err(BackupError::NoManifest { path: path.into(), last: contents.final_height });
    }
    Ok(Verified { contents, committee, manifest })
}

/// Gives up the segments of which the home lacks some block among `heights`, and returns the heights
/// of those segments. Its node may be running, and then notices within a second or so.
pub fn forget(home: &Home, heights: &Ranges) -> Result<Ranges> {
    raise_open_file_limit();
    check_user(home)?;
    let (setup, chain) = (reading(home.genesis()?), home.chain_data());
    if !is_folder(&chain).map_err(at(&chain))? {
        return Err(BackupError::NoData(home.path().into()));
    }
    let disk: Arc<dyn Disk> = Arc::new(FsDisk::new(&chain).map_err(at(&chain))?);
    let attempt = || backup::forget(&disk, &setup, heights);
    let forgotten = (1..READ_ATTEMPTS).fold(attempt(), |last, _| last.or_else(|_| attempt()));
    forgotten.map_err(BackupError::Unforgotten)
}
