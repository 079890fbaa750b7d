//! Any block of the chain: from the log, from the archive behind it, or from this node's peers.
//!
//! Nothing here waits for a peer. A read that needs one sets the fetching going, and fails with
//! [`HistoryError::Fetching`] until the block has come.

use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};

use marrowgate_ledger::Receipt;
use marrowgate_replica::{BlockStore, Event, LogError, LoggedBlock, Lookup, Summary, View};
use marrowgate_types::{BlockHash, BlockRef, Height, Timestamp};
use tokio::sync::watch;

use super::turn::{Held, Turn, heap_bytes};
use super::{Blocks, HistoryError};
use crate::runtime::Input;

#[derive(Clone)]
pub(crate) struct Library {
    pub(crate) store: BlockStore,
    pub(crate) views: watch::Receiver<Arc<View>>,
    pub(crate) inputs: mpsc::Sender<Input>,
}

impl Library {
    /// The log's unbroken range, which ends at the confirmed block.
    pub(crate) fn heights(&self) -> RangeInclusive<Height> {
        self.store.log().heights()
    }

    /// The confirmed block at `height`. One that is not final may have been undone.
    pub(crate) fn block(&self, height: Height) -> Result<Option<Held<LoggedBlock>>, HistoryError> {
        let turn = Turn::wait();
        let block = self.fetched(height, self.store.block(height)?)?;
        Ok(block.map(|block| turn.hold(heap_bytes(&block.outcome), block)))
    }

    /// The same block's hash, root and time.
    pub(crate) fn reference(
        &self,
        height: Height,
    ) -> Result<Option<(BlockRef, Timestamp)>, HistoryError> {
        match self.store.log().reference(height)? {
            None => {
                let _turn = Turn::wait();
                Ok(self.recall(height)?.map(|it| (it.reference, it.block.time)))
            }
            found => Ok(found),
        }
    }

    fn fetched<T>(&self, height: Height, lookup: Lookup<T>) -> Result<Option<T>, HistoryError> {
        match lookup {
            Lookup::Found(found) => Ok(Some(found)),
            Lookup::Elsewhere(_) if height > self.views.borrow().finalized.block.height => Ok(None),
            Lookup::Elsewhere(needs) => {
                // Without a replica the process is ending.
                let _ = self.inputs.send(Input::Event(Event::Recall(needs)));
                Err(HistoryError::Fetching(height))
            }
        }
    }
}

impl Blocks for Library {
    fn heights(&self) -> RangeInclusive<Height> {
        Library::heights(self)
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
        // This reads the whole outcome too, though it leaves it packed.
        let _turn = Turn::wait();
        self.store.log().receipt(height, ordinal)
    }

    fn recall(&self, height: Height) -> Result<Option<Summary>, HistoryError> {
        self.fetched(height, self.store.summary(height)?)
    }
}
