//! What one pruning tells the next about the parents that it reached.
//!
//! Parents lie scattered among their children, so reading them all reads nearly all of the packs. Most
//! outlive many prunings. A place in the packs is never used for a second chunk, so what was found
//! there stays true.

use hashbrown::HashMap;
use marrowgate_types::Hash;

use super::index::{Entry, Tag};

/// The tags of each parent's children, by the parent's pack and offset.
#[derive(Default)]
pub(crate) struct Families(HashMap<(u32, u32), Box<[Tag]>>);

impl Families {
    pub(crate) fn note(&mut self, parent: Entry, children: &[Hash]) {
        let tags = children.iter().copied().map(Tag::of).collect();
        self.0.insert((parent.pack, parent.offset), tags);
    }

    /// Takes out the children of `parent`, as hashes of which only the tags are right.
    pub(crate) fn take(&mut self, parent: Entry) -> Option<impl Iterator<Item = Hash> + use<>> {
        Some(self.0.remove(&(parent.pack, parent.offset))?.into_iter().map(Tag::padded))
    }
}
