//! Reading a saved index through, to tell what a backup of it is worth.

use std::path::PathBuf;

use marrowgate_types::{Genesis, Height, Ranges};

use super::flaws::Flaws;
use super::folder::Folder;
use super::lines::{Condition, condition};
use super::migrate::{lines_in, old_index};
use super::replay::saved;
use crate::IndexError;
use crate::index::Index;

/// What a saved index by account was found to hold.
#[derive(Debug, Clone, Default)]
pub struct Inspection {
    /// Its last block.
    pub height: Height,
    /// The blocks that it cannot list, or will not be able to when it has caught up.
    pub unlisted: Ranges,
    /// Those among them whose entries it holds, but damaged.
    pub damaged: Ranges,
}

impl Inspection {
    /// Reads all that could not be made again of the index in `folder`, without the blocks that are
    /// `given_up`. It changes nothing, and fails on damage that is not confined to some blocks.
    pub fn of(folder: PathBuf, genesis: &Genesis, given_up: &Ranges) -> Result<Self, IndexError> {
        let (store, [hints, lines]) = Folder(folder).view()?;
        let up_to = |height: Height| Self {
            height,
            unlisted: given_up.clone().without(&(0..=height.0).into()),
            damaged: Ranges::default(),
        };
        let (root, payments, tip, flaws) = if let Some((old, tip)) = old_index(&store)? {
            (old.root(), lines_in(&old, given_up)?, tip, Flaws::default())
        } else if let Some((payments, tip, flaws)) = saved(&store)? {
            (payments.root(), payments, tip, flaws)
        } else {
            let is_new = store.stats().chunks == 0;
            return is_new.then(|| up_to(Height::ZERO)).ok_or(IndexError::Unusable);
        };
        let (index, hinted, _) = Index::open(hints, genesis.chain())?;
        let roots = [root, tip.state_root];
        if hinted < tip.height || store.whole_among(&roots)? != roots {
            return Err(IndexError::Unusable);
        }
        index.read_through()?;
        let mut found = up_to(tip.height);
        found.unlisted.extend(flaws.entries.ranges());
        for height in given_up.clone().without(&found.unlisted).iter() {
            let condition = condition(&*lines, &payments, Height(height))?;
            found.unlisted.set(height, !matches!(condition, Condition::Sound));
            found.damaged.set(height, matches!(condition, Condition::Damaged));
        }
        Ok(found)
    }
}
