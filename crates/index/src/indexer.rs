//! Bringing the index level with the confirmed chain.
//!
//! The indexer is told only the two tips. It finds fork switches, state syncs and dropped blocks by
//! comparing hashes and heights with the block log, so no notice can be missed. A final block that it
//! cannot read is a gap, which it closes between new blocks once that block is here.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::{Kind, Outcome, Receipt, State};
use marrowgate_replica::{Summary, Tip};
use marrowgate_types::{BlockRef, ChainId, Height, Nonce, Ranges, TxId};

use super::index::{Index, Key, Keys};
use super::recent::Recent;
use super::snapshot::{Shared, Snapshot, summarize};
use super::{Blocks, IndexError};

/// At least this many final blocks stay listed beside the confirmed ones, for event streams.
const RECENT_FINAL_BLOCKS: u64 = 256;
/// The blocks read in one call, so that the node can stop during a long rebuild.
const BLOCKS_PER_CALL: usize = 64;
/// How many missing blocks are looked for in one call, and how many of their records are indexed.
/// A new block waits for that much at most.
const GAP_PROBES: usize = 4_096;
const GAP_RECORDS: usize = 8_192;
/// The open calls that can be found by id though their block is gone, in about 30 MB. Any others
/// are found through their block, or by sender and nonce.
const MAX_OPEN_CALLS: usize = 1 << 18;

pub(super) enum Progress {
    /// There is more to index.
    Behind,
    /// There is nothing new to publish until the tips change.
    Idle,
    Reached(Arc<Snapshot>),
}

pub(super) struct Indexer {
    index: Index,
    shared: Arc<Shared>,
    /// Every block up to here is indexed.
    top: Height,
    /// Every block up to here is final as well.
    settled: Height,
    /// The exceptions, and the height from which to look for them next, downward.
    gaps: Ranges,
    next_probe: Height,
    /// Consecutive blocks that end at `top`, and include all those above `settled`.
    recent: Recent,
    /// Whether the open calls have followed every block since they were read from a state.
    open_calls_known: bool,
    pub(super) max_open_calls: usize,
    /// Whether the last look for missing blocks found some, so that the next should follow at once.
    pub(super) is_closing_gaps: bool,
    /// Calls that have ended, but are open in the last snapshot.
    ended: Vec<TxId>,
    pub(super) published: Option<(BlockRef, BlockRef)>,
}

