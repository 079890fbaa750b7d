//! The cursors that an archive gives out.
//!
//! A cursor lies just after the last thing that its listing has read, and names the block of that.
//! So it outlives a restore that loses only later blocks, and is refused after one that loses more.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use marrowgate_types::Height;

use super::entries::Statements;
use crate::index::Location;
use crate::{BlockReader, IndexError};

/// Where a listing goes on.
pub trait Position: Copy + fmt::Display + FromStr<Err = ParseIntError> {
    /// The last block of which anything lies before it.
    fn last_height(self) -> Height;
}

/// A packed place in the chain.
impl Position for u64 {
    fn last_height(self) -> Height {
        Location::unpack(self.saturating_sub(1)).height
    }
}

/// A position in one history of the chain.
#[derive(Debug, Clone, Copy, Default)]
pub struct Cursor<P> {
    position: P,
    /// The start of its last block's hash. The genesis needs none, and releases up to 0.4.0 gave none.
    /// Nor is one known for a given-up block that 0.4.0 indexed.
    block: Option<u64>,
}

impl<P: Position> fmt::Display for Cursor<P> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.position)?;
        self.block.map_or(Ok(()), |block| write!(f, ".{block:016x}"))
    }
}

impl<P: Position> FromStr for Cursor<P> {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (position, block) = match text.split_once('.') {
            Some((position, block)) => (position, Some(u64::from_str_radix(block, 16)?)),
            None => (text, None),
        };
        Ok(Self { position: position.parse()?, block })
    }
}

/// Why a listing cannot go on from a cursor.
#[derive(Debug)]
pub enum CursorError {
    /// The index has no block at its height yet.
    Ahead(Height),
    /// The final block at its height is another.
    Undone(Height),
    /// That block cannot be read.
    Index(IndexError),
}

impl Statements {
    /// The cursor for a position that this index covers.
    pub fn cursor<P: Position>(
        &self,
        reader: &BlockReader,
        position: P,
    ) -> Result<Cursor<P>, IndexError> {
        let height = position.last_height();
        if height == Height::ZERO {
            return Ok(Cursor { position, block: None });
        }
        let block = match self.stamp(reader, height) {
            Err(IndexError::Fetching(_)) if reader.store.given_up()?.contains(height.0) => None,
            stamp => Some(stamp?.hash),
        };
        Ok(Cursor { position, block })
    }

    /// The position of a cursor, if what was read up to it is part of this chain.
    pub fn position<P: Position>(
        &self,
        reader: &BlockReader,
        Cursor { position, block }: Cursor<P>,
    ) -> Result<P, CursorError> {
        let height = position.last_height();
        if height > self.height {
            return Err(CursorError::Ahead(height));
        }
        if let Some(block) = block
            && (height == Height::ZERO
                || block != self.stamp(reader, height).map_err(CursorError::Index)?.hash)
        {
            return Err(CursorError::Undone(height));
        }
        Ok(position)
    }
}
