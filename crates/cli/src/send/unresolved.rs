//! The record of payments whose outcome their sender has not seen.
//!
//! Each is a file, which is on disk before the payment is sent. The command that sends it holds a
//! lock on that file. So a file that nobody holds was left by a command that gave up or was killed.
//!
//! A payment that was reported before it ended, as with `--wait none`, is *set aside*. There may be
//! many of those, so their files' names say which intent they have.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use marrowgate_types::{Address, ChainId, Hash, Nonce, Transaction, TxId, encode};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::Global;

const UNRESOLVED: &str = "json";
const ASIDE: &str = "aside";
/// How long a record that was set aside is kept, unless a like payment removes it.
const ASIDE_TIME: Duration = Duration::from_secs(30 * 24 * 3_600);

/// A payment that was about to be sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Payment {
    pub(crate) id: TxId,
    pub(crate) chain: ChainId,
    pub(crate) sender: Address,
    pub(crate) nonce: Nonce,
    /// What its sender asked for, in words that are the same whenever they ask for it.
    pub(crate) intent: String,
}

/// A payment's file.
pub(crate) struct Record {
    pub(crate) payment: Payment,
    /// Whether what its sender is told is that it has yet to end.
    pub(crate) is_open: bool,
    path: PathBuf,
    file: File,
}

/// Where records are kept: with the user's other state, or beside the key for one who has no home.
fn folders(global: &Global) -> impl Iterator<Item = PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = named.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let beside_key = global.key.as_ref().map(|key| key.with_added_extension("unresolved"));
    state.map(|state| state.join("marrowgate/unresolved")).into_iter().chain(beside_key)
}

/// The start of the names of the records that were set aside with this chain, sender and intent.
fn stem(what: (ChainId, Address, &str)) -> String {
    Hash::of(&encode(&what)).to_string()
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

fn age(metadata: io::Result<fs::Metadata>) -> Option<Duration> {
    metadata.and_then(|it| it.modified()).ok()?.elapsed().ok()
}

impl Record {
    /// Saves the record of `transaction`, which is yet to be sent.
    pub(crate) fn keep(
        global: &Global,
        transaction: &Transaction,
        intent: &str,
    ) -> anyhow::Result<Self> {
        let (id, body) = (transaction.id(), transaction.body());
        let (chain, sender, nonce, intent) = (body.chain, body.sender, body.nonce, intent.into());
        let payment = Payment { id, chain, sender, nonce, intent };
        let text = serde_json::to_vec(&payment)?;
        let mut written = Err(io::ErrorKind::NotFound.into());
        for folder in folders(global) {
            written = written.or_else(|_| write(&folder, id, &text));
        }
        let (path, file) = written.context(
            "nothing was sent, because there is nowhere to note the payment until its outcome is \
             known: set XDG_STATE_HOME to a folder that you can write to, or give --id",
        )?;
        Ok(Self { payment, is_open: false, path, file })
    }

    /// Every record on this machine that has not been set aside.
    pub(crate) fn all(global: &Global) -> anyhow::Result<Vec<Self>> {
        Self::read(global, |path| has_extension(path, UNRESOLVED))
    }

    /// Those that were set aside with this chain, sender and intent.
    pub(crate) fn aside(
        global: &Global,
        what: (ChainId, Address, &str),
    ) -> anyhow::Result<Vec<Self>> {
        let stem = stem(what);
        Self::read(global, |path| {
            has_extension(path, ASIDE) && path.file_prefix().is_some_and(|it| *it == *stem)
        })
    }

    fn read(global: &Global, is_wanted: impl Fn(&Path) -> bool) -> anyhow::Result<Vec<Self>> {
        let mut paths = Vec::new();
        for folder in folders(global) {
            paths.extend(list(&folder).with_context(|| {
                format!("cannot look for notes of unresolved payments in {folder:?}")
            })?);
        }
        let mut records = Vec::new();
        for path in paths.into_iter().filter(|path| is_wanted(path)) {
            let unreadable = || format!("cannot read the note of an unresolved payment, {path:?}");
            let file = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened.with_context(unreadable)?,
            };
            let payment =
                serde_json::from_reader(BufReader::new(&file)).with_context(unreadable)?;
            records.push(Self { payment, is_open: false, path, file });
        }
        Ok(records)
    }

    /// The record of the payment `id`, if there is one.
    pub(crate) fn of(global: &Global, id: TxId) -> anyhow::Result<Option<Self>> {
        Ok(Self::all(global)?.into_iter().find(|record| record.payment.id == id))
    }

    /// Whether the command that sends it is still running.
    pub(crate) fn is_in_hand(&self) -> bool {
        matches!(self.file.try_lock_shared(), Err(TryLockError::WouldBlock))
    }

    /// Whether its outcome has been seen. A command removes the file before it lets go of it.
    pub(crate) fn is_resolved(&self) -> anyhow::Result<bool> {
        let exists = self.path.try_exists();
        Ok(!exists.with_context(|| format!("cannot look for the note {:?}", self.path))?)
    }

    pub(crate) fn age(&self) -> Duration {
        age(self.file.metadata()).unwrap_or(Duration::MAX)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    fn set_aside(&self, folder: &Path) -> io::Result<()> {
        let Payment { id, chain, sender, ref intent, .. } = self.payment;
        let is_old = |path: &PathBuf| {
            has_extension(path, ASIDE) && age(fs::metadata(path)) > Some(ASIDE_TIME)
        };
        list(folder).into_iter().flatten().filter(is_old).for_each(|old| _ = fs::remove_file(old));
        let stem = stem((chain, sender, intent));
        fs::rename(&self.path, folder.join(format!("{stem}.{id}.{ASIDE}")))
    }

    /// Removes the record for good or sets it aside, once its sender has been told. A failure is no
    /// error of the command's, since whoever ran that again might pay twice.
    pub(crate) fn resolve(self) {
        let folder = self.path.parent().expect("a record lies in a folder");
        let gone = if self.is_open { self.set_aside(folder) } else { fs::remove_file(&self.path) };
        match gone.and_then(|()| File::open(folder)?.sync_all()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                _ = writeln!(
                    io::stderr(),
                    "warning: cannot remove {:?} ({error}). Delete it, or the next like payment is \
                 taken for this one",
                    self.path
                )
            }
            _ => {}
        }
    }
}

/// The files in `folder`. One that this user cannot even reach holds no note of theirs.
fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    match fs::metadata(folder) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
            Ok(Vec::new())
        }
        _ => fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect(),
    }
}

fn write(folder: &Path, id: TxId, text: &[u8]) -> io::Result<(PathBuf, File)> {
    marrowgate_disk::create_folder(folder)?;
    let (mut draft, path) =
        (NamedTempFile::new_in(folder)?, folder.join(format!("{id}.{UNRESOLVED}")));
    draft.as_file().lock()?;
    draft.write_all(text)?;
    draft.as_file().sync_all()?;
    let file = draft.persist(&path)?;
    File::open(folder)?.sync_all()?;
    Ok((path, file))
}
