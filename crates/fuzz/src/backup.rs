//! The parcels of a continuous backup, and the bundles of history's files.

use std::sync::{Arc, LazyLock};

use marrowgate_archive::backup::{Flaw, Item, Source, Unpacker, verify};
use marrowgate_archive::{Bundled, Lookup};
use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::Config;
use marrowgate_types::{BlockHash, Hash, Height, encode};

use crate::storage::produce;

const LAST: Height = Height(5);
const BUNDLE: &str = "bundle-whole-000000000";

static CONFIG: LazyLock<Config> =
    LazyLock::new(|| Config { segment_blocks: 2, bundle_files: 2, ..crate::wire::config(0) });

/// A parcel with a chain's first blocks and a seal, and the hashes of those blocks.
static SAMPLE: LazyLock<(Vec<u8>, Vec<BlockHash>)> = LazyLock::new(|| {
    let blocks = produce(CONFIG.clone(), LAST.next()).1.block_store();
    let (mut parcel, mut hashes) = (Vec::new(), Vec::new());
    for height in (1..=LAST.0).map(Height) {
        let Lookup::Found((block, item)) = blocks.item(height).unwrap() else { panic!("no block") };
        parcel.extend(encode(&item));
        hashes.push(block.hash());
    }
    let Lookup::Found(seal) = blocks.seal(Height(1)) else { panic!("no seal") };
    parcel.extend(encode(&Item::Seal(seal)));
    (parcel, hashes)
});

pub(crate) fn parcels() -> Vec<Vec<u8>> {
    vec![SAMPLE.0.clone()]
}

/// Any parcel can be unpacked, and what then passes as a backup ends in a true block.
pub(crate) fn check_parcel(bytes: &[u8]) -> bool {
    let (disk, setup): (Arc<dyn Disk>, _) = (Arc::new(MemDisk::new()), CONFIG.backup_setup());
    let read = || -> Result<_, Flaw> {
        let mut unpacker = Unpacker::new(&disk, &setup, (1..=LAST.0).into(), Height::ZERO)?;
        unpacker.add(bytes)?;
        unpacker.finish()?;
        verify(Source::open(String::new(), disk.clone(), &setup)?, true)
    };
    let Some(tip) = read().ok().and_then(|it| it.certificate) else { return false };
    assert_eq!(tip.block.hash, SAMPLE.1[tip.block.height.0 as usize - 1]);
    true
}

pub(crate) fn bundles() -> Vec<Vec<u8>> {
    let disk = produce(CONFIG.clone(), Height(12)).0;
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("bundle-"));
    names.map(|name| disk.read(&name).unwrap().unwrap()).collect()
}

/// Gives a bundle's first list the hash that it needs, so that a change to it is decoded.
fn rehash(bundle: &mut [u8]) -> Option<()> {
    let (length, rest) = bundle.split_first_chunk_mut()?;
    let list = rest.get_mut(..u32::from_le_bytes(*length) as usize)?;
    let (hash, body) = list.split_first_chunk_mut()?;
    *hash = Hash::of(body).0;
    Some(())
}

/// Every member that a bundle lists is no larger than the bundle and can be removed, and the bundle goes with the last.
pub(crate) fn check_bundle(bytes: &[u8]) -> bool {
    let (base, mut bundle) = (MemDisk::new(), bytes.to_vec());
    rehash(&mut bundle);
    base.replace(BUNDLE, &bundle).unwrap();
    let disk = Bundled::new(Arc::new(base.clone())).unwrap();
    let members = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name != BUNDLE));
    for name in &members {
        assert!(disk.read(name).map_or(true, |it| it.unwrap().len() <= bundle.len()));
        disk.remove(name).unwrap();
        assert_eq!(disk.read(name).unwrap(), None);
    }
    assert!(members.is_empty() || base.find(BUNDLE).unwrap().is_none());
    !members.is_empty()
}
