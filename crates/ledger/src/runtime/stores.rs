//! What a call can read and write: a copy of its contract's storage, snapshots, and iterators.
//!
//! Store 0 is the copy. The others never change. A frozen iterator is only the key at which it
//! goes on, so a thawed one gives what an uninterrupted one would.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Iter, Reader, Tree, Value};
use marrowgate_types::{Address, encode};

use crate::rules::Limits;
use crate::rules::costs::{FREE_BRANCHES, Prices};
use crate::runtime::answer::Answer;
use crate::runtime::visits::{TreeName, Visits};
use crate::world::storage::{Space, far};
use crate::world::table::decode;
use crate::{Cause, Limit, Result};

pub(crate) const OWN_STORE: u32 = 0;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    pub(crate) store: u32,
    prefix: Vec<u8>,
    from: Vec<u8>,
    has_advanced: bool,
    #[borsh(skip)]
    position: Option<Position>,
}

/// Spares a cursor the lookup of `from`.
struct Position {
    rest: Iter,
    /// The entry at `from` as a contract gets it, once it has been looked at: the length of its key,
    /// the key and the value.
    next: Vec<u8>,
}

pub(crate) struct Stores {
    trees: Vec<Tree>,
    /// Store 0 as it was at the start. The shape of its copy depends on when writes were flushed,
    /// and so on the cuts, which no price may.
    origin: Tree,
    /// Changes to store 0 that are not in its tree yet. Together they cost half as much.
    writes: BTreeMap<Vec<u8>, Option<Value>>,
    opened_snapshots: u32,
    cursors: Vec<Option<Cursor>>,
    /// For `origin`, and then for each of `trees`, once it has been read.
    readers: Vec<Option<Reader>>,
    /// Whether the tree of store 0 may differ from `origin`.
    has_flushed: bool,
    /// Whether the call is past its first run.
    pub(crate) is_thawed: bool,
    /// The far chunks that lookups have taken, whether or not a cache had them.
    pub(crate) far_loads: u64,
    /// The block's count of chunks and this call's contract, while it runs in a block that counts them.
    pub(crate) visits: Option<(Visits, Address)>,
    /// Scratch space for a key with its space.
    key: Vec<u8>,
}

impl Stores {
    /// The contract's own storage, then that of each contract that it named.
    pub(crate) fn new(trees: Vec<Tree>) -> Self {
        let origin = trees[OWN_STORE as usize].clone();
        let (writes, cursors, readers, key) = Default::default();
        let (opened_snapshots, has_flushed, is_thawed) = (0, false, false);
        Self {
            trees,
            origin,
            writes,
            opened_snapshots,
            cursors,
            readers,
            has_flushed,
            is_thawed,
            far_loads: 0,
            visits: None,
            key,
        }
    }

    pub(crate) fn freeze(mut self) -> Result<Value> {
        self.flush()?;
        let value = Value::new(encode(&(self.opened_snapshots, &self.cursors)));
        Ok(self.trees.iter().fold(value.with_tree(&self.origin), Value::with_tree))
    }

    pub(crate) fn thaw(value: &Value) -> Result<Self> {
        let (opened_snapshots, cursors) = decode(&value.bytes)?;
        let trees = (1..value.link_count()).map(|link| Ok(value.tree(link)?));
        let (trees, origin) = (trees.collect::<Result<_>>()?, value.tree(0)?);
        let stores = Self::new(trees);
        let has_flushed = stores.origin.root() != origin.root();
        Ok(Self { origin, opened_snapshots, cursors, has_flushed, is_thawed: true, ..stores })
    }

    /// Makes `storage` what store 0 has become. Every other hold on it is let go first, so that a
    /// run of calls does not copy the same branches again and again.
    pub(crate) fn land(self, storage: &mut Tree) -> Result<()> {
        let Self { mut trees, origin, writes, cursors, readers, .. } = self;
        let own = trees.swap_remove(OWN_STORE as usize);
        if writes.is_empty() {
            *storage = own;
            return Ok(());
        }
        drop((trees, origin, cursors, readers));
        *storage = own.store().tree();
        *storage = own.updated(writes)?;
        Ok(())
    }

