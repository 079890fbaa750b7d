//! Making a copy of a node's files hold every final block, where the node had only a piece of some.
//! A block counts as held only once it has been read from the copy, and so does the state.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use marrowgate_disk::{Disk, File, Identity};
use marrowgate_state::{Options, StateError, Store};
use marrowgate_store::packing::unpack;
use marrowgate_store::{BlockLog, CheckpointList, LogError, StoreError, intact};
use marrowgate_types::{BlockHash, Genesis, Hash, Height, Rules};

use crate::blocks::{BlockStore, Lookup};
use crate::build::Draft;
use crate::files::Stage;

/// Why a copy still lacks a final block.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Incomplete {
    #[error("{0}")]
    Unreadable(StoreError),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("the node does not hold final block {height}, and it could not be fetched ({cause})")]
    Unfetched { height: Height, cause: String },
    #[error("the blocks that were fetched up to {0} are not those of this node's chain")]
    Foreign(Height),
    #[error(
        "final block {height} is skipped or damaged, and can be fetched only once block {ends} is final"
    )]
    TooEarly { height: Height, ends: Height },
    #[error("the node's latest saved state is damaged or cannot be read")]
    State(#[source] Option<StateError>),
    #[error("final block {0} is damaged, and the node needs it until it next saves its state")]
    Unreplayable(Height),
    #[error("the node's log is damaged after block {last}, and it has told of final block {due}")]
    Short { last: Height, due: Height },
}

/// Gives a block as it is [packed](BlockStore::pack), or `None` if it is known that no producer has
/// it, or else the cause.
pub type Fetch<'a> = &'a mut dyn FnMut(Height) -> Result<Option<Vec<u8>>, String>;

/// Adds to the copy on `disk` the segments that it lacks or has damaged. Returns the final blocks of
/// which it now has all, up to `due` at least. Only disk format 1 deleted blocks for good, so one that
/// is gone is an error unless the home `is_upgraded` from that, or a later block was made under it.
pub fn complete_copy(
    disk: &Arc<dyn Disk>,
    genesis: &Genesis,
    options: &crate::Options,
    is_upgraded: bool,
    due: Height,
    fetch: Fetch<'_>,
) -> Result<RangeInclusive<Height>, Incomplete> {
    let manifest = CheckpointList::load(&**disk, genesis);
    let manifest = manifest.map_err(Incomplete::Unreadable)?;
    let unchanged: Arc<dyn Disk> = Arc::new(Unchanged(disk.clone()));
    let (log, _) = BlockLog::open(&unchanged, genesis.chain(), u64::MAX, 0)?;
    let saved = manifest.and_then(|it| Some(it.finals.last()?.block));
    saved.iter().try_for_each(|it| check_state(&unchanged, it.state_root))?;
    let saved = saved.map_or(Height::ZERO, |it| it.height);
    let (mut first, last) = (Height(1), log.finalized().max(saved));
    if last < due {
        return Err(Incomplete::Short { last, due });
    }
    let store = BlockStore::open(disk, log, options)?;
    let segment_store = &store.segment_store;
    // The newest first, so that each segment's last hash is known from the next.
    for segment in (0..last.0.div_ceil(segment_store.segment_blocks)).rev() {
        let ends = Height(*segment_store.heights_of(segment).end());
        // The copy has the bytes as they are, so a node that starts on it has the same doubts.
        segment_store.serve_unverified(segment);
        if let Some(height) = last_lacking(&store, segment, last)? {
            if ends > last {
                return Err(Incomplete::TooEarly { height, ends });
            }
            // Format 1 deleted the oldest blocks first, so those before one that is gone are gone too.
            let may_be_gone = segment_store.parts(segment).is_empty() && !store.log.holds(height);
            if may_be_gone && first > Height(1) {
                continue;
            }
            match fetch_segment(&store, segment, fetch)? {
                Some(gone)
                    if may_be_gone && (is_upgraded || precedes_format_1(&store, gone, fetch)?) =>
                {
                    first = height.next();
                }
                Some(height) => {
                    let cause = "no producer gives it".into();
                    return Err(Incomplete::Unfetched { height, cause });
                }
                None if last_lacking(&store, segment, last)?.is_some() => {
                    return Err(Incomplete::Foreign(ends));
                }
                None => {}
            }
        }
        // Others may be restored from older copies, so the blocks stay until the pieces are counted anew.
        if let Some((seal, Stage::Shared)) = segment_store.own_seal(segment) {
            segment_store.save_seal(&seal, Stage::Sealed)?;
        }
    }
    // A start replays these from the log alone.
    for height in (saved.0 + 1..=last.0).map(Height) {
        intact(store.log.any_block(height))?.flatten().ok_or(Incomplete::Unreplayable(height))?;
    }
    Ok(first..=last)
}

