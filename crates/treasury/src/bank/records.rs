//! The two folders that hold an officer's records.
//!
//! A record cannot be made again, so it lies in both before its payout is proposed or approved. It is named
//! `ID.SEAL.record`. Before the first of its files is written, it gets a *note* named `ID.SEAL.written`, which
//! says that the bank may have paid, whatever the chain remembers. Each approver has a note `ID.SEAL.approved`.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use marrowgate_types::{Address, Hash, Timeline};

use super::error::at;
use super::fund::sealed;
use super::returns::is_put_back;
use super::{BankError, Fund, Record, Result};
use crate::{Digest, Order, Payment};

const RECORD: &str = "record";
const WRITTEN: &str = "written";
const APPROVED: &str = "approved";
/// How the name of a file begins until it is whole. What a crash leaves has accounts, so it is not hidden.
pub const UNFINISHED: &str = "unfinished-bank-file-";

/// The records of one treasury.
#[derive(Debug, Clone)]
pub struct Records {
    folders: [PathBuf; 2],
    /// What its notes hold. The folders may have those of other treasuries too.
    owner: String,
    /// How many decimal places a coin has. A record that said otherwise would pay a multiple.
    decimals: u8,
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

    /// Notes that the bank may get the files of `record`.
    pub(super) fn note_written(&self, record: &Record) -> Result<()> {
        self.note(record, WRITTEN, &self.owner)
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

    /// The id and the seal of each payout whose files have been written, and which the fund lacks.
    pub(super) async fn lost(&self, fund: &impl Fund) -> Result<Vec<(String, Digest)>> {
        self.lacking(fund, WRITTEN, |text| text == self.owner).await
    }

    /// Those of each payout that the fund lacks, and whose note with this `ending` has a text that `counts`.
    async fn lacking(
        &self,
        fund: &impl Fund,
        ending: &str,
        counts: impl Fn(&str) -> bool,
    ) -> Result<Vec<(String, Digest)>> {
        let mut lost = Vec::new();
        for folder in &self.folders {
            let listing = match fs::read_dir(folder) {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
                {
                    continue;
                }
                listing => listing.map_err(at(folder))?,
            };
            for file in listing {
                let path = file.map_err(at(folder))?.path();
                if let Some((id, seal)) = note_name(&path, ending)
                    && counts(fs::read_to_string(&path).map_err(at(&path))?.trim())
                    && !has_seal(fund, &seal).await?
                {
                    lost.push((id.to_owned(), seal));
                }
            }
        }
        lost.sort();
        lost.dedup();
        Ok(lost)
    }

    /// Fails if a payout that was approved before the chain began this `timeline` is not paid, unless `order` is
    /// such a payout. Someone else may have written its files. Any two majorities of a board share an officer, so
    /// this stops a board that lacks that person's notes.
    pub async fn require_none_in_doubt(
        &self,
        fund: &impl Fund,
        timeline: Timeline,
        order: Option<&Order>,
    ) -> Result<()> {
        let present = format!(" {timeline}");
        let is_earlier =
            |text: &str| text.strip_prefix(&self.owner).is_some_and(|it| it != present);
        let doubts = self.lacking(fund, APPROVED, is_earlier).await?;
        let own = order.and_then(|it| it.kind.bank()).map(|it| it.seal);
        if order.is_some_and(is_put_back) || doubts.iter().any(|it| Some(it.1) == own) {
            return Ok(());
        }
        for (id, seal) in doubts {
            // A corrected proposal may have been paid in its place.
            if fund.view::<Option<Payment>>("payment", &id).await?.is_none() {
                let notes = self.named(&id, seal, APPROVED);
                return Err(BankError::InDoubt(id, notes));
            }
        }
        Ok(())
    }

    /// Fails if the fund lacks a payout whose files have been written, unless `order` is such a payout.
    pub async fn require_none_lost(&self, fund: &impl Fund, order: Option<&Order>) -> Result<()> {
        let (lost, own) = (self.lost(fund).await?, order.and_then(|it| it.kind.bank()));
        match lost.first() {
            Some((id, _)) if lost.iter().all(|it| Some(it.1) != own.map(|it| it.seal)) => {
                Err(BankError::Lost(id.clone()))
            }
            _ => Ok(()),
        }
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

/// Writes a file that only its owner can read. It appears whole or not at all, and then outlasts a power cut.
pub(super) fn save(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let folder = path.parent().unwrap_or(path);
    let saved =
        tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder).and_then(|mut file| {
            write(file.as_file_mut())?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(folder)?.sync_all()
        });
    saved.map_err(at(path))
}