    fn flush(&mut self) -> marrowgate_state::Result<()> {
        if self.writes.is_empty() {
            return Ok(());
        }
        for cursor in self.cursors.iter_mut().flatten().filter(|cursor| cursor.store == OWN_STORE) {
            cursor.position = None;
        }
        self.readers.get_mut(1 + OWN_STORE as usize).map(Option::take);
        self.has_flushed = true;
        self.trees[OWN_STORE as usize].update(std::mem::take(&mut self.writes))
    }

    /// Begins to count what [`Self::held_bytes`] gives. Store 0 must never land after this.
    pub(crate) fn meter(&mut self) {
        self.trees[OWN_STORE as usize] = self.trees[OWN_STORE as usize].metered();
    }

    /// The memory that the writes and the kept snapshots hold.
    pub(crate) fn held_bytes(&mut self) -> Result<u64> {
        self.flush()?;
        Ok(self.trees[OWN_STORE as usize].store().dirty_bytes())
    }

    /// How many it began with: its own, and the named ones.
    pub(crate) fn first_count(&self) -> u32 {
        self.trees.len() as u32 - self.opened_snapshots
    }

    fn tree(&self, store: u32) -> Answer<&Tree> {
        Ok(self.trees.get(store as usize).ok_or(Cause::BadHandle)?)
    }

    fn set_key(&mut self, space: Space, key: &[u8]) {
        self.key.clear();
        self.key.push(space as u8);
        self.key.extend_from_slice(key);
    }

    /// Moves a store's reader to [`Self::key`], and says whether that loaded anything. Store 0 is
    /// read as it was at the start if `at_start`.
    fn sought(&mut self, store: u32, at_start: bool) -> Answer<(&Reader, bool)> {
        let tree = self.trees.get(store as usize).ok_or(Cause::BadHandle)?;
        let (at, tree) = match store {
            OWN_STORE if at_start || !self.has_flushed => (0, &self.origin),
            _ => (1 + store as usize, tree),
        };
        self.readers.resize_with(self.readers.len().max(at + 1), || None);
        let (reader, is_new) = match &mut self.readers[at] {
            Some(reader) => (reader, false),
            none => (none.insert(tree.reader()?), true),
        };
        let loads = reader.seek(&self.key)?;
        self.far_loads += far(loads);
        if let Some((visits, contract)) = self.visits.as_mut().filter(|_| loads > 0 || is_new) {
            let name = match at {
                // In a first run, all that differs from the origin has just been written.
                1 if !self.is_thawed => TreeName::Of(*contract, 0),
                _ if at + self.opened_snapshots as usize > self.trees.len() => {
                    TreeName::Snapshot(tree.root())
                }
                _ => TreeName::Of(*contract, at),
            };
            visits.count(name, reader, loads);
        }
        Ok((reader, loads > 0 || is_new))
    }

    /// Does all the lookups that reading a key takes, and says whether they loaded anything.
    pub(crate) fn seek(&mut self, store: u32, key: &[u8]) -> Answer<bool> {
        self.set_key(Space::Data, key);
        let is_twice = store == OWN_STORE && self.has_flushed;
        Ok(self.sought(store, true)?.1 | (is_twice && self.sought(store, false)?.1))
    }

    /// The path that a write to store 0 copies. Writes that are not flushed yet have not changed it.
    pub(crate) fn path_to(&mut self, space: Space, key: &[u8]) -> Answer<&Reader> {
        self.set_key(space, key);
        Ok(self.sought(OWN_STORE, false)?.0)
    }

