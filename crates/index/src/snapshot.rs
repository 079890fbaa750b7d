//! The chain at one moment, and the one true status of a transaction in it.
//!
//! The confirmed state alone says which calls wait or run, and the block log alone how the others
//! ended. A transaction whose nonce was already used has failed only if a different winner can be
//! named. Otherwise it may be a copy of one that succeeded before this node's history begins.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_api::{BlockSummary, Level};
use marrowgate_ledger::{Module, Receipt, Repeat};
use marrowgate_replica::{Summary, Tip};
use marrowgate_types::{Address, Height, Nonce, Ranges, TxId};
use parking_lot::RwLock;

use super::cache::BlockCache;
use super::index::{Hints, Key, Location};
use super::indexer::nonces_used;
use super::permit::{BlockGuard, LARGE_BYTES, ReadPermit};
use super::recent::Recent;
use super::{Blocks, IndexError};

type Result<T> = std::result::Result<T, IndexError>;

/// What all snapshots of one index have in common.
pub(super) struct Shared {
    pub(super) blocks: Arc<dyn Blocks>,
    pub(super) cache: BlockCache,
    /// Where the state keeps each call that waits or runs. Its block may be long gone.
    pub(super) open_calls: RwLock<BTreeMap<TxId, (Address, Nonce)>>,
}

impl Shared {
    pub(super) fn new(blocks: Arc<dyn Blocks>) -> Self {
        Self { blocks, cache: BlockCache::default(), open_calls: RwLock::default() }
    }
}

/// What the confirmed chain says of a transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "each case explains its fields")]
pub enum Found {
    /// It waits or runs.
    Open(Receipt),
    /// It ended in the block at `height`.
    Ended { receipt: Receipt, height: Height },
    /// The block at `height` was the first to hold it, after `winner` had used its nonce.
    Lost { repeat: Repeat, height: Height, winner: TxId },
    /// A block holds it, but its outcome lies in one that this node lacks.
    Forgotten,
    /// No block that this node has holds it.
    Nothing,
}

/// A receipt, and the block that has it.
struct Located {
    receipt: Receipt,
    height: Height,
}

/// The chain and its index at one moment. Every answer from one snapshot agrees with the others.
pub struct Snapshot {
    /// The last confirmed block, with its state.
    pub confirmed: Tip,
    /// The last final block, with its state.
    pub finalized: Tip,
    pub(super) recent: Recent,
    /// The final blocks that the index lacks: skipped by a state sync, damaged, or dropped as too old.
    pub(super) gaps: Ranges,
    pub(super) hints: Hints,
    pub(super) shared: Arc<Shared>,
}

/// What identifies a logged block.
pub fn summarize(block: &Summary) -> BlockSummary {
    BlockSummary::new(block.reference, block.block.time)
}

impl Snapshot {
    /// The last block that has reached `level`.
    pub fn tip(&self, level: Level) -> &Tip {
        match level {
            Level::Confirmed => &self.confirmed,
            Level::Final => &self.finalized,
        }
    }

    /// The height of the last block that has reached `level`.
    pub fn height(&self, level: Level) -> Height {
        self.tip(level).block.height
    }

    /// Whether the block at `height` is final.
    pub fn is_final(&self, height: Height) -> bool {
        height <= self.height(Level::Final)
    }

    /// The first block from which the index lacks none.
    pub fn first_height(&self) -> Height {
        Height(self.gaps.last().map_or(1, |last| last + 1)).max(self.shared.blocks.oldest())
    }

    /// A block that is not final yet or has just become so, without reading the disk.
    pub fn recent(&self, height: Height) -> Option<BlockSummary> {
        self.recent.get(height)
    }

