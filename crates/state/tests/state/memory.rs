//! Memory and writes follow what changed, never what is held.

use std::sync::Arc;

use marrowgate_disk::MemDisk;
use marrowgate_state::{Options, Stats, Store, Tree, Value};

use crate::world::{SMALL, World, open};

fn accounts(store: &Store) -> Tree {
    let mut tree = store.tree();
    tree.update((0..50_000u32).map(|n| (n.to_be_bytes(), Some(Value::new([0; 16]))))).unwrap();
    tree
}

#[test]
fn superseded_versions_die_with_their_last_reference() {
    let store = Store::in_memory();
    let mut tree = accounts(&store);
    let one_version = store.dirty_bytes();
    let old = tree.clone();
    for n in 0..50_000u32 {
        tree.insert(&n.to_be_bytes(), vec![1; 16]).unwrap();
    }
    assert_eq!(store.dirty_bytes(), 2 * one_version);
    drop(old);
    assert_eq!(store.dirty_bytes(), one_version);
    drop(tree);
    assert_eq!(store.dirty_bytes(), 0);
}

#[test]
fn a_checkpoint_frees_memory_that_live_trees_point_at() {
    let store = open(&MemDisk::new());
    let mut world = World::new(&store, 1);
    world.step(3000).unwrap();
    let saved = world.clone();
    world.step(1).unwrap();
    let before = store.dirty_bytes();
    store.checkpoint(&[&saved.tree]).unwrap();
    assert!(store.dirty_bytes() < before / 10);
    store.checkpoint(&[&world.tree]).unwrap();
    saved.check();
    world.check();
    assert_eq!(store.dirty_bytes(), 0);
    assert!(store.stats().cached_bytes <= SMALL.cache_bytes);
}

#[test]
fn a_checkpoint_writes_only_chunks_that_are_not_on_disk() {
    let store = Store::in_memory();
    let mut tree = accounts(&store);
    store.checkpoint(&[&tree]).unwrap();
    let first = store.stats();

    tree.insert(&7u32.to_be_bytes(), vec![0; 16]).unwrap();
    assert_eq!(store.dirty_bytes(), 0, "a write that changes nothing dirties nothing");
    store.checkpoint(&[&accounts(&store)]).unwrap();
    assert_eq!(store.stats().disk_bytes, first.disk_bytes, "the same content, made again");

    tree.insert(&7u32.to_be_bytes(), vec![1; 16]).unwrap();
    store.checkpoint(&[&tree]).unwrap();
    assert_eq!(store.stats().chunks, first.chunks + 4, "three branches and a bucket");
}

#[test]
fn removing_a_range_reads_only_its_ends() {
    let disk = MemDisk::new();
    let store = Store::new(Arc::new(disk.clone()), Options::default()).unwrap();
    let mut tree = accounts(&store);
    store.checkpoint(&[&tree]).unwrap();
    let whole = store.stats().cached_bytes;

    let root = tree.root();
    tree.remove_range(&[], None).unwrap();
    assert_eq!(store.stats().cached_bytes, 0, "what is removed leaves the cache");

    let shared = Store::new(Arc::new(MemDisk::new()), Options::default()).unwrap();
    let original = accounts(&shared);
    shared.checkpoint(&[&original]).unwrap();
    let mut copy = original.clone();
    copy.remove_range(&[], None).unwrap();
    drop(original);
    assert_eq!(shared.stats().cached_bytes, 0, "so does what was shared, once nobody has it");

    let store = Store::new(Arc::new(disk.crash(0)), Options::default()).unwrap();
    let mut tree = store.open(root).unwrap();
    tree.remove_range(&5u32.to_be_bytes(), Some(&49_990u32.to_be_bytes())).unwrap();
    assert!(store.stats().cached_bytes < whole / 20);
    let keys = tree.iter().map(|entry| entry.unwrap().0);
    assert!(keys.eq((0..5u32).chain(49_990..50_000).map(|n| n.to_be_bytes())));
}

#[test]
fn a_state_that_outgrows_the_cache_leaves_its_busy_chunks_there() {
    let disk = MemDisk::new();
    let options = Options { cache_bytes: 256 << 10, ..Options::default() };
    let store = Store::new(Arc::new(disk.clone()), options).unwrap();
    let tree = accounts(&store);
    store.checkpoint(&[&tree]).unwrap();
    let get = |n: u32| tree.get(&n.to_be_bytes());
    // Its bucket is the first in the pack, and can now be had only from the cache.
    get(7).unwrap();
    disk.fail_reads("state-00000000.pack", 20..100);
    for n in 0..50_000 {
        get(7).unwrap().unwrap();
        get(n * 7_919 % 50_000).unwrap().unwrap();
        assert!(store.stats().cached_bytes <= options.cache_bytes);
    }
    assert_eq!(tree.iter().count(), 50_000);

    disk.fail_reads("state-00000000.pack", 0..u64::MAX);
    assert!(get(7).is_ok());
    assert!((0..50_000).filter(|&n| get(n).is_err()).count() > 40_000);
}

#[test]
fn dirty_trees_borrow_the_room_of_a_large_cache_and_blobs_do_not() {
    const MIB: u64 = 1 << 20;
    let options = Options { cache_bytes: 288 * MIB, ..Options::default() };
    let store = Store::new(Arc::new(MemDisk::new()), options).unwrap();
    let mut tree = store.tree();
    let mut add_mib = |keys: std::ops::Range<u16>| {
        let value = |n: u16| Value::new(n.to_be_bytes().repeat(MIB as usize * 8 / 17));
        tree.update(keys.map(|n| (n.to_be_bytes(), Some(value(n))))).unwrap();
        tree.clone()
    };
    let mib = || {
        let Stats { cached_bytes, dirty_bytes, .. } = store.stats();
        [cached_bytes, dirty_bytes, store.excess_bytes()].map(|bytes| (bytes + MIB / 2) / MIB)
    };
    store.checkpoint(&[&add_mib(0..280)]).unwrap();
    assert_eq!(mib(), [280, 0, 0]);
    add_mib(280..300);
    assert!(matches!(mib(), [267..=268, 20, 0]), "{:?}", mib());
    let _blob = store.blob(&vec![0; MIB as usize]).unwrap();
    assert!(matches!(mib(), [267..=268, 21, 1]), "{:?}", mib());
    add_mib(300..330);
    assert!(matches!(mib(), [255..=256, 51, 19]), "{:?}", mib());
}

#[test]
fn a_read_from_memory_gives_up_at_a_chunk_that_is_only_on_disk() {
    let store = Store::in_memory();
    let mut tree = store.tree();
    tree.insert(b"ada", vec![3]).unwrap();
    store.checkpoint(&[&tree]).unwrap();
    let tree = store.open(tree.root()).unwrap();
    let is_there = || tree.get(b"ada").is_ok_and(|value| value.is_some());
    assert_eq!(marrowgate_state::from_memory(is_there), None);
    assert!(marrowgate_state::from_memory(|| tree.get_many(&[b"ada"])).is_none());
    assert!(is_there());
    assert_eq!(marrowgate_state::from_memory(is_there), Some(true));
}
