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
