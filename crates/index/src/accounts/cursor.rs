//! The cursors that an archive gives out.
//!
//! A cursor lies just after the last thing that its listing has read, and names the block of that.
//! So it outlives a restore that loses only later blocks, and is refused after one that loses more.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use marrowgate_types::Height;

use super::entries::Statements;
use super::stamps;
use crate::IndexError;

/// Where a listing goes on.
pub trait Position: Copy + fmt::Display + FromStr<Err = ParseIntError> {
    /// The last block of which anything lies before it.
    fn last_height(self) -> Height;
}

/// A position in one history of the chain.
#[derive(Debug, Clone, Copy, Default)]
pub struct Cursor<P> {
    position: P,
    /// The start of its last block's hash. The genesis needs none, and releases up to 0.4.0 gave none.
    /// Nor is one known for a block that was gone before it got its [stamp](stamps).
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
    /// The block at its height was gone before the index could note its hash.
    Unknown(Height),
    /// It names no block, and this archive cannot rule out that the chain has gone back since.
    Unnamed,
    /// The index cannot be read.
    Index(IndexError),
}

impl Statements {
    /// The cursor for a position that this index covers.
    pub fn cursor<P: Position>(&self, position: P) -> Result<Cursor<P>, IndexError> {
        Ok(Cursor { position, block: stamps::hash_at(&self.payments, position.last_height())? })
    }

    /// The position of a cursor, if what was read up to it is part of this chain.
    pub fn position<P: Position>(
        &self,
        Cursor { position, block }: Cursor<P>,
    ) -> Result<P, CursorError> {
        let height = position.last_height();
        if height > self.height {
            return Err(CursorError::Ahead(height));
        }
        match (block, stamps::hash_at(&self.payments, height).map_err(CursorError::Index)?) {
            (block, own) if block == own => Ok(position),
            (None, _) if self.takes_old_cursors => Ok(position),
            (None, _) => Err(CursorError::Unnamed),
            (_, None) if height > Height::ZERO => Err(CursorError::Unknown(height)),
            _ => Err(CursorError::Undone(height)),
        }
    }
}
