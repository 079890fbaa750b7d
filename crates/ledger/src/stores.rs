//! What a call can read and write: a copy of its contract's storage, snapshots, and iterators.
//!
//! Store 0 is the copy. The others never change. A frozen iterator is only the key at which it
//! goes on, so a thawed one gives what an uninterrupted one would.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Iter, Tree, Value};
use marrowgate_types::encode;

use crate::answer::Answer;
use crate::costs::FREE_BRANCHES;
use crate::table::decode;
use crate::{Cause, Limit, Result};

pub(crate) const OWN_STORE: u32 = 0;

/// A contract's storage has two key spaces.
#[derive(Clone, Copy)]
pub(crate) enum Space {
    Data,
    Snapshots,
}

impl Space {
    pub(crate) fn key(self, key: &[u8]) -> Vec<u8> {
        [&[self as u8], key].concat()
    }
}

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
    /// The entry at `from`, once it has been looked at.
    next: Option<(Vec<u8>, Value)>,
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
}

impl Stores {
    /// The contract's own storage, then that of each contract that it named.
    pub(crate) fn new(trees: Vec<Tree>) -> Self {
        let origin = trees[OWN_STORE as usize].clone();
        Self { trees, origin, writes: BTreeMap::new(), opened_snapshots: 0, cursors: Vec::new() }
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
        Ok(Self { trees, origin, writes: BTreeMap::new(), opened_snapshots, cursors })
    }

    /// Makes `storage` what store 0 has become. Every other hold on it is let go first, so that a
    /// run of calls does not copy the same branches again and again.
    pub(crate) fn land(self, storage: &mut Tree) -> Result<()> {
        let Self { mut trees, origin, writes, cursors, .. } = self;
        let own = trees.swap_remove(OWN_STORE as usize);
        if writes.is_empty() {
            *storage = own;
            return Ok(());
        }
        drop((trees, origin, cursors));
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
        self.trees[OWN_STORE as usize].update(std::mem::take(&mut self.writes))
    }

    fn tree(&self, store: u32) -> Answer<&Tree> {
        Ok(self.trees.get(store as usize).ok_or(Cause::BadHandle)?)
    }

    /// The branches above a key that its price does not cover.
    pub(crate) fn excess_depth(&self, store: u32, space: Space, key: &[u8]) -> Answer<u64> {
        let tree = if store == OWN_STORE { &self.origin } else { self.tree(store)? };
        excess_depth(tree, &space.key(key))
    }

    fn read(&self, store: u32, key: &[u8]) -> Answer<Option<Value>> {
        match self.writes.get(key).filter(|_| store == OWN_STORE) {
            Some(written) => Ok(written.clone()),
            None => Ok(self.tree(store)?.get(key)?),
        }
    }

    pub(crate) fn get(&self, store: u32, key: &[u8]) -> Answer<Option<Vec<u8>>> {
        Ok(self.read(store, &Space::Data.key(key))?.map(|value| value.bytes))
    }

    /// Sets a key of store 0, or removes it.
    pub(crate) fn write(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.writes.insert(Space::Data.key(key), value.map(Value::new));
    }

    pub(crate) fn keep_snapshot(&mut self, store: u32, key: &[u8]) -> Answer<()> {
        self.flush()?;
        let link = Value::default().with_tree(self.tree(store)?);
        self.writes.insert(Space::Snapshots.key(key), Some(link));
        Ok(())
    }

    pub(crate) fn open_snapshot(&mut self, key: &[u8]) -> Answer<Option<u32>> {
        let Some(link) = self.read(OWN_STORE, &Space::Snapshots.key(key))? else { return Ok(None) };
        self.opened_snapshots += 1;
        Limit::Snapshots.check(self.opened_snapshots as usize)?;
        self.trees.push(link.tree(0)?);
        Ok(Some(self.trees.len() as u32 - 1))
    }

    pub(crate) fn open_cursor(&mut self, store: u32, prefix: &[u8], from: &[u8]) -> Answer<u32> {
        self.tree(store)?;
        let free = self.cursors.iter().position(Option::is_none).unwrap_or(self.cursors.len());
        Limit::Iterators.check(free + 1)?;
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

    /// The cursor, the tree that it reads, and store 0 as it was at the start.
    pub(crate) fn cursor(&mut self, handle: u32) -> Answer<(&mut Cursor, &Tree, &Tree)> {
        if matches!(self.cursors.get(handle as usize), Some(Some(Cursor { store: OWN_STORE, .. })))
        {
            self.flush()?;
        }
        let cursor = self.cursors.get_mut(handle as usize).and_then(Option::as_mut);
        let cursor = cursor.ok_or(Cause::BadHandle)?;
        let tree = &self.trees[cursor.store as usize];
        Ok((cursor, tree, &self.origin))
    }
}

fn excess_depth(tree: &Tree, key: &[u8]) -> Answer<u64> {
    if 2 * key.len() < FREE_BRANCHES {
        return Ok(0);
    }
    Ok(tree.depth(key)?.saturating_sub(FREE_BRANCHES) as u64)
}

impl Cursor {
    /// The excess depth of the lookups that `peek` may need: of `from`, and of the next key.
    pub(crate) fn excess_depth(&mut self, tree: &Tree, origin: &Tree) -> Answer<u64> {
        let measured = match self.store {
            OWN_STORE => origin,
            // Going on through a snapshot passes fewer branches than entries.
            _ if self.has_advanced => return Ok(0),
            _ => tree,
        };
        let next = self.peek(tree)?.map(|(key, _)| Space::Data.key(key)).unwrap_or_default();
        Ok(excess_depth(measured, (&self.from).max(&self.prefix))? + excess_depth(measured, &next)?)
    }

    /// The next key and value, without moving on.
    pub(crate) fn peek(&mut self, tree: &Tree) -> Answer<Option<(&[u8], &[u8])>> {
        let seek = || Position { rest: tree.range(&self.prefix, &self.from), next: None };
        let position = self.position.get_or_insert_with(seek);
        if position.next.is_none() {
            position.next = position.rest.next().transpose()?;
        }
        Ok(position.next.as_ref().map(|(key, value)| (&key[1..], &value.bytes[..])))
    }

    /// Moves past the entry that `peek` gave.
    pub(crate) fn advance(&mut self) {
        if let Some((key, _)) = self.position.as_mut().and_then(|position| position.next.take()) {
            self.from.clone_from(&key);
            self.from.push(0);
            self.has_advanced = true;
        }
    }
}
