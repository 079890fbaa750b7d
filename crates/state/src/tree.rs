//! The ordered map that callers hold.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt, sync::Arc};

use marrowgate_types::Hash;

use crate::{
    MAX_KEY_BYTES, MAX_LINKS, MAX_VALUE_BYTES, Result, Store, Value, check_size, fork,
    link::Link,
    node::Node,
    packs::stretches::Streak,
    pin::Pin,
    trie::{
        bucket::{self, Entry},
        change::{Change, Rewriter},
        compare, many, range,
        read::{self, Finder, Scan},
        update,
    },
};

/// An ordered map from byte strings to [`Value`]s.
///
/// Cloning takes constant time, and changing one clone never changes another. A write that fails
/// leaves the tree as it was. Nothing that a tree reaches is pruned while the tree is alive.
#[derive(Clone)]
pub struct Tree(pub(crate) Arc<Pin>);

impl Tree {
    pub(crate) fn new(store: &Store, root: Link) -> Self {
        Self(Pin::new(store, vec![root]))
    }

    fn set_root(&mut self, root: Link) {
        *self = Self::new(self.store(), root);
        self.store().trim_cache();
    }

    pub(crate) fn link(&self) -> &Link {
        &self.0.links[0]
    }

    /// The store that it lives in.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// The same tree, for changes that will never be saved. The [`Store::dirty_bytes`] of its
    /// [`store`](Self::store) are those that its changes hold, and count nowhere else.
    #[must_use]
    pub fn metered(&self) -> Self {
        Self::new(&self.store().metered(), self.link().clone())
    }

    /// The hash of its content, linked trees and blobs included; [`Hash::ZERO`] if it is empty.
    /// It costs in proportion to what has not been hashed before, and never reads the disk.
    pub fn root(&self) -> Hash {
        self.link().hash()
    }

    /// Whether it has no entries.
    pub fn is_empty(&self) -> bool {
        self.link().is_empty()
    }

    /// The number of its own entries, in constant time.
    pub fn len(&self) -> Result<u64> {
        Ok(read::totals(&self.store().load_tree(self.link())?).count)
    }

    /// How many of its keys are less than `key`, in logarithmic time.
    pub fn rank(&self, key: &[u8]) -> Result<u64> {
        read::rank(self.link(), key, |link| self.store().load_tree(link))
    }

    /// The value at `key`.
    pub fn get(&self, key: &[u8]) -> Result<Option<Value>> {
        let bucket = read::bucket_for(self.link(), key, |link| self.store().load_tree(link))?;
        let entry = bucket.as_ref().and_then(|bucket| bucket::find(bucket, key));
        Ok(entry.map(|entry| Value::of(self.store(), entry)))
    }

    /// The same by the path that a proof must hold.
    pub(crate) fn get_with(
        &self,
        key: &[u8],
        mut load: impl FnMut(&Link) -> Result<Node>,
    ) -> Result<Option<Value>> {
        let mut finder = Finder::new(load(self.link())?);
        Ok(finder.find(key, load)?.map(|entry| Value::of(self.store(), entry)))
    }

    /// The value at each of `keys`. Sorted keys are much faster, since neighbours share their path.
    pub fn get_many<K: AsRef<[u8]>>(&self, keys: &[K]) -> Result<Vec<Option<Value>>> {
        let keys: Vec<_> = keys.iter().map(K::as_ref).collect();
        self.find_many(&keys, |entry| Value::of(self.store(), entry))
    }

    /// The same, but it gives only what `read` makes of each value's bytes, and copies none.
    pub fn read_many<K: AsRef<[u8]> + Sync, T: Send>(
        &self,
        keys: &[K],
        read: impl Fn(&[u8]) -> T + Sync,
    ) -> Result<Vec<Option<T>>> {
        self.find_many(keys, |entry| read(entry.bytes))
    }

