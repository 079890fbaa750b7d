//! A warm-up leaves in memory what blocks will read, as far as the cache has room.

use std::sync::Arc;
use std::{thread, time::Duration};

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::{Options, Store, Tree, Value, from_memory};

use crate::world::files;

const CACHE_BYTES: u64 = 8 << 20;
const ROWS: u32 = 20_000;

fn open(disk: &MemDisk, cache_bytes: u64) -> Store {
    let options = Options { cache_bytes, file_cache_bytes: 0, pack_bytes: 512 << 10 };
    Store::new(Arc::new(disk.clone()), options).unwrap()
}

fn set(tree: &mut Tree, keys: impl Iterator<Item = u32>, byte: u8) {
    tree.update(keys.map(|key| (key.to_be_bytes(), Some(Value::new([byte; 40]))))).unwrap();
}

/// Accounts that many checkpoints and prunings have scattered, and a small and a large storage.
fn scattered() -> MemDisk {
    let disk = MemDisk::new();
    let store = open(&disk, CACHE_BYTES);
    let [mut accounts, mut contracts] = [store.tree(), store.tree()];
    for (name, rows) in [(b"small", ROWS / 10), (b"large", ROWS)] {
        let mut storage = store.tree();
        set(&mut storage, 0..rows, name[0]);
        contracts.insert(name, Value::default().with_tree(&storage)).unwrap();
    }
    for round in 0..12 {
        set(&mut accounts, (0..ROWS).step_by(1 + 7 * round), round as u8);
        let mut root = store.tree();
        root.insert(b"", Value::default().with_tree(&accounts).with_tree(&contracts)).unwrap();
        store.checkpoint(&[&root]).unwrap();
        store.retain(&[root.root()]);
        store.prune().unwrap();
    }
    store.checkpoint(&[]).unwrap();
    disk
}

/// The accounts, the small storage and the large one, after a start and a warm-up.
fn warmed(store: &Store) -> [Tree; 3] {
    let root = store.open(store.roots()[0]).unwrap();
    root.warm_up();
    let tables = root.get(b"").unwrap().unwrap();
    let storage = |name| tables.tree(1).unwrap().get(name).unwrap().unwrap().tree(0).unwrap();
    [tables.tree(0).unwrap(), storage(b"small"), storage(b"large")]
}

fn rows_in_memory(tree: &Tree) -> u32 {
    let is_there =
        |key: &u32| from_memory(|| tree.get(&key.to_be_bytes()).ok()?).flatten().is_some();
    (0..ROWS).filter(is_there).count() as u32
}

#[test]
fn tables_and_small_storages_are_in_memory_after_a_warm_up() {
    let trees = warmed(&open(&scattered(), CACHE_BYTES));
    assert_eq!(trees.each_ref().map(rows_in_memory), [ROWS, ROWS / 10, 0]);
}

#[test]
fn a_warm_up_ends_when_the_cache_is_full_and_passes_over_damage() {
    let disk = scattered();
    let [accounts, ..] = warmed(&open(&disk, CACHE_BYTES / 8));
    assert!((ROWS / 4..ROWS).contains(&rows_in_memory(&accounts)));

    let store = open(&disk, CACHE_BYTES);
    for pack in files(&disk, ".pack") {
        let size = disk.open(&pack).unwrap().size().unwrap();
        disk.spoil(&pack, size / 2);
    }
    let [accounts, ..] = warmed(&store);
    assert!((ROWS / 2..ROWS).contains(&rows_in_memory(&accounts)));
    assert!(store.take_damage().is_none());
}

#[test]
fn a_warm_up_runs_aside_where_the_packs_outgrow_memory() {
    let store = open(&scattered(), CACHE_BYTES);
    let root = store.open(store.roots()[0]).unwrap();
    let accounts = root.get(b"").unwrap().unwrap().tree(0).unwrap();
    root.warm_up_aside();
    assert!((0..600).any(|_| {
        thread::sleep(Duration::from_millis(100));
        rows_in_memory(&accounts) == ROWS
    }));
}
