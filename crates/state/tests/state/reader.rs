//! A reader answers as fresh lookups do, whatever it has sought before.

use std::collections::BTreeMap;

use marrowgate_state::{Proof, Store, Value};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

/// Few letters, so that keys share prefixes and many are prefixes of others.
fn key() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![Just(0x00), Just(0x01), Just(0x10), Just(0xff)], 0..7)
}

proptest! {
    #[test]
    fn the_sizes_on_a_path_are_those_of_the_chunks_that_prove_its_key(
        entries in btree_map(key(), vec(any::<u8>(), 0..40), 1..400),
    ) {
        /// A chunk's kind and its count of links.
        const HEAD_BYTES: u64 = 3;
        let mut tree = Store::in_memory().tree();
        tree.update(entries.iter().map(|(key, bytes)| (key, Some(Value::new(&bytes[..])))))?;
        for key in entries.keys() {
            let (mut reader, mut proof) = (tree.reader()?, Proof::default());
            let loads = reader.seek(key)?;
            tree.prove(key, &mut proof)?;
            let sizes = reader.sizes_apart_from([].into_iter()).map(|size| HEAD_BYTES + size);
            prop_assert!(sizes.eq(proof.chunks.iter().map(|chunk| chunk.len() as u64)));
            prop_assert_eq!(1 + loads, proof.chunks.len() as u64);
        }
    }

    #[test]
    fn any_order_of_keys_gives_the_values_and_depths_of_a_new_reader(
        entries in btree_map(key(), vec(any::<u8>(), 0..400), 0..400),
        keys in vec(key(), 0..200),
    ) {
        let (entries, mut tree): (BTreeMap<_, _>, _) = (entries, Store::in_memory().tree());
        tree.update(entries.iter().map(|(key, bytes)| (key, Some(Value::new(&bytes[..])))))?;
        let mut reader = tree.reader()?;
        for key in keys.iter().chain(entries.keys()) {
            let mut fresh = tree.reader()?;
            fresh.seek(key)?;
            reader.seek(key)?;
            prop_assert_eq!(reader.bytes(), entries.get(key).map(|bytes| &bytes[..]));
            prop_assert_eq!(reader.depth(), fresh.depth());
        }
    }
}

#[test]
fn keys_in_order_load_each_bucket_once() {
    let mut tree = Store::in_memory().tree();
    let keys = Vec::from_iter((0..4096u16).map(u16::to_be_bytes));
    tree.update(keys.iter().map(|key| (key, Some(Value::default())))).unwrap();
    let mut reader = tree.reader().unwrap();
    assert_eq!(keys.iter().filter(|key| reader.seek(&key[..]).unwrap() > 0).count(), 4096 / 16);
    assert_eq!(reader.depth(), 2);
}
