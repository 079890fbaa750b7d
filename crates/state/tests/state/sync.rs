//! A sync ends with the whole state or not at all, and fetches only what is lacking.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::*;
use marrowgate_types::Hash;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{World, files, open};

fn serve(peer: &Store, hashes: &[Hash]) -> Vec<(Hash, Vec<u8>)> {
    hashes.iter().map(|&hash| (hash, peer.chunk(hash).unwrap().unwrap())).collect()
}

/// One round trip to an honest peer. Returns how many chunks it fetched.
pub(crate) fn exchange(sync: &mut StateSync, peer: &Store, max: usize) -> Result<usize> {
    let chunks = serve(peer, &sync.wanted(max)?);
    assert_eq!(sync.accept(&chunks)?, Accepted { stored: chunks.len(), unwanted: 0, wrong: 0 });
    Ok(chunks.len())
}

fn try_run(mut sync: StateSync, peer: &Store) -> Result<usize> {
    let mut fetched = 0;
    while !sync.is_done() {
        fetched += exchange(&mut sync, peer, 16)?;
    }
    sync.finish().map(|_| fetched)
}

/// Finishes `sync`, and returns how many chunks that fetched.
pub(crate) fn run(sync: StateSync, peer: &Store) -> usize {
    try_run(sync, peer).unwrap()
}

fn world(seed: u64) -> (World, Store) {
    let peer = Store::in_memory();
    let mut world = World::new(&peer, seed);
    world.advance(5000);
    (world, peer)
}

#[test]
fn an_empty_disk_fetches_each_chunk_once_and_an_old_one_only_the_new() {
    let (mut world, peer) = world(1);
    let disk = MemDisk::new();
    let old_chunks = peer.stats().chunks;
    assert_eq!(run(open(&disk).sync(world.tree.root()), &peer) as u64, old_chunks);
    world.advance(20);
    let disk = disk.crash(0);
    let fetched = run(open(&disk).sync(world.tree.root()), &peer);
    assert_eq!(fetched as u64, peer.stats().chunks - old_chunks);
    world.check_in(&open(&disk.crash(1)));
}

#[test]
fn a_crash_at_any_write_never_passes_a_part_off_as_the_whole() {
    let (world, peer) = world(2);
    let root = world.tree.root();
    let mut least_refetched = usize::MAX;
    for writes in 0.. {
        let disk = MemDisk::new();
        disk.fail_after(Some(writes));
        if try_run(open(&disk).sync(root), &peer).is_ok() {
            break;
        }
        for is_pruned in [false, true] {
            let store = open(&disk.crash(writes));
            assert!(store.open(root).is_none());
            if is_pruned {
                store.prune().unwrap();
            }
            least_refetched = least_refetched.min(run(store.sync(root), &peer));
            world.check_in(&store);
        }
    }
    assert_eq!(least_refetched, 0, "it resumes");
}

#[test]
fn parents_that_outlived_their_children_are_not_trusted() {
    let (world, peer) = world(3);
    let disk = MemDisk::new();
    run(open(&disk).sync(world.tree.root()), &peer);
    disk.remove(&files(&disk, ".pack")[1]).unwrap();
    let store = open(&disk);
    assert!(store.chunk(world.tree.root()).unwrap().is_some());
    assert!(matches!(store.sync(world.tree.root()).finish(), Err(StateError::Unfinished(_))));
    assert!(run(store.sync(world.tree.root()), &peer) > 0);
    world.check_in(&store);
}

#[test]
fn it_ends_whole_among_lies_losses_late_replies_and_a_moving_root() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut world, peer) = world(seed);
        let store = open(&MemDisk::new());
        let mut sync = store.sync(world.tree.root());
        let (mut asked, mut moves, mut stored) = (Vec::new(), 0, 0);
        while !sync.is_done() {
            asked.push(sync.wanted(rng.random_range(1..20)).unwrap());
            if moves < 10 && rng.random_ratio(1, 8) {
                world.advance(10);
                sync.retarget(world.tree.root());
                moves += 1;
            }
            while !asked.is_empty() && rng.random_ratio(3, 5) {
                let hashes = asked.swap_remove(rng.random_range(0..asked.len()));
                let mut chunks = serve(&peer, &hashes);
                let lies = rng.random_range(0..=chunks.len()) / 2;
                chunks[..lies].iter_mut().for_each(|(_, chunk)| chunk.push(0));
                chunks.extend(chunks[lies..].to_vec());
                if rng.random_ratio(1, 4) {
                    sync.retry(&hashes);
                }
                let accepted = sync.accept(&chunks).unwrap();
                assert_eq!(accepted.wrong, lies);
                stored += accepted.stored;
                sync.retry(&hashes);
            }
        }
        assert_eq!(sync.in_flight(), 0);
        sync.finish().unwrap();
        world.check_in(&store);
        assert_eq!(stored as u64, store.stats().chunks, "nothing was taken twice");
    }
}