    /// Runs `work`, while another thread brings the chunks of many `keys` into memory, as far as it gets.
    pub fn read_ahead_during<K: AsRef<[u8]> + Ord + Send, T>(
        &self,
        mut keys: Vec<K>,
        work: impl FnOnce() -> T,
    ) -> T {
        if keys.len() < fork::LARGE {
            return work();
        }
        let is_done = AtomicBool::new(false);
        let work = || (work(), is_done.store(true, Relaxed)).0;
        let read = || {
            keys.sort_unstable();
            let mut parts = keys.chunks(fork::LARGE).take_while(|_| !is_done.load(Relaxed));
            parts.try_for_each(|keys| many::find(self.store(), self.link(), keys, |_, _| ()))
        };
        // Whoever needs a chunk that could not be read meets the error again.
        fork::both(work, read).0
    }

    fn find_many<K: AsRef<[u8]> + Sync, T: Send>(
        &self,
        keys: &[K],
        take: impl Fn(Entry<'_>) -> T + Sync,
    ) -> Result<Vec<Option<T>>> {
        let mut found = Vec::from_iter(keys.iter().map(|_| None));
        let find = |keys: &[K], found: &mut [Option<T>]| {
            many::find(self.store(), self.link(), keys, |at, entry| found[at] = Some(take(entry)))
        };
        if keys.len() < fork::LARGE {
            find(keys, &mut found)?;
        } else {
            let (low, high) = keys.split_at(keys.len() / 2);
            let (found_low, found_high) = found.split_at_mut(low.len());
            let (low, high) = fork::both(|| find(low, found_low), || find(high, found_high));
            low.and(high)?;
        }
        Ok(found)
    }

    /// Sets `key` to `value`. This copies the key's whole path: prefer [`Self::update`] for many.
    pub fn insert(&mut self, key: &[u8], value: impl Into<Value>) -> Result<()> {
        self.update([(key, Some(value.into()))])
    }

    /// Removes `key`, if it is there.
    pub fn remove(&mut self, key: &[u8]) -> Result<()> {
        self.update([(key, None)])
    }

    /// Sets each key to its value, or removes it for `None`, copying each changed chunk once.
    /// Of several changes to one key, the last counts. Sorted changes save the time to sort them.
    pub fn update<K: AsRef<[u8]>>(
        &mut self,
        changes: impl IntoIterator<Item = (K, Option<Value>)>,
    ) -> Result<()> {
        // The values pin their links, so they must outlive the making of the new root's pin.
        let owned = Vec::from_iter(changes);
        if let Some(root) = update::update(self.store(), self.link(), &self.sorted(&owned)?)? {
            self.set_root(root);
        }
        Ok(())
    }

    /// [`Self::update`] for a tree that is not needed as it was. It does not copy the branches that
    /// no clone, value or iterator shares, so a run of small updates costs far less.
    pub fn updated<K: AsRef<[u8]>>(
        self,
        changes: impl IntoIterator<Item = (K, Option<Value>)>,
    ) -> Result<Self> {
        let owned = Vec::from_iter(changes);
        let changes = self.sorted(&owned)?;
        if changes.is_empty() {
            return Ok(self);
        }
        let tree = Self(self.0.changed(|store, root| update::update_own(store, root, &changes))?);
        tree.store().trim_cache();
        Ok(tree)
    }

    /// Sets each of `keys` to the bytes that `with` makes of its old ones, with no links. It reads,
    /// copies and hashes in one pass.
    ///
    /// # Panics
    /// Unless the keys strictly ascend.
    pub fn rewrite<'k>(
        &mut self,
        keys: impl IntoIterator<Item = &'k [u8]>,
        with: &Rewriter<'_>,
    ) -> Result<()> {
        let change = |(number, key)| Change::Rewrite { key, number, with };
        let changes = Vec::from_iter(keys.into_iter().enumerate().map(change));
        assert!(ascend(&changes), "the keys to rewrite are not sorted");
        let longest = changes.iter().map(|change| change.key().len()).max();
        check_size("a key", longest.unwrap_or(0), MAX_KEY_BYTES)?;
        if let Some(root) = update::update_and_hash(self.store(), self.link(), &changes)? {
            self.set_root(root);
        }
        Ok(())
    }

