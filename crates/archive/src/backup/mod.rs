//! Backups: completing a copy of a node's files, verifying one, and restoring from one or more.
//!
//! None of this needs a running node or a key. A backup is read through a [`Disk`], and is never
//! written to once it is complete.
//!
//! | Module | Job |
//! | --- | --- |
//! | `source` | reads one backup, or a home's own data |
//! | `succession` | follows the chain's changes, which say who signs its certificates |
//! | `merge` | reads several as one chain, and finds out what they hold between them |
//! | `replay` | runs blocks again, which checks a state and computes receipts |
//! | `complete` | adds to a new copy the segments that its node had only a piece of |
//! | `parcel` | packs and unpacks the blocks of a continuous backup |
//! | `restore` | writes a node's state, log and share of history |

mod complete;
mod merge;
mod parcel;
mod replay;
mod restore;
mod source;
mod succession;

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::Fault;
use marrowgate_state::StateError;
use marrowgate_store::{Contents, LogError, StoreError};
use marrowgate_types::{Address, Genesis, Height, Lineage, Ranges};

pub use self::complete::{Remote, complete};
use self::merge::Merged;
pub use self::parcel::{Item, Unpacker};
use self::replay::Replay;
pub use self::restore::{Choices, Restore, Restored};
pub use self::source::{Source, is_whole};
use crate::{Options, forget};

/// Whether the operator of the node on `disk` has given up any blocks.
pub fn has_given_up(disk: &dyn Disk) -> Result<bool, Flaw> {
    Ok(!forget::load(disk)?.is_empty())
}

/// The chain that backups belong to, and the node for which they are read.
#[derive(Debug, Clone)]
pub struct Setup {
    /// The chain.
    pub genesis: Arc<Genesis>,
    /// The node's timeline. A restore takes an earlier one only up to the block that this goes on from.
    pub lineage: Lineage,
    /// What the node keeps of history. Only a restore depends on which node it is.
    pub archive: Options,
    /// The key of the node, which tells whether it has a seat in the restored chain.
    pub key: Option<Address>,
    /// How states are stored.
    pub state: marrowgate_state::Options,
    /// Whether signatures are real. Only a simulator that makes none turns this off.
    pub checks_signatures: bool,
}

/// What is wrong with a backup, or with several together.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Flaw {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("a state cannot be read or written: {0}")]
    Ledger(#[from] Fault),
    #[error("final blocks {0} are missing or damaged")]
    Lacks(Ranges),
    #[error("the node does not hold final block {height}, and it could not be fetched ({cause})")]
    Unfetched { height: Height, cause: String },
    #[error(
        "final block {height} is skipped or damaged, and can be fetched only once block {ends} is final"
    )]
    TooEarly { height: Height, ends: Height },
    #[error("the latest saved state, after block {0}, is damaged or cannot be read")]
    State(Height),
    #[error("final block {0} is damaged in the log, and a start needs it there")]
    Unreplayable(Height),
    #[error("running block {0} does not give the state that is recorded for it")]
    Diverged(Height),
    #[error("final block {due} is known, but damage hides what follows block {last}")]
    Short { last: Height, due: Height },
    #[error("the log of {name} is damaged after final block {last}, and may have had later ones")]
    DamagedEnd { name: String, last: Height },
    #[error("the certificates of blocks {0} are false")]
    Miscertified(Ranges),
    #[error("block {0} does not lead to the block that follows it")]
    Unlinked(Height),
    #[error(
        "{one} and {other} hold different blocks at height {height}, so one of them is of a branch \
         that was given up"
    )]
    Branches { one: String, other: String, height: Height },
    #[error(
        "nothing shows that {one} is of the same branch as {other}, since blocks between them are missing"
    )]
    Unrelated { one: String, other: String },
    #[error(
        "this home's data has blocks that its timeline has discarded: first run `marrowgate chain restart join`"
    )]
    Unjoined,
    #[error("the last final block on this disk is {0}, and no later one can be given up")]
    NotFinal(Height),
}

impl From<LogError> for Flaw {
    fn from(error: LogError) -> Self {
        Self::Store(error.into())
    }
}

impl From<StateError> for Flaw {
    fn from(error: StateError) -> Self {
        Self::Ledger(error.into())
    }
}

/// Reads all of a backup, and says what it holds. It must have a state that leads to its last
/// final block. With `is_full` it must also have every earlier block that was not given up.
pub fn verify(source: Source, is_full: bool) -> Result<Contents, Flaw> {
    let tip = source.tip()?;
    let checkpoint = source.start()?;
    let mut replay = Replay::new(&source.setup, source.states()?, checkpoint.as_ref())?;
    let (checkpoint_height, checkpoint_root) = (replay.tip().height, replay.tip().state_root);
    let forgotten = source.blocks.segment_store.heights_in(&source.forgotten);
    let merged = Merged::new(vec![source], tip.clone());
    let inventory = merged.inventory()?;
    let holes = Ranges::from(1..=merged.last().0).without(&inventory.blocks);
    let undeclared = holes.clone().without(&forgotten);
    if is_full && !undeclared.is_empty() {
        return Err(Flaw::Lacks(undeclared));
    }
    let miscertified = merged.miscertified()?;
    if !miscertified.is_empty() {
        return Err(Flaw::Miscertified(miscertified));
    }
    for height in (checkpoint_height.0 + 1..=merged.last().0).map(Height) {
        replay.run(&merged.block(height)?.ok_or(Flaw::Unreplayable(height))?.block)?;
    }
    if tip.as_ref().is_some_and(|tip| tip.block != replay.tip()) {
        return Err(Flaw::Diverged(merged.last()));
    }
    Ok(Contents {
        final_height: merged.last(),
        certificate: tip.as_deref().cloned(),
        checkpoint_height,
        checkpoint_root,
        holes,
        unverified: inventory.unverified,
        segments: inventory.segments,
    })
}

/// Gives up the segments of which `disk` lacks some block among `heights`, and returns the heights
/// of those segments. The disk's node may be running.
pub fn forget(disk: &Arc<dyn Disk>, setup: &Setup, heights: &Ranges) -> Result<Ranges, Flaw> {
    let source = Source::open(String::new(), disk.clone(), setup)?;
    if heights.last() > Some(source.last_known().0) {
        return Err(Flaw::NotFinal(source.last_known()));
    }
    let segment_store = &source.blocks.segment_store;
    let segments = segment_store.touched_by(&heights.clone().without(&source.blocks.held()));
    forget::add(&**disk, &segments)?;
    Ok(segment_store.heights_in(&segments))
}
