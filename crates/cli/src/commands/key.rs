//! `marrowgate key`.

use std::path::{Path, PathBuf};

use marrowgate_types::{Address, SecretKey};
use serde_json::json;

use crate::{Global, passphrase};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a key in a new file that only you can read
    New {
        /// Where to keep it. An existing file is never overwritten
        file: PathBuf,
        /// Encrypt it with a passphrase, which you type or set in MARROWGATE_PASSPHRASE
        // It protects a file that is stolen, and is off because a node cannot open such a key, and a
        // forgotten passphrase loses it. Turn it on for a person's key. See `journal/members-accounts.md`.
        #[arg(long)]
        passphrase: bool,
    },
    /// Copy a key to a new file, to give it a passphrase, change that or take it off
    Copy {
        /// The key file
        file: PathBuf,
        /// The new file. An existing one is never overwritten
        copy: PathBuf,
        /// Encrypt the copy with a passphrase
        #[arg(long)]
        passphrase: bool,
    },
    /// Show the address of the key in a file
    Show {
        /// The key file
        file: PathBuf,
    },
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let address = match args.action {
        Action::New { file, passphrase } => {
            save(&file, &marrowgate_keyfile::generate(), passphrase)?
        }
        Action::Copy { file, copy, passphrase } => {
            save(&copy, &passphrase::read_key(&file)?, passphrase)?
        }
        Action::Show { file } => marrowgate_keyfile::address(&file)?,
    };
    global.print(&json!({ "address": address }), address)
}

fn save(file: &Path, key: &SecretKey, is_sealed: bool) -> anyhow::Result<Address> {
    match is_sealed {
        true => marrowgate_keyfile::write_sealed(file, key, &passphrase::choose()?)?,
        false => marrowgate_keyfile::write(file, key)?,
    }
    Ok(key.address())
}
