//! Many versions at once, under checkpoints, pruning, power cuts and a cache of any size.
//!
//! Each version is held to a plain map. All roots, proofs and counts of loads are also summed up in
//! a digest, which is pinned to what release 0.3.0's store gives.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};

use marrowgate_disk::MemDisk;
use marrowgate_state::{Options, Proof, Store, Tree, Value};
use marrowgate_types::{Hash, encode};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ACCOUNTS: u32 = 6_000;
const MOST_VERSIONS: usize = 5;
/// Nothing, a few chunks, a part of one version, and all of them.
const CACHES: [u64; 4] = [0, 16 << 10, 256 << 10, 1 << 30];

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Half are consecutive behind a long prefix, as members' accounts are. The rest are scattered.
fn address(account: u32) -> Vec<u8> {
    let member = [&[7; 28][..], &(account / 2).to_be_bytes()].concat();
    if account.is_multiple_of(2) { member } else { Hash::of(&member).0.to_vec() }
}

fn rows(tree: &Tree) -> Rows {
    tree.iter().map(|entry| entry.map(|(key, value)| (key, value.bytes)).unwrap()).collect()
}

/// A state that links to its accounts and to a snapshot of them, and what both must hold.
#[derive(Clone)]
struct Version {
    state: Tree,
    expected: [Arc<Rows>; 2],
}

impl Version {
    fn new(store: &Store) -> Self {
        let mut version = Self { state: store.tree(), expected: Default::default() };
        version.link([&store.tree(), &store.tree()]);
        version
    }

    fn link(&mut self, [accounts, snapshot]: [&Tree; 2]) {
        self.state.insert(b"", Value::default().with_tree(accounts).with_tree(snapshot)).unwrap();
    }

    fn trees(&self) -> [Tree; 2] {
        let links = self.state.get(b"").unwrap().unwrap();
        [0, 1].map(|index| links.tree(index).unwrap())
    }

    /// Changes it in one of the ways that the ledger does.
    fn advance(&mut self, rng: &mut ChaCha8Rng) {
        let [mut tree, mut snapshot] = self.trees();
        let [expected, expected_snapshot] = &mut self.expected;
        let (way, count) = (rng.random_range(0..10), 1 << rng.random_range(0..12));
        let mut keys = Vec::from_iter((0..count).map(|_| address(rng.random_range(0..ACCOUNTS))));
        let mut row =
            || vec![rng.random_range(0..3); [17, 17, 57, 57, 300][rng.random_range(0..5)]];
        match way {
            0..4 => {
                keys.sort();
                keys.dedup();
                let new = Vec::from_iter(keys.iter().map(|_| row()));
                let with = |at: usize, old: Option<&[u8]>, out: &mut Vec<u8>| {
                    assert_eq!(old, expected.get(&keys[at]).map(Vec::as_slice));
                    out.extend_from_slice(&new[at]);
                    Some(())
                };
                tree.rewrite(keys.iter().map(Vec::as_slice), &with).unwrap();
                Arc::make_mut(expected).extend(keys.into_iter().zip(new));
            }
            4..7 => {
                for pair in keys.chunks(2).take(100) {
                    let new = Vec::from_iter(pair.iter().map(|key| (key.clone(), row())));
                    let values = new.iter().map(|(key, row)| (key, Some(Value::new(&row[..]))));
                    tree = tree.updated(values).unwrap();
                    Arc::make_mut(expected).extend(new);
                }
            }
            7 => {
                tree.update(keys.iter().map(|key| (key, None))).unwrap();
                keys.iter().for_each(|key| _ = Arc::make_mut(expected).remove(key));
            }
            8 => {
                let (from, to) = (&keys[0], [&keys[0][..keys[0].len() - 1], &[0xff]].concat());
                tree.remove_range(from, Some(&to)).unwrap();
                Arc::make_mut(expected).retain(|key, _| key < from || *key >= to);
            }
            _ => (snapshot, *expected_snapshot) = (tree.clone(), expected.clone()),
        }
        self.link([&tree, &snapshot]);
    }

    /// Checks some reads of each kind, and gives all else that they showed.
    fn probe(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let which = rng.random_range(0..2);
        let (tree, expected) = (&self.trees()[which], &self.expected[which]);
        let count = 1 << rng.random_range(0..12);
        let keys = Vec::from_iter((0..count).map(|_| address(rng.random_range(0..ACCOUNTS))));
        let found = tree.read_many(&keys, <[u8]>::to_vec).unwrap();
        assert!(found.iter().map(Option::as_ref).eq(keys.iter().map(|key| expected.get(key))));
        let (mut proof, mut reader, mut loads) = (Proof::default(), tree.reader().unwrap(), 0);
        for key in keys.iter().take(8) {
            tree.prove(key, &mut proof).unwrap();
            loads +=
                reader.seek(key).unwrap() + reader.sizes_apart_from([].into_iter()).sum::<u64>();
            assert_eq!(reader.bytes(), expected.get(key).map(Vec::as_slice));
        }
        encode(&(self.state.root(), proof, loads))
    }

