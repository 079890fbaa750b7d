//! The files that operators exchange. Each is a line that names its kind, a hash that shows damage, and a value.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::Disk;
use marrowgate_types::{Hash, Lineage, encode};

use super::Card;

/// The restart that a node has joined. It lies in the home, beside the key, and so outlasts `data`.
pub const LINEAGE_FILE: &str = "timeline";

/// Why a file gives no value.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadFile {
    #[error(
        "it is damaged, or `marrowgate chain restart {0}` did not write it. Copy it again, as it is"
    )]
    Damaged(&'static str),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// The contents of a file of that `kind`.
pub fn seal(kind: &[u8], value: &impl BorshSerialize) -> Vec<u8> {
    let bytes = encode(value);
    [kind, &Hash::of(&bytes).0, &bytes].concat()
}

/// The encoded value in the `contents` of a file of that `kind`, unless they are damaged.
pub fn unseal<'a>(kind: &[u8], contents: &'a [u8]) -> Option<&'a [u8]> {
    let (hash, value) = contents.strip_prefix(kind)?.split_first_chunk()?;
    (Hash::of(value).0 == *hash).then_some(value)
}

/// A value that has a file of its own.
pub trait SealedFile: BorshSerialize + BorshDeserialize {
    /// The file's first line.
    const KIND: &[u8];
    /// The step that writes it.
    const WRITER: &str;

    /// The file's contents.
    fn to_file(&self) -> Vec<u8> {
        seal(Self::KIND, self)
    }

    /// Reads them back.
    fn from_file(contents: &[u8]) -> Result<Self, BadFile> {
        let value = unseal(Self::KIND, contents).and_then(|it| borsh::from_slice(it).ok());
        value.ok_or(BadFile::Damaged(Self::WRITER))
    }
}

impl SealedFile for Card {
    const KIND: &[u8] = b"marrowgate card 1\n";
    const WRITER: &str = "card";
}

impl SealedFile for Lineage {
    const KIND: &[u8] = b"marrowgate timeline 1\n";
    const WRITER: &str = "assemble";
}

/// The timeline that the node with this `home` has joined.
pub fn load_lineage(home: &dyn Disk) -> Result<Lineage, BadFile> {
    home.read(LINEAGE_FILE)?.map_or(Ok(Lineage::default()), |it| Lineage::from_file(&it))
}
