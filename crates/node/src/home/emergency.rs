//! A home's part in an emergency restart, and the files of pledges that operators exchange.
//!
//! What the operator has signed and accepted lies in the file `restarts`, beside the key. It outlasts
//! `data`, so a producer that loses its disk after it has pledged still votes no more.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::replace_file;
use marrowgate_replica::{
    BadPledges, CannotPledge, Config, Restarts, RestartsFile, RivalAccepted, SignedPledge, Stopped,
};
use marrowgate_types::{Committee, Hash, ProducerId, encode};

use super::{Home, HomeError, HomeLock, at, exists, invalid};

const RESTARTS_FILE: &str = "restarts";
const RESTARTS: &[u8] = b"marrowgate restarts 2\n";
const RESTARTS_1: &[u8] = b"marrowgate restarts 1\n";
const PLEDGE: &[u8] = b"marrowgate pledge 1\n";
/// Enough for the handovers of 10,000 changes among 60 producers.
const MAX_FILE_BYTES: u64 = 128 << 20;

/// Why a restart cannot be signed or accepted. Nothing has been changed, unless a write has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RestartError {
    #[error(transparent)]
    Home(#[from] HomeError),
    #[error(transparent)]
    Refused(#[from] CannotPledge),
    #[error("{0} was signed for another restart or chain: compare the hash with its signer")]
    OtherRestart(PathBuf),
    #[error(
        "one producer has signed both {0} and {1}, at different blocks. Leave out the file that it wrote \
         first, and every other pledge from before a restore"
    )]
    SignedTwice(PathBuf, PathBuf),
    #[error(transparent)]
    Rival(RivalAccepted),
    #[error("these files do not make a restart")]
    Unsound(#[source] BadPledges),
    #[error(
        "nothing was signed, because a home keeps its own file under the name `{RESTARTS_FILE}`: give \
         --out another name"
    )]
    ReservedName,
    #[error("nothing was signed, because {0} cannot be written")]
    Unwritable(PathBuf, #[source] io::Error),
    #[error(
        "no pledge was written, but this producer may be bound to the restart already. `marrowgate \
         chain restart plan` says whether it is. Sign again once its home can be written"
    )]
    PerhapsBound(#[source] HomeError),
    #[error(
        "this producer is now bound to the restart, and votes no more until that begins. To get its \
         pledge, run the same command with another --out, because {0} could not be written"
    )]
    BoundWithoutFile(PathBuf, #[source] io::Error),
}

/// A line that names the file's kind, a hash that shows damage, and the value.
fn contents(kind: &[u8], value: &impl BorshSerialize) -> Vec<u8> {
    let bytes = encode(value);
    [kind, &Hash::of(&bytes).0, &bytes].concat()
}

/// Calls `bind` only if `file` can be written, and writes the `pledge` there only after that.
fn bind_and_write(
    bind: impl FnOnce() -> Result<(), HomeError>,
    file: &Path,
    pledge: &[u8],
) -> Result<(), RestartError> {
    // The trial writes zeros, since a crash must leave no pledge of a producer that still votes.
    let trial = replace_file(file, &vec![0; pledge.len()]).and_then(|()| fs::remove_file(file));
    trial.map_err(|error| RestartError::Unwritable(file.into(), error))?;
    bind().map_err(RestartError::PerhapsBound)?;
    replace_file(file, pledge).map_err(|error| RestartError::BoundWithoutFile(file.into(), error))
}

/// The encoded value in the contents of a file of that `kind`.
fn body<'a>(contents: &'a [u8], kind: &[u8]) -> Option<&'a [u8]> {
    let (hash, value) = contents.strip_prefix(kind)?.split_first_chunk()?;
    (Hash::of(value).0 == *hash).then_some(value)
}

fn decode<T: BorshDeserialize>(contents: &[u8], kind: &[u8]) -> Option<T> {
    borsh::from_slice(body(contents, kind)?).ok()
}

fn decode_restarts(contents: &[u8]) -> Option<Restarts> {
    decode(contents, RESTARTS).or_else(|| Restarts::of_format_1(body(contents, RESTARTS_1)?))
}