    #[track_caller]
    fn check(&self) {
        assert!(self.trees().iter().zip(&self.expected).all(|(tree, it)| rows(tree) == **it));
    }
}

fn open(disk: &MemDisk, cache_bytes: u64) -> Store {
    Store::new(
        Arc::new(disk.clone()),
        Options { cache_bytes, file_cache_bytes: cache_bytes, pack_bytes: 256 << 10 },
    )
    .unwrap()
}

/// Gives the digest of all that was seen.
fn story(seed: u64, cache_bytes: u64) -> Hash {
    let (mut rng, mut disk) = (ChaCha8Rng::seed_from_u64(seed), MemDisk::new());
    let mut store = open(&disk, cache_bytes);
    let mut versions = vec![Version::new(&store)];
    // The last two checkpoints. They hold no tree, so only the store's keeping protects them.
    let (mut saved, mut digest) = (Vec::<(Hash, [Arc<Rows>; 2])>::new(), Hash::ZERO);
    for _ in 0..250 {
        let chosen = rng.random_range(0..versions.len());
        match rng.random_range(0..20) {
            0..7 => {
                versions.push(versions[chosen].clone());
                versions.last_mut().unwrap().advance(&mut rng);
            }
            7..10 => versions[chosen].advance(&mut rng),
            10..14 => digest = Hash::of(&encode(&(digest, versions[chosen].probe(&mut rng)))),
            14 => versions[chosen].check(),
            15..18 => {
                let Version { state, expected } = &versions[chosen];
                store.checkpoint(&[state]).unwrap();
                saved.push((state.root(), expected.clone()));
                saved.drain(..saved.len().saturating_sub(2));
                store.retain(&Vec::from_iter(saved.iter().map(|it| it.0)));
            }
            18 => _ = store.prune().unwrap(),
            _ if saved.is_empty() => {}
            _ => {
                // The power fails in the middle of a checkpoint or of a pruning.
                disk.fail_after(Some(rng.random_range(0..6)));
                _ = store.checkpoint(&[&versions[chosen].state]).and_then(|()| store.prune());
                versions.drain(..).for_each(|version| version.check());
                assert_eq!(store.dirty_bytes(), 0);
                disk = disk.crash(rng.random());
                store = open(&disk, cache_bytes);
                let open =
                    |(root, expected)| Version { state: store.open(root).unwrap(), expected };
                versions.extend(saved.iter().cloned().map(open).inspect(Version::check));
            }
        }
        if versions.len() > MOST_VERSIONS {
            versions.remove(rng.random_range(0..MOST_VERSIONS));
        }
        assert!(store.stats().cached_bytes <= cache_bytes);
    }
    versions.iter().for_each(Version::check);
    digest
}

#[test]
fn forks_give_the_released_roots_and_proofs_whatever_the_cache() {
    let digests = Vec::from_iter((0..12).map(|seed| story(seed, CACHES[seed as usize % 4])));
    assert_eq!(
        Hash::of(&encode(&digests)).to_string(),
        "ee84d5abaa6fd2ebfd15961d2dfa71c146455ddbcba1306a816e2ba8e96b950f"
    );
    for cache_bytes in &CACHES[1..] {
        assert_eq!(story(0, *cache_bytes), digests[0]);
    }
}

#[test]
fn readers_and_forks_run_beside_checkpoints_and_pruning() {
    for cache_bytes in CACHES {
        let disk = MemDisk::new();
        let store = open(&disk, cache_bytes);
        let (head, is_over) = (Mutex::new(Version::new(&store)), AtomicBool::new(false));
        let until_over = |seed, work: &dyn Fn(Version, &mut ChaCha8Rng)| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            while !is_over.load(Relaxed) {
                let version = head.lock().clone();
                work(version, &mut rng);
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                until_over(1, &|mut version, rng| {
                    version.probe(rng);
                    version.advance(rng);
                    version.check();
                });
            });
            scope.spawn(|| {
                until_over(2, &|Version { state, expected }, _| {
                    store.checkpoint(&[&state]).unwrap();
                    store.retain(&[state.root()]);
                    Version { state: store.open(state.root()).unwrap(), expected }.check();
                });
            });
            scope.spawn(|| until_over(3, &|_, _| _ = store.prune().unwrap()));
            let blocks = scope.spawn(|| {
                let (mut version, mut rng) = (head.lock().clone(), ChaCha8Rng::seed_from_u64(4));
                for _ in 0..300 {
                    version.advance(&mut rng);
                    *head.lock() = version.clone();
                }
            });
            let ended = blocks.join();
            is_over.store(true, Relaxed);
            ended.unwrap();
        });
        let Version { state, expected } = head.into_inner();
        store.checkpoint(&[&state]).unwrap();
        assert_eq!(store.dirty_bytes(), 0);
        let state = open(&disk.crash(cache_bytes), cache_bytes).open(state.root()).unwrap();
        Version { state, expected }.check();
    }
}
