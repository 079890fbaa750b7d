//! What a pruning knows of parents without reading them: the last one reached them, or they were written since.
//!
//! Parents lie scattered among their children, so reading them all reads nearly all of the packs. Most
//! outlive many prunings. A place in the packs is never used for a second chunk, so what was found
//! there stays true.

use hashbrown::HashMap;
use marrowgate_types::Hash;

use super::index::{Entry, Tag};

/// The tags of each parent's children, by the parent's pack and offset.
#[derive(Default)]
pub(crate) struct Families(HashMap<(u32, u32), Box<[[u8; Tag::BYTES]]>>);

impl Families {
    pub(crate) fn note(&mut self, parent: Entry, children: &[Hash]) {
        let tags = children.iter().map(|hash| std::array::from_fn(|at| hash.0[at])).collect();
        self.0.insert((parent.pack, parent.offset), tags);
    }

    pub(crate) fn extend(&mut self, others: Self) {
        self.0.extend(others.0);
    }

    /// Takes out the children of `parent`, as hashes of which only the tags are right.
    pub(crate) fn take(&mut self, parent: Entry) -> Option<impl Iterator<Item = Hash> + use<>> {
        let padded = |tag: [u8; Tag::BYTES]| {
            let mut hash = Hash::ZERO;
            hash.0[..Tag::BYTES].copy_from_slice(&tag);
            hash
        };
        Some(self.0.remove(&(parent.pack, parent.offset))?.into_iter().map(padded))
    }
}