fn read<T>(path: &Path, decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<T, HomeError> {
    let mut bytes = Vec::new();
    let read = fs::File::open(path).and_then(|it| it.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
    read.map_err(at(path))?;
    decode(&bytes)
        .ok_or("it is damaged, or `marrowgate chain restart` did not write it")
        .map_err(invalid(path))
}

/// A stopped producer whose operator may pledge for a restart.
pub struct Signing<'a> {
    /// What its disk shows.
    pub node: Stopped,
    home: &'a Home,
    config: Config,
    _lock: HomeLock,
}

impl Signing<'_> {
    /// The committee without the `leavers`, if this producer may pledge for it.
    pub fn plan(&self, leavers: &[ProducerId]) -> Result<Committee, CannotPledge> {
        self.node.plan(&self.config, leavers)
    }

    /// Whether it has pledged for a restart that has yet to begin.
    pub fn has_pledged(&self) -> bool {
        self.node.has_pledged(&self.config)
    }

    /// Whether that pledge has the hash of today's plan without the `leavers`.
    pub fn has_current_pledge(&self, leavers: &[ProducerId]) -> bool {
        self.node.has_current_pledge(&self.config, leavers)
    }

    /// Ends this producer's voting until a restart, and then writes its pledge to `file`.
    pub fn sign(mut self, leavers: &[ProducerId], file: &Path) -> Result<(), RestartError> {
        if file.file_name().is_some_and(|name| name.eq_ignore_ascii_case(RESTARTS_FILE)) {
            return Err(RestartError::ReservedName);
        }
        let signed = self.node.pledge(&mut self.config, leavers)?;
        let bind = || self.home.save_restarts(&self.config.restarts);
        bind_and_write(bind, file, &contents(PLEDGE, &signed))
    }
}

impl RestartsFile for Home {
    fn save(&self, restarts: &Restarts) -> io::Result<()> {
        let old = restarts.in_format_1().map(|it| contents(RESTARTS_1, &it));
        replace_file(&self.restarts_file(), &old.unwrap_or_else(|| contents(RESTARTS, restarts)))
    }
}

impl Home {
    fn restarts_file(&self) -> PathBuf {
        self.0.join(RESTARTS_FILE)
    }

    fn save_restarts(&self, restarts: &Restarts) -> Result<(), HomeError> {
        RestartsFile::save(self, restarts).map_err(at(&self.restarts_file()))
    }

    pub(super) fn restarts(&self) -> Result<Restarts, HomeError> {
        let path = self.restarts_file();
        if exists(&path)? { read(&path, decode_restarts) } else { Ok(Restarts::default()) }
    }

    /// Accepts the restarts with these `hashes`, and returns those that are new. The caller holds the lock.
    pub(crate) fn accept_restored(&self, mut hashes: Vec<Hash>) -> Result<Vec<Hash>, HomeError> {
        let mut restarts = self.restarts()?;
        hashes.retain(|&hash| restarts.accept(hash));
        if !hashes.is_empty() {
            self.save_restarts(&restarts)?;
        }
        Ok(hashes)
    }

    /// Takes the home of a stopped producer, and reads its data.
    pub fn open_for_signing(&self, marks: Option<&Path>) -> Result<Signing<'_>, HomeError> {
        crate::raise_open_file_limit();
        let (_lock, mut config) = (self.lock()?, self.replica_config(&self.settings()?)?);
        self.prepare_start()?;
        config.marks = self.mark_places(marks, &config.genesis, config.key.address())?;
        let node = Stopped::open(&config, &self.open_disk()?, crate::now());
        Ok(Signing { node: node.map_err(HomeError::Halt)?, home: self, config, _lock })
    }

    /// Lets the node follow the restart with this `hash`, whose pledges may be given in `files`.
    pub fn accept_restart(&self, hash: Hash, files: &[PathBuf]) -> Result<(), RestartError> {
        let (_lock, mut config) = (self.lock()?, self.replica_config(&self.settings()?)?);
        let signed = files.iter().map(|file| read(file, |it| decode::<SignedPledge>(it, PLEDGE)));
        config.accept_restart(hash, &signed.collect::<Result<Vec<_>, _>>()?).map_err(|bad| {
            match bad {
                BadPledges::OtherRestart(at) => RestartError::OtherRestart(files[at].clone()),
                BadPledges::SignedTwice(one, other) => {
                    RestartError::SignedTwice(files[one].clone(), files[other].clone())
                }
                BadPledges::Rival(rival) => RestartError::Rival(rival),
                BadPledges::Unsound(_) => RestartError::Unsound(bad),
            }
        })?;
        Ok(self.save_restarts(&config.restarts)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_restarts_of_the_fourth_release_keep_their_pledge_and_their_hashes() {
        let (pledge, accepted) = ((3_u64, vec![ProducerId(4)]), vec![Hash([7; 32])]);
        let none = Vec::<u8>::new();
        let old = contents(RESTARTS_1, &(Some(&pledge), &accepted, &none));
        let new = contents(RESTARTS, &(Some((&pledge, &none)), &accepted, &none));
        assert_eq!(contents(RESTARTS, &decode_restarts(&old).unwrap()), new);
    }

    #[test]
    fn a_write_that_fails_after_the_binding_says_so_and_how_to_get_the_pledge() {
        let folder = tempfile::tempdir().unwrap();
        // This succeeds only while the folder is empty, so no pledge precedes the binding.
        let bind = || fs::remove_dir(folder.path()).map_err(at(folder.path()));
        let failed = bind_and_write(bind, &folder.path().join("p1.pledge"), b"pledge");
        let said = failed.unwrap_err().to_string();
        assert!(said.contains("is now bound") && said.contains("another --out"), "{said}");
    }
}