#[test]
fn it_asks_for_many_chunks_at_once_but_no_more_than_its_bound() {
    let peer = Store::in_memory();
    let mut tree = peer.tree();
    tree.update((0..800_000u32).map(|n| (n.to_be_bytes(), Some(Value::default())))).unwrap();
    peer.checkpoint(&[&tree]).unwrap();
    let mut sync = Store::in_memory().sync(tree.root());
    let mut sizes = Vec::new();
    while !sync.is_done() {
        sizes.push(exchange(&mut sync, &peer, usize::MAX).unwrap());
    }
    assert!(sizes.len() < 8 && sizes.iter().max() == Some(&MAX_IN_FLIGHT), "{sizes:?}");
}

#[test]
fn keys_that_begin_alike_travel_in_a_third_of_their_bytes() {
    let peer = Store::in_memory();
    let mut tree = peer.tree();
    let key = |n: u32| [&Hash::of(b"register").0[..28], &n.to_be_bytes()].concat();
    let balance = |n: u32| Value::from((u128::from(n) * 7_919 % 9_000_000).to_le_bytes().to_vec());
    tree.update((0..20_000).map(|n| (key(n), Some(balance(n))))).unwrap();
    peer.checkpoint(&[&tree]).unwrap();
    let (mut sync, mut sent_bytes) = (Store::in_memory().sync(tree.root()), 0);
    while !sync.is_done() {
        let chunks = peer.chunks(&sync.wanted(usize::MAX).unwrap(), usize::MAX).unwrap();
        sent_bytes += chunks.iter().map(|(_, sent)| sent.len() as u64).sum::<u64>();
        assert_eq!(sync.accept(&chunks).unwrap().stored, chunks.len());
    }
    assert!(3 * sent_bytes < sync.fetched_bytes(), "{sent_bytes} for {sync:?}");
}

#[test]
fn an_estimate_finds_a_crowd_under_one_prefix_and_one_large_tree_among_many() {
    let store = Store::in_memory();
    let hashed = |n: u32| Hash::of(&n.to_be_bytes()).0;
    let row = || Some(Value::from(vec![7; 16]));
    let crowd = || (0..50_000u32).map(|n| ([&[9; 28], &n.to_be_bytes()[..]].concat(), row()));
    let (mut accounts, mut register, mut contracts) = (store.tree(), store.tree(), store.tree());
    accounts.update(crowd().chain((0..5_000).map(|n| (hashed(n).to_vec(), row())))).unwrap();
    register.update(crowd().map(|(key, _)| (key, Some(Value::from(vec![8; 16]))))).unwrap();
    contracts.update((0..500).map(|n| (hashed(n), row()))).unwrap();
    contracts.insert(&hashed(500), Value::default().with_tree(&register)).unwrap();
    let mut root = store.tree();
    for table in 0..200u8 {
        let mut other = store.tree();
        other.insert(&[table], Value::default()).unwrap();
        let tree = [&accounts, &contracts].get(usize::from(table)).copied().unwrap_or(&other);
        root.insert(&[table], Value::default().with_tree(tree)).unwrap();
    }
    store.checkpoint(&[&root]).unwrap();
    let (estimate, size) = (store.estimate_bytes(root.root()).unwrap(), store.stats().disk_bytes);
    assert!(estimate.abs_diff(size) < size / 4, "{estimate} for {size}");
}

#[test]
fn an_estimate_counts_once_what_versions_of_a_tree_share() {
    let hashed = |n: u32| Hash::of(&n.to_be_bytes()).0;
    let row = |byte| Some(Value::from(vec![byte; 16]));
    for changed in [0, 30, 1_000, 60_000] {
        let store = Store::in_memory();
        let (mut register, mut contracts, mut calls) = (store.tree(), store.tree(), store.tree());
        register.update((0..60_000).map(|n| (hashed(n), row(0)))).unwrap();
        for version in 1..3 {
            calls.insert(&[version], Value::default().with_tree(&register)).unwrap();
            register.update((0..changed).map(|n| (hashed(n), row(version)))).unwrap();
        }
        contracts.update((0..500).map(|n| (hashed(n), row(7)))).unwrap();
        contracts.insert(&hashed(500), Value::default().with_tree(&register)).unwrap();
        let mut root = store.tree();
        root.insert(&[0], Value::default().with_tree(&contracts)).unwrap();
        root.insert(&[1], Value::default().with_tree(&calls)).unwrap();
        // The packs hold more than this state, as a node's do.
        let mut other = store.tree();
        other.update((0..200_000).map(|n| (hashed(n), row(9)))).unwrap();
        store.checkpoint(&[&root, &other]).unwrap();

        let mut sync = Store::in_memory().sync(root.root());
        while !sync.is_done() {
            let chunks = store.chunks(&sync.wanted(usize::MAX).unwrap(), usize::MAX).unwrap();
            sync.accept(&chunks).unwrap();
        }
        let (estimate, size) = (store.estimate_bytes(root.root()).unwrap(), sync.fetched_bytes());
        assert!(
            estimate.abs_diff(size) < size / 5,
            "{estimate} for {size}, with {changed} changed"
        );
    }
}
