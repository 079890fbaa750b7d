//! Blobs that are hashed after they were read are as safe as any other.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::{StateError, Store, Value};
use marrowgate_types::Hash;

use crate::world::{files, open};

/// Saves a value with a gap and eight blobs, which go into two full packs and an open one.
fn saved(disk: &MemDisk) -> Hash {
    let store = open(disk);
    let blobs = Vec::from_iter((1..9).map(|number| [number; 4096]));
    let value = Value::default().with_blobs_at(&store, (1..).zip(blobs.iter().map(|it| &it[..])));
    let mut tree = store.tree();
    tree.insert(b"", value.unwrap()).unwrap();
    store.checkpoint(&[&tree]).unwrap();
    tree.root()
}

fn value(store: &Store, root: Hash) -> Value {
    store.open(root).unwrap().get(b"").unwrap().unwrap()
}

#[test]
fn it_reads_what_was_saved() {
    let disk = MemDisk::new();
    let (root, store) = (saved(&disk), open(&disk));
    let (value, mut skimmer) = (value(&store, root), store.skimmer());
    for index in 0..10 {
        let read = skimmer.read(&value, index).unwrap().map(|bytes| bytes.to_vec());
        assert_eq!(read, (1..9).contains(&index).then(|| vec![index as u8; 4096]));
    }
    skimmer.check().unwrap();
}

#[test]
fn intact_records_of_the_wrong_pack_fail_the_check() {
    let disk = MemDisk::new();
    let (root, packs) = (saved(&disk), files(&disk, ".pack"));
    disk.replace(&packs[0], &disk.read(&packs[1]).unwrap().unwrap()).unwrap();
    let store = open(&disk);
    let (value, mut skimmer) = (value(&store, root), store.skimmer());
    assert_eq!(skimmer.read(&value, 1).unwrap().unwrap()[0], 5);
    assert!(matches!(skimmer.check(), Err(StateError::Damaged(_))));
    assert!(matches!(skimmer.check(), Err(StateError::Damaged(_))));
    assert!(open(&disk).open(root).is_none());
}

/// The index knows 40 bits of a hash, and a gap is the link whose bits are all zero.
#[test]
fn a_gap_is_not_taken_for_a_blob_whose_hash_begins_like_it() {
    let ground = [410_016_u32, 1_724_949_367].map(u32::to_le_bytes).concat();
    let stranger = [&b"\0asm\x01\0\0\0\0\x33\0"[..], &[0; 42], &ground].concat();
    let disk = MemDisk::new();
    let (root, store) = (saved(&disk), open(&disk));
    let (blob, mut tree) = (store.blob(&stranger).unwrap(), store.tree());
    assert_eq!(blob.hash().0[..5], [0; 5]);
    tree.insert(b"", Value::default().with_blob(&blob)).unwrap();
    store.checkpoint(&[&tree]).unwrap();

    let mut skimmer = store.skimmer();
    assert!(skimmer.read(&value(&store, root), 0).unwrap().is_none());
    skimmer.check().unwrap();
    assert_eq!(store.chunk(Hash::ZERO).unwrap(), None);
}
