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

use anyhow::Context;
use marrowgate_types::{Address, ChainId, Hash, Nonce, TxId, encode};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::Global;

const UNRESOLVED: &str = "json";
const ASIDE: &str = "aside";
/// A restore may lose the last payments of a series, and the one before them must then be known.
const KEPT_PLACES: u32 = 64;
const SETTLED: &str = "settled";
/// Whoever holds this file's lock may look for a like note and add their own, as one step.
const TURN: &str = "turn";

/// What two like payments have in common.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub(crate) chain: ChainId,
    pub(crate) sender: Address,
    /// What the sender asked for, in words that are the same whenever they ask for it.
    #[serde(rename = "intent")]
    pub(crate) words: String,
}

/// A payment that was about to be sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Payment {
    pub(crate) id: TxId,
    pub(crate) nonce: Nonce,
    #[serde(flatten)]
    pub(crate) intent: Intent,
    /// The name that its command made up. The notes of releases up to 0.3.0 have none.
    pub(crate) name: Option<String>,
    pub(crate) title: Option<String>,
}

/// A payment's file.
pub(crate) struct Note {
    pub(crate) payment: Payment,
    path: PathBuf,
    file: File,
}

/// What came of noting a payment.
pub(super) enum Noted {
    /// The note is on disk.
    New(Note),
    /// Nothing was written, because a like payment has this note.
    Behind(Note),
}

/// Where notes are kept: with the user's other state, or beside the key for one who has no home.
fn folders(global: &Global) -> impl Iterator<Item = PathBuf> {
    let state = marrowgate_disk::user_state_folder();
    let beside_key = global.key.as_ref().map(|key| key.with_added_extension("unresolved"));
    state.map(|state| state.join("marrowgate/unresolved")).into_iter().chain(beside_key)
}

impl Intent {
    /// The name of its settled note, and the start of those that were set aside.
    pub(super) fn stem(&self) -> String {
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

impl Note {
    /// Saves the note of a payment that is yet to be sent, unless a like one has a note.
    pub(super) fn keep(global: &Global, payment: Payment) -> anyhow::Result<Noted> {
        let text = serde_json::to_vec(&payment)?;
        let mut failure = io::Error::from(io::ErrorKind::NotFound);
        for folder in folders(global) {
            let turn = take_turn(&folder);
            if let Some(like) = Self::like(global, &payment.intent)?.pop() {
                return Ok(Noted::Behind(like));
            }
            match turn.and_then(|_turn| write(&folder, payment.id, &text)) {
                Ok((path, file)) => return Ok(Noted::New(Self { payment, path, file })),
                Err(error) => failure = error,
            }
        }
        Err(failure).context(
            "nothing was sent, because there is nowhere to note the payment until its outcome is \
             known: set XDG_STATE_HOME to a folder that you can write to, or give --id",
        )
    }

    /// Saves the note of a payment that has been sent, beside any like ones.
    pub(super) fn add(global: &Global, payment: Payment) -> Option<Self> {
        let text = serde_json::to_vec(&payment).ok()?;
        let save =
            |it: PathBuf| take_turn(&it).and_then(|_turn| write(&it, payment.id, &text)).ok();
        let (path, file) = folders(global).find_map(save)?;
        Some(Self { payment, path, file })
    }

    /// Every note on this machine that has this `intent`.
    pub(super) fn like(global: &Global, intent: &Intent) -> anyhow::Result<Vec<Self>> {
        let stem = intent.stem();
        let mut notes = Self::read(global, |path| {
            has_extension(path, UNRESOLVED) || path.file_prefix().is_some_and(|it| *it == *stem)
        })?;
        notes.retain(|note| note.payment.intent == *intent);
        Ok(notes)
    }

    /// The last payment with `intent` whose outcome this machine has shown. If that
    /// cannot be read, the payment counts as another machine's, which is the safer mistake.
    pub(super) fn last_shown(global: &Global, intent: &Intent) -> Option<Payment> {
        let text = folders(global).find_map(|it| fs::read(settled_path(&it, intent)).ok())?;
        serde_json::from_slice(&text).ok()
    }

    /// The same for one `place` of the series.
    pub(super) fn shown_at(global: &Global, intent: &Intent, place: u32) -> Option<TxId> {
        let paths = |it: PathBuf| [settled_path(&it, intent), copy_path(&it, intent, place)];
        folders(global).flat_map(paths).find_map(|path| {
            let Payment { id, name, .. } = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            (intent.place_of(&name?) == Some(place)).then_some(id)
        })
    }

    /// The note of the payment `id`, if there is one.
    pub(crate) fn of(global: &Global, id: TxId) -> anyhow::Result<Option<Self>> {
        let id = id.to_string();
        let has_id =
            |path: &Path| path.file_stem().is_some_and(|it| it.to_string_lossy().ends_with(&id));
        Ok(Self::read(global, has_id)?.pop())
    }

    fn read(global: &Global, is_wanted: impl Fn(&Path) -> bool) -> anyhow::Result<Vec<Self>> {
        let mut paths = Vec::new();
        for folder in folders(global) {
            paths.extend(list(&folder).with_context(|| {
                format!("cannot look for notes of unresolved payments in {folder:?}")
            })?);
        }
        let mut notes = Vec::new();
        for path in paths.into_iter().filter(|path| is_wanted(path)) {
            let unreadable = || format!("cannot read the note of an unresolved payment, {path:?}");
            let file = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened.with_context(unreadable)?,
            };
            let payment =
                serde_json::from_reader(BufReader::new(&file)).with_context(unreadable)?;
            notes.push(Self { payment, path, file });
        }
        Ok(notes)
    }

    /// Whether the command that sends it is still running.
    pub(super) fn is_in_hand(&self) -> bool {
        matches!(self.file.try_lock_shared(), Err(TryLockError::WouldBlock))
    }

    /// Whether its command succeeded, and reported the payment before that had ended.
    pub(crate) fn is_aside(&self) -> bool {
        has_extension(&self.path, ASIDE)
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Removes the note for good.
    pub(crate) fn remove(self) {
        self.finish(fs::remove_file(&self.path));
    }

    /// Records that the payment's outcome has been shown.
    pub(crate) fn settle(self) {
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

    pub(crate) fn set_aside(self) {
        let name = format!("{}.{}.{ASIDE}", self.payment.intent.stem(), self.payment.id);
        self.finish(fs::rename(&self.path, self.path.with_file_name(name)));
    }

    /// Makes a `change` to the folder last. A failure is no error of the command's, since whoever
    /// ran that again might pay twice.
    fn finish(&self, change: io::Result<()>) {
        let folder = self.path.parent().expect("a note lies in a folder");
        if let Err(error) = change.and_then(|()| File::open(folder)?.sync_all())
            && error.kind() != io::ErrorKind::NotFound
        {
            eprintln!(
                "warning: cannot remove {:?} ({error}). A like payment with no --id is refused \
                 until you delete it",
                self.path
            );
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
