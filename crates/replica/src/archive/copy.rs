//! Making a copy of a node's files hold every final block, where the node had only a piece of some.

use std::io;
use std::sync::Arc;

use marrowgate_disk::{Disk, File, Identity};
use marrowgate_types::{BlockHash, Height};

use super::build::Draft;
use super::files::Stage;
use super::store::{BlockStore, Lookup};
use crate::checkpoints::Manifest;
use crate::log::packing::unpack;
use crate::{BlockLog, Config, Halt, LogError};

/// Why a copy still lacks a final block.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Incomplete {
    #[error("{0}")]
    Unreadable(Box<Halt>),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("the node does not hold final block {height}, and it could not be fetched ({cause})")]
    Unfetched { height: Height, cause: String },
    #[error("the blocks that were fetched up to {0} are not those of this node's chain")]
    Foreign(Height),
    #[error(
        "the node has skipped final block {height}, and can get it only once block {ends} is final"
    )]
    TooEarly { height: Height, ends: Height },
}

/// Adds to the copy on `disk` the segments that it lacks, of which `fetch` gives each block as it is
/// [packed](BlockStore::pack). Returns the last final block, up to which the copy now has all.
pub fn complete_copy(
    disk: &Arc<dyn Disk>,
    config: &Config,
    fetch: &mut dyn FnMut(Height) -> Result<Vec<u8>, String>,
) -> Result<Height, Incomplete> {
    let manifest = Manifest::load(&**disk, &config.genesis);
    let manifest = manifest.map_err(|halt| Incomplete::Unreadable(halt.into()))?;
    let unchanged: Arc<dyn Disk> = Arc::new(Unchanged(disk.clone()));
    let (log, _) = BlockLog::open(&unchanged, config, u64::MAX, 0)?;
    let last = log.finalized().max(manifest.map_or(Height::ZERO, |it| it.final_height()));
    let store = BlockStore::open(disk, log, config)?;
    let shelf = &store.shelf;
    // The newest first, so that each segment's last hash is known from the next.
    for segment in (0..last.0.div_ceil(shelf.segment_blocks)).rev() {
        let heights = shelf.heights_of(segment).map(Height);
        let lacking = || heights.clone().find(|&it| it <= last && !store.holds(it));
        let ends = Height(*shelf.heights_of(segment).end());
        match lacking() {
            Some(height) if ends > last => return Err(Incomplete::TooEarly { height, ends }),
            Some(_) => fetch_segment(&store, segment, fetch)?,
            None => {}
        }
        if lacking().is_some() {
            return Err(Incomplete::Foreign(ends));
        }
        // Others may be restored from older copies, so the blocks stay until the pieces are counted anew.
        if let Some((seal, Stage::Shared)) = shelf.own_seal(segment) {
            shelf.save_seal(&seal, Stage::Sealed)?;
        }
    }
    Ok(last)
}

/// Writes a segment's whole, unless its seal or this node's chain says otherwise of the blocks.
fn fetch_segment(
    store: &BlockStore,
    segment: u64,
    fetch: &mut dyn FnMut(Height) -> Result<Vec<u8>, String>,
) -> Result<(), Incomplete> {
    let (shelf, mut last) = (&store.shelf, None);
    let mut draft = Draft::begin(shelf, segment, true)?;
    for height in shelf.heights_of(segment).map(Height) {
        let packed = store.packed(height)?.map_or_else(|| fetch(height), Ok);
        let packed = packed.map_err(|cause| Incomplete::Unfetched { height, cause })?;
        let logged = unpack(shelf.chain, &packed).map_err(|_| Incomplete::Foreign(height))?;
        draft.extend(shelf, &packed)?;
        if !draft.end_block(&logged.block) || logged.reference.height != height {
            return Err(Incomplete::Foreign(height));
        }
        last = Some(logged.reference);
    }
    let last = last.expect("a segment has blocks");
    if known_hash(store, last.height)?.is_some_and(|ours| ours != last.hash) {
        return Err(Incomplete::Foreign(last.height));
    }
    Ok(draft.finish(shelf)?)
}

fn known_hash(store: &BlockStore, height: Height) -> Result<Option<BlockHash>, LogError> {
    Ok(match store.summary(height.next())? {
        Lookup::Found(next) => Some(next.block.parent),
        Lookup::Elsewhere(_) => store.log.hash(height),
    })
}

/// A disk that drops the changes which opening a log makes. A copy of an earlier format must stay one
/// that its release can run.
#[derive(Debug)]
struct Unchanged(Arc<dyn Disk>);

impl Disk for Unchanged {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.find(name)?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.0.find(name)
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read(name)
    }

    fn replace_with(&self, _: &str, _: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn failed_reads(&self) -> u64 {
        self.0.failed_reads()
    }
}
