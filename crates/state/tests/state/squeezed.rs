//! Packs whose buckets are compressed hold the same states, also beside ones that are not.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::Store;

use crate::{
    sync,
    world::{World, open},
};

#[test]
fn a_store_that_begins_to_squeeze_opens_prunes_and_serves_as_before() {
    let disk = MemDisk::new();
    let store = open(&disk);
    let mut world = World::new(&store, 1);
    world.advance(5_000);
    store.squeeze_from_now();
    for _ in 0..100 {
        world.advance(20);
        if store.prune_is_due() {
            store.prune().unwrap();
        }
    }
    world.check_in(&open(&disk.crash(0)));

    // Without their listings, the packs are scanned.
    let unlisted = disk.crash(0);
    for name in unlisted.list().unwrap().iter().filter(|it| it.ends_with(".index")) {
        unlisted.remove(name).unwrap();
    }
    world.check_in(&open(&unlisted));

    let copy = Store::in_memory();
    sync::run(copy.sync(world.tree.root()), &store);
    world.check_in(&copy);
}

#[test]
fn neighbouring_accounts_take_under_half_the_disk_and_only_once_that_is_asked_for() {
    let [plain, squeezed] = [false, true].map(|squeezes| {
        let store = Store::in_memory();
        if squeezes {
            store.squeeze_from_now();
        }
        let mut tree = store.tree();
        for number in 0..5_000u32 {
            let key = [&[7; 28][..], &number.to_be_bytes()].concat();
            tree.insert(&key, u128::from(number).to_le_bytes().to_vec()).unwrap();
        }
        store.checkpoint(&[&tree]).unwrap();
        store.stats().disk_bytes
    });
    assert!(plain > 5_000 * 48 && squeezed < plain / 2, "{squeezed} against {plain}");
}
