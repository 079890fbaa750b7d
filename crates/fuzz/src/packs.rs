//! The state's chunks in their compressed form, as a pack holds them and as a peer sends them.

use std::sync::Arc;

use marrowgate_disk::{Format, MemDisk, RecordWriter};
use marrowgate_state::{Options, Store};
use marrowgate_types::Hash;

const PACK: Format = Format { magic: *b"MGSP", version: 1 };
/// An LZ4 block follows this byte.
const SQUEEZED: u8 = 0x80;
/// No node may refuse to expand a chunk of this size.
const BUCKET_BYTES: usize = 4096;

pub(crate) fn buckets() -> Vec<Vec<u8>> {
    let store = Store::in_memory();
    let mut tree = store.tree();
    (0..20).for_each(|it| tree.insert(format!("member {it}").as_bytes(), vec![it; 16]).unwrap());
    store.checkpoint(&[&tree]).unwrap();
    let (_, sent) = store.chunks(&[tree.root()], 1).unwrap().remove(0);
    assert_eq!(sent[0], SQUEEZED);
    vec![sent]
}

/// A store whose one pack holds just this record.
fn store_of(record: &[u8]) -> Store {
    let disk = MemDisk::new();
    let mut writer = RecordWriter::open(&disk, "state-00000000.pack", PACK, |_| {}).unwrap();
    writer.append(record);
    writer.sync().unwrap();
    Store::new(Arc::new(disk), Options::default()).unwrap()
}

/// A store that has taken `sent` from a peer, as the chunk `hash`.
fn fetch(hash: Hash, sent: &[u8]) -> Option<Store> {
    let store = Store::in_memory();
    let mut sync = store.sync(hash);
    assert_eq!(sync.wanted(1).unwrap(), [hash]);
    (sync.accept(&[(hash, sent.into())]).ok()?.stored == 1).then_some(store)
}

/// A pack and a peer give the chunk that the bytes stand for, or none. It reaches the next node intact.
pub(crate) fn check(bytes: &[u8]) -> bool {
    let Some(block) = bytes.strip_prefix(&[SQUEEZED]) else { return false };
    let chunk = lz4_flex::block::decompress(block, 4 * BUCKET_BYTES).unwrap_or_default();
    let hash = Hash::of(&chunk);
    let packed = store_of(bytes).chunk(hash).unwrap();
    assert!(packed.is_some() || !(1..=BUCKET_BYTES).contains(&chunk.len()));
    assert!(packed.as_ref().is_none_or(|it| *it == chunk));

    let Some(fetched) = fetch(hash, bytes) else { return false };
    assert!(packed.is_some());
    let (_, sent) = fetched.chunks(&[hash], 1).unwrap().remove(0);
    assert_eq!(fetch(hash, &sent).unwrap().chunk(hash).unwrap(), Some(chunk));
    true
}
