//! A tree behaves as a `BTreeMap`, and its root depends on its content alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
};

use marrowgate_disk::MemDisk;
use marrowgate_state::*;
use marrowgate_types::Hash;
use proptest::{
    collection::{btree_map, vec},
    option,
    prelude::*,
    sample::select,
};

use crate::world::open;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;
type Changes = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// Few letters that differ in either nibble, so that keys collide and are prefixes of each other.
pub(crate) fn key() -> impl Strategy<Value = Vec<u8>> {
    let stem = select(vec![vec![], vec![], vec![0x10; 3], vec![0x11; 300]]);
    let tail = vec(select(vec![0x00, 0x01, 0x10, 0x11, 0xff]), 0..4);
    (stem, tail).prop_map(|(stem, tail)| [stem, tail].concat())
}

/// Of sizes that make buckets split by count, split by weight and hold a lone entry.
pub(crate) fn value() -> impl Strategy<Value = Vec<u8>> {
    let len = prop_oneof![20 => 0..3usize, 3 => Just(1500), 1 => Just(5000)];
    (0..3u8, len).prop_map(|(byte, len)| vec![byte; len])
}

#[derive(Debug, Clone)]
enum Step {
    Update(Changes),
    /// Updates one after another, of which no version but the last is held.
    Run(Vec<Changes>),
    /// Adds these bytes to the end of each key's own, less its first two.
    Rewrite(Model),
    RemovePrefix(Vec<u8>),
    RemoveRange(Vec<u8>, Option<Vec<u8>>),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let update = |sets, most| vec((key(), option::weighted(sets, value())), 0..most);
    prop_oneof![
        3 => update(0.9, 120).prop_map(Step::Update),
        2 => update(0.05, 300).prop_map(Step::Update),
        3 => update(0.5, 3).prop_map(Step::Update),
        4 => vec(update(0.95, 4), 0..60).prop_map(Step::Run),
        2 => btree_map(key(), value(), 0..80).prop_map(Step::Rewrite),
        1 => key().prop_map(Step::RemovePrefix),
        2 => (key(), option::weighted(0.8, key())).prop_map(|(from, to)| Step::RemoveRange(from, to)),
        1 => Just(Step::Restart),
    ]
}

pub(crate) fn build(store: &Store, model: &Model) -> Tree {
    let mut tree = store.tree();
    tree.update(model.iter().map(|(key, bytes)| (key, Some(Value::new(&bytes[..]))))).unwrap();
    tree
}

fn change(model: &mut Model, changes: Changes) {
    for (key, bytes) in changes {
        match bytes {
            Some(bytes) => model.insert(key, bytes),
            None => model.remove(&key),
        };
    }
}

fn listed(entries: Iter) -> Vec<(Vec<u8>, Vec<u8>)> {
    entries.map(|entry| entry.map(|(key, value)| (key, value.bytes)).unwrap()).collect()
}

fn check(tree: &Tree, model: &Model, probes: &[Vec<u8>]) {
    assert_eq!(tree.root(), build(&Store::in_memory(), model).root());
    assert_eq!((tree.len().unwrap(), tree.is_empty()), (model.len() as u64, model.is_empty()));
    assert_eq!(listed(tree.iter()), Vec::from_iter(model.clone()));
    let keys: Vec<_> = probes.iter().chain(model.keys()).collect();
    for (key, found) in keys.iter().zip(tree.get_many(&keys).unwrap()) {
        assert_eq!(found.map(|value| value.bytes).as_ref(), model.get(*key));
    }
    for pair in probes.windows(2) {
        let (key, from) = (&pair[0], &pair[1]);
        assert_eq!(tree.get(key).unwrap().map(|value| value.bytes).as_ref(), model.get(key));
        for prefix in [&key[..], &from[..from.len() / 2], &[]] {
            let mut expected = model.clone();
            expected.retain(|key, _| key.starts_with(prefix) && key >= from);
            assert_eq!(listed(tree.range(prefix, from)), Vec::from_iter(expected));
        }
    }
}

