//! A member's id as it is stored.

use core::fmt;

use marrowgate_sdk::borsh::io::{ErrorKind, Read, Result, Write};
use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::interface::{Describe, Shape};
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::MAX_ID_BYTES;

/// It is encoded as a `String`, but a read neither allocates nor checks the text again. Each of those
/// costs more than the read, and a vote has few units.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Id {
    len: u32,
    /// Zeros follow the id.
    bytes: [u8; MAX_ID_BYTES],
}

impl Id {
    /// `id`, unless it is too long for one.
    pub fn new(id: &str) -> Option<Self> {
        let mut bytes = [0; MAX_ID_BYTES];
        bytes.get_mut(..id.len())?.copy_from_slice(id.as_bytes());
        Some(Self { len: id.len() as u32, bytes })
    }

    fn as_str(&self) -> &str {
        str::from_utf8(self.as_ref()).or_fail("a stored id is not text")
    }
}

impl From<Id> for String {
    fn from(id: Id) -> Self {
        id.as_str().into()
    }
}

impl AsRef<[u8]> for Id {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.len as usize]
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl BorshSerialize for Id {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.as_ref().serialize(writer)
    }
}

impl BorshDeserialize for Id {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let (len, mut bytes) = (u32::deserialize_reader(reader)?, [0; MAX_ID_BYTES]);
        reader.read_exact(bytes.get_mut(..len as usize).ok_or(ErrorKind::InvalidData)?)?;
        Ok(Self { len, bytes })
    }
}

impl Describe for Id {
    const SHAPE: Shape = String::SHAPE;
}
