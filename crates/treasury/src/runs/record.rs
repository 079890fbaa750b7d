//! The record of whom a bank run pays, which stays beside the members' bank details.
//!
//! It is on disk before its run is closed, and the run holds its hash, the *seal*. Every file for the bank
//! is written from it, so no later change of ids or details can give a reference another payee.
//! Nor can the payer or the day change: a bank might then not see that a file is a duplicate.
//!
//! It is a *draft* until its run is final, and gets its lasting name before any file is written. So a
//! record with that name says that the bank may have paid, whatever the chain remembers. Release 0.4.0
//! had no drafts, so its records do not say that. The draft goes only once the file is there, so one
//! whose run is closed says that the bank may have nothing to pay from.
//!
//! If requests were cancelled just before the run closed, a second line lists them, which the seal does not cover.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use marrowgate_types::{Address, Amount, Hash};
use serde::{Deserialize, Serialize};

use super::{Result, RunError};
use crate::bank::UNFINISHED;
use crate::pain001::BankAccount;
use crate::{BankRun, CashOut, Digest, Request, seal_of};

/// Whom a run pays, from which account, and when.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Random, so that nobody can test a guess of an account against the seal.
    /// Release 0.4.0 must not read a later record, since it would give the file another message id.
    #[serde(alias = "secret")]
    salt: Hash,
    instruction: Instruction,
    /// By a cash-out's number: the name, the IBAN and the BIC.
    payees: BTreeMap<u64, [String; 3]>,
    /// The records of 0.4.0 have none.
    origin: Option<Origin>,
    /// The numbers of the payees whom the file does not pay after all.
    #[serde(skip)]
    dropped: BTreeSet<u64>,
}

/// What the chain held when a run was closed.
#[derive(Serialize, Deserialize)]
struct Origin {
    treasury: Address,
    first: u64,
    last: u64,
    /// By their numbers.
    requests: BTreeMap<u64, Marks>,
    /// Whether the file of a lost run may have had some of these numbers.
    reuses_numbers: bool,
    /// Whether the file spells every name in basic letters. Release 0.5.0 did so only within SEPA.
    #[serde(default)]
    spells_all: bool,
}

/// By what a request is known again, whatever its number.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Marks {
    /// Who paid.
    pub address: Address,
    /// How much.
    pub amount: Amount,
    pub(super) time_ms: u64,
    /// The time and the nonce of its [`Stamp`](crate::Stamp).
    pub(super) stamp: Option<(u64, u64)>,
}

impl Marks {
    pub(super) fn of(Request { cash_out, stamp, .. }: &Request) -> Self {
        let CashOut { address, amount, time_ms, .. } = *cash_out;
        Self { address, amount, time_ms, stamp: stamp.map(|it| (it.held_ms, it.nonce)) }
    }
}

/// From which account a run is paid, and when.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Instruction {
    /// The name, the IBAN and the BIC.
    pub payer: [String; 3],
    /// The day on which the bank should pay, if not that of the run.
    pub day: Option<String>,
    /// The street, the postcode, the town and the country.
    pub address: Option<[String; 4]>,
}

impl Record {
    /// Saves the draft for these `payments` beside the file of `details`, and gives `run` its seal.
    pub fn save(
        details: &Path,
        treasury: Address,
        run: &mut BankRun,
        reuses_numbers: bool,
        instruction: Instruction,
        payments: &[(&Request, &BankAccount)],
    ) -> Result<()> {
        let payees =
            payments.iter().map(|(it, to)| (it.cash_out.number, to.parts().map(String::from)));
        let mut salt = Hash([0; 32]);
        getrandom::fill(&mut salt.0).expect("the system has random numbers");
        let requests = payments.iter().map(|(it, _)| (it.cash_out.number, Marks::of(it))).collect();
        let origin = Some(Origin {
            treasury,
            first: run.first,
            last: run.last,
            requests,
            reuses_numbers,
            spells_all: true,
        });
        let record =
            Self { salt, instruction, payees: payees.collect(), origin, dropped: BTreeSet::new() };
        let bytes = serde_json::to_vec(&record).map_err(io::Error::from)?;
        run.seal = seal_of(&bytes, reuses_numbers);
        let (folder, path) = (folder_of(details), draft_of(details, run));
        // One that is cut short needs no temporary name, since no run gets its seal.
        let write = || {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            File::open(folder)?.sync_all()
        };
        write().map_err(|error| RunError::DraftUnwritten(path.clone(), error))
    }