proptest! {
    #[test]
    fn any_history_matches_a_map_and_the_root_of_a_fresh_build(
        steps in vec(step(), 1..20),
        probes in vec(key(), 8),
    ) {
        let mut disk = MemDisk::new();
        let (mut tree, mut model) = (open(&disk).tree(), Model::new());
        let mut versions = Vec::new();
        for step in steps {
            match step {
                Step::Update(changes) => {
                    let values = changes.iter().map(|(key, bytes)| (key, bytes.clone().map(Value::new)));
                    tree.update(values).unwrap();
                    change(&mut model, changes);
                }
                Step::Run(updates) => {
                    for (number, changes) in updates.into_iter().enumerate() {
                        let values = changes.iter().map(|(key, bytes)| (key, bytes.clone().map(Value::new)));
                        tree = tree.updated(values).unwrap();
                        change(&mut model, changes);
                        if number % 8 == 3 {
                            prop_assert_eq!(tree.root(), build(tree.store(), &model).root());
                        }
                    }
                }
                Step::Rewrite(ends) => {
                    let ends = Vec::from_iter(ends);
                    let joined = |old: &[u8], end: &[u8]| [old.get(2..).unwrap_or_default(), end].concat();
                    tree.rewrite(ends.iter().map(|(key, _)| &key[..]), &|number, old, out| {
                        out.extend(joined(old.unwrap_or(b"absent"), &ends[number].1));
                        Some(())
                    }).unwrap();
                    for (key, end) in ends {
                        let new = joined(model.get(&key).map_or(b"absent", Vec::as_slice), &end);
                        model.insert(key, new);
                    }
                }
                Step::RemovePrefix(prefix) => {
                    for (key, _) in model.extract_if(.., |key, _| key.starts_with(&prefix)) {
                        tree.remove(&key).unwrap();
                    }
                }
                Step::RemoveRange(from, to) => {
                    tree.remove_range(&from, to.as_deref()).unwrap();
                    model.retain(|key, _| *key < from || to.as_ref().is_some_and(|to| key >= to));
                }
                Step::Restart => {
                    tree.store().checkpoint(&[&tree]).unwrap();
                    disk = disk.crash(0);
                    tree = open(&disk).open(tree.root()).unwrap();
                }
            }
            check(&tree, &model, &probes);
            versions.push((tree.clone(), model.clone()));
        }
        for (tree, model) in versions {
            prop_assert_eq!(listed(tree.iter()), Vec::from_iter(model));
        }
    }
}

fn on_a_small_stack(work: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().stack_size(512 << 10).spawn(work).unwrap().join().unwrap();
}

#[test]
fn the_deepest_tree_fits_a_small_stack() {
    on_a_small_stack(|| {
        // A key that leaves the path at every nibble, and values that never share a bucket.
        let mut model = Model::new();
        for len in 0..MAX_KEY_BYTES {
            for last in [0x00, 0x01, 0x10] {
                model.insert([vec![0; len], vec![last]].concat(), vec![1; 4096]);
            }
        }
        let store = open(&MemDisk::new());
        let mut tree = build(&store, &model);
        store.checkpoint(&[&tree]).unwrap();
        let deepest = vec![0; MAX_KEY_BYTES];
        let mut proof = Proof::default();
        tree.prove(&deepest, &mut proof).unwrap();
        assert_eq!(proof.chunks.len(), 2 * MAX_KEY_BYTES + 1);
        tree.remove(&deepest).unwrap();
        model.remove(&deepest);
        check(&tree, &model, &[]);
        let (from, to) = (&deepest[..200], [&deepest[..100], &[1]].concat());
        tree.remove_range(from, Some(&to)).unwrap();
        model.retain(|key, _| !(from..&to[..]).contains(&&key[..]));
        check(&tree, &model, &[]);
    });
}

#[test]
fn trees_nest_to_any_depth_and_share_without_being_walked_twice() {
    on_a_small_stack(|| {
        let chain = |store: &Store| {
            let mut tree = store.tree();
            for _ in 0..30_000 {
                tree.insert(b"before", Value::default().with_tree(&tree).with_tree(&tree)).unwrap();
            }
            tree
        };
        let store = Store::in_memory();
        drop(chain(&store));
        assert_eq!(store.dirty_bytes(), 0);
        let tree = chain(&store);
        store.prune().unwrap();
        store.checkpoint(&[&tree]).unwrap();
        store.prune().unwrap();
        let copy = Store::in_memory();
        crate::sync::run(copy.sync(tree.root()), &store);
        assert_eq!(copy.stats().chunks, 30_000);
    });
}

