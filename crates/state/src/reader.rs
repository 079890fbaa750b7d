//! Looking up one key after another, where each is likely to lie near the last.

use std::fmt;

use crate::{Result, Tree, trie::read::Finder};

/// Reads a tree as it was when the reader was made. It keeps the path to the last key, so keys in
/// order load each chunk once.
pub struct Reader {
    tree: Tree,
    finder: Finder,
    key: Vec<u8>,
}

impl Tree {
    /// A reader that has sought nothing yet.
    pub fn reader(&self) -> Result<Reader> {
        let finder = Finder::new(self.store().load_tree(self.link())?);
        Ok(Reader { tree: self.clone(), finder, key: Vec::new() })
    }
}

impl Reader {
    /// Moves to `key`, and says how many chunks that took which were not on its path. The answer
    /// depends on the tree and on the keys alone, and on no cache.
    pub fn seek(&mut self, key: &[u8]) -> Result<u64> {
        let (store, mut loads) = (self.tree.store(), 0);
        let sought = self.finder.seek(&self.key, key, |link| {
            loads += 1;
            store.load_tree(link)
        });
        key.clone_into(&mut self.key);
        sought.map(|()| loads)
    }

    /// The key that was sought.
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// For each chunk on the path to that key, from the root down, how many of the key's nibbles lead
    /// to it. Every key that begins with those passes that chunk.
    pub fn places(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.finder.places()
    }

    /// The size of each chunk on the path to that key which is on the path to none of `others`: the
    /// bytes of its body and links. They depend on the content alone.
    pub fn sizes_apart_from<'a>(
        &self,
        others: impl Iterator<Item = &'a [u8]>,
    ) -> impl Iterator<Item = u64> {
        self.finder.sizes_apart_from(&self.key, others)
    }

    /// The bytes of the value at the key that was sought.
    pub fn bytes(&self) -> Option<&[u8]> {
        self.finder.entry(&self.key).map(|entry| entry.bytes)
    }

    /// How many branches lie above that key: at most one more than its nibbles. Like the root, it
    /// depends on the content alone.
    pub fn depth(&self) -> usize {
        self.finder.depth()
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").finish_non_exhaustive()
    }
}
