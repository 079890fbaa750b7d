//! BLAKE3 digests, and the ids that are made of them.
//!
//! Each kind of id is its own type and hashes its own prefix, so one kind never passes for another.

use borsh::BorshSerialize;

/// Text that is not the hexadecimal form of the expected number of bytes.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a {what} is {digits} hexadecimal digits")]
pub struct ParseHexError {
    pub(crate) what: &'static str,
    pub(crate) digits: usize,
}

/// Implements serde through `Display` and `FromStr`.
macro_rules! serde_as_text {
    ($name:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use serde_as_text;

/// Defines a fixed-size byte string that people and JSON see as lower-case hexadecimal.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:literal, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl $name {
            /// All zero bytes.
            pub const ZERO: Self = Self([0; $len]);
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({:.12})", stringify!($name), self)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::hash::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| $crate::hash::ParseHexError { what: $what, digits: 2 * $len })?;
                Ok(Self(bytes))
            }
        }

        $crate::hash::serde_as_text!($name);
    };
}
pub(crate) use hex_bytes;

hex_bytes!(
    /// The BLAKE3 digest of some content: a chunk of state, a state root or a module.
    Hash, 32, "hash"
);
hex_bytes!(
    /// Names a transaction, and the computation that it starts. It does not cover the signature.
    TxId, 32, "transaction id"
);
hex_bytes!(
    /// Names a batch. It covers every byte, signatures included.
    BatchHash, 32, "batch hash"
);
hex_bytes!(
    /// Names a block. The genesis block's hash is the hash of the genesis.
    BlockHash, 32, "block hash"
);
hex_bytes!(
    /// The first half of the genesis hash. Everything signed includes it, so that a signature made
    /// for one chain means nothing on another.
    ChainId, 16, "chain id"
);

impl Hash {
    /// The digest of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }
}

/// The borsh encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    // `borsh::to_vec` allocates 1 KiB for even the smallest value, and a block holds many.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("it can be encoded"));
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

/// The SHA-256 digest of `bytes`, which contracts need for what comes from elsewhere.
pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    <sha2::Sha256 as sha2::Digest>::digest(bytes).into()
}

/// The digest of the encoding of `value` behind a four-letter `prefix`.
pub(crate) fn digest<T: BorshSerialize>(prefix: &[u8; 4], value: &T) -> [u8; 32] {
    Hash::of(&encode(&(prefix, value))).0
}
