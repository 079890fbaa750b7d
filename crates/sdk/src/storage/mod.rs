//! Typed storage: values and ordered maps, in this contract or in a snapshot of another.
//!
//! Each collection is a constant with a one-byte prefix. `marrowgate contract build` and `deploy`
//! refuse a contract in which two have the same. A constant that is not in or right beside the
//! contract's module needs [`#[collection]`](crate::collection) for that. Nothing is cached: each method is one host call, and a call
//! sees its own writes. A key may take 255 bytes and a value 8 KiB.
//!
//! A read fails the call unless its type takes up exactly the stored bytes. Only
//! [`MapReader::heads`] and [`ValueReader::head`] leave some unread. Reading another contract's
//! collection as other types than its own fails too, if both modules list their types.

mod key;
mod map;
#[doc(hidden)]
pub mod record;
mod snapshot;
mod types;
mod value;

use alloc::vec;

use borsh::{BorshDeserialize, BorshSerialize};
pub use key::{Key, KeyBytes};
pub use map::{Entries, ForeignMap, Map, MapReader};
pub use snapshot::Snapshot;
pub use value::{ForeignValue, Value, ValueReader};

use crate::entry::{SHORT_BYTES, with_encoding};
use crate::{OrFail, host};

pub(crate) const OWN_STORE: u32 = 0;
/// No collection may have the prefix 0.
pub(crate) const INITIALISED_KEY: &[u8] = &[0];

fn read<V: BorshDeserialize, const WHOLE: bool>(store: u32, key: &[u8]) -> Option<V> {
    let (mut short, mut long) = ([0; SHORT_BYTES], vec![]);
    let len = host::storage_get(store, key, &mut short)?;
    Some(decode::<V, WHOLE>(short.get(..len).unwrap_or_else(|| {
        long = vec![0; len];
        host::storage_get(store, key, &mut long);
        &long
    })))
}

fn write(key: &[u8], value: &impl BorshSerialize) {
    with_encoding(value, |value| host::storage_set(key, value));
}

#[inline]
fn decode<V: BorshDeserialize, const WHOLE: bool>(mut bytes: &[u8]) -> V {
    let value = V::deserialize(&mut bytes).ok().filter(|_| !WHOLE || bytes.is_empty());
    value.or_fail("a stored value is not of the type that it is read as")
}
