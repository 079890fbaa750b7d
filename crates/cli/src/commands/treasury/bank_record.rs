//! The record of whom a bank run pays, which stays beside the members' bank details.
//!
//! It is on disk before its run is closed, and the run holds its hash, the *seal*. Every file for the bank
//! is written from it, so no later change of ids or details can give a reference another payee.
//! Nor can the payer or the day change: a bank might then not see that a file is a duplicate.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use marrowgate_treasury::pain001::BankAccount;
use marrowgate_treasury::{BankRun, CashOut};
use marrowgate_types::Hash;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    /// Random, so that nobody can test a guess of an account against the seal.
    secret: Hash,
    instruction: Instruction,
    /// By a cash-out's number: the name, the IBAN and the BIC.
    payees: BTreeMap<u64, [String; 3]>,
}

/// From which account a run is paid, and when.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Instruction {
    /// The name, the IBAN and the BIC.
    pub(super) payer: [String; 3],
    pub(super) day: Option<String>,
}

impl Record {
    /// Saves the record of these `payments` beside the file of `details`, and gives `run` its seal.
    pub(super) fn save(
        details: &Path,
        run: &mut BankRun,
        instruction: Instruction,
        payments: &[(CashOut, BankAccount)],
    ) -> anyhow::Result<()> {
        let payees = payments.iter().map(|(it, to)| (it.number, to.parts().map(String::from)));
        let mut secret = Hash([0; 32]);
        getrandom::fill(&mut secret.0).expect("the system has random numbers");
        let record = Self { secret, instruction, payees: payees.collect() };
        let bytes = serde_json::to_vec(&record)?;
        run.seal = Hash::of(&bytes).0;
        let (folder, path) = (folder_of(details), path_of(details, run));
        // One that is cut short needs no temporary name, since no run gets its seal.
        let write = || {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            File::open(folder)?.sync_all()
        };
        write().with_context(|| format!("nothing was sent: cannot write {}", path.display()))
    }

    pub(super) fn is_beside(details: &Path, run: &BankRun) -> std::io::Result<bool> {
        path_of(details, run).try_exists()
    }

    pub(super) fn load(details: &Path, run: &BankRun) -> anyhow::Result<Self> {
        let path = path_of(details, run);
        let read = || {
            let bytes = fs::read(&path)?;
            ensure!(Hash::of(&bytes).0 == run.seal, "it has been changed");
            Ok(serde_json::from_slice(&bytes)?)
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
        let Instruction { payer: [name, iban, bic], day } = &self.instruction;
        let bic = if bic.is_empty() { "no --bic".into() } else { format!("--bic {bic}") };
        let day = day.as_ref().map_or("no --date".into(), |day| format!("--date {day}"));
        ensure!(
            self.instruction == *instruction,
            "this run was closed with --payer {name:?}, --iban {iban}, {bic} and {day}. Give the \
             same, since a bank might pay a file that differs a second time"
        );
        Ok(())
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

pub(super) fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."))
}