    /// The branches above a key that its price does not cover.
    pub(crate) fn excess_depth(&mut self, store: u32, space: Space, key: &[u8]) -> Answer<u64> {
        self.set_key(space, key);
        self.excess_depth_of_key(store)
    }

    fn excess_depth_of_key(&mut self, store: u32) -> Answer<u64> {
        if 2 * self.key.len() < FREE_BRANCHES {
            return self.tree(store).map(|_| 0);
        }
        Ok(self.sought(store, true)?.0.depth().saturating_sub(FREE_BRANCHES) as u64)
    }

    pub(crate) fn get(&mut self, store: u32, key: &[u8]) -> Answer<Option<&[u8]>> {
        self.set_key(Space::Data, key);
        if store == OWN_STORE && self.writes.contains_key(&self.key) {
            return Ok(self.writes[&self.key].as_ref().map(|value| &value.bytes[..]));
        }
        Ok(self.sought(store, false)?.0.bytes())
    }

    /// Sets a key of store 0, or removes it.
    pub(crate) fn write(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.writes.insert(Space::Data.key(key), value.map(Value::new));
    }

    pub(crate) fn keep_snapshot(&mut self, store: u32, key: &[u8], is_flat: bool) -> Answer<()> {
        self.flush()?;
        let mut snapshot = self.tree(store)?.clone();
        if is_flat {
            snapshot.remove_range(&Space::Snapshots.key(&[]), None)?;
        }
        let link = Value::default().with_tree(&snapshot);
        self.writes.insert(Space::Snapshots.key(key), Some(link));
        Ok(())
    }

    pub(crate) fn remove_snapshot(&mut self, key: &[u8]) {
        self.writes.insert(Space::Snapshots.key(key), None);
    }

    pub(crate) fn open_snapshot(&mut self, key: &[u8], limits: &Limits) -> Answer<Option<u32>> {
        let (key, own) = (Space::Snapshots.key(key), &self.trees[OWN_STORE as usize]);
        let mut path = own.reader()?;
        let loads = path.seek(&key)?;
        self.far_loads += far(loads);
        if let Some((visits, contract)) = &mut self.visits {
            visits.count(TreeName::Of(*contract, self.is_thawed.into()), &path, loads);
        }
        let link = self.writes.get(&key).map_or_else(|| own.get(&key), |it| Ok(it.clone()))?;
        let Some(link) = link else { return Ok(None) };
        self.open(link.tree(0)?, limits).map(Some)
    }

    /// Opens store 0 as it was at the start.
    pub(crate) fn open_start(&mut self, limits: &Limits) -> Answer<u32> {
        self.open(self.origin.clone(), limits)
    }

    fn open(&mut self, snapshot: Tree, limits: &Limits) -> Answer<u32> {
        self.opened_snapshots += 1;
        limits.check(Limit::Snapshots, self.opened_snapshots as usize)?;
        self.trees.push(snapshot);
        Ok(self.trees.len() as u32 - 1)
    }

    pub(crate) fn open_cursor(
        &mut self,
        store: u32,
        prefix: &[u8],
        from: &[u8],
        limits: &Limits,
    ) -> Answer<u32> {
        self.tree(store)?;
        let free = self.cursors.iter().position(Option::is_none).unwrap_or(self.cursors.len());
        limits.check(Limit::Iterators, free + 1)?;
        if free == self.cursors.len() {
            self.cursors.push(None);
        }
        let (prefix, from) = (Space::Data.key(prefix), Space::Data.key(from));
        self.cursors[free] =
            Some(Cursor { store, prefix, from, has_advanced: false, position: None });
        Ok(free as u32)
    }

    pub(crate) fn close_cursor(&mut self, handle: u32) -> Answer<()> {
        self.cursors.get_mut(handle as usize).and_then(Option::take).ok_or(Cause::BadHandle)?;
        Ok(())
    }

