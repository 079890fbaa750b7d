//! The notes of payments whose outcome has not been shown to their sender.
//!
//! Each is a file, which is on disk before the payment is sent. The command that sends it holds a
//! lock on that file. So a file that nobody holds was left by a command that gave up or was killed.
//!
//! The note of a payment that was reported before it ended, as with `--wait none`, is *set aside*.
//! There may be many of those, so their files' names say which intent they have.
//!
//! Once its outcome has been shown a note is *settled*. Only the last such notes of each series are kept,
//! in another folder, to tell this machine's payments from those that were sent elsewhere.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use marrowgate_types::{Address, ChainId, Hash, Nonce, TxId, encode};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::Error;

const UNRESOLVED: &str = "json";
const ASIDE: &str = "aside";
/// A restore may lose the last payments of a series, and the one before them must then be known.
const KEPT_PLACES: u32 = 64;
const SETTLED: &str = "settled";
/// Whoever holds this file's lock may look for a like note and add their own, as one step.
const TURN: &str = "turn";

/// What two like payments have in common.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Intent {
    pub chain: ChainId,
    pub sender: Address,
    /// What the sender asked for, in words that are the same whenever they ask for it.
    #[serde(rename = "intent")]
    pub words: String,
}

/// A payment that was about to be sent.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Payment {
    pub id: TxId,
    pub nonce: Nonce,
    #[serde(flatten)]
    pub intent: Intent,
    /// The name that its command made up. The notes of releases up to 0.3.0 have none.
    pub name: Option<String>,
    pub title: Option<String>,
}

/// A payment's file.
pub struct Note {
    /// What it says.
    pub payment: Payment,
    path: PathBuf,
    file: File,
}

/// What came of noting a payment.
pub enum Noted {
    /// The note is on disk.
    New(Note),
    /// Nothing was written, because a like payment has this note.
    Behind(Note),
}

/// A note that could not be cleared. That is no error of its payment's, whose sender might then pay twice.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot remove {path:?} ({cause}). A like payment with no --id is refused until you delete it"
)]
pub struct Leftover {
    path: PathBuf,
    cause: io::Error,
}

/// Where a user's notes are kept.
pub struct Notebook {
    /// A new note goes into the first that takes it.
    folders: Vec<PathBuf>,
}

impl Intent {
    /// The name of its settled note, and the start of those that were set aside.
    pub(crate) fn stem(&self) -> String {
        Hash::of(&encode(&(self.chain, self.sender, &self.words))).to_string()
    }
}

/// Where the settled note of `intent` lies, if its unresolved ones are in `folder`.
fn settled_path(folder: &Path, intent: &Intent) -> PathBuf {
    folder.with_added_extension(SETTLED).join(intent.stem())
}

/// Where a copy of it stays, until a later place of the series takes that file.
fn copy_path(folder: &Path, intent: &Intent, place: u32) -> PathBuf {
    settled_path(folder, intent).with_added_extension((place % KEPT_PLACES).to_string())
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

impl Notebook {
    /// With the user's other state, or beside their `key` file for one who has no home.
    pub fn of_user(key: Option<&Path>) -> Self {
        let state = marrowgate_disk::user_state_folder().map(|it| it.join("marrowgate/unresolved"));
        let beside_key = key.map(|key| key.with_added_extension("unresolved"));
        Self { folders: state.into_iter().chain(beside_key).collect() }
    }

    /// Saves the note of a payment that is yet to be sent, unless a like one has a note.
    pub fn keep(&self, payment: Payment) -> Result<Noted, Error> {
        let text = serde_json::to_vec(&payment).expect("a payment is plain data");
        let mut failure = io::Error::from(io::ErrorKind::NotFound);
        for folder in &self.folders {
            let turn = take_turn(folder);
            if let Some(like) = self.like(&payment.intent)?.pop() {
                return Ok(Noted::Behind(like));
            }
            match turn.and_then(|_turn| write(folder, payment.id, &text)) {
                Ok((path, file)) => return Ok(Noted::New(Note { payment, path, file })),
                Err(error) => failure = error,
            }
        }
        Err(Error::NowhereToNote(failure))
    }

    /// Saves the note of a payment that has been sent, beside any like ones.
    pub fn add(&self, payment: Payment) -> Option<Note> {
        let text = serde_json::to_vec(&payment).ok()?;
        let save = |it: &PathBuf| take_turn(it).and_then(|_turn| write(it, payment.id, &text)).ok();
        let (path, file) = self.folders.iter().find_map(save)?;
        Some(Note { payment, path, file })
    }

    /// Every note on this machine that has this `intent`.
    pub fn like(&self, intent: &Intent) -> Result<Vec<Note>, Error> {
        let stem = intent.stem();
        let mut notes = self.read(|path| {
            has_extension(path, UNRESOLVED) || path.file_prefix().is_some_and(|it| *it == *stem)
        })?;
        notes.retain(|note| note.payment.intent == *intent);
        Ok(notes)
    }

    /// The last payment with `intent` whose outcome this machine has shown. If that
    /// cannot be read, the payment counts as another machine's, which is the safer mistake.
    pub(crate) fn last_shown(&self, intent: &Intent) -> Option<Payment> {
        let text = self.folders.iter().find_map(|it| fs::read(settled_path(it, intent)).ok())?;
        serde_json::from_slice(&text).ok()
    }

    /// The same for one `place` of the series.
    pub(crate) fn shown_at(&self, intent: &Intent, place: u32) -> Option<TxId> {
        let paths = |it: &PathBuf| [settled_path(it, intent), copy_path(it, intent, place)];
        self.folders.iter().flat_map(paths).find_map(|path| {
            let Payment { id, name, .. } = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            (intent.place_of(&name?) == Some(place)).then_some(id)
        })
    }

    /// The note of the payment `id`, if there is one.
    pub fn of(&self, id: TxId) -> Result<Option<Note>, Error> {
        let id = id.to_string();
        let has_id =
            |path: &Path| path.file_stem().is_some_and(|it| it.to_string_lossy().ends_with(&id));
        Ok(self.read(has_id)?.pop())
    }

    fn read(&self, is_wanted: impl Fn(&Path) -> bool) -> Result<Vec<Note>, Error> {
        let mut paths = Vec::new();
        for folder in &self.folders {
            paths.extend(list(folder).map_err(|it| Error::UnreadableFolder(folder.clone(), it))?);
        }
        let mut notes = Vec::new();
        for path in paths.into_iter().filter(|path| is_wanted(path)) {
            let unreadable = |cause| Error::UnreadableNote(path.clone(), cause);
            let file = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened.map_err(unreadable)?,
            };
            let payment = serde_json::from_reader(BufReader::new(&file))
                .map_err(|it| unreadable(it.into()))?;
            notes.push(Note { payment, path, file });
        }
        Ok(notes)
    }
}

