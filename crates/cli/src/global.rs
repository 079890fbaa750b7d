//! The options that every command takes.

use std::fmt::Display;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use anyhow::Context;
use marrowgate_client::Client;
use marrowgate_payments::{Leftover, Note, Notebook};
use marrowgate_types::{Address, SecretKey};
use serde::Serialize;

use crate::long_json::{LongJson, write_value};
use crate::out::Out;
use crate::{passphrase, show};

/// Up to this much is printed in one write, so that a reader who takes only the first line has still
/// been given all. No pipe holds more.
const WRITE_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct Global {
    /// The node to talk to, or several with commas between [default: http://127.0.0.1:7400]
    #[arg(long, global = true, env = "MARROWGATE_API", hide_env_values = true, value_name = "URL")]
    pub(crate) api: Option<String>,
    /// Whether `api` comes from the command line, and not from the environment.
    #[arg(skip)]
    pub(crate) api_is_typed: bool,
    /// The certificates that HTTPS trusts, in PEM [default: the system's]
    #[arg(long, global = true, env = "MARROWGATE_CA", value_name = "FILE")]
    pub(crate) ca: Option<PathBuf>,
    /// The client from which this command shows things, if that accepts stale answers.
    #[arg(skip)]
    pub(crate) may_be_stale: OnceLock<Client>,
    /// Whether a treasury's command speaks of units, tips and blocks too.
    #[arg(skip)]
    pub(crate) is_verbose: OnceLock<bool>,
    /// The folder that a treasury's command was given for the records of bank payouts.
    #[arg(skip)]
    pub(crate) bank_records: OnceLock<PathBuf>,
    /// The notes of the payment whose outcome the command is about to print.
    #[arg(skip)]
    notes: Mutex<Vec<Note>>,
    /// Set once it has printed that payment, to whether it had ended.
    #[arg(skip)]
    shown: OnceLock<bool>,
    /// The key file that signs
    #[arg(long, global = true, env = "MARROWGATE_KEY", value_name = "FILE")]
    pub(crate) key: Option<PathBuf>,
    /// That file's key, once it has been read, so that its passphrase is asked for once.
    #[arg(skip)]
    secret_key: OnceLock<SecretKey>,
    /// The member's account for which --key signs [default: the key's own address]
    #[arg(long, global = true, env = "MARROWGATE_ACCOUNT", value_name = "ADDRESS")]
    pub(crate) account: Option<Address>,
    /// Print one JSON object on standard output
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

impl Global {
    /// The nodes that `--api` names, or the one on this machine.
    pub(crate) fn url(&self) -> &str {
        self.api.as_deref().unwrap_or("http://127.0.0.1:7400")
    }

    /// A client of the nodes at `url`, which trusts what `--ca` names.
    pub(crate) fn client_of(&self, url: &str) -> anyhow::Result<Client> {
        let read = |file| std::fs::read(file).with_context(|| format!("cannot read {file:?}"));
        let roots = self.ca.as_ref().map(read).transpose()?;
        Ok(Client::trusting(url, roots.as_deref())?)
    }

    /// The key that `--key` names.
    pub(crate) fn secret_key(&self) -> anyhow::Result<SecretKey> {
        if let Some(key) = self.secret_key.get() {
            return Ok(key.clone());
        }
        let key = passphrase::read_key(self.key_file()?)?;
        Ok(self.secret_key.get_or_init(|| key).clone())
    }

    fn key_file(&self) -> anyhow::Result<&Path> {
        self.key.as_deref().context(
            "this command signs with a key: name its file with --key FILE or MARROWGATE_KEY",
        )
    }

    /// The account that `--account` or `--key` names. That needs no passphrase.
    pub(crate) fn sender(&self) -> anyhow::Result<Address> {
        self.account.map_or_else(|| Ok(marrowgate_keyfile::address(self.key_file()?)?), Ok)
    }

    /// How old the answers are that this command shows, if they are stale.
    pub(crate) fn stale_age_ms(&self) -> Option<u64> {
        Some(self.may_be_stale.get()?.stale_age()?.as_millis() as u64)
    }

    /// Prints a command's result: `value` with `--json`, and `text` without.
    pub(crate) fn print(&self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        self.print_long(value, &LongJson::default(), text)
    }

    /// The same for an object that also has these `long` fields.
    pub(crate) fn print_long(
        &self,
        value: &impl Serialize,
        long: &LongJson,
        text: impl Display,
    ) -> anyhow::Result<()> {
        match self.write(value, long, text) {
            // A reader such as `head` has had all that it wants.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context("cannot write to standard output"),
        }
    }

    /// The same for where a transaction stands. A payment's note stays unless that can be written.
    pub(crate) fn print_outcome(
        &self,
        value: &impl Serialize,
        long: &LongJson,
        text: impl Display,
        has_ended: bool,
    ) -> anyhow::Result<()> {
        if self.notes.lock().expect("no thread panics with it").is_empty() {
            return self.print_long(value, long, text);
        }
        self.write(value, long, text).context(
            "cannot write the payment's outcome to standard output: run the command again to learn \
             how to see it",
        )?;
        self.shown.get_or_init(|| has_ended);
        Ok(())
    }

    fn write(&self, value: &impl Serialize, long: &LongJson, text: impl Display) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(WRITE_BYTES, Out::lock());
        match (self.stale_age_ms(), self.json) {
            (None, true) if long.is_empty() => out.write_all(&serde_json::to_vec(value)?)?,
            (age_ms, true) => {
                let mut value = serde_json::to_value(value)?;
                if let Some(age_ms) = age_ms {
                    (value["stale"], value["age_ms"]) = (true.into(), age_ms.into());
                }
                match value.as_object() {
                    Some(fields) => long.write(fields, &mut out)?,
                    None => write_value(&mut out, value)?,
                }
            }
            (None, false) => write!(out, "{text}")?,
            (Some(age_ms), false) => write!(
                out,
                "STALE: this is {} old. The chain has stopped, or the node is cut off and behind.\n\
                 {text}",
                show::duration(age_ms)
            )?,
        }
        writeln!(out)?;
        out.flush()
    }

    /// Where this user's notes of payments are kept.
    pub(crate) fn notebook(&self) -> Notebook {
        Notebook::of_user(self.key.as_deref())
    }

    /// Has a payment's note cleared as the program ends, if [`Self::print_outcome`] has succeeded.
    pub(crate) fn clear_once_shown(&self, note: Note) {
        self.notes.lock().expect("no thread panics with it").push(note);
    }
}

/// A note that stays is no error of the command's, since whoever ran that again might pay twice.
pub(crate) fn warn_of(cleared: Result<(), Leftover>) {
    cleared.unwrap_or_else(|leftover| eprintln!("warning: {leftover}"));
}

/// The notes go last of all, since a command that is killed before it ends has told nobody.
impl Drop for Global {
    fn drop(&mut self) {
        let notes = self.notes.get_mut().into_iter().flat_map(|it| it.drain(..));
        match self.shown.get() {
            Some(true) => notes.map(Note::settle).for_each(warn_of),
            Some(false) => notes.map(Note::set_aside).for_each(warn_of),
            None => {}
        }
    }
}
