//! The two folders that hold an officer's records.
//!
//! A record cannot be made again, so it lies in both before its payout is proposed or approved. It is named
//! `ID.SEAL.record`. Before the first of its files is written, it gets a *note* named `ID.SEAL.written`, which
//! says that the bank may have paid, whatever the chain remembers. Each approver has a note `ID.SEAL.approved`.
//! `ID.SEAL.began` has the time at which the payout began, for putting it back.
//! Each report of the bank's that speaks of the payout is kept as `ID.SEAL.HASH.report`.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use marrowgate_types::{Address, Hash, Height, Timeline};

use super::error::at;
use super::fund::sealed;
use super::returns::is_put_back;
use super::{BankError, Format, Fund, Header, Record, Report, Result, files};
use crate::{Digest, Order, Payment, Restarts, nacha};

const RECORD: &str = "record";
const WRITTEN: &str = "written";
const APPROVED: &str = "approved";
const BEGAN: &str = "began";
const REPORT: &str = "report";
/// How the name of a file begins until it is whole. What a crash leaves has accounts, so it is not hidden.
pub const UNFINISHED: &str = "unfinished-bank-file-";

/// The records of one treasury.
#[derive(Debug, Clone)]
pub struct Records {
    folders: [PathBuf; 2],
    /// What its notes hold. The folders may have those of other treasuries too.
    owner: String,
    /// How many decimal places a coin has. A record that said otherwise would pay a multiple.
    pub(super) decimals: u8,
}

impl Records {
    /// Those of the treasury at `fund` on this `chain`. The folders need not exist yet.
    pub fn new(
        folders: [PathBuf; 2],
        chain: impl std::fmt::Display,
        fund: Address,
        decimals: u8,
    ) -> Self {
        Self { folders, owner: format!("{chain} {fund}"), decimals }
    }

    /// Where the record of a payout lies, once it has been kept.
    pub fn paths(&self, id: &str, seal: Digest) -> [PathBuf; 2] {
        self.named(id, seal, RECORD)
    }

    fn named(&self, id: &str, seal: Digest, ending: &str) -> [PathBuf; 2] {
        self.folders.each_ref().map(|it| it.join(format!("{id}.{}.{ending}", Hash(seal))))
    }

    /// The first folder, in which a draft is written.
    pub(super) fn drafts(&self) -> Result<&Path> {
        make_folder(&self.folders[0]).map(|()| &*self.folders[0])
    }

