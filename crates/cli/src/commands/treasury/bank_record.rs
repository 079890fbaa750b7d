//! The record of whom a bank run pays, which stays beside the members' bank details.
//!
//! It is on disk before its run is closed, and the run holds its hash, the *seal*. Every file for the bank
//! is written from it, so no later change of ids or details can give a reference another payee.
//! Nor can the payer or the day change: a bank might then not see that a file is a duplicate.
//!
//! It is a *draft* until its run is final, and gets its lasting name before any file is written. So a
//! record with that name says that the bank may have paid, whatever the chain remembers.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use marrowgate_treasury::pain001::BankAccount;
use marrowgate_treasury::{BankRun, CashOut, Digest};
use marrowgate_types::{Address, Amount, Hash};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    /// Random, so that nobody can test a guess of an account against the seal.
    /// Release 0.4.0 must not read a later record, since it would give the file another message id.
    #[serde(alias = "secret")]
    salt: Hash,
    instruction: Instruction,
    /// By a cash-out's number: the name, the IBAN and the BIC.
    payees: BTreeMap<u64, [String; 3]>,
    /// The records of 0.4.0 have none.
    origin: Option<Origin>,
}

/// What the chain held when a run was closed.
#[derive(Serialize, Deserialize)]
struct Origin {
    treasury: Address,
    first: u64,
    last: u64,
    /// By a cash-out's number: where its coins came from, and how many.
    requests: BTreeMap<u64, (Address, Amount)>,
}

/// From which account a run is paid, and when.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Instruction {
    /// The name, the IBAN and the BIC.
    pub(super) payer: [String; 3],
    pub(super) day: Option<String>,
    /// The street, the postcode, the town and the country.
    pub(super) address: Option<[String; 4]>,
}

impl Record {
    /// Saves the draft for these `payments` beside the file of `details`, and gives `run` its seal.
    pub(super) fn save(
        details: &Path,
        treasury: Address,
        run: &mut BankRun,
        instruction: Instruction,
        payments: &[(CashOut, BankAccount)],
    ) -> anyhow::Result<()> {
        let payees = payments.iter().map(|(it, to)| (it.number, to.parts().map(String::from)));
        let mut salt = Hash([0; 32]);
        getrandom::fill(&mut salt.0).expect("the system has random numbers");
        let requests =
            payments.iter().map(|(it, _)| (it.number, (it.address, it.amount))).collect();
        let origin = Some(Origin { treasury, first: run.first, last: run.last, requests });
        let record = Self { salt, instruction, payees: payees.collect(), origin };
        let bytes = serde_json::to_vec(&record)?;
        run.seal = Hash::of(&bytes).0;
        let (folder, path) = (folder_of(details), draft_of(details, run));
        // One that is cut short needs no temporary name, since no run gets its seal.
        let write = || {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            File::open(folder)?.sync_all()
        };
        write().with_context(|| format!("nothing was sent: cannot write {}", path.display()))
    }

    /// Gives the draft of a final `run` its lasting name, unless it has that.
    pub(super) fn keep(details: &Path, run: &BankRun) -> anyhow::Result<()> {
        let path = path_of(details, run);
        match fs::rename(draft_of(details, run), &path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            renamed => renamed.and_then(|()| File::open(folder_of(details))?.sync_all()),
        }
        .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn is_beside(details: &Path, run: &BankRun) -> io::Result<bool> {
        Ok(draft_of(details, run).try_exists()? || path_of(details, run).try_exists()?)
    }

    /// The record in a file, and its seal.
    pub(super) fn read(path: &Path) -> anyhow::Result<(Self, Digest)> {
        let bytes = fs::read(path)?;
        Ok((serde_json::from_slice(&bytes).context("it has been changed")?, Hash::of(&bytes).0))
    }

    pub(super) fn load(details: &Path, run: &BankRun) -> anyhow::Result<Self> {
        let path = path_of(details, run);
        let read = || {
            // In this order, since another command may rename the draft meanwhile.
            let (record, seal) =
                Self::read(&draft_of(details, run)).or_else(|_| Self::read(&path))?;
            ensure!(seal == run.seal, "it has been changed");
            Ok(record)
        };
        read().with_context(|| {
            format!(
                "this run is closed, and only its record says whom it pays. Copy that from beside the \
                 bank details of whoever closed it. Cannot use {}",
                path.display()
            )
        })
    }

    pub(super) fn require(&self, instruction: &Instruction) -> anyhow::Result<()> {
        let Instruction { payer: [name, iban, bic], day, address } = &self.instruction;
        let address =
            address.as_ref().map_or("no postal address".into(), |it| format!("the address {it:?}"));
        let bic = if bic.is_empty() { "no --bic".into() } else { format!("--bic {bic}") };
        let day = day.as_ref().map_or("no --date".into(), |day| format!("--date {day}"));
        ensure!(
            self.instruction == *instruction,
            "this run was closed with --payer {name:?}, --iban {iban}, {bic}, {address} and {day}. Give the \
             same, since a bank might pay a file that differs a second time"
        );
        Ok(())
    }

    pub(super) fn treasury(&self) -> Option<Address> {
        self.origin.as_ref().map(|it| it.treasury)
    }

    /// What tells `run` from others in its file. After a restore, another may have the same numbers.
    pub(super) fn key(&self, run: &BankRun) -> String {
        self.origin.as_ref().map_or(run.first.to_string(), |_| hex::encode_upper(&run.seal[..8]))
    }

    pub(super) fn paid_numbers(&self) -> impl Iterator<Item = u64> {
        self.payees.keys().copied()
    }

    /// The first and the last number of its run.
    pub(super) fn numbers(&self) -> (u64, u64) {
        let paid =
            || (self.paid_numbers().min().unwrap_or(0), self.paid_numbers().max().unwrap_or(0));
        self.origin.as_ref().map_or_else(paid, |it| (it.first, it.last))
    }

    /// Whether it pays this very request. A record of 0.4.0 can tell only by its member's `account`.
    pub(super) fn pays(&self, cash_out: &CashOut, account: Option<&BankAccount>) -> bool {
        let CashOut { number, address, amount, .. } = *cash_out;
        match &self.origin {
            Some(origin) => origin.requests.get(&number) == Some(&(address, amount)),
            None => self.payees.get(&number).is_some_and(|[name, iban, _]| {
                account.map(BankAccount::parts).is_some_and(|now| now[0] == name || now[1] == iban)
            }),
        }
    }

    pub(super) fn payee(&self, number: u64) -> anyhow::Result<BankAccount> {
        let lacking = || format!("the run's record has no payee for cash-out {number}");
        let [name, iban, bic] = self.payees.get(&number).with_context(lacking)?;
        Ok(BankAccount::new(name, iban, bic)?)
    }
}

fn path_of(details: &Path, run: &BankRun) -> PathBuf {
    details.with_file_name(format!("bank-run-{}-{:.8}.json", run.id, Hash(run.seal).to_string()))
}

fn draft_of(details: &Path, run: &BankRun) -> PathBuf {
    path_of(details, run).with_extension("draft")
}

/// The run's id in the lasting name of a record.
pub(super) fn run_id_in(path: &Path) -> Option<&str> {
    let name = path.file_name()?.to_str()?.strip_prefix("bank-run-")?.strip_suffix(".json")?;
    let (id, seal) = name.rsplit_once('-')?;
    (seal.len() == 8 && hex::decode(seal).is_ok()).then_some(id)
}

pub(super) fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."))
}