    fn sorted<'a, K: AsRef<[u8]>>(
        &self,
        owned: &'a [(K, Option<Value>)],
    ) -> Result<Vec<Change<'a>>> {
        let mut changes = Vec::with_capacity(owned.len());
        for (key, value) in owned {
            changes.push(self.change(key.as_ref(), value.as_ref())?);
        }
        if !ascend(&changes) {
            changes.reverse();
            changes.sort_by(|a, b| compare(a.key(), b.key()));
            changes.dedup_by_key(|change| change.key());
        }
        Ok(changes)
    }

    /// Removes the keys that are not less than `from`, and are less than `to` if there is one. It
    /// reads only what lies near the two ends.
    pub fn remove_range(&mut self, from: &[u8], to: Option<&[u8]>) -> Result<()> {
        if let Some(root) = range::remove(self.store(), self.link(), from, to)? {
            self.set_root(root);
        }
        Ok(())
    }

    fn change<'a>(&self, key: &'a [u8], value: Option<&'a Value>) -> Result<Change<'a>> {
        let Some(value) = value else { return Ok(Change::Remove(key)) };
        check_size("a key", key.len(), MAX_KEY_BYTES)?;
        check_size("a value", value.bytes.len(), MAX_VALUE_BYTES)?;
        check_size("a list of links", value.link_count(), MAX_LINKS)?;
        Ok(Change::Set(Entry { key, bytes: &value.bytes, links: value.links_in(self.store()) }))
    }

    /// All entries, in key order.
    pub fn iter(&self) -> Iter {
        self.range(&[], &[])
    }

    /// The entries whose keys start with `prefix` and are not less than `from`, in key order.
    pub fn range(&self, prefix: &[u8], from: &[u8]) -> Iter {
        let scan = Scan::new(self.link().clone(), prefix, from);
        Iter { tree: self.clone(), scan, loads: 0, streak: Streak::default() }
    }
}

fn ascend(changes: &[Change<'_>]) -> bool {
    changes.is_sorted_by(|a, b| compare(a.key(), b.key()).is_lt())
}

impl fmt::Debug for Tree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Tree").field(&self.root()).finish()
    }
}

/// Lists the entries that a tree had when the listing began. It ends after an error.
pub struct Iter {
    tree: Tree,
    scan: Scan,
    loads: u64,
    streak: Streak,
}

impl Iter {
    /// The next key and its value's bytes, without copying them or moving on.
    pub fn peek(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let store = self.tree.store();
        let load = |link: &Link| {
            self.loads += 1;
            store.load_in_streak(link, &mut self.streak)
        };
        Ok(self.scan.peek(load)?.map(|entry| (entry.key, entry.bytes)))
    }

    /// How many branches lie above the entry that [`Self::peek`] gave last.
    pub fn depth(&self) -> usize {
        self.scan.depth()
    }

    /// How many chunks [`Self::peek`] has taken since this was last asked, cached or not.
    pub fn take_loads(&mut self) -> u64 {
        std::mem::take(&mut self.loads)
    }

    /// Moves past the entry that [`Self::peek`] gave.
    pub fn pass(&mut self) {
        self.scan.pass();
    }

    pub(crate) fn next_with(
        &mut self,
        mut load: impl FnMut(&Store, &Link) -> Result<Node>,
    ) -> Option<Result<(Vec<u8>, Value)>> {
        let store = self.tree.store();
        let load = |link: &Link| load(store, link);
        self.scan.next(load, |entry| (entry.key.to_vec(), Value::of(store, entry))).transpose()
    }
}

impl Iterator for Iter {
    type Item = Result<(Vec<u8>, Value)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_with(Store::load_listed)
    }
}

impl fmt::Debug for Iter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Iter").finish_non_exhaustive()
    }
}