impl Indexer {
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        chain: ChainId,
        blocks: Arc<dyn Blocks>,
    ) -> Result<Self, IndexError> {
        let (index, settled, gaps) = Index::open(disk, chain)?;
        Ok(Self {
            index,
            shared: Arc::new(Shared::new(blocks)),
            top: settled,
            settled,
            gaps,
            next_probe: Height::ZERO,
            recent: Recent::default(),
            open_calls_known: false,
            max_open_calls: MAX_OPEN_CALLS,
            is_closing_gaps: false,
            ended: Vec::new(),
            published: None,
        })
    }

    /// Indexes towards `confirmed`. It makes a snapshot only if the node is `ready`.
    pub(super) fn advance(
        &mut self,
        confirmed: &Tip,
        finalized: &Tip,
        ready: bool,
    ) -> Result<Progress, IndexError> {
        let tips = (confirmed.block, finalized.block);
        self.published = self.published.filter(|_| ready);
        self.is_closing_gaps = false;
        if self.published == Some(tips) && !self.close_gaps()? {
            return Ok(Progress::Idle);
        }
        self.forget_ended_calls();
        if let Some(unfinished) = self.follow(tips.0, tips.1.height)? {
            return Ok(unfinished);
        }
        self.settle(tips.1.height);
        if !ready {
            return Ok(Progress::Idle);
        }
        if !self.open_calls_known {
            self.read_open_calls(&confirmed.state)?;
        }
        self.published = Some(tips);
        Ok(Progress::Reached(Arc::new(Snapshot {
            confirmed: confirmed.clone(),
            finalized: finalized.clone(),
            recent: self.recent.clone(),
            gaps: self.gaps.clone(),
            hints: self.index.snapshot(),
            shared: self.shared.clone(),
        })))
    }

    /// Returns `None` once the indexed chain ends in `tip`.
    fn follow(
        &mut self,
        tip: BlockRef,
        last_final: Height,
    ) -> Result<Option<Progress>, IndexError> {
        let first = *self.shared.blocks.heights().start();
        // The chain's disk may be older than the index.
        self.settled = self.settled.min(last_final);
        // After a state sync, nothing links the blocks that were not final to the new chain.
        let unlinked = first > self.settled.next();
        while self.top > self.settled && (unlinked || !self.may_lead_to(tip)) {
            self.retreat();
        }
        let mut reads = 0;
        while self.top < tip.height {
            if reads == BLOCKS_PER_CALL {
                return Ok(Some(Progress::Behind));
            }
            let height = self.top.next();
            // The next block would evict an oversized one anyway, but only after both were in memory.
            self.shared.cache.make_room();
            match self.shared.blocks.summary(height)? {
                Some(block) if self.extends_top(&block) => self.push(block),
                Some(_) => {
                    self.retreat();
                    continue;
                }
                None if height <= last_final => {
                    self.gaps.insert(height.0..=height.0);
                    (self.top, self.settled, self.open_calls_known) = (height, height, false);
                    self.recent = Recent::default();
                    continue;
                }
                // The log has changed since the tips were taken, so newer tips are on their way.
                None => return Ok(Some(Progress::Idle)),
            }
            reads += 1;
            if height <= last_final {
                self.settle(height);
            }
            self.maintain()?;
        }
        Ok((self.top > self.settled && !self.may_lead_to(tip)).then_some(Progress::Idle))
    }

    /// Indexes some of the missing blocks that are here by now, and says whether there were any.
    fn close_gaps(&mut self) -> Result<bool, IndexError> {
        let (blocks, oldest) = (self.shared.blocks.clone(), self.shared.blocks.oldest());
        let from = if self.next_probe < oldest { self.settled } else { self.next_probe };
        let missing = self.gaps.clone().within(&(oldest.0..=from.0).into());
        let missing = missing.iter().rev().map(Height);
        let missing: Vec<_> = missing.take(GAP_PROBES).collect();
        let (mut records, mut is_last) = (0, missing.len() < GAP_PROBES);
        for height in missing {
            if records >= GAP_RECORDS {
                is_last = false;
                break;
            }
            self.next_probe = Height(height.0 - 1);
            if blocks.holds(height)
                && let Some(block) = blocks.summary(height)?
            {
                records += block.outcome.receipts.len() + GAP_RECORDS / BLOCKS_PER_CALL;
                self.gaps.set(height.0, false);
                self.index.add_block(height, block.outcome);
                self.maintain()?;
            }
        }
        if is_last {
            self.next_probe = Height::ZERO;
        }
        self.is_closing_gaps = records > 0;
        Ok(records > 0)
    }

    fn maintain(&mut self) -> Result<(), IndexError> {
        let oldest = self.shared.blocks.oldest();
        self.gaps.insert(1..=self.settled.0.min(oldest.0 - 1));
        Ok(self.index.maintain(self.settled, &self.gaps, oldest)?)
    }

    fn may_lead_to(&self, tip: BlockRef) -> bool {
        self.recent.last().is_some_and(|top| top.height < tip.height || top.hash == tip.hash)
    }

    fn extends_top(&self, block: &Summary) -> bool {
        self.top == self.settled
            || self.recent.last().is_some_and(|top| top.hash == block.block.parent)
    }

    fn retreat(&mut self) {
        self.recent.pop();
        self.index.abandon(self.top);
        self.top = Height(self.top.0 - 1);
        self.open_calls_known = false;
    }

    fn push(&mut self, block: Summary) {
        let summary = summarize(&block);
        self.top = summary.height;
        self.gaps.set(self.top.0, false);
        self.index.add_block(self.top, block.outcome.clone());
        if self.open_calls_known {
            let mut open = self.shared.open_calls.write();
            for receipt in block.outcome.receipts.iter().filter(|r| r.call().is_some()) {
                if !receipt.ended() {
                    if open.len() < self.max_open_calls {
                        open.insert(receipt.id, (receipt.sender, receipt.nonce));
                    }
                } else if open.contains_key(&receipt.id) {
                    self.ended.push(receipt.id);
                }
            }
        }
        self.recent.push(summary);
        if !block.is_unverified {
            self.shared.cache.insert((self.top, Some(summary.hash)), Arc::new(block));
        }
    }

    fn settle(&mut self, height: Height) {
        self.settled = height;
        self.recent.forget_below(Height(height.next().0.saturating_sub(RECENT_FINAL_BLOCKS)));
    }

    fn forget_ended_calls(&mut self) {
        let mut open = self.shared.open_calls.write();
        for id in self.ended.drain(..) {
            open.remove(&id);
        }
    }

    fn read_open_calls(&mut self, state: &State) -> Result<(), IndexError> {
        let entry = |receipt: Receipt| (receipt.id, (receipt.sender, receipt.nonce));
        let open = state.open_calls().take(self.max_open_calls);
        let open = open.map(|receipt| receipt.map(entry)).collect::<Result<_, _>>()?;
        *self.shared.open_calls.write() = open;
        self.ended.clear();
        self.open_calls_known = true;
        Ok(())
    }
}

/// The nonces that a transaction used: its own unless it lost that, and the unused one that a cancel names.
pub(super) fn nonces_used(receipt: &Receipt) -> impl Iterator<Item = Nonce> {
    let used_up = match receipt.kind {
        Kind::Cancel { nonce, ended: None } if receipt.failure().is_none() => Some(nonce),
        _ => None,
    };
    receipt.has_used_its_nonce().then_some(receipt.nonce).into_iter().chain(used_up)
}

impl Keys for Arc<Outcome> {
    fn estimate(&self) -> usize {
        2 * self.receipts.len() + self.repeats.len()
    }

    fn keys(&self) -> impl Iterator<Item = (Key, usize)> {
        let receipts = self.receipts.iter().enumerate().flat_map(|(ordinal, receipt)| {
            let nonces = nonces_used(receipt).map(|nonce| Key::Nonce(receipt.sender, nonce));
            nonces.chain([Key::Receipt(receipt.id)]).map(move |key| (key, ordinal))
        });
        receipts.chain(self.repeats.iter().map(|repeat| Key::Repeat(repeat.id)).zip(0..))
    }
}