    /// Whether a cursor reads store 0, which it then finds with all the writes so far.
    pub(crate) fn is_on_own(&mut self, handle: u32) -> Answer<bool> {
        let is_on_own = self.cursor(handle)?.store == OWN_STORE;
        if is_on_own {
            self.flush()?;
        }
        Ok(is_on_own)
    }

    pub(crate) fn cursor(&mut self, handle: u32) -> Answer<&mut Cursor> {
        let cursor = self.cursors.get_mut(handle as usize).and_then(Option::as_mut);
        Ok(cursor.ok_or(Cause::BadHandle)?)
    }

    /// The cursor, once it has looked its next entry up.
    pub(crate) fn filled_cursor(&mut self, handle: u32) -> Answer<&mut Cursor> {
        let cursor = self.cursors.get_mut(handle as usize).and_then(Option::as_mut);
        let cursor = cursor.ok_or(Cause::BadHandle)?;
        let loads = cursor.fill(&self.trees[cursor.store as usize])?;
        self.count_listed(loads);
        self.cursor(handle)
    }

    /// Counts chunks that were taken, as if no lookup had passed them before.
    pub(crate) fn count_listed(&mut self, loads: u64) {
        self.far_loads += far(loads);
        self.visits.iter_mut().for_each(|(visits, _)| visits.count_listed(loads));
    }

    /// The excess depth of the lookups that a cursor's next entry may need: of `from`, and of its key.
    pub(crate) fn excess_depth_of_next(&mut self, handle: u32, prices: &Prices) -> Answer<u64> {
        let cursor = self.cursor(handle)?;
        let store = cursor.store;
        // Going on through a snapshot does not look `from` up.
        if store != OWN_STORE && cursor.has_advanced {
            if !prices.charges_scanned_depth {
                return Ok(0);
            }
            let found = self.filled_cursor(handle)?.position.as_ref();
            let depth = found.filter(|it| !it.next.is_empty()).map_or(0, |it| it.rest.depth());
            return Ok(depth.saturating_sub(FREE_BRANCHES) as u64);
        }
        let cursor = self.filled_cursor(handle)?;
        let next = cursor.peek().map(|entry| Space::Data.key(key_of(entry)));
        let mut depth = 0;
        for key in [(&cursor.from).max(&cursor.prefix).clone(), next.unwrap_or_default()] {
            self.key = key;
            depth += self.excess_depth_of_key(store)?;
        }
        Ok(depth)
    }
}

/// The key in an entry that [`Cursor::peek`] gave.
fn key_of(entry: &[u8]) -> &[u8] {
    &entry[2..][..usize::from(u16::from_le_bytes([entry[0], entry[1]]))]
}

impl Cursor {
    /// Looks the next entry up, unless that is done, and says how many chunks it took.
    fn fill(&mut self, tree: &Tree) -> Answer<u64> {
        let seek = || Position { rest: tree.range(&self.prefix, &self.from), next: Vec::new() };
        let Position { rest, next } = self.position.get_or_insert_with(seek);
        if next.is_empty()
            && let Some(([_, key @ ..], value)) = rest.peek()?
        {
            next.extend_from_slice(&(key.len() as u16).to_le_bytes());
            next.extend_from_slice(key);
            next.extend_from_slice(value);
            rest.pass();
        }
        Ok(rest.take_loads())
    }

    /// The entry that was looked up, as a contract gets it.
    pub(crate) fn peek(&self) -> Option<&[u8]> {
        self.position.as_ref().map(|it| &it.next[..]).filter(|next| !next.is_empty())
    }

    /// Moves past the entry that `peek` gave.
    pub(crate) fn advance(&mut self) {
        if let Some(Position { next, .. }) = self.position.as_mut().filter(|it| !it.next.is_empty())
        {
            // Its first byte is the space.
            self.from.truncate(1);
            self.from.extend_from_slice(key_of(next));
            self.from.push(0);
            self.has_advanced = true;
            next.clear();
        }
    }
}