#[test]
fn what_is_over_a_limit_is_refused_and_changes_nothing() {
    let store = open(&MemDisk::new());
    let blob = store.blob(&vec![1; MAX_BLOB_BYTES]).unwrap();
    let links =
        (0..MAX_LINKS).fold(Value::new(vec![2; MAX_VALUE_BYTES]), |v, _| v.with_blob(&blob));
    let mut tree = store.tree();
    for (key, value) in [
        (vec![0; MAX_KEY_BYTES + 1], Value::default()),
        (vec![], Value::new(vec![0; MAX_VALUE_BYTES + 1])),
        (vec![], links.clone().with_blob(&blob)),
    ] {
        let result = tree.update([(vec![1], Some(Value::default())), (key, Some(value))]);
        assert!(matches!(result, Err(StateError::TooLarge { .. })));
        assert_eq!(tree.root(), Hash::ZERO);
    }
    assert!(matches!(store.blob(&vec![0; MAX_BLOB_BYTES + 1]), Err(StateError::TooLarge { .. })));

    tree.insert(&[0; MAX_KEY_BYTES], links).unwrap();
    store.checkpoint(&[&tree]).unwrap();
    let value = tree.get(&[0; MAX_KEY_BYTES]).unwrap().unwrap();
    assert_eq!(value.blob(MAX_LINKS - 1).unwrap().read().unwrap().len(), MAX_BLOB_BYTES);
    assert_eq!(store.chunk(blob.hash()).unwrap().unwrap().len(), MAX_CHUNK_BYTES);
}

#[test]
fn a_link_of_the_wrong_kind_is_an_error() {
    let store = Store::in_memory();
    let value = Value::default().with_tree(&store.tree()).with_blob(&store.blob(b"x").unwrap());
    assert!(matches!(value.blob(0).unwrap().read(), Err(StateError::WrongLink)));
    assert!(matches!(value.tree(1).unwrap().get(b""), Err(StateError::WrongLink)));
    assert!(matches!(value.tree(2), Err(StateError::WrongLink)));
}

#[test]
fn work_large_enough_for_two_threads_gives_what_one_key_at_a_time_gives() {
    let store = open(&MemDisk::new());
    let (mut together, mut singly) = (store.tree(), store.tree());
    for (round, stride) in [(0u8, 1), (1, 3), (2, 2), (3, 1)] {
        let keys: Vec<_> =
            (0..30_000u32).step_by(stride).map(|n| Hash::of(&n.to_le_bytes()).0).collect();
        let bytes = |key: &[u8; 32]| (key[1] >> 6 >= round).then(|| vec![round]);
        together.update(keys.iter().map(|key| (key, bytes(key).map(Value::new)))).unwrap();
        for key in &keys {
            singly.update([(key, bytes(key).map(Value::new))]).unwrap();
            singly.root();
        }
        assert_eq!(together.root(), singly.root());
        let sorted = Vec::from_iter(BTreeSet::from_iter(&keys));
        let doubled = |old: Option<&[u8]>| old.unwrap_or(b"new").repeat(2);
        let (mut rewritten, mut in_place) = (together.clone(), together.clone());
        let double = |_, old: Option<&[u8]>, out: &mut Vec<u8>| out.write_all(&doubled(old)).ok();
        rewritten.rewrite(sorted.iter().map(|key| &key[..]), &double).unwrap();
        for key in &keys {
            let new = Value::new(doubled(bytes(key).as_deref()));
            in_place = in_place.updated([(key, Some(new))]).unwrap();
        }
        assert_eq!(rewritten.root(), in_place.root());
        store.checkpoint(&[&together]).unwrap();
        let found = together.get_many(&keys).unwrap().into_iter();
        assert!(found.map(|value| value.map(|value| value.bytes)).eq(keys.iter().map(bytes)));
    }
}
