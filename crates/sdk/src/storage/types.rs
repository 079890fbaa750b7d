//! The check that another contract's collection is read as the types that it was declared with.
//!
//! Values are stored without their types. But each declaration lists a *fingerprint* of its
//! collection in the module, and the ledger stores that list when it is deployed. So every
//! snapshot has it, unless its contract was built without one, which leaves nothing to check.

use core::sync::atomic::{AtomicU64, Ordering};

use super::OWN_STORE;
use super::record::IS_RECORDED;
use crate::interface::{Describe, Shape};
use crate::{fail, host};

/// It begins with 0, as no collection's key does.
const LIST_KEY: &[u8] = b"\0types";
const MAX_LIST_BYTES: usize = 255 * 8;

/// Stands for a collection's prefix, the type of its keys and that of its values.
#[derive(Clone, Copy)]
pub(super) struct Fingerprint(pub(super) u64);

impl Fingerprint {
    pub(super) const fn of_value<V: Describe>(prefix: u8) -> Self {
        Self::EMPTY.number(prefix as usize).shape(&V::SHAPE)
    }

    pub(super) const fn of_map<K: Describe, V: Describe>(prefix: u8) -> Self {
        Self::of_value::<V>(prefix).shape(&K::SHAPE)
    }

    /// Fails the call if the contract in `store` lists its collections, and this is none of them.
    #[inline]
    pub(super) fn check(self, store: u32, prefix: u8) {
        // A loop may ask again for each row.
        static PASSED: [AtomicU64; 32] = [const { AtomicU64::new(0) }; 32];
        let mark = self.0.wrapping_add(store.into());
        let passed = &PASSED[mark as usize % PASSED.len()];
        if IS_RECORDED && store != OWN_STORE && passed.load(Ordering::Relaxed) != mark {
            self.look_up(store, prefix);
            passed.store(mark, Ordering::Relaxed);
        }
    }

    #[cold]
    fn look_up(self, store: u32, prefix: u8) {
        let mut list = [0; MAX_LIST_BYTES];
        let Some(len) = host::storage_get(store, LIST_KEY, &mut list) else { return };
        if !list[..len.min(MAX_LIST_BYTES)].as_chunks().0.contains(&self.0.to_le_bytes()) {
            fail!(
                "the other contract has no collection with the prefix {prefix} and these types: \
                 declare it as that contract does"
            );
        }
    }

    /// It is FNV-1a, which a compiler can work out. It guards against mistakes, not against malice.
    pub(super) const EMPTY: Self = Self(0xcbf2_9ce4_8422_2325);

    const fn bytes(mut self, mut bytes: &[u8]) -> Self {
        while let [byte, rest @ ..] = bytes {
            self.0 = (self.0 ^ *byte as u64).wrapping_mul(0x100_0000_01b3);
            bytes = rest;
        }
        self
    }

    pub(super) const fn number(self, number: usize) -> Self {
        self.bytes(&(number as u32).to_le_bytes())
    }

    pub(super) const fn text(self, text: &str) -> Self {
        self.number(text.len()).bytes(text.as_bytes())
    }

    const fn shape(self, shape: &Shape) -> Self {
        match *shape {
            Shape::Plain(name) => self.text(name),
            Shape::FixedBytes(len) => self.text("fixed_bytes").number(len),
            Shape::List(item) => self.text("list").shape(item),
            Shape::Keyed(list) => self.text("keyed").shape(list),
            Shape::Option(inner) => self.text("option").shape(inner),
            Shape::Struct(fields) => self.text("struct").fields(fields),
            Shape::Enum(variants) => self.text("enum").fields(variants),
            Shape::Tuple(mut parts) => {
                let mut sum = self.text("tuple").number(parts.len());
                while let [part, rest @ ..] = parts {
                    (sum, parts) = (sum.shape(part), rest);
                }
                sum
            }
        }
    }