/// Whether the first block that can be had after `gone`, and before any later gap, has the rules of
/// disk format 1.
fn precedes_format_1(
    store: &BlockStore,
    gone: Height,
    fetch: Fetch<'_>,
) -> Result<bool, Incomplete> {
    let segment_store = &store.segment_store;
    let next_segment = segment_store.heights_of(segment_store.segment_of(gone)).end() + 1;
    for height in (gone.0 + 1..=next_segment).rev().map(Height) {
        let Some(packed) = packed_or_fetched(store, height, fetch)? else { break };
        if unpack(segment_store.chain, &packed).is_ok_and(|it| it.block.rules == Rules::FIRST) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn packed_or_fetched(
    store: &BlockStore,
    height: Height,
    fetch: Fetch<'_>,
) -> Result<Option<Vec<u8>>, Incomplete> {
    let packed = store.packed(height)?.map_or_else(|| fetch(height), |it| Ok(Some(it.bytes)));
    packed.map_err(|cause| Incomplete::Unfetched { height, cause })
}

/// Reads all of the state `root`.
fn check_state(disk: &Arc<dyn Disk>, root: Hash) -> Result<(), Incomplete> {
    let read = || {
        let store = Store::new(disk.clone(), Options::default())?;
        Ok(store.roots().contains(&root) && store.whole_among(&[root])? == [root])
    };
    let is_whole = read().map_err(|error| Incomplete::State(Some(error)))?;
    is_whole.then_some(()).ok_or(Incomplete::State(None))
}

/// The last of a segment's blocks up to `last` that cannot be read.
fn last_lacking(
    store: &BlockStore,
    segment: u64,
    last: Height,
) -> Result<Option<Height>, LogError> {
    for height in store.segment_store.heights_of(segment).rev().map(Height).filter(|&it| it <= last)
    {
        if !matches!(store.block(height)?, Lookup::Found(_)) || !store.holds(height) {
            return Ok(Some(height));
        }
    }
    Ok(None)
}

/// Writes a segment's whole, unless its seal or this node's chain says otherwise of the blocks. It
/// writes nothing if a block is gone, and gives that one.
fn fetch_segment(
    store: &BlockStore,
    segment: u64,
    fetch: Fetch<'_>,
) -> Result<Option<Height>, Incomplete> {
    let (segment_store, mut last) = (&store.segment_store, None);
    let mut draft = Draft::begin(segment_store, segment, true)?;
    for height in segment_store.heights_of(segment).map(Height) {
        let Some(packed) = packed_or_fetched(store, height, fetch)? else {
            draft.discard(segment_store)?;
            return Ok(Some(height));
        };
        let logged =
            unpack(segment_store.chain, &packed).map_err(|_| Incomplete::Foreign(height))?;
        draft.extend(segment_store, &packed)?;
        if !draft.end_block(&logged.block) || logged.reference.height != height {
            return Err(Incomplete::Foreign(height));
        }
        last = Some(logged.reference);
    }
    let last = last.expect("a segment has blocks");
    if known_hash(store, last.height)?.is_some_and(|ours| ours != last.hash) {
        return Err(Incomplete::Foreign(last.height));
    }
    draft.finish(segment_store)?;
    Ok(None)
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
