//! The passphrase of a key file: from `MARROWGATE_PASSPHRASE`, or else typed on the terminal.

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Context, ensure};
use marrowgate_keyfile::KeyFileError;
use marrowgate_types::SecretKey;

const VARIABLE: &str = "MARROWGATE_PASSPHRASE";

fn ask(question: &str) -> anyhow::Result<String> {
    if let Some(given) = std::env::var_os(VARIABLE) {
        return given.into_string().ok().with_context(|| format!("{VARIABLE} is not UTF-8"));
    }
    ensure!(io::stdin().is_terminal(), "a passphrase is needed: use a terminal, or set {VARIABLE}");
    rpassword::prompt_password(question).context("cannot read the passphrase")
}

/// The key in a file, which may have a passphrase.
pub(crate) fn read_key(path: &Path) -> anyhow::Result<SecretKey> {
    match marrowgate_keyfile::read(path) {
        Err(KeyFileError::Sealed(_)) => {
            let passphrase = ask(&format!("Passphrase of {}: ", path.display()))?;
            Ok(marrowgate_keyfile::read_sealed(path, &passphrase)?)
        }
        read => Ok(read?),
    }
}

/// A new passphrase, typed twice.
pub(crate) fn choose() -> anyhow::Result<String> {
    let passphrase = ask("New passphrase: ")?;
    ensure!(ask("The same again: ")? == passphrase, "nothing was written, because the two differ");
    Ok(passphrase)
}
