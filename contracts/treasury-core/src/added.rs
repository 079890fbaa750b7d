//! How a stored record grows.
//!
//! Treasuries that were made with the first release run this code on the records of that one, and
//! kept snapshots never change. So a record only ever gains fields at its end.

use marrowgate_sdk::borsh::io::{Read, Result, Write};
use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::interface::{Describe, Shape};

/// A last field that older records lack.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Added<T>(pub Option<T>);

impl<T: BorshSerialize> BorshSerialize for Added<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.0.serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Added<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let mut tag = [0];
        reader.read(&mut tag).map(drop)?;
        (tag != [0]).then(|| T::deserialize_reader(reader)).transpose().map(Self)
    }
}

impl<T: Describe> Describe for Added<T> {
    const SHAPE: Shape = Option::<T>::SHAPE;
}

impl<T> Default for Added<T> {
    fn default() -> Self {
        Self(None)
    }
}
