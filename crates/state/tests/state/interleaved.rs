//! Things that happen in the middle of pruning's marking, forced at each of its first reads.

use std::{fmt, io, sync::Arc, thread, time::Duration};

use marrowgate_disk::{Disk, File, Identity, MemDisk};
use marrowgate_state::Store;
use parking_lot::Mutex;

use crate::{
    sync,
    world::{SMALL, World, open},
};

/// Something to do, and the number of reads to let pass first.
type Planned = Option<(usize, Box<dyn FnOnce() + Send>)>;

/// A disk or a file that does something else in the middle of a read.
#[derive(Clone)]
struct Interrupted<T>(T, Arc<Mutex<Planned>>);

impl<T> fmt::Debug for Interrupted<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Interrupted")
    }
}

impl Disk for Interrupted<MemDisk> {
    fn failed_reads(&self) -> u64 {
        0
    }

    fn free_bytes(&self) -> Option<u64> {
        self.0.free_bytes()
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Interrupted(self.0.open(name)?, self.1.clone())))
    }
    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.0.find(name)?.map(|_| self.open(name)).transpose()
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read(name)
    }
    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        self.0.replace_with(name, contents)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
}

impl File for Interrupted<Arc<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let planned = self.1.lock().take();
        match planned {
            Some((0, action)) => action(),
            Some((reads, action)) => *self.1.lock() = Some((reads - 1, action)),
            None => {}
        }
        self.0.read_at(offset, buffer)
    }
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn identity(&self) -> io::Result<Identity> {
        self.0.identity()
    }
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.append(bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }
}

/// The state of seed 1, which [`during_marking`] leaves on disk but dead.
fn old_state(store: &Store) -> World {
    let mut world = World::new(store, 1);
    world.step(3000).unwrap();
    store.checkpoint(&[&world.tree]).unwrap();
    world
}

/// Runs `action`, given the live state, inside a pruning. All that it returns must survive a crash.
fn during_marking(action: fn(World) -> World) {
    for reads in 0..20 {
        let disk = Interrupted(MemDisk::new(), Arc::default());
        let store = Store::new(Arc::new(disk.clone()), SMALL).unwrap();
        old_state(&store);
        let mut live = World::new(&store, 2);
        live.advance(3000);

        let (done, result) = std::sync::mpsc::channel();
        *disk.1.lock() = Some((reads, Box::new(move || done.send(action(live)).unwrap())));
        store.prune().unwrap();
        let made = result.try_recv().unwrap();
        made.check_in(&store);
        made.check_in(&open(&disk.0.crash(0)));
    }
}

#[test]
fn a_checkpoint_may_reuse_chunks_that_were_dead_when_marking_began() {
    during_marking(|live| old_state(live.tree.store()));
}

#[test]
fn a_checkpoint_may_add_new_chunks() {
    during_marking(|mut live| {
        live.advance(300);
        live
    });
}

/// The parents on the key's path are reused while their other children are not yet marked.
#[test]
fn a_checkpoint_may_reuse_a_parent_that_marking_has_not_reached() {
    during_marking(|mut live| {
        let (key, bytes) = live.expected.first_key_value().unwrap();
        live.tree.remove(key).unwrap();
        live.tree.insert(key, &bytes[..]).unwrap();
        live.tree.store().checkpoint(&[&live.tree]).unwrap();
        live
    });
}

#[test]
fn a_whole_sync_may_reuse_chunks_that_were_dead_when_marking_began() {
    during_marking(|live| {
        let peer = Store::in_memory();
        let old = old_state(&peer);
        assert_eq!(sync::run(live.tree.store().sync(old.tree.root()), &peer), 0);
        old
    });
}

/// Holds up a pruning while `live` is saved again and again, and gives the size that the packs reach.
fn size_beside_a_held_pruning(disk: &Interrupted<MemDisk>, mut live: World) -> u64 {
    let store = live.tree.store().clone();
    let ((done, result), watched) = (std::sync::mpsc::channel(), store.clone());
    let hold_up = move || {
        let saver = thread::spawn(move || {
            (0..100).for_each(|_| live.advance(30));
            live
        });
        thread::sleep(Duration::from_secs(1));
        done.send((watched.stats().disk_bytes, saver)).unwrap();
    };
    *disk.1.lock() = Some((0, Box::new(hold_up)));
    store.prune().unwrap();
    let (meanwhile, saver) = result.try_recv().unwrap();
    saver.join().unwrap().check_in(&open(&disk.0.crash(0)));
    meanwhile
}

#[test]
fn checkpoints_wait_for_a_pruning_sooner_where_little_room_is_free() {
    let disk = Interrupted(MemDisk::new(), Arc::default());
    let store = Store::new(Arc::new(disk.clone()), SMALL).unwrap();
    let mut live = World::new(&store, 2);
    (0..40).for_each(|_| live.advance(3000));
    let before = store.stats().disk_bytes;
    let free = before / 10;
    disk.0.set_capacity(Some(disk.0.used_bytes() + free));
    let growth = size_beside_a_held_pruning(&disk, live) - before;
    assert!(growth < free * 2 / 3, "{growth} of {free} free bytes were taken");
}

#[test]
fn checkpoints_do_not_fill_the_disk_while_a_pruning_is_held_up() {
    let disk = Interrupted(MemDisk::new(), Arc::default());
    let store = Store::new(Arc::new(disk.clone()), SMALL).unwrap();
    let mut live = World::new(&store, 2);
    live.advance(3000);
    let before = store.stats().disk_bytes;
    let meanwhile = size_beside_a_held_pruning(&disk, live);
    assert!(meanwhile < 2 * before, "{before} bytes grew to {meanwhile}");
    assert!(store.stats().disk_bytes > 3 * before);
}
