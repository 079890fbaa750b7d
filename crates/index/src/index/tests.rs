//! The index keeps every hint through merges and power cuts, on a disk that stays bounded.

use std::collections::BTreeMap;

use marrowgate_disk::MemDisk;
use proptest::prelude::*;

use super::*;

const CHAIN: ChainId = ChainId([1; 16]);
const TOP_KEY: u64 = (1 << KEY_BITS) - 1;
const KEYS_PER_BLOCK: usize = 2;

fn key(height: u64, ordinal: usize) -> Key {
    Key::Nonce(Address([ordinal as u8; 32]), Nonce(height))
}

/// Adds blocks as the node would, all final at once.
fn extend(index: &mut Index, after: u64, last: u64, keep: u64) -> Result<(), DiskError> {
    for height in after + 1..=last {
        index.add_block(
            Height(height),
            (0..KEYS_PER_BLOCK).map(|n| (key(height, n), n)).collect_vec(),
        );
        index.maintain(Height(height), &Ranges::default(), Height(height.saturating_sub(keep)))?;
    }
    Ok(())
}

fn finish_writing(index: &mut Index) {
    let jobs = index.flushing.take().map(|(_, job)| job).into_iter().chain(index.merging.take());
    jobs.for_each(|job| finish(job).unwrap());
    index.catalog.merge().unwrap();
}

fn assert_finds(hints: &Hints, heights: impl Iterator<Item = u64>) {
    for height in heights {
        let own = Location { height: Height(height), ordinal: 1 };
        // With some salts two keys share a hash, and then each gets the other's hint too.
        let hash = |it: &Location| key(it.height.0, it.ordinal).hash(&hints.salt);
        let mut found = hints.find(key(height, 1)).map(Result::unwrap);
        assert_eq!(found.find(|it| *it == own || hash(it) != hash(&own)), Some(own));
    }
}

proptest! {
    /// Narrow ranges give long stretches of one key and defeat guessing; wide ones are the usual case.
    #[test]
    fn a_run_finds_what_a_map_finds_however_its_keys_cluster(
        keys in prop::collection::vec(
            prop_oneof![0..4u64, 1_000..1_200u64, 0..=TOP_KEY, TOP_KEY - 2..=TOP_KEY],
            1..3_000,
        ),
    ) {
        let mut oracle = BTreeMap::<u64, Vec<u64>>::new();
        (0..).step_by(99_991).zip(&keys).for_each(|(value, &key)| oracle.entry(key).or_default().push(value));
        let entries = (0..).step_by(99_991).zip(&keys).map(|(value, &key)| run::entry(key, value)).sorted();
        let run = Run::write(&MemDisk::new(), run::Label::new(0, 0, 0), entries).unwrap();
        for key in oracle.keys().flat_map(|&key| [key.saturating_sub(1), key, TOP_KEY.min(key + 1)]) {
            prop_assert_eq!(run.find(key).unwrap(), oracle.get(&key).cloned().unwrap_or_default());
            let later = oracle.get(&key).into_iter().flatten().filter(|&&value| value >= 70_000_000);
            let found = run.find_from(run::entry(key, 70_000_000), 150).unwrap();
            prop_assert!(found.iter().take(150).eq(later.take(150)));
        }
    }
}

#[test]
fn nodes_that_index_the_same_blocks_merge_at_different_ones() {
    let first_merge = |_| {
        let (mut index, _, _) = Index::open(Arc::new(MemDisk::new()), CHAIN).unwrap();
        (1..).find(|flushes| {
            let heights = (flushes - 1) * FLUSH_BLOCKS..flushes * FLUSH_BLOCKS;
            extend(&mut index, heights.start, heights.end, u64::MAX).unwrap();
            finish_writing(&mut index);
            index.snapshot().runs.len() < *flushes as usize
        })
    };
    assert!((0..40).map(first_merge).unique().count() >= 4);
}

#[test]
fn merging_keeps_every_hint_in_few_runs_with_the_latest_first() {
    let (mut index, _, _) = Index::open(Arc::new(MemDisk::new()), CHAIN).unwrap();
    let (busy, last) = (Key::Receipt(TxId::ZERO), 75 * FLUSH_BLOCKS);
    let marks = (0..last).step_by(5_000).collect_vec();
    for &mark in &marks {
        index.add_block(Height(mark), vec![(busy, 7)]);
        extend(&mut index, mark, last.min(mark + 5_000), u64::MAX).unwrap();
    }
    finish_writing(&mut index);
    let hints = index.snapshot();
    let levels = hints.runs.iter().map(|run| run.label.level).dedup_with_count().collect_vec();
    assert!(levels.is_sorted_by(|a, b| a.1 > b.1) && levels[0].1 >= 2, "{levels:?}");
    assert!(levels.iter().all(|&(count, _)| count < 8), "{levels:?}");
    assert_finds(&hints, 1..=last);
    let heights = hints.find(busy).map(|place| place.unwrap().height.0).collect_vec();
    assert_eq!(heights, marks.into_iter().rev().collect_vec());
}

#[test]
fn a_power_cut_at_any_write_loses_only_what_open_asks_for_again() {
    let last = 10 * FLUSH_BLOCKS;
    for writes in 0..80 {
        let disk = MemDisk::new();
        let (mut index, _, _) = Index::open(Arc::new(disk.clone()), CHAIN).unwrap();
        disk.fail_after(Some(writes));
        let failed = extend(&mut index, 0, last, u64::MAX).is_err();
        assert!(failed || writes > 10, "a failed write went unreported");
        drop(index);
        let (mut index, settled, _) = Index::open(Arc::new(disk.crash(writes)), CHAIN).unwrap();
        extend(&mut index, settled.0, last, u64::MAX).unwrap();
        assert_finds(&index.snapshot(), (1..=last).step_by(97));
    }
}

#[test]
fn disk_use_follows_the_blocks_that_are_kept() {
    let disk = MemDisk::new();
    let (mut index, _, _) = Index::open(Arc::new(disk.clone()), CHAIN).unwrap();
    let (keep, last) = (10 * FLUSH_BLOCKS, 200 * FLUSH_BLOCKS);
    extend(&mut index, 0, last, keep).unwrap();
    finish_writing(&mut index);
    extend(&mut index, last, last + FLUSH_BLOCKS, keep).unwrap();
    finish_writing(&mut index);
    assert_finds(&index.snapshot(), last + FLUSH_BLOCKS - keep..=last);
    let kept_bytes = keep * (KEYS_PER_BLOCK * size_of::<u64>()) as u64;
    assert!(disk.used_bytes() < 3 * kept_bytes, "{} bytes are in use", disk.used_bytes());
}

#[test]
fn another_chains_index_is_not_used() {
    let disk = Arc::new(MemDisk::new());
    let (mut index, _, _) = Index::open(disk.clone(), CHAIN).unwrap();
    extend(&mut index, 0, FLUSH_BLOCKS, u64::MAX).unwrap();
    drop(index);
    assert_eq!(Index::open(disk.clone(), CHAIN).unwrap().1, Height(FLUSH_BLOCKS));
    assert_eq!(Index::open(disk, ChainId([2; 16])).unwrap().1, Height::ZERO);
}
