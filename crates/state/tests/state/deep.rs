//! Snapshots that hold snapshots make a state as deep as it is large.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::{StateError, StateSync, Store, Tree, Value};

use crate::sync::{exchange, run};
use crate::world::{World, files, open};

/// A tree that has kept itself `levels` times, under two keys in turn. Every level also links to
/// one large tree, which is older.
fn nested(store: &Store, levels: usize) -> Tree {
    let mut shared = World::new(store, 1);
    shared.advance(5_000);
    let mut tree = store.tree();
    for key in [b"0", b"z"] {
        tree.insert(key, Value::default().with_tree(&shared.tree)).unwrap();
    }
    for level in 0..levels {
        let itself = Value::default().with_tree(&tree);
        tree.insert(&[b'a' + level as u8 % 2], itself).unwrap();
    }
    store.checkpoint(&[&tree]).unwrap();
    store.retain(&[tree.root()]);
    tree
}

/// One round trip, in which the peer sends what lies below if the sync is deep.
fn round_trip(sync: &mut StateSync, peer: &Store) {
    let wanted = sync.wanted(usize::MAX).unwrap();
    let send = if sync.is_deep() { Store::chunks_and_below } else { Store::chunks };
    assert_eq!(sync.accept(&send(peer, &wanted, 32 << 10).unwrap()).unwrap().wrong, 0);
    sync.retry(&wanted);
}

#[test]
fn a_deep_state_is_estimated_fetched_and_pruned_in_work_that_follows_its_size() {
    let (peer, store) = (Store::in_memory(), Store::in_memory());
    let tree = nested(&peer, 100_000);
    let size = peer.stats().disk_bytes;
    let estimate = peer.estimate_bytes(tree.root()).unwrap();
    assert!((size / 2..size * 2).contains(&estimate), "{estimate} for {size}");

    let (mut sync, mut trips) = (store.sync(tree.root()), 0);
    while !sync.is_done() {
        round_trip(&mut sync, &peer);
        trips += 1;
        assert!(trips < 2 * size / (32 << 10), "{sync:?}");
    }
    drop(sync.finish().unwrap());
    store.prune().unwrap();
    assert_eq!(run(Store::in_memory().sync(tree.root()), &store) as u64, peer.stats().chunks);
}

#[test]
fn an_estimate_follows_only_one_of_the_paths_that_meet() {
    let store = Store::in_memory();
    let mut tree = store.tree();
    for level in 0..500 {
        let itself = Value::default().with_tree(&tree);
        tree.insert(&[level as u8 % 2], itself).unwrap();
    }
    store.checkpoint(&[&tree]).unwrap();
    let (estimate, size) = (store.estimate_bytes(tree.root()).unwrap(), store.stats().disk_bytes);
    assert!((size / 2..=size).contains(&estimate), "{estimate} for {size}");
}

#[test]
fn an_estimate_gives_up_on_a_path_that_is_too_long() {
    let store = Store::in_memory();
    let tree = nested(&store, 40_000);
    assert_eq!(store.estimate_bytes(tree.root()).unwrap(), store.stats().disk_bytes);
}

#[test]
fn a_deep_state_that_was_left_half_fetched_is_not_taken_for_whole() {
    let (peer, store) = (Store::in_memory(), Store::in_memory());
    let tree = nested(&peer, 1_000);
    let mut later = tree.clone();
    later.insert(b"later", Value::default().with_tree(&tree)).unwrap();
    peer.checkpoint(&[&later]).unwrap();
    let mut sync = store.sync(tree.root());
    (0..200).for_each(|_| _ = exchange(&mut sync, &peer, usize::MAX).unwrap());
    assert!(sync.is_deep() && !sync.is_done());
    sync.retarget(later.root());
    run(sync, &peer);
    assert_eq!(store.stats().chunks, peer.stats().chunks);
}

#[test]
fn a_deep_state_that_has_lost_chunks_far_down_is_not_kept() {
    let disk = MemDisk::new();
    let root = nested(&open(&disk), 3_000).root();
    let packs = files(&disk, ".pack");
    disk.remove(&packs[packs.len() - 10]).unwrap();
    let store = open(&disk);
    assert!(store.open(root).is_none());
    assert!(matches!(store.sync(root).finish(), Err(StateError::Unfinished(_))));
}
