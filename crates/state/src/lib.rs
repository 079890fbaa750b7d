//! The whole of a node's state, as one content-addressed Merkle graph.
//!
//! A *chunk* is a byte string named by its BLAKE3 hash, which may *link* to other chunks. A [`Tree`]
//! is an ordered map made of chunks, and its root depends on its content alone. A [`Value`] in it may
//! link to further trees and to [`Blob`]s, so copying one root forks, snapshots or lands any amount
//! of state.
//!
//! A new chunk is *dirty*: it lives in memory for as long as something links to it. A *checkpoint*
//! writes dirty chunks to *packs* on disk, and from then on they stay in memory only while the cache has room.
//! *Pruning* frees the chunks that no *kept root* and no live handle reaches.
//!
//! ```
//! use marrowgate_state::{Store, Value};
//!
//! let store = Store::in_memory();
//! let mut register = store.tree();
//! register.insert(b"ada", Value::new(*b"3 shares"))?;
//! let mut state = store.tree();
//! state.insert(b"record date", Value::default().with_tree(&register))?;
//! register.remove(b"ada")?;
//!
//! store.checkpoint(&[&state])?;
//! let state = store.open(state.root()).expect("it is kept");
//! let snapshot = state.get(b"record date")?.expect("it was inserted").tree(0)?;
//! assert_eq!((snapshot.len()?, register.len()?), (1, 0));
//! # Ok::<(), marrowgate_state::StateError>(())
//! ```

mod cache;
mod checkpoint;
mod chunk;
mod estimate;
mod fork;
mod hashing;
mod hold;
mod link;
mod memory;
mod node;
mod packs;
mod pin;
mod prefetch;
mod proof;
mod prune;
mod reader;
mod resident;
mod serve;
mod skim;
mod squeeze;
mod store;
mod sync;
mod tree;
mod trie;
mod value;
mod warm;

pub use fork::both as side_by_side;
pub use hold::Hold;
use marrowgate_disk::DiskError;
use marrowgate_types::Hash;
pub use proof::{Proof, ProofError, Proven, Verifier};
pub use prune::Pruned;
pub use reader::Reader;
pub use resident::from_memory;
pub use skim::{Skimmed, Skimmer};
pub use store::{Options, Stats, Store};
pub use sync::{Accepted, MAX_IN_FLIGHT, StateSync};
pub use tree::{Iter, Tree};
pub use trie::{change::Rewriter, compare as compare_keys};
pub use value::{Blob, Value};

/// The longest key. It bounds a tree's depth, and with it the stack that an update uses.
pub const MAX_KEY_BYTES: usize = 320;
/// The most bytes in one value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The most links in one value.
pub const MAX_LINKS: usize = u8::MAX as usize;
/// The most bytes in one blob.
pub const MAX_BLOB_BYTES: usize = 2 << 20;
/// The longest chunk, which is that of the largest blob.
pub const MAX_CHUNK_BYTES: usize = MAX_BLOB_BYTES + chunk::HEADER_BYTES;

/// The result of anything that may touch the disk.
pub type Result<T, E = StateError> = std::result::Result<T, E>;

/// A fault of this node or of its code. It must stop the node, and never become a contract's result.
#[derive(Debug, thiserror::Error)]
pub enum StateError {
    /// A read or a write failed.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// A chunk that the state links to is missing from the disk, or does not match its hash.
    #[error(
        "state chunk {0} is damaged or missing; restart the node, and it will repair its state"
    )]
    Damaged(Hash),
    /// A chunk matches its hash, but this release did not make it.
    #[error("state chunk {0} is in an unknown encoding; run the same release as the producers")]
    Malformed(Hash),
    /// The store has refused to write since an earlier write failed.
    #[error("an earlier write of state failed; check the disk, then restart the node")]
    Stopped,
    /// The caller passed something over one of this crate's limits.
    #[error("{what} of {size} is over the limit of {limit}")]
    TooLarge {
        /// What was too large.
        what: &'static str,
        /// Its size.
        size: usize,
        /// The most that is allowed.
        limit: usize,
    },
    /// The caller followed a link that a value does not have, or took a blob for a tree or the reverse.
    #[error("a value in the state has no link of the expected kind")]
    WrongLink,
    /// The caller could not read a value that it was to rewrite.
    #[error(
        "a value in the state is in an unknown encoding; run the same release as the producers"
    )]
    Unreadable,
    /// It ends a read within [`from_memory`], and never leaves that.
    #[error("a chunk of the state is not in memory")]
    NotInMemory,
    /// The caller finished a sync that was not done.
    #[error("the sync of state {0} still lacks chunks")]
    Unfinished(Hash),
}

fn check_size(what: &'static str, size: usize, limit: usize) -> Result<()> {
    if size > limit { Err(StateError::TooLarge { what, size, limit }) } else { Ok(()) }
}
