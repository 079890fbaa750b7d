//! Crashes, failed writes and damage may cost time, but never give wrong data or lose a checkpoint.

use std::sync::Arc;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::{Result, StateError, Store};

use crate::{
    sync,
    world::{SMALL, World, contents, files, open},
};

/// Checkpoints and prunes until the disk fails. `tried` ends with the state that was being saved.
fn work(disk: &MemDisk, tried: &mut Vec<World>, saved: &mut Option<World>) -> Result<u64> {
    let store = Store::new(Arc::new(disk.clone()), SMALL)?;
    let mut world = World::new(&store, 3);
    let mut twin = World::new(&Store::in_memory(), 3);
    let mut copied_bytes = 0;
    for accounts in [1500, 60, 60, 200, 30, 200, 60, 60] {
        world.step(accounts)?;
        // The twin stands for this state in the checks, so that no pin keeps it from being pruned.
        twin.step(accounts)?;
        tried.push(twin.clone());
        store.checkpoint(&[&world.tree])?;
        *saved = Some(twin.clone());
        store.retain(&[world.tree.root()]);
        copied_bytes += store.prune()?.copied_bytes;
    }
    Ok(copied_bytes)
}

#[test]
fn a_crash_at_any_write_leaves_every_kept_root_whole() {
    let healthy = MemDisk::new();
    assert!(work(&healthy, &mut Vec::new(), &mut None).unwrap() > 0, "it compacts");
    for writes in 0..healthy.writes() {
        let (disk, mut tried, mut saved) = (MemDisk::new(), Vec::new(), None);
        disk.fail_after(Some(writes));
        assert!(matches!(work(&disk, &mut tried, &mut saved), Err(StateError::Disk(_))));
        for after in [disk.snapshot(), disk.crash(2 * writes), disk.crash(2 * writes + 1)] {
            let store = open(&after);
            saved.iter().for_each(|saved| saved.check_in(&store));
            for root in store.roots() {
                tried.iter().find(|world| world.tree.root() == root).unwrap().check_in(&store);
            }

            // The same chunks again meet whatever the crash left, dead and unsynced ones included.
            let mut again = World::new(&store, 3);
            [1500, 60, 60].into_iter().for_each(|accounts| again.advance(accounts));
            store.prune().unwrap();
            again.check_in(&open(&after.crash(writes)));
        }
    }
}

#[test]
fn a_crash_during_recovery_is_recovered_from() {
    let disk = MemDisk::new();
    let mut world = World::new(&open(&disk), 4);
    world.advance(3000);
    files(&disk, ".index").iter().for_each(|name| disk.spoil(name, 30));
    for writes in 0.. {
        let disk = disk.snapshot();
        disk.fail_after(Some(writes));
        let opened = Store::new(Arc::new(disk.clone()), SMALL);
        world.check_in(&open(&disk.crash(writes)));
        if opened.is_ok() {
            assert!(writes > 3);
            break;
        }
    }
}

#[test]
fn a_full_disk_stops_writes_but_not_reads_and_loses_nothing() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let mut world = World::new(&store, 5);
    world.advance(3000);
    let saved = world.clone();
    disk.set_capacity(Some(disk.used_bytes() + 20_000));
    world.step(3000).unwrap();
    assert!(matches!(store.checkpoint(&[&world.tree]), Err(StateError::Disk(_))));
    disk.set_capacity(None);
    assert!(matches!(store.checkpoint(&[&world.tree]), Err(StateError::Stopped)));
    assert!(store.open(world.tree.root()).is_none());
    world.check();
    saved.check_in(&open(&disk.snapshot()));
}

#[test]
fn damage_anywhere_is_a_typed_fault_that_a_sync_repairs() {
    let disk = MemDisk::new();
    let peer = open(&disk);
    let mut world = World::new(&peer, 6);
    world.advance(3000);
    let (root, mut faults) = (world.tree.root(), 0);
    for name in disk.list().unwrap() {
        for offset in (0..disk.read(&name).unwrap().unwrap().len() as u64).step_by(397) {
            let disk = disk.snapshot();
            disk.spoil(&name, offset);
            match open(&disk).open(root).map(|tree| contents(&tree)) {
                Some(Ok(found)) => assert!(found == world.expected),
                Some(Err(error)) => {
                    assert!(matches!(error, StateError::Damaged(_)));
                    let store = open(&disk);
                    assert!(store.open(root).is_none(), "the next start knows");
                    assert_eq!(
                        sync::run(store.sync(root), &peer),
                        1,
                        "only the bad chunk is fetched"
                    );
                    faults += 1;
                }
                None => assert!(sync::run(open(&disk).sync(root), &peer) <= 1, "{name} {offset}"),
            }
            let store = open(&disk.crash(offset));
            store.prune().unwrap();
            world.check_in(&store);
        }
    }
    assert!(faults > 100);
}

#[test]
fn a_lost_pack_drops_only_the_roots_that_needed_it() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let mut world = World::new(&store, 7);
    world.advance(3000);
    let old = world.clone();
    world.step(3000).unwrap();
    store.checkpoint(&[&world.tree]).unwrap();

    let disk = disk.snapshot();
    disk.remove(files(&disk, ".pack").last().unwrap()).unwrap();
    let store = open(&disk);
    assert_eq!(store.roots(), [old.tree.root()]);
    old.check_in(&store);
}

#[test]
fn read_errors_that_pass_cost_nothing_and_lasting_ones_a_sync() {
    let disk = MemDisk::new();
    let peer = open(&disk);
    let mut world = World::new(&peer, 8);
    world.advance(3000);
    let root = world.tree.root();
    for name in disk.list().unwrap() {
        for bytes in [0..u64::MAX, 12..u64::MAX, 500..501] {
            let disk = disk.snapshot();
            disk.fail_reads(&name, bytes.clone());
            // The first start may meet the error only as it reads, and the second then knows.
            for _ in 0..2 {
                let found = open(&disk).open(root).and_then(|tree| contents(&tree).ok());
                assert!(found.is_none_or(|found| found == world.expected));
            }
            world.check_in(&open(&disk.snapshot()));

            sync::run(open(&disk).sync(root), &peer);
            let store = open(&disk);
            store.prune().unwrap();
            if name != "state-manifest" {
                world.check_in(&store);
            }
        }
    }
}

#[test]
fn damage_is_the_same_fault_where_many_keys_are_read_or_changed_together() {
    let disk = MemDisk::new();
    let mut world = World::new(&open(&disk), 9);
    world.advance(3000);
    let accounts = Vec::from_iter(world.expected.iter().filter(|(key, _)| key.len() == 2));
    let (keys, mut faults) = (Vec::from_iter(accounts.iter().map(|&(key, _)| key)), 0);
    for offset in (100..16_000).step_by(397) {
        let disk = disk.snapshot();
        let mut tree = open(&disk).open(world.tree.root()).unwrap();
        disk.spoil("state-00000000.pack", offset);
        match tree.read_many(&keys, <[u8]>::to_vec) {
            Ok(found) => assert!(found.iter().flatten().eq(accounts.iter().map(|it| it.1))),
            Err(error) => {
                assert!(matches!(error, StateError::Damaged(_)));
                let removed = tree.update(keys.iter().map(|key| (key, None)));
                assert!(matches!(removed, Err(StateError::Damaged(_))));
                faults += 1;
            }
        }
    }
    assert!(faults > 5, "{faults}");
}