    const fn fields(self, mut fields: &[(&str, Shape)]) -> Self {
        let mut sum = self.number(fields.len());
        while let [(name, shape), rest @ ..] = fields {
            (sum, fields) = (sum.text(name).shape(shape), rest);
        }
        sum
    }
}

/// Fails the build unless `H` has only the first fields of `V`.
pub(super) const fn assert_head<V: Describe, H: Describe>() {
    assert!(begins_with(&V::SHAPE, &H::SHAPE), "the stored type does not begin with these fields");
}

const fn begins_with(whole: &Shape, head: &Shape) -> bool {
    if is_same(whole, head) || is_same(head, &<()>::SHAPE) {
        return true;
    }
    let Some(first) = field(whole, 0) else { return false };
    let mut index = 0;
    while let (Some(own), Some(stored)) = (field(head, index), field(whole, index)) {
        if !has_same_name(whole, head, index) {
            break;
        } else if field(head, index + 1).is_none() && begins_with(stored, own) {
            return true;
        } else if !is_same(stored, own) {
            break;
        }
        index += 1;
    }
    begins_with(first, head)
}

/// A tuple's parts have no names, and go by their places alone.
const fn has_same_name(one: &Shape, other: &Shape, index: usize) -> bool {
    let (Shape::Struct(one), Shape::Struct(other)) = (one, other) else { return true };
    is_same(&Shape::Plain(one[index].0), &Shape::Plain(other[index].0))
}

const fn is_same(one: &Shape, other: &Shape) -> bool {
    Fingerprint::EMPTY.shape(one).0 == Fingerprint::EMPTY.shape(other).0
}

const fn field(shape: &Shape, index: usize) -> Option<&'static Shape> {
    match *shape {
        Shape::Tuple(parts) if index < parts.len() => Some(&parts[index]),
        Shape::Struct(fields) if index < fields.len() => Some(&fields[index].1),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_is_whole_fields_from_the_first_on() {
        fn is_head<H: Describe>() -> bool {
            begins_with(&<((u128, u8), (u16, u32), String)>::SHAPE, &H::SHAPE)
        }
        assert!(is_head::<()>() && is_head::<u128>() && is_head::<(u128, u8)>());
        assert!(is_head::<((u128, u8), u16)>() && is_head::<((u128, u8), (u16, u32), String)>());
        assert!(!is_head::<u32>() && !is_head::<i128>() && !is_head::<(u128, u16)>());
        assert!(!is_head::<((u128, u8), u16, String)>());
        assert!(!is_head::<((u128, u8), (u16, u32), String, u8)>());
    }

    #[test]
    fn a_head_that_names_its_fields_has_the_names_of_the_first_ones() {
        const ACCOUNT: Shape = Shape::Struct(&[("debt", u64::SHAPE), ("deposit", u64::SHAPE)]);
        assert!(begins_with(&ACCOUNT, &Shape::Struct(&[("debt", u64::SHAPE)])));
        assert!(begins_with(&ACCOUNT, &<(u64, u64)>::SHAPE));
        assert!(!begins_with(&ACCOUNT, &Shape::Struct(&[("deposit", u64::SHAPE)])));
        let swapped = Shape::Struct(&[("deposit", u64::SHAPE), ("debt", u64::SHAPE)]);
        assert!(!begins_with(&ACCOUNT, &swapped));
    }

    /// Deployed contracts hold their fingerprints for good.
    #[test]
    fn a_fingerprint_never_changes() {
        const SHAPE: Shape = Shape::Struct(&[
            ("a", <(Option<u8>, [u8; 3], Vec<u64>)>::SHAPE),
            ("b", Shape::Enum(&[("c", <std::collections::BTreeSet<u16>>::SHAPE)])),
        ]);
        assert_eq!(
            Fingerprint::of_map::<String, u128>(b'x').shape(&SHAPE).0,
            697_229_548_974_862_806
        );
    }
}
