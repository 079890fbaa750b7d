//! A backup's manifest: what the backup holds, and the hash of each of its files.
//!
//! It is written last, so a place that has one is complete. The files that it names are never
//! changed afterwards. A backup that grows need only add files and then replace the manifest.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{BlockHash, Certificate, Hash, Height, Ranges, encode};
use serde::{Deserialize, Serialize};

use crate::Version;

/// What a backup says of itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
pub struct Manifest {
    /// What a release must know to read the backup.
    #[serde(skip)]
    #[borsh(skip)]
    pub version: Version,
    /// The hash of its chain's genesis.
    pub genesis: BlockHash,
    /// The blocks and the state that it holds. A partial backup promises none.
    pub contents: Option<Contents>,
    /// Every file but the manifest.
    pub files: Vec<FileHash>,
}

/// What a full backup holds: every block up to `final_height`, but for its `holes`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
pub struct Contents {
    /// The height of its last block.
    pub final_height: Height,
    /// The proof that this block is final. Only a backup that has no block lacks one.
    #[serde(with = "in_hex")]
    pub certificate: Option<Certificate>,
    /// The height of its latest state. The blocks after it lead to the state that is certified.
    pub checkpoint_height: Height,
    /// The root of that state.
    pub checkpoint_root: Hash,
    /// The heights of the blocks that it lacks, which its operator had given up.
    pub holes: Ranges,
    /// The heights of the blocks whose receipts are marked as unverified.
    pub unverified: Ranges,
    /// Each segment that it has in full, in order.
    pub segments: Vec<SegmentHash>,
}

/// One segment of a backup.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
pub struct SegmentHash {
    /// The height of its first block.
    pub first_height: Height,
    /// The hash of its blocks and receipts. It is the same in every backup of the chain.
    pub hash: Hash,
}

/// One file of a backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
pub struct FileHash {
    /// Its path within the backup, with `/` between folders.
    pub name: String,
    /// Its size.
    pub bytes: u64,
    /// The BLAKE3 hash of its contents.
    pub hash: Hash,
}

/// Why a manifest cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadManifest {
    #[error("its manifest is damaged")]
    Damaged,
    #[error("its manifest is missing, as after a copy that was cut short")]
    Missing,
    #[error("its manifest has version {0}: use the release that made it, or a later one")]
    Version(u32),
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    /// The hash of `backup` in borsh, which no change of spacing alters, and of any version but the first.
    checksum: Hash,
    backup: T,
}

impl Manifest {
    /// The name of the file that holds it.
    pub const NAME: &str = "manifest.json";

    /// A list of `files` for another manifest to name.
    pub fn list(genesis: BlockHash, files: Vec<FileHash>) -> Self {
        Self { version: Version::FIRST, genesis, contents: None, files }
    }

    /// The contents of its file.
    pub fn to_json(&self) -> Vec<u8> {
        let envelope = Envelope {
            version: self.version.0,
            checksum: self.checksum(self.version),
            backup: self,
        };
        serde_json::to_vec_pretty(&envelope).expect("a manifest is JSON")
    }

    fn checksum(&self, version: Version) -> Hash {
        match version {
            Version::FIRST => Hash::of(&encode(self)),
            Version(later) => Hash::of(&encode(&(self, later))),
        }
    }

    /// Reads that file.
    pub fn from_json(bytes: &[u8]) -> Result<Self, BadManifest> {
        let version = serde_json::from_slice::<Envelope<serde::de::IgnoredAny>>(bytes);
        let named = Version(version.map_err(|_| BadManifest::Damaged)?.version);
        // The checksum tells a later release's version from a damaged digit.
        let checked = serde_json::from_slice::<Envelope<Self>>(bytes).ok().and_then(|read| {
            let version = Version::known().find(|&it| read.backup.checksum(it) == read.checksum)?;
            Some(Self { version, ..read.backup })
        });
        let backup = checked.ok_or(match named > Version::latest() {
            true => BadManifest::Version(named.0),
            false => BadManifest::Damaged,
        })?;
        let stays_inside =
            |file: &FileHash| file.name.split('/').all(|it| !matches!(it, "" | ".."));
        let is_sound = backup.version == named && backup.files.iter().all(stays_inside);
        is_sound.then_some(backup).ok_or(BadManifest::Damaged)
    }
}

/// A value as its borsh encoding in hexadecimal.
mod in_hex {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    pub(super) fn serialize<S: Serializer>(
        it: &impl BorshSerialize,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.serialize_str(&hex::encode(encode(it)))
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>, T: BorshDeserialize>(
        from: D,
    ) -> Result<T, D::Error> {
        let bytes =
            hex::decode(<String as Deserialize>::deserialize(from)?).map_err(D::Error::custom)?;
        borsh::from_slice(&bytes).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(name: &str) -> Manifest {
        let contents = Contents {
            final_height: Height(130),
            certificate: None,
            checkpoint_height: Height(128),
            checkpoint_root: Hash([3; 32]),
            holes: Ranges::from(1..=64),
            unverified: Ranges::default(),
            segments: vec![SegmentHash { first_height: Height(65), hash: Hash([4; 32]) }],
        };
        let files = vec![FileHash { name: name.into(), bytes: 9, hash: Hash([5; 32]) }];
        Manifest {
            version: Version::FIRST,
            genesis: BlockHash([1; 32]),
            contents: Some(contents),
            files,
        }
    }

    #[test]
    fn no_flipped_bit_changes_what_a_manifest_says() {
        let manifest = sample("chain/checkpoints");
        let json = manifest.to_json();
        assert_eq!(Manifest::from_json(&json).unwrap(), manifest);
        for bit in 0..8 * json.len() {
            let mut damaged = json.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Manifest::from_json(&damaged).ok().is_none_or(|read| read == manifest));
        }
    }

    #[test]
    fn a_later_version_is_told_from_a_damaged_digit() {
        let of = |version| Manifest { version, ..sample("chain/checkpoints") };
        for version in Version::known() {
            let json = String::from_utf8(of(version).to_json()).unwrap();
            assert_eq!(Manifest::from_json(json.as_bytes()).unwrap(), of(version));
            for digit in (0..10).filter(|&digit| digit != version.0) {
                let json = json.replacen(&version.0.to_string(), &digit.to_string(), 1);
                assert!(matches!(Manifest::from_json(json.as_bytes()), Err(BadManifest::Damaged)));
            }
        }
        let later = of(Version(Version::latest().0 + 1)).to_json();
        assert!(matches!(Manifest::from_json(&later), Err(BadManifest::Version(_))));
    }

    #[test]
    fn a_manifest_names_no_file_outside_its_backup() {
        for name in ["../key.json", "/data", "chain/../../key.json"] {
            assert!(Manifest::from_json(&sample(name).to_json()).is_err());
        }
    }
}