    /// This chain's block at `height`, if the log holds it.
    pub fn block(&self, height: Height) -> Result<Option<BlockGuard<Arc<Summary>>>> {
        if !self.is_in_range(height) {
            return Ok(None);
        }
        let hash = self.recent(height).map(|block| block.hash);
        let cached = || self.shared.cache.get((height, hash));
        if let Some((_, block)) = cached().filter(|&(bytes, _)| bytes <= LARGE_BYTES) {
            return Ok(Some(BlockGuard::small(block)));
        }
        let permit = ReadPermit::wait(height)?;
        // An earlier turn may have read it.
        if let Some((bytes, block)) = cached() {
            return Ok(Some(permit.hold(bytes, block)));
        }
        self.shared.cache.make_room();
        // The log may have switched forks since this snapshot was taken.
        let is_ours = |block: &Summary| hash.is_none_or(|hash| hash == block.reference.hash);
        let block = match self.shared.blocks.summary(height)? {
            Some(stored) if stored.is_unverified => self.shared.blocks.recall(height)?,
            stored => stored,
        };
        let block = block.filter(is_ours).map(Arc::new);
        // To pass over a block that has been damaged would deny what it did.
        let is_kept = || height >= self.shared.blocks.oldest() && !self.gaps.contains(height.0);
        if block.is_none() && self.is_final(height) && is_kept() {
            return self.recall(height);
        }
        let block = block.inspect(|block| self.shared.cache.insert((height, hash), block.clone()));
        Ok(block.map(|block| permit.hold(block.outcome.heap_bytes(), block)))
    }

    fn recall(&self, height: Height) -> Result<Option<BlockGuard<Arc<Summary>>>> {
        let permit = ReadPermit::wait(height)?;
        let block = self.shared.blocks.recall(height)?;
        Ok(block.map(|block| permit.hold(block.outcome.heap_bytes(), Arc::new(block))))
    }

    /// The same, or else a final block that only other nodes keep.
    pub fn any_block(&self, height: Height) -> Result<Option<BlockGuard<Arc<Summary>>>> {
        match self.block(height)? {
            None if self.is_final(height) => self.recall(height),
            found => Ok(found),
        }
    }

    /// What has become of the transaction `id`.
    pub fn find(&self, id: TxId) -> Result<Found> {
        let open = self.shared.open_calls.read().get(&id).copied();
        if let Some((sender, nonce)) = open
            && let Some(call) = self.confirmed.state.open_receipt(sender, nonce)?
            && call.id == id
        {
            return Ok(Found::Open(call));
        }
        match self.latest_receipt(Key::Receipt(id), |receipt| receipt.id == id)? {
            Some(located) => self.resolve(located),
            None => self.first_repeat(id),
        }
    }

    /// The module that the call `id` ran in a contract, if it ended at `height`.
    pub fn module_of(&self, contract: Address, id: TxId, height: Height) -> Result<Option<Module>> {
        let state = &self.confirmed.state;
        if let Some(module) = state.module_of(contract, id, height)? {
            return Ok(Some(module));
        }
        // It shares its block with an upgrade, and only the receipts show which ended first.
        let Some(block) = self.any_block(height)? else { return Ok(None) };
        let end = |id| block.outcome.receipts.iter().rposition(|it| it.id == id);
        let own = end(id);
        Ok(state.module_after(contract, height, |upgrade| end(upgrade) <= own)?)
    }

    /// The transaction that used a nonce.
    pub fn find_by_nonce(&self, sender: Address, nonce: Nonce) -> Result<Found> {
        if !self.confirmed.state.nonce_used(sender, nonce)? {
            return Ok(Found::Nothing);
        }
        if let Some(call) = self.confirmed.state.open_receipt(sender, nonce)? {
            return Ok(Found::Open(call));
        }
        self.nonce_receipt(sender, nonce)?
            .map_or(Ok(Found::Forgotten), |located| self.resolve(located))
    }

    /// Whether the index alone shows that `id` used this nonce. It reads no block, so a repeat of an
    /// old transaction is cheap. If it says no, only [`Self::winner`] can tell.
    pub fn has_won(&self, id: TxId, sender: Address, nonce: Nonce) -> Result<bool> {
        let place = self.hints.shared_place(Key::Receipt(id), Key::Nonce(sender, nonce))?;
        Ok(place.is_some_and(|place| self.is_in_range(place.height)))
    }

    /// The id of the transaction that used a nonce, if this node can name it.
    pub fn winner(&self, sender: Address, nonce: Nonce) -> Result<Option<TxId>> {
        Ok(self.winner_since(sender, nonce)?.map(|(id, _)| id))
    }

