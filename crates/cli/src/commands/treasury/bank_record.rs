//! The record of whom a bank run pays, which stays beside the members' bank details.
//!
//! It is on disk before its run is closed, and the run holds its hash, the *seal*. Every file for the bank
//! is written from it, so no later change of ids or details can give a reference another payee.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use marrowgate_treasury::pain001::BankAccount;
use marrowgate_treasury::{BankRun, CashOut};
use marrowgate_types::Hash;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    /// Random, so that nobody can test a guess of an account against the seal.
    secret: Hash,
    /// By a cash-out's number: the name, the IBAN and the BIC.
    payees: BTreeMap<u64, [String; 3]>,
}

impl Record {
    /// Saves the record of these `payments` beside the file of `details`, and gives `run` its seal.
    pub(super) fn save(
        details: &Path,
        run: &mut BankRun,
        payments: &[(CashOut, BankAccount)],
    ) -> anyhow::Result<()> {
        let payees = payments.iter().map(|(it, to)| (it.number, to.parts().map(String::from)));
        let mut secret = Hash([0; 32]);
        getrandom::fill(&mut secret.0).expect("the system has random numbers");
        let record = Self { secret, payees: payees.collect() };
        let bytes = serde_json::to_vec(&record)?;
        run.seal = Hash::of(&bytes).0;
        let (folder, path) = (folder_of(details), path_of(details, run));
        let write = || {
            let mut file = NamedTempFile::new_in(folder)?;
            file.write_all(&bytes)?;
            file.persist_noclobber(&path)?.sync_all()?;
            File::open(folder)?.sync_all()
        };
        write().with_context(|| format!("nothing was sent: cannot write {}", path.display()))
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
