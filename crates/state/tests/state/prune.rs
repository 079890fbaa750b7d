//! Pruning frees what nothing needs, and nothing else.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    thread,
};

use marrowgate_disk::MemDisk;
use marrowgate_state::{Hold, Options, Pruned, Store, Value};
use marrowgate_types::Hash;

use crate::{
    sync,
    world::{SMALL, World, contents, files, open},
};

#[test]
fn pruning_when_due_bounds_the_disk() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let mut world = World::new(&store, 1);
    world.advance(10_000);
    let (mut most, mut freed) = (0, 0);
    for _ in 0..400 {
        world.advance(20);
        if store.prune_is_due() {
            freed += store.prune().unwrap().freed_bytes;
        }
        most = most.max(store.stats().disk_bytes);
    }
    let copy = Store::in_memory();
    sync::run(copy.sync(world.tree.root()), &store);
    let live = copy.stats().disk_bytes;
    assert!(most <= live * 5 / 2 + 3 * u64::from(SMALL.pack_bytes), "{most} for {live}");
    assert!(freed > 20 * live && disk.used_bytes() < most * 11 / 10);
    world.check_in(&open(&disk.crash(0)));
}

#[test]
fn a_disk_of_under_twice_the_live_chunks_does_not_fill() {
    let disk = MemDisk::new();
    // The bound leaves out a few packs, so those must be small beside the state.
    let options = Options { pack_bytes: 2 << 10, ..SMALL };
    let store = Store::new(Arc::new(disk.clone()), options).unwrap();
    let mut world = World::new(&store, 1);
    world.advance(10_000);
    disk.set_capacity(Some(disk.used_bytes() * 7 / 4));
    for _ in 0..400 {
        world.advance(20);
        if store.prune_is_due() {
            store.prune().unwrap();
        }
    }
    world.check_in(&open(&disk.crash(0)));
}

#[test]
fn a_store_that_starts_on_a_disk_full_of_dead_chunks_makes_room() {
    let disk = MemDisk::new();
    let mut world = World::new(&open(&disk), 1);
    (0..5).for_each(|_| world.advance(3_000));
    let disk = disk.snapshot();
    disk.set_capacity(Some(disk.used_bytes() + u64::from(SMALL.pack_bytes)));
    let store = open(&disk);
    world.tree = store.open(world.tree.root()).unwrap();
    (0..20).for_each(|_| world.advance(3_000));
    world.check_in(&open(&disk.crash(0)));
}

#[test]
fn where_packs_outgrow_memory_a_pruning_does_not_read_new_parents() {
    let disk = MemDisk::new();
    let store =
        Store::new(Arc::new(disk.clone()), Options { file_cache_bytes: 0, ..SMALL }).unwrap();
    let mut world = World::new(&store, 1);
    world.advance(10_000);
    store.prune().unwrap();
    world.advance(1_000);
    files(&disk, ".pack").iter().for_each(|pack| disk.fail_reads(pack, 0..u64::MAX));
    store.prune().unwrap();
    disk.mend_reads();
    world.check_in(&store);
    (0..4).for_each(|_| world.advance(3_000));
    assert!(store.prune().unwrap().freed_bytes > 0);
    world.check_in(&open(&disk.crash(0)));
}

#[test]
fn a_pruning_does_not_read_the_parents_that_the_last_one_did() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let mut world = World::new(&store, 1);
    world.advance(10_000);
    store.prune().unwrap();
    let chunks = store.stats().chunks;
    files(&disk, ".pack").iter().for_each(|pack| disk.fail_reads(pack, 0..u64::MAX));
    for _ in 0..2 {
        store.prune().unwrap();
    }
    disk.mend_reads();
    assert_eq!(store.stats().chunks, chunks);
    world.check_in(&store);
}

#[test]
fn whatever_a_caller_still_holds_survives() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let mut world = World::new(&store, 2);
    let mut next = || {
        world.advance(3000);
        world.clone()
    };
    let tree = next();
    let mut dirty_fork = next();
    dirty_fork.step(5).unwrap();
    let iter = next().tree.iter();
    let value = next().tree.get(&[0xff, 0]).unwrap().unwrap();
    let blob = value.tree(0).unwrap().iter().next().unwrap().unwrap().1.blob(0).unwrap();
    next();

    assert!(store.prune().unwrap().freed_bytes > 0);
    tree.check();
    assert!(iter.map(Result::unwrap).count() > 1000);
    for page in value.tree(0).unwrap().iter() {
        page.unwrap().1.blob(0).unwrap().read().unwrap();
    }
    store.checkpoint(&[&dirty_fork.tree]).unwrap();
    dirty_fork.check_in(&open(&disk.crash(0)));

    drop((tree, dirty_fork, value, world));
    store.retain(&[]);
    store.prune().unwrap();
    assert_eq!((blob.read().unwrap().len(), store.stats().chunks), (300, 1));
    assert!(disk.used_bytes() < 2 * u64::from(SMALL.pack_bytes));
}

