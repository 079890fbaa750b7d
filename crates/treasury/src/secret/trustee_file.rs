//! A trustee's own file for one meeting: a random salt, and what they have answered.
//!
//! Their secret follows from the salt and their key together. So the file alone tells nothing, and deleting it
//! erases their share. It is a list of lines that only grows, each of which is on disk before anything that
//! depends on it is sent. A line that a crash has cut short therefore counts for nothing.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use marrowgate_types::{Hash, SecretKey, encode};

use super::{SecretError, random};
use crate::Digest;

const SALT: &str = "marrowgate-trustee-1";
/// That is room for 7,000 ballots.
const MAX_BYTES: u64 = 1 << 20;

/// The open file, which no other process can open meanwhile.
#[derive(Debug)]
pub struct TrusteeFile {
    name: String,
    file: File,
    lines: Vec<(String, Hash)>,
}

impl TrusteeFile {
    /// Opens the file. If it is missing and `may_create`, it makes it.
    pub fn open(path: &Path, may_create: bool) -> Result<Self, SecretError> {
        let name = path.display().to_string();
        match Self::load(path, may_create) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !may_create => {
                Err(SecretError::NoFile(name))
            }
            loaded => loaded.map_err(|error| SecretError::File(name, error)),
        }
    }

    fn load(path: &Path, may_create: bool) -> io::Result<Self> {
        let file =
            OpenOptions::new().read(true).append(true).create(may_create).mode(0o600).open(path)?;
        file.lock()?;
        let mut text = String::new();
        (&file).take(MAX_BYTES + 1).read_to_string(&mut text)?;
        let whole = &text[..text.rfind('\n').map_or(0, |at| at + 1)];
        let is_ours = text.starts_with(SALT) || SALT.starts_with(&text);
        let lines = parse(whole).filter(|_| is_ours && text.len() as u64 <= MAX_BYTES);
        let lines =
            lines.ok_or_else(|| io::Error::other("it is no trustee's file, or is damaged"))?;
        if lines.is_empty() && !may_create {
            return Err(io::ErrorKind::NotFound.into());
        }
        file.set_len(whole.len() as u64)?;
        let mut own_file = Self { name: path.display().to_string(), file, lines };
        if own_file.lines.is_empty() {
            own_file.append(SALT.into(), Hash(random()))?;
        }
        // An earlier run may have died before it had synced.
        own_file.file.sync_all()?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
        Ok(own_file)
    }

    fn append(&mut self, name: String, value: Hash) -> io::Result<()> {
        self.file.write_all(format!("{name} {value}\n").as_bytes())?;
        self.lines.push((name, value));
        self.file.sync_all()
    }

    /// Where it lies.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub(super) fn seed(&self, key: &SecretKey) -> Digest {
        Hash::of(&encode(&(SALT, key.seed(), self.lines[0].1))).0
    }

    /// What the `subject` was shown as, if the trustee has answered it.
    pub(super) fn answer_to(&self, subject: &Digest) -> Option<Hash> {
        let subject = Hash(*subject).to_string();
        self.lines.iter().find(|(name, _)| *name == subject).map(|it| it.1)
    }

    /// Notes that the trustee answers the `subject` as it is `shown`, unless they have answered it as another.
    pub(super) fn answer_once(
        &mut self,
        what: &'static str,
        subject: &Digest,
        shown: Hash,
    ) -> Result<(), SecretError> {
        match self.answer_to(subject) {
            Some(earlier) if earlier == shown => Ok(()),
            Some(_) => Err(SecretError::AnsweredOtherwise(what)),
            None => self
                .append(Hash(*subject).to_string(), shown)
                .map_err(|it| SecretError::File(self.name.clone(), it)),
        }
    }
}

fn parse(text: &str) -> Option<Vec<(String, Hash)>> {
    let line = |line: &str| {
        let (name, value) = line.split_once(' ')?;
        (name == SALT || name.parse::<Hash>().is_ok()).then_some((name.into(), value.parse().ok()?))
    };
    text.lines().map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_at_any_byte_keeps_every_whole_line_and_the_file_usable() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("mine.trustee"), SecretKey::from_seed([1; 32]));
        let mut own_file = TrusteeFile::open(&path, true).unwrap();
        own_file.answer_once("tally", &[2; 32], Hash([3; 32])).unwrap();
        let (seed, bytes) = (own_file.seed(&key), std::fs::read(&path).unwrap());
        drop(own_file);
        for cut in 0..=bytes.len() {
            std::fs::write(&path, &bytes[..cut]).unwrap();
            let has_salt = bytes[..cut].contains(&b'\n');
            assert_eq!(TrusteeFile::open(&path, false).is_ok(), has_salt);
            let mut own_file = TrusteeFile::open(&path, true).unwrap();
            assert_eq!(own_file.seed(&key) == seed, has_salt);
            let other = own_file.answer_once("tally", &[2; 32], Hash([4; 32]));
            assert_eq!(other.is_err(), cut == bytes.len());
            drop(own_file);
            TrusteeFile::open(&path, false).unwrap();
        }
    }

    #[test]
    fn another_file_is_refused_and_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key.json");
        for text in ["{\"seed\": 1}", "one\ntwo\n", "marrowgate-trustee-1 00\n"] {
            std::fs::write(&path, text).unwrap();
            assert!(matches!(TrusteeFile::open(&path, true), Err(SecretError::File(..))));
            assert_eq!(std::fs::read_to_string(&path).unwrap(), text);
        }
    }
}
