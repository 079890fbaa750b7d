//! Any block of the chain: from the log, from the archive behind it, or from this node's peers.
//!
//! Nothing here waits for a peer. A read that needs one sets the fetching going, and fails with
//! [`IndexError::Fetching`] until the block has come.

use std::ops::RangeInclusive;
use std::sync::Arc;

use marrowgate_ledger::{Outcome, Receipt};
use marrowgate_replica::{BlockStore, LogError, LoggedBlock, Lookup, Need, Seal, Summary, View};
use marrowgate_types::{BlockHash, BlockRef, Height, Timestamp};
use tokio::sync::watch;

use super::permit::{BlockGuard, ReadPermit};
use super::rerun::Reruns;
use super::{Blocks, IndexError};

/// Reads blocks by height, wherever they are kept. Clones are cheap.
#[derive(Clone)]
pub struct BlockReader {
    /// What this node keeps on its own disk.
    pub store: BlockStore,
    pub(crate) views: watch::Receiver<Arc<View>>,
    fetch: Arc<dyn Fn(Vec<Need>) + Send + Sync>,
    pub(crate) reruns: Arc<Reruns>,
}

impl BlockReader {
    /// Reads from `store`, and calls `fetch` with whatever only other nodes have.
    pub fn new(
        store: BlockStore,
        views: watch::Receiver<Arc<View>>,
        fetch: impl Fn(Vec<Need>) + Send + Sync + 'static,
    ) -> Self {
        Self { store, views, fetch: Arc::new(fetch), reruns: Arc::default() }
    }

    /// The log's unbroken range, which ends at the confirmed block.
    pub fn heights(&self) -> RangeInclusive<Height> {
        self.store.log().heights()
    }

    /// The confirmed block at `height`. One that is not final may have been undone, and its outcome may be
    /// unverified.
    pub fn block(&self, height: Height) -> Result<Option<BlockGuard<LoggedBlock>>, IndexError> {
        let permit = ReadPermit::wait(height)?;
        let block = self.fetched(height, self.store.block(height)?)?;
        Ok(block.map(|block| permit.hold(block.outcome.heap_bytes(), block)))
    }

    /// What a block did, which is computed again if nothing vouches for it.
    pub(crate) fn true_outcome(&self, block: &LoggedBlock) -> Result<Arc<Outcome>, IndexError> {
        if block.is_unverified {
            self.reruns.outcome(block.reference)
        } else {
            Ok(block.outcome.clone())
        }
    }

    /// A block's hash, root and time.
    pub fn reference(&self, height: Height) -> Result<Option<(BlockRef, Timestamp)>, IndexError> {
        match self.store.log().reference(height)? {
            None => {
                let _permit = ReadPermit::wait(height)?;
                let summary = self.fetched(height, self.store.summary(height)?)?;
                Ok(summary.map(|it| (it.reference, it.block.time)))
            }
            found => Ok(found),
        }
    }

    /// The seal of the segment with the final block at `height`.
    pub fn seal(&self, height: Height) -> Result<Option<Arc<Seal>>, IndexError> {
        self.fetched(height, self.store.seal(height))
    }

    fn fetched<T>(&self, height: Height, lookup: Lookup<T>) -> Result<Option<T>, IndexError> {
        match lookup {
            Lookup::Found(found) => Ok(Some(found)),
            Lookup::Elsewhere(_) if height > self.views.borrow().finalized.block.height => Ok(None),
            Lookup::Elsewhere(needs) => {
                (self.fetch)(needs);
                Err(IndexError::Fetching(height))
            }
        }
    }
}

impl Blocks for BlockReader {
    fn heights(&self) -> RangeInclusive<Height> {
        BlockReader::heights(self)
    }

    fn oldest(&self) -> Height {
        self.store.oldest()
    }

    fn holds(&self, height: Height) -> bool {
        self.store.holds(height)
    }

    fn summary(&self, height: Height) -> Result<Option<Summary>, LogError> {
        if height < self.oldest() || !self.store.log().holds(height) && !self.holds(height) {
            return Ok(None);
        }
        Ok(match self.store.summary(height)? {
            Lookup::Found(summary) => Some(summary),
            Lookup::Elsewhere(_) => None,
        })
    }

    fn receipt(
        &self,
        height: Height,
        ordinal: usize,
    ) -> Result<Option<(BlockHash, Option<Receipt>)>, LogError> {
        self.store.log().receipt(height, ordinal)
    }

    fn recall(&self, height: Height) -> Result<Option<Summary>, IndexError> {
        match self.fetched(height, self.store.summary(height)?)? {
            Some(stored) if stored.is_unverified => {
                let outcome = self.reruns.outcome(stored.reference)?;
                Ok(Some(Summary { outcome, is_unverified: false, ..stored }))
            }
            found => Ok(found),
        }
    }
}