#[test]
fn it_runs_beside_execution_checkpoints_and_readers() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let (to_saver, unsaved) = mpsc::sync_channel::<World>(2);
    let (to_reader, unread) = mpsc::sync_channel::<World>(4);
    let mut world = World::new(&store, 3);
    let freed = thread::scope(|scope| {
        let saver = scope.spawn(|| {
            for (round, world) in (0..).zip(unsaved) {
                store.checkpoint(&[&world.tree]).unwrap();
                store.retain(&[world.tree.root()]);
                if round % 8 == 0 {
                    world.check_in(&open(&disk.crash(round)));
                }
            }
        });
        scope.spawn(|| unread.into_iter().for_each(|world| world.check()));
        scope.spawn(move || {
            for round in 0..600 {
                world.step(if round == 0 { 3000 } else { 30 }).unwrap();
                to_saver.send(world.clone()).unwrap();
                to_reader.send(world.clone()).unwrap();
            }
        });
        let mut freed = 0;
        while !saver.is_finished() {
            freed += store.prune().unwrap().freed_bytes;
        }
        freed + store.prune().unwrap().freed_bytes
    });
    assert!(freed > 0);
}

/// While it is changed, such a tree has no pin, and nothing else keeps its stored chunks.
#[test]
fn a_tree_that_is_changed_in_place_survives_it() {
    let store = open(&MemDisk::new());
    let mut world = World::new(&store, 5);
    world.advance(3000);
    store.retain(&[]);
    let World { mut tree, mut expected, .. } = world;
    thread::scope(|scope| {
        let changer = scope.spawn(move || {
            for round in 0..20_000u16 {
                let (key, bytes) = ((round % 300 * 31).to_be_bytes(), round.to_le_bytes());
                tree = tree.updated([(key, Some(Value::new(bytes)))]).unwrap();
                expected.insert(key.to_vec(), bytes.to_vec());
            }
            assert!(contents(&tree).unwrap() == expected);
        });
        while !changer.is_finished() {
            store.prune().unwrap();
        }
    });
}

#[test]
fn it_waits_for_an_unfinished_sync() {
    let peer = Store::in_memory();
    let mut world = World::new(&peer, 4);
    world.advance(5000);
    let store = open(&MemDisk::new());
    let mut sync = store.sync(world.tree.root());
    while !sync.is_done() {
        sync::exchange(&mut sync, &peer, 8).unwrap();
        assert!(!store.prune_is_due());
        assert_eq!(store.prune().unwrap(), Pruned::default());
    }
    assert!(contents(&sync.finish().unwrap()).unwrap() == world.expected);
}

/// The index knows five bytes of each hash, so about a million chunks hold two that it confuses.
#[test]
fn chunks_whose_hashes_start_alike_are_told_apart() {
    let holder = |store: &Store, n: u32| {
        let mut tree = store.tree();
        tree.insert(b"", Value::default().with_blob(&store.blob(&n.to_le_bytes()).unwrap()))
            .unwrap();
        tree
    };
    let scratch = Store::in_memory();
    let mut seen = BTreeMap::new();
    let tag = |Hash([a, b, c, d, e, ..])| [a, b, c, d, e];
    let pair =
        (0..).find_map(|n| Some([seen.insert(tag(holder(&scratch, n).root()), n)?, n])).unwrap();

    let disk = MemDisk::new();
    let store = open(&disk);
    let roots = pair.map(|n| {
        let tree = holder(&store, n);
        assert!(store.chunk(tree.root()).unwrap().is_none());
        store.checkpoint(&[&tree]).unwrap();
        tree.root()
    });
    let store = open(&disk.snapshot());
    store.prune().unwrap();
    let copy = Store::in_memory();
    for (root, n) in roots.into_iter().zip(pair) {
        assert_eq!(sync::run(copy.sync(root), &store), 2);
        let value = copy.open(root).unwrap().get(b"").unwrap().unwrap();
        assert_eq!(value.blob(0).unwrap().read().unwrap()[..], n.to_le_bytes());
    }
}

#[test]
fn a_lost_bucket_is_not_mistaken_for_one_whose_hash_starts_alike() {
    let holder = |store: &Store, n: u32| {
        let mut tree = store.tree();
        tree.insert(&[0], n.to_le_bytes().to_vec()).unwrap();
        tree
    };
    let (scratch, mut seen) = (Store::in_memory(), BTreeMap::new());
    let tag = |n| holder(&scratch, n).root().0.first_chunk::<5>().copied();
    let (lost, alike) = (0..).find_map(|n| Some((seen.insert(tag(n), n)?, n))).unwrap();

    let disk = MemDisk::new();
    let store = open(&disk);
    let mut tree = holder(&store, lost);
    tree.insert(&[0x10], vec![0; 4096]).unwrap();
    store.checkpoint(&[&tree, &holder(&store, alike)]).unwrap();
    let tree = store.open(tree.root()).unwrap();
    disk.spoil("state-00000000.pack", 30);
    // The first read takes the damaged bucket out of the index, which leaves only the other.
    for _ in 0..2 {
        assert!(matches!(tree.get_many(&[[0]]), Err(marrowgate_state::StateError::Damaged(_))));
    }
}

#[test]
fn holds_that_end_when_they_are_not_affordable_fill_no_disk_and_last_on_a_roomy_one() {
    for (times_the_state, do_last) in [(4, false), (200, true)] {
        let disk = MemDisk::new();
        let store = open(&disk);
        let mut world = World::new(&store, 1);
        world.advance(10_000);
        disk.set_capacity(Some(disk.used_bytes() * times_the_state));
        let (mut holds, mut begun) = (Vec::new(), 0);
        for step in 0..400 {
            if step % 20 == 0 && holds.len() < 8 {
                holds.push(Hold::new(world.tree.clone()));
                begun += 1;
            }
            world.advance(20);
            holds.retain(Hold::is_affordable);
            if store.prune_is_due() {
                store.prune().unwrap();
            }
        }
        assert_eq!(begun == 8, do_last);
    }
}