    /// The record of the payout with this `id` and `seal`, from whichever folder has a sound copy.
    pub fn open(&self, id: &str, seal: Digest) -> Result<Record> {
        let folders = format!("{} or {}", self.folders[0].display(), self.folders[1].display());
        let mut failure = BankError::NoRecord(format!("{id}.{}.{RECORD}", Hash(seal)), folders);
        for path in self.paths(id, seal) {
            match Record::open(&path, seal) {
                Ok(it)
                    if it.header().id == id
                        && it.header().instruction.decimals == self.decimals =>
                {
                    return Ok(it);
                }
                Ok(_) => failure = BankError::Damaged(path),
                Err(BankError::Disk(_, error)) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Sees to it that both folders have a sound copy of `record`.
    pub fn keep(&self, record: &Record) -> Result<()> {
        let real = |folder: &PathBuf| {
            make_folder(folder).and_then(|()| fs::canonicalize(folder).map_err(at(folder)))
        };
        if real(&self.folders[0])? == real(&self.folders[1])? {
            return Err(BankError::OneFolder(self.folders[0].clone()));
        }
        for path in self.paths(&record.header().id, record.seal()) {
            if Record::open(&path, record.seal()).is_err() {
                save(&path, |out| record.copy_to(out))?;
            }
        }
        Ok(())
    }

    /// Notes that the bank may get the files of `record`, whose payout began at that time.
    pub(super) fn note_written(&self, record: &Record, began_ms: u64) -> Result<()> {
        self.note(record, BEGAN, &began_ms.to_string())?;
        self.note(record, WRITTEN, &self.owner)
    }

    /// When the payout of `record` began. Release 0.6.0 did not note that, so its payouts count from their proposal.
    pub(super) fn began_ms(&self, record: &Record) -> u64 {
        let notes = self.named(&record.header().id, record.seal(), BEGAN);
        let noted = notes.iter().find_map(|it| fs::read_to_string(it).ok()?.trim().parse().ok());
        noted.unwrap_or(record.header().made_ms)
    }

    /// Keeps `record`, and notes that this officer is about to approve it on that `timeline`.
    pub fn note_approved(&self, record: &Record, timeline: Timeline) -> Result<()> {
        self.note(record, APPROVED, &format!("{} {timeline}", self.owner))
    }

    /// The first note of a kind stands.
    fn note(&self, record: &Record, ending: &str, text: &str) -> Result<()> {
        self.keep(record)?;
        let notes = self.named(&record.header().id, record.seal(), ending);
        let mut missing = notes.iter().filter(|it| fs::metadata(it).is_err());
        missing.try_for_each(|path| save(path, |out| writeln!(out, "{text}")))
    }

    /// Keeps a bank's report that speaks of the payout with this `id` and `seal`.
    pub(super) fn keep_report(&self, id: &str, seal: Digest, bytes: &[u8]) -> Result<()> {
        let paths = self.named(id, seal, &format!("{}.{REPORT}", Hash::of(bytes)));
        for (folder, path) in self.folders.iter().zip(paths) {
            if !fs::read(&path).is_ok_and(|it| it == bytes) {
                make_folder(folder)?;
                save(&path, |out| out.write_all(bytes))?;
            }
        }
        Ok(())
    }

    /// Each report that has been kept for that payout, in whichever folder has a sound copy.
    pub(super) fn reports(&self, id: &str, seal: Digest) -> Result<Vec<(Hash, Report)>> {
        let (start, mut all) = (format!("{id}.{}", Hash(seal)), BTreeMap::new());
        for path in self.listing()? {
            let Some((_, hash)) = note_name(&path, REPORT).filter(|it| it.0 == start) else {
                continue;
            };
            if !matches!(all.get(&hash), Some(Ok(_))) {
                let bytes = fs::read(&path).map_err(at(&path))?;
                let report = Report::read(&bytes, self.decimals).ok();
                let sound = report.filter(|_| Hash::of(&bytes).0 == hash);
                all.insert(hash, sound.ok_or(BankError::Damaged(path)));
            }
        }
        all.into_iter().map(|(hash, report)| Ok((Hash(hash), report?))).collect()
    }

    /// The first time from `now_ms` on that dates no NACHA file of these records, since a bank would take two files
    /// of one minute for one file sent twice.
    pub(super) fn free_minute(&self, now_ms: u64) -> Result<u64> {
        /// The files of one payout take up far less.
        const NEAR_MS: u64 = 3_600_000;
        let mut free_ms = now_ms;
        for path in self.listing()? {
            if let Some((_, seal)) = note_name(&path, RECORD)
                && let Some(Header { made_ms, instruction, .. }) = Record::peek(&path)
                && matches!(instruction.format, Format::Nacha { .. })
                && made_ms.abs_diff(now_ms) < NEAR_MS
                && let Ok(files) = Record::open(&path, seal).and_then(|it| files::spans(&it))
            {
                free_ms = free_ms.max(nacha::minute_after(made_ms, files.len() as u64));
            }
        }
        Ok(free_ms)
    }

    /// Every file in the two folders.
    fn listing(&self) -> Result<Vec<PathBuf>> {
        let mut all = Vec::new();
        for folder in &self.folders {
            match fs::read_dir(folder) {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
                listing => {
                    for file in listing.map_err(at(folder))? {
                        all.push(file.map_err(at(folder))?.path());
                    }
                }
            }
        }
        Ok(all)
    }

    /// The id and the seal of each payout whose files have been written, and which the fund lacks.
    pub(super) async fn lost(&self, fund: &impl Fund) -> Result<Vec<(String, Digest, ())>> {
        self.lacking(fund, WRITTEN, |text| (text == self.owner).then_some(())).await
    }

    /// Those of each payout that the fund lacks, and whose note with this `ending` has a text that counts. Each comes
    /// with what `read` makes of that text.
    async fn lacking<T: Ord>(
        &self,
        fund: &impl Fund,
        ending: &str,
        read: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<(String, Digest, T)>> {
        let mut lost = Vec::new();
        for path in self.listing()? {
            let Some((id, seal)) = note_name(&path, ending) else { continue };
            let text = fs::read_to_string(&path).map(|it| read(it.trim()));
            if matches!(text, Ok(None)) || has_seal(fund, &seal).await? {
                continue;
            }
            match text {
                // Release 0.6.0 let no other login read a note. That approval is not this officer's.
                Err(error) if error.kind() == ErrorKind::PermissionDenied && ending == APPROVED => {
                }
                text => lost.extend(text.map_err(at(&path))?.map(|it| (id.to_owned(), seal, it))),
            }
        }
        lost.sort();
        lost.dedup();
        Ok(lost)
    }

    /// Fails if the notes tell of a payout that the bank may have paid and the fund lacks, unless `order` deals with
    /// it. This is the one check before anything is paid to members, or written for the bank.
    pub async fn require_none_lost(
        &self,
        fund: &impl Fund,
        restarts: &Restarts,
        order: Option<&Order>,
    ) -> Result<()> {
        let own = order.and_then(|it| it.kind.bank()).map(|it| it.seal);
        let lost = self.lost(fund).await?;
        if lost.iter().any(|it| Some(it.1) == own) || order.is_some_and(is_put_back) {
            return Ok(());
        } else if let Some((id, ..)) = lost.into_iter().next() {
            return Err(BankError::Lost(id));
        }
        // Someone else may have written the files of what this officer has approved. Any two majorities of a board
        // share an officer, so this stops a board that lacks that person's notes.
        let loss_of = |text: &str| {
            let then = text.strip_prefix(&self.owner)?.trim().parse();
            then.map_or(Some(Height::ZERO), |then| restarts.loss_since(then))
        };
        for (id, seal, loss) in self.lacking(fund, APPROVED, loss_of).await? {
            // A corrected proposal may have been paid in its place, but not a mistaken one that the loss has revived.
            let paid = fund.view::<Option<Payment>>("payment", &id).await?;
            let is_replaced = paid.is_some_and(|it| it.height < loss.0 || is_put_back(&it.order));
            if !is_replaced && Some(seal) != own {
                let notes = self.named(&id, seal, APPROVED);
                return Err(BankError::InDoubt(id, notes));
            }
        }
        Ok(())
    }
}

/// A restore may even have gone back to a fund that knows no seals.
async fn has_seal(fund: &impl Fund, seal: &Digest) -> Result<bool> {
    match sealed(fund, seal).await {
        Err(BankError::Treasury(error)) if error.is_failed_view() => Ok(false),
        found => Ok(found?.is_some()),
    }
}

fn note_name<'a>(path: &'a Path, ending: &str) -> Option<(&'a str, Digest)> {
    let stem = path.file_name()?.to_str()?.strip_suffix(ending)?.strip_suffix('.')?;
    let (id, seal) = stem.rsplit_once('.')?;
    Some((id, seal.parse::<Hash>().ok()?.0))
}

pub(super) fn make_folder(folder: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(at(folder))
}

/// Lets the group read `file`, if its `folder` has been set up for that group to share.
fn share(file: &File, folder: &Path) -> io::Result<()> {
    let folder = fs::metadata(folder)?;
    let [inherits_group, group_writes, others_enter] =
        [0o2000, 0o020, 0o007].map(|bits| folder.mode() & bits != 0);
    let is_shared = group_writes && (inherits_group || !others_enter);
    if is_shared && fchown(file, None, Some(folder.gid())).is_ok() {
        file.set_permissions(Permissions::from_mode(0o640))?;
    }
    Ok(())
}

/// Writes a file that only its owner can read, or those who share its folder. It appears whole or not at all, and
/// then outlasts a power cut.
pub(super) fn save(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let folder = path.parent().unwrap_or(path);
    let saved =
        tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder).and_then(|mut file| {
            share(file.as_file(), folder)?;
            write(file.as_file_mut())?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(folder)?.sync_all()
        });
    saved.map_err(at(path))
}
