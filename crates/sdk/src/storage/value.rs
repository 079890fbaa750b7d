//! A single stored value.

use core::marker::PhantomData;
use core::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use super::record::{Record, Tag};
use super::types::{Fingerprint, assert_head};
use super::{OWN_STORE, Snapshot, read, write};
use crate::host;
use crate::interface::Describe;

/// One value in this contract's storage. It is read through [`ValueReader`].
pub struct Value<V> {
    own: ValueReader<V>,
    fingerprint: Fingerprint,
    tag: Tag,
}

/// One value of another contract. Its prefix may be one that this contract uses too.
pub struct ForeignValue<V> {
    key: [u8; 1],
    fingerprint: Fingerprint,
    ty: PhantomData<V>,
}

/// One value, in this contract's storage or in a snapshot.
pub struct ValueReader<V> {
    store: u32,
    key: [u8; 1],
    ty: PhantomData<V>,
}

impl<V: BorshSerialize> Value<V> {
    /// The value with this prefix, which no other collection of the contract may have.
    #[track_caller]
    pub const fn new(prefix: u8) -> Self
    where
        V: Describe,
    {
        let fingerprint = Fingerprint::of_value::<V>(prefix);
        let own = ValueReader { store: OWN_STORE, key: [prefix], ty: PhantomData };
        Self { own, fingerprint, tag: Tag::of(prefix) }
    }

    #[doc(hidden)]
    pub const fn untagged(mut self) -> Self {
        self.tag = Tag::NONE;
        self
    }

    #[doc(hidden)]
    pub const fn record(&self) -> Record {
        Record { tag: self.tag, prefix: self.own.key[0], fingerprint: self.fingerprint }
    }

    /// The value with the same prefix in another contract's storage.
    pub fn at(&self, snapshot: Snapshot) -> ValueReader<V> {
        self.fingerprint.check(snapshot.store, self.key[0]);
        ValueReader { store: snapshot.store, ..self.own }
    }

    /// Replaces the value.
    pub fn set(&self, value: &V) {
        write(&self.key, value);
    }

    /// Removes the value, if there is one.
    pub fn remove(&self) {
        host::storage_remove(&self.key);
    }
}

impl<V> Deref for Value<V> {
    type Target = ValueReader<V>;

    /// Every use of the prefix comes through here.
    fn deref(&self) -> &Self::Target {
        self.tag.keep();
        &self.own
    }
}

impl<V: Describe> ForeignValue<V> {
    /// The value with this prefix. `V` must be as the other contract declares it.
    pub const fn new(prefix: u8) -> Self {
        Self { key: [prefix], fingerprint: Fingerprint::of_value::<V>(prefix), ty: PhantomData }
    }

    #[doc(hidden)]
    pub const fn record(&self) -> Record {
        Record { tag: Tag::NONE, prefix: self.key[0], fingerprint: self.fingerprint }
    }

    /// The value in that contract's storage.
    pub fn at(&self, snapshot: Snapshot) -> ValueReader<V> {
        self.fingerprint.check(snapshot.store, self.key[0]);
        ValueReader { store: snapshot.foreign_store(), key: self.key, ty: PhantomData }
    }
}

impl<V: BorshDeserialize> ValueReader<V> {
    /// The value, if one is set.
    pub fn get(&self) -> Option<V> {
        read::<V, true>(self.store, &self.key)
    }

    /// The value, read as an `H` that has only its first fields.
    pub fn head<H: BorshDeserialize + Describe>(&self) -> Option<H>
    where
        V: Describe,
    {
        const { assert_head::<V, H>() };
        read::<H, false>(self.store, &self.key)
    }
}
