//! Secret keys on disk.
//!
//! A key file is readable only by its owner from the moment it exists, is synced before its address
//! is shown to anyone, and is never overwritten. It may be [sealed](write_sealed) with a passphrase.

mod sealed;

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use marrowgate_types::{Address, SecretKey};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use self::sealed::Sealed;

const MAX_FILE_BYTES: u64 = 4096;
const MIN_PASSPHRASE_CHARS: usize = 10;

#[derive(Serialize, Deserialize)]
struct Contents {
    /// Follows from the seed, and shows up a damaged one.
    address: Address,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

/// Why a key file could not be written or read. No message repeats any of the file's contents.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum KeyFileError {
    #[error("{0} already exists, and a key is never overwritten: choose another name")]
    Exists(PathBuf),
    #[error("there is no key file at {0}: check the path, or make one with `marrowgate key new`")]
    Missing(PathBuf),
    #[error("{0} is not a key file: name one that `marrowgate key new` made")]
    Malformed(PathBuf),
    #[error("the seed in {0} does not match its address: restore the file from a backup")]
    Damaged(PathBuf),
    #[error("{0} has a passphrase, and this needs a key without one: see `marrowgate key copy`")]
    Sealed(PathBuf),
    #[error("the passphrase of {0} is wrong, or the file is damaged")]
    WrongPassphrase(PathBuf),
    #[error("a passphrase needs at least {MIN_PASSPHRASE_CHARS} characters")]
    ShortPassphrase,
    #[error("cannot use the key file {path}")]
    Io { path: PathBuf, source: io::Error },
}

/// A new key from the operating system's randomness.
pub fn generate() -> SecretKey {
    SecretKey::from_seed(random())
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system supplies randomness");
    bytes
}

/// Makes a key and saves it in a new file.
pub fn create(path: &Path) -> Result<SecretKey, KeyFileError> {
    let key = generate();
    write(path, &key)?;
    Ok(key)
}

/// Saves `key` in a new file.
pub fn write(path: &Path, key: &SecretKey) -> Result<(), KeyFileError> {
    write_new(path, &Contents { address: key.address(), seed: key.seed() })
}

/// The same, encrypted with a passphrase.
pub fn write_sealed(path: &Path, key: &SecretKey, passphrase: &str) -> Result<(), KeyFileError> {
    if passphrase.chars().count() < MIN_PASSPHRASE_CHARS {
        return Err(KeyFileError::ShortPassphrase);
    }
    write_new(path, &Sealed::new(key, passphrase))
}

fn write_new(path: &Path, contents: &impl Serialize) -> Result<(), KeyFileError> {
    let failed = |source: io::Error| match source.kind() {
        io::ErrorKind::AlreadyExists => KeyFileError::Exists(path.into()),
        _ => KeyFileError::Io { path: path.into(), source },
    };
    save(path, contents).map_err(failed)
}

/// The file gets its name only when it is whole, since half of one would block the next attempt.
fn save(path: &Path, contents: &impl Serialize) -> io::Result<()> {
    let text = serde_json::to_string_pretty(contents);
    let mut file = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name("."))?;
    writeln!(file, "{}", text?)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    marrowgate_disk::sync_name(path)
}

fn load(path: &Path) -> Result<Vec<u8>, KeyFileError> {
    let mut bytes = Vec::new();
    File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)).map_err(
        |source| match source.kind() {
            io::ErrorKind::NotFound => KeyFileError::Missing(path.into()),
            _ => KeyFileError::Io { path: path.into(), source },
        },
    )?;
    Ok(bytes)
}

/// The address of the key in a file, which needs no passphrase.
pub fn address(path: &Path) -> Result<Address, KeyFileError> {
    match serde_json::from_slice::<Sealed>(&load(path)?) {
        Ok(sealed) => Ok(sealed.address),
        Err(_) => read(path).map(|key| key.address()),
    }
}

/// Reads the key in a file that has a passphrase.
pub fn read_sealed(path: &Path, passphrase: &str) -> Result<SecretKey, KeyFileError> {
    let sealed: Sealed =
        serde_json::from_slice(&load(path)?).map_err(|_| KeyFileError::Malformed(path.into()))?;
    sealed.open(passphrase).ok_or_else(|| KeyFileError::WrongPassphrase(path.into()))
}

/// Reads the key in a file that has no passphrase.
pub fn read(path: &Path) -> Result<SecretKey, KeyFileError> {
    let bytes = load(path)?;
    if serde_json::from_slice::<Sealed>(&bytes).is_ok() {
        return Err(KeyFileError::Sealed(path.into()));
    }
    let contents: Contents =
        serde_json::from_slice(&bytes).map_err(|_| KeyFileError::Malformed(path.into()))?;
    let key = SecretKey::from_seed(contents.seed);
    if key.address() == contents.address {
        Ok(key)
    } else {
        Err(KeyFileError::Damaged(path.into()))
    }
}

/// Takes away everybody else's access to a key file, as a copy from a backup may have given them.
/// Returns whether they had any.
pub fn make_private(path: &Path) -> Result<bool, KeyFileError> {
    let failed = |source| KeyFileError::Io { path: path.into(), source };
    let mode = fs::metadata(path).map_err(failed)?.permissions().mode();
    let exposed = mode & 0o077 != 0;
    if exposed {
        fs::set_permissions(path, Permissions::from_mode(mode & 0o700)).map_err(failed)?;
    }
    Ok(exposed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_private_to_its_owner_and_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key.json");
        let key = create(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
        assert!(matches!(create(&path), Err(KeyFileError::Exists(_))));
        assert_eq!(read(&path).unwrap().seed(), key.seed());
    }

    #[test]
    fn a_sealed_key_shows_its_address_and_opens_only_with_its_passphrase() {
        let dir = tempfile::tempdir().unwrap();
        let (path, key) = (dir.path().join("key.json"), generate());
        assert!(matches!(write_sealed(&path, &key, "short"), Err(KeyFileError::ShortPassphrase)));
        write_sealed(&path, &key, "caf\u{e9} au lait").unwrap();
        assert!(!fs::read_to_string(&path).unwrap().contains(&hex::encode(key.seed())));
        assert_eq!(address(&path).unwrap(), key.address());
        assert!(matches!(read(&path), Err(KeyFileError::Sealed(_))));
        assert!(matches!(
            read_sealed(&path, "cafe au lait"),
            Err(KeyFileError::WrongPassphrase(_))
        ));
        assert_eq!(read_sealed(&path, "cafe\u{301} au lait").unwrap().seed(), key.seed());
    }

    #[test]
    fn a_changed_seed_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key.json");
        let seed = hex::encode(create(&path).unwrap().seed());
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(&seed, &hex::encode(generate().seed()))).unwrap();
        assert!(matches!(read(&path), Err(KeyFileError::Damaged(_))));
    }
}