    /// The same, with the first block that held it.
    fn winner_since(&self, sender: Address, nonce: Nonce) -> Result<Option<(TxId, Height)>> {
        let since =
            |receipt: Receipt, height| (receipt.id, receipt.call().map_or(height, |it| it.held));
        Ok(match self.nonce_receipt(sender, nonce)? {
            Some(Located { receipt, height, .. }) => Some(since(receipt, height)),
            None => {
                let open = self.confirmed.state.open_receipt(sender, nonce)?;
                open.map(|call| since(call, Height::ZERO))
            }
        })
    }

    fn lacks_none(&self, first: Height, last: Height) -> bool {
        first >= self.shared.blocks.oldest() && !self.gaps.overlaps(first.0..=last.0)
    }

    /// A receipt of an open call is only as new as its block, so the state has the last word.
    fn resolve(&self, Located { receipt, height }: Located) -> Result<Found> {
        if receipt.ended() {
            return Ok(Found::Ended { receipt, height });
        }
        let open = self.confirmed.state.open_receipt(receipt.sender, receipt.nonce)?;
        Ok(open.map_or(Found::Forgotten, Found::Open))
    }

    fn nonce_receipt(&self, sender: Address, nonce: Nonce) -> Result<Option<Located>> {
        self.latest_receipt(Key::Nonce(sender, nonce), |receipt| {
            receipt.sender == sender && nonces_used(receipt).any(|used| used == nonce)
        })
    }

    fn latest_receipt(
        &self,
        key: Key,
        is_it: impl Fn(&Receipt) -> bool,
    ) -> Result<Option<Located>> {
        // A gap is closed out of order. Only a receipt that ends a transaction is sure to be its last.
        let mut open = None;
        for place in self.hints.find(key) {
            let Location { height, ordinal } = place?;
            match self.receipt(height, ordinal)?.filter(|it| is_it(&it.receipt)) {
                Some(found) if found.receipt.ended() => return Ok(Some(found)),
                Some(found) => _ = open.get_or_insert(found),
                None => {}
            }
        }
        Ok(open)
    }

    /// A receipt of this chain's block at `height`. A large block is not decoded for the sake of one.
    fn receipt(&self, height: Height, ordinal: usize) -> Result<Option<Located>> {
        if !self.is_in_range(height) {
            return Ok(None);
        }
        let pick = |block: &Summary| {
            let receipt = block.outcome.receipts.get(ordinal)?.clone();
            Some(Located { receipt, height })
        };
        let ours = self.recent(height).map(|block| block.hash);
        // However large it is, this holds the block only for a moment.
        if let Some((_, block)) = self.shared.cache.get((height, ours)) {
            return Ok(pick(&block));
        }
        // Even one receipt takes reading the whole outcome, though that stays packed.
        let _permit = ReadPermit::wait(height)?;
        if self.shared.cache.should_read_alone((height, ours))
            && let Some((hash, receipt)) = self.shared.blocks.receipt(height, ordinal)?
            && ours.is_none_or(|ours| ours == hash)
        {
            return Ok(receipt.map(|receipt| Located { receipt, height }));
        }
        Ok(self.block(height)?.and_then(|block| pick(&block)))
    }

    fn is_in_range(&self, height: Height) -> bool {
        (self.shared.blocks.oldest()..=self.height(Level::Confirmed)).contains(&height)
    }

    /// The first, so that later copies move neither its height nor its finality. Any block since the
    /// winner's may have been the first.
    fn first_repeat(&self, id: TxId) -> Result<Found> {
        let mut places =
            self.hints.find(Key::Repeat(id)).collect::<std::result::Result<Vec<_>, _>>()?;
        places.sort_unstable();
        for Location { height, ordinal } in places {
            let repeat =
                self.block(height)?.and_then(|it| it.outcome.repeats.get(ordinal).copied());
            if let Some(repeat) = repeat.filter(|repeat| repeat.id == id) {
                // It has a receipt, in a block that this node lacks.
                if self.confirmed.state.was_denied(id)? {
                    return Ok(Found::Forgotten);
                }
                return Ok(match self.winner_since(repeat.sender, repeat.nonce)? {
                    Some((winner, since)) if winner != id && self.lacks_none(since, height) => {
                        Found::Lost { repeat, height, winner }
                    }
                    _ => Found::Forgotten,
                });
            }
        }
        Ok(Found::Nothing)
    }
}