    /// Copies the draft of a final `run`, if there is one, to its lasting name. Its file has these `payments`.
    pub fn keep(details: &Path, run: &BankRun, payments: &[(CashOut, BankAccount)]) -> Result<()> {
        let (folder, draft, path) =
            (folder_of(details), draft_of(details, run), path_of(details, run));
        let mut dropped = BTreeSet::from_iter(Self::load(details, run)?.payees.into_keys());
        payments.iter().for_each(|(it, _)| _ = dropped.remove(&it.number));
        let write = || {
            let mut bytes = fs::read(&draft)?;
            if !dropped.is_empty() {
                write!(bytes, "\n{}", serde_json::to_string(&dropped)?)?;
            }
            let mut file = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder)?;
            file.write_all(&bytes)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(folder)?.sync_all()
        };
        match write() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            written => written.map_err(|error| RunError::Unwritten(path, error)),
        }
    }

    /// Notes that the file of `run` has been written.
    pub fn remove_draft(details: &Path, run: &BankRun) -> io::Result<()> {
        let removed = fs::remove_file(draft_of(details, run));
        removed
            .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    /// The record in a file, and its seal.
    pub(super) fn read(path: &Path) -> Result<(Self, Digest)> {
        let text = fs::read_to_string(path)?;
        let (sealed, dropped) = text.split_once('\n').unwrap_or((&text, "[]"));
        let changed = |error| RunError::Changed(Some(error));
        let record: Self = serde_json::from_str(sealed).map_err(changed)?;
        let dropped = serde_json::from_str(dropped).map_err(changed)?;
        let seal =
            seal_of(sealed.as_bytes(), record.origin.as_ref().is_some_and(|it| it.reuses_numbers));
        let is_as_named = name_parts(path).is_some_and(|(_, start)| seal.starts_with(&start));
        is_as_named.then_some((Self { dropped, ..record }, seal)).ok_or(RunError::Changed(None))
    }

    /// That of a closed `run`, from beside the file of `details`.
    pub fn load(details: &Path, run: &BankRun) -> Result<Self> {
        let path = path_of(details, run);
        let read = || {
            // In this order, since another command may rename the draft meanwhile.
            let (record, seal) =
                Self::read(&draft_of(details, run)).or_else(|_| Self::read(&path))?;
            (seal == run.seal).then_some(record).ok_or(RunError::Changed(None))
        };
        read().map_err(|error| RunError::NoRecord(path.clone(), error.into()))
    }

    /// Fails unless the run was closed with this `instruction`.
    pub fn require(&self, instruction: &Instruction) -> Result<()> {
        let Instruction { payer: [name, iban, bic], day, address } = &self.instruction;
        let address =
            address.as_ref().map_or("no postal address".into(), |it| format!("the address {it:?}"));
        let bic = if bic.is_empty() { "no --bic".into() } else { format!("--bic {bic}") };
        let day = day.as_ref().map_or("no --date".into(), |day| format!("--date {day}"));
        let options = format!("--payer {name:?}, --iban {iban}, {bic}, {address} and {day}");
        (self.instruction == *instruction).then_some(()).ok_or(RunError::OtherInstruction(options))
    }

    /// Whose it is. A record of 0.4.0 does not say.
    pub fn treasury(&self) -> Option<Address> {
        self.origin.as_ref().map(|it| it.treasury)
    }

    /// Whether its file spells every name in basic letters.
    pub fn spells_all(&self) -> bool {
        self.origin.as_ref().is_some_and(|it| it.spells_all)
    }

    /// What tells `run` from others in its file. After a restore, another may have the same numbers.
    pub fn key(&self, run: &BankRun) -> String {
        self.origin.as_ref().map_or(run.first.to_string(), |_| hex::encode_upper(&run.seal[..8]))
    }

    pub(super) fn paid_numbers(&self) -> impl Iterator<Item = u64> {
        self.payees.keys().copied().filter(|number| !self.dropped.contains(number))
    }

    /// The first and the last number of its run.
    pub(super) fn numbers(&self) -> (u64, u64) {
        let paid =
            || (self.paid_numbers().min().unwrap_or(0), self.paid_numbers().max().unwrap_or(0));
        self.origin.as_ref().map_or_else(paid, |it| (it.first, it.last))
    }

    /// Those of the request that had this number. A record of 0.4.0 has none.
    pub fn marks(&self, number: u64) -> Option<Marks> {
        self.origin.as_ref()?.requests.get(&number).copied()
    }

    /// The name, the IBAN and the BIC for this number, as they are written.
    pub(super) fn paid_to(&self, number: u64) -> Option<&[String; 3]> {
        self.payees.get(&number)
    }

    /// The account at which the cash-out with this `number` is paid.
    pub fn payee(&self, number: u64) -> Result<BankAccount> {
        let [name, iban, bic] = self.paid_to(number).ok_or(RunError::NoPayee(number))?;
        Ok(BankAccount::new(name, iban, bic)?)
    }
}

fn path_of(details: &Path, run: &BankRun) -> PathBuf {
    details.with_file_name(format!("bank-run-{}-{:.8}.json", run.id, Hash(run.seal).to_string()))
}

pub(super) fn draft_of(details: &Path, run: &BankRun) -> PathBuf {
    path_of(details, run).with_extension("draft")
}

/// The run's id and the start of its seal, if `path` is that of a record or a draft.
pub(super) fn name_parts(path: &Path) -> Option<(&str, [u8; 4])> {
    path.extension().filter(|&it| it == "json" || is_draft(path))?;
    let (id, seal) = path.file_stem()?.to_str()?.strip_prefix("bank-run-")?.rsplit_once('-')?;
    Some((id, hex::decode(seal).ok()?.try_into().ok()?))
}

pub(super) fn is_draft(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "draft")
}

/// The folder in which a `file` lies.
pub fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."))
}
