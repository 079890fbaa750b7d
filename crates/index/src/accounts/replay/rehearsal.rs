//! The index by account without a node, so that a test can feed it any chain.

use std::path::PathBuf;

use marrowgate_replica::LoggedBlock;
use marrowgate_types::{Address, Genesis};

use super::super::folder::Folder;
use super::{Prepared, Replayer, Statements};
use crate::{IndexError, Page, Side};

/// An index that is handed its blocks.
pub struct Rehearsal(Replayer);

impl Rehearsal {
    /// Begins an index in the empty `folder`.
    pub fn begin(folder: PathBuf, genesis: &Genesis) -> Result<Self, IndexError> {
        Replayer::open(&Folder(folder), genesis).map(Self)
    }

    /// Runs the next block, and indexes it.
    pub fn enter(&mut self, block: LoggedBlock) -> Result<(), IndexError> {
        self.0.enter(Prepared::of(block))
    }

    /// Saves the index, and gives it as a node would publish it.
    pub fn save(&mut self) -> Result<Option<Statements>, IndexError> {
        self.0.save().map(|()| self.0.statements())
    }

    /// [`Statements::page`], which here has no block to fall back on.
    pub fn page(
        statements: &Statements,
        address: Address,
        side: Side,
        limit: usize,
    ) -> Result<Page, IndexError> {
        statements.page_with(&|height| Err(IndexError::Fetching(height)), address, side, limit)
    }
}