impl Note {
    /// Whether the command that sends it is still running.
    pub fn is_in_hand(&self) -> bool {
        matches!(self.file.try_lock_shared(), Err(TryLockError::WouldBlock))
    }

    /// Whether its command succeeded, and reported the payment before that had ended.
    pub fn is_aside(&self) -> bool {
        has_extension(&self.path, ASIDE)
    }

    /// Its file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Removes the note for good.
    pub fn remove(self) -> Result<(), Leftover> {
        self.finish(fs::remove_file(&self.path))
    }

    /// Records that the payment's outcome has been shown.
    pub fn settle(self) -> Result<(), Leftover> {
        let Payment { intent, name, .. } = &self.payment;
        let Some(place) = name.as_ref().and_then(|it| intent.place_of(it)) else {
            return self.remove();
        };
        let folder = self.path.parent().expect("a note lies in a folder");
        let path = settled_path(folder, &self.payment.intent);
        let made = marrowgate_disk::create_folder(path.parent().expect("so does a settled one"));
        // Without the copy, the payment may later count as another machine's.
        _ = fs::copy(&self.path, copy_path(folder, intent, place));
        match made.and_then(|()| fs::rename(&self.path, path)) {
            Ok(()) => self.finish(Ok(())),
            Err(_) => self.remove(),
        }
    }

    /// Records that the payment was reported before it had ended.
    pub fn set_aside(self) -> Result<(), Leftover> {
        let name = format!("{}.{}.{ASIDE}", self.payment.intent.stem(), self.payment.id);
        self.finish(fs::rename(&self.path, self.path.with_file_name(name)))
    }

    /// Makes a `change` to the folder last.
    fn finish(&self, change: io::Result<()>) -> Result<(), Leftover> {
        let folder = self.path.parent().expect("a note lies in a folder");
        match change.and_then(|()| File::open(folder)?.sync_all()) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                Err(Leftover { path: self.path.clone(), cause })
            }
            _ => Ok(()),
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

/// Waits until no other command is adding a note to `folder`. Dropping the file ends the turn.
fn take_turn(folder: &Path) -> io::Result<File> {
    marrowgate_disk::create_folder(folder)?;
    let turn = File::create(folder.join(TURN))?;
    turn.lock()?;
    Ok(turn)
}

fn write(folder: &Path, id: TxId, text: &[u8]) -> io::Result<(PathBuf, File)> {
    let (mut draft, path) =
        (NamedTempFile::new_in(folder)?, folder.join(format!("{id}.{UNRESOLVED}")));
    draft.as_file().lock()?;
    draft.write_all(text)?;
    draft.as_file().sync_all()?;
    let file = draft.persist(&path)?;
    File::open(folder)?.sync_all()?;
    Ok((path, file))
}
