//! A stored map, in the order of its keys.

use alloc::vec;
use alloc::vec::Vec;
use core::marker::PhantomData;
use core::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use super::record::{Record, Tag};
use super::types::{Fingerprint, assert_head};
use super::{Key, KeyBytes, OWN_STORE, Snapshot, decode, read, write};
use crate::entry::SHORT_BYTES;
use crate::interface::Describe;
use crate::{OrFail, host};

/// A map in this contract's storage. It is read through [`MapReader`].
pub struct Map<K, V> {
    own: MapReader<K, V>,
    fingerprint: Fingerprint,
    tag: Tag,
}

/// A map of another contract. Its prefix may be one that this contract uses too.
pub struct ForeignMap<K, V> {
    prefix: u8,
    fingerprint: Fingerprint,
    types: PhantomData<(K, V)>,
}

/// A map, in this contract's storage or in a snapshot. Unless `WHOLE`, a stored value may go on
/// after its `V`.
pub struct MapReader<K, V, const WHOLE: bool = true> {
    store: u32,
    prefix: u8,
    types: PhantomData<(K, V)>,
}

impl<K: Key, V: BorshSerialize> Map<K, V> {
    /// The map with this prefix, which no other collection of the contract may have.
    #[track_caller]
    pub const fn new(prefix: u8) -> Self
    where
        K: Describe,
        V: Describe,
    {
        let fingerprint = Fingerprint::of_map::<K, V>(prefix);
        let own = MapReader { store: OWN_STORE, prefix, types: PhantomData };
        Self { own, fingerprint, tag: Tag::of(prefix) }
    }

    #[doc(hidden)]
    pub const fn untagged(mut self) -> Self {
        self.tag = Tag::NONE;
        self
    }

    #[doc(hidden)]
    pub const fn record(&self) -> Record {
        Record { tag: self.tag, prefix: self.own.prefix, fingerprint: self.fingerprint }
    }

    /// The map with the same prefix in another contract's storage.
    pub fn at(&self, snapshot: Snapshot) -> MapReader<K, V> {
        self.fingerprint.check(snapshot.store, self.prefix);
        MapReader { store: snapshot.store, ..self.own }
    }

    /// Sets the value of a key.
    pub fn insert(&self, key: &K, value: &V) {
        write(KeyBytes::of(self.prefix, key).as_slice(), value);
    }

    /// Removes a key, if it is there.
    pub fn remove(&self, key: &K) {
        host::storage_remove(KeyBytes::of(self.prefix, key).as_slice());
    }
}

impl<K, V> Deref for Map<K, V> {
    type Target = MapReader<K, V>;

    /// Every use of the prefix comes through here.
    fn deref(&self) -> &Self::Target {
        self.tag.keep();
        &self.own
    }
}

impl<K: Describe, V: Describe> ForeignMap<K, V> {
    /// The map with this prefix. `K` and `V` must be as the other contract declares them.
    pub const fn new(prefix: u8) -> Self {
        Self { prefix, fingerprint: Fingerprint::of_map::<K, V>(prefix), types: PhantomData }
    }

    #[doc(hidden)]
    pub const fn record(&self) -> Record {
        Record { tag: Tag::NONE, prefix: self.prefix, fingerprint: self.fingerprint }
    }

    /// The map in that contract's storage.
    pub fn at(&self, snapshot: Snapshot) -> MapReader<K, V> {
        self.fingerprint.check(snapshot.store, self.prefix);
        MapReader { store: snapshot.foreign_store(), prefix: self.prefix, types: PhantomData }
    }
}

impl<K: Key, V: BorshDeserialize, const WHOLE: bool> MapReader<K, V, WHOLE> {
    /// The same map, with each value read as an `H` that has only its first fields. That saves
    /// decoding the rest.
    pub fn heads<H: Describe>(&self) -> MapReader<K, H, false>
    where
        V: Describe,
    {
        const { assert_head::<V, H>() };
        MapReader { store: self.store, prefix: self.prefix, types: PhantomData }
    }

    /// The value of a key.
    pub fn get(&self, key: &K) -> Option<V> {
        read::<V, WHOLE>(self.store, KeyBytes::of(self.prefix, key).as_slice())
    }

    /// Whether the key has a value.
    pub fn contains(&self, key: &K) -> bool {
        host::storage_get(self.store, KeyBytes::of(self.prefix, key).as_slice(), &mut []).is_some()
    }

    /// Every entry, in ascending order. A call may have 16 iterators open at once.
    pub fn iter(&self) -> Entries<K, V, WHOLE> {
        self.open(&[self.prefix], &[self.prefix])
    }

    /// The entries whose key is `first` or greater.
    pub fn iter_from(&self, first: &K) -> Entries<K, V, WHOLE> {
        self.open(&[self.prefix], KeyBytes::of(self.prefix, first).as_slice())
    }

    fn open(&self, prefix: &[u8], from: &[u8]) -> Entries<K, V, WHOLE> {
        let iterator = host::iter_open(self.store, prefix, from);
        Entries { iterator, buffer: vec![0; SHORT_BYTES], types: PhantomData }
    }
}

impl<A: Key, B: Key, V: BorshDeserialize, const WHOLE: bool> MapReader<(A, B), V, WHOLE> {
    /// The entries whose key begins with `first`.
    pub fn iter_under(&self, first: &A) -> Entries<(A, B), V, WHOLE> {
        let mut prefix = KeyBytes::new(self.prefix);
        first.write_first(&mut prefix);
        self.open(prefix.as_slice(), prefix.as_slice())
    }
}

/// A map's entries in ascending order. It sees the call's own writes ahead of its position.
pub struct Entries<K, V, const WHOLE: bool = true> {
    iterator: u32,
    buffer: Vec<u8>,
    types: PhantomData<(K, V)>,
}

impl<K: Key, V: BorshDeserialize, const WHOLE: bool> Iterator for Entries<K, V, WHOLE> {
    type Item = (K, V);

    #[inline(always)]
    fn next(&mut self) -> Option<(K, V)> {
        let len = host::iter_next(self.iterator, &mut self.buffer)?;
        if len > self.buffer.len() {
            self.buffer = read_long_entry(self.iterator, len);
        }
        let (key, value) = split_entry(&self.buffer[..len])
            .or_fail("a stored key is not of the type that it is read as");
        Some((key, decode::<V, WHOLE>(value)))
    }
}

#[cold]
fn read_long_entry(iterator: u32, len: usize) -> Vec<u8> {
    let mut entry = vec![0; len];
    host::iter_next(iterator, &mut entry);
    entry
}

/// An entry is the length of the key in two bytes, the key with its prefix, and the value.
#[inline]
fn split_entry<K: Key>(entry: &[u8]) -> Option<(K, &[u8])> {
    let (key_len, rest) = entry.split_first_chunk()?;
    let (key, value) = rest.split_at_checked(u16::from_le_bytes(*key_len).into())?;
    let mut key = key.get(1..)?;
    Some((K::read(&mut key).filter(|_| key.is_empty())?, value))
}

impl<K, V, const WHOLE: bool> Drop for Entries<K, V, WHOLE> {
    fn drop(&mut self) {
        host::iter_close(self.iterator);
    }
}
