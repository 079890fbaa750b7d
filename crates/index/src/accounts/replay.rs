//! Running final blocks again, and noting whose balances each one changed.
//!
//! What a transaction did to its sender and its recipient is in its [line](super::lines), and each of
//! them has a hint of the place. What a call moved besides is kept in the tree of *payments*. The lines
//! and hints are made durable before the state and that tree, so a restart may repeat but never skips.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use itertools::Itertools;
use marrowgate_disk::Disk;
use marrowgate_ledger::{Landing, Ledger, Outcome, State};
use marrowgate_replica::{BlockStore, LoggedBlock, Lookup};
use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::{BlockRef, Genesis, Hash, Height, Ranges, Timestamp, encode};
use parking_lot::Mutex;

use super::entries::{Statements, landed};
use super::events;
use super::keys::{Rows, TIP};
use super::lines::{Line, LineWriter, lines_of};
use super::payouts::{self, LARGE_CREDITS};
use super::stamps::Stamp;
use crate::IndexError;
use crate::index::{Index, Key, Location};
use crate::permit::ReadPermit;

/// The books are saved when this much has changed, or after this many blocks.
pub(super) const DIRTY_BYTES: u64 = 96 << 20;
const SAVE_BLOCKS: u64 = 1_024;
/// How long one call works, so that the node can stop during a long rebuild.
pub(super) const MAX_ADVANCE_TIME: Duration = Duration::from_millis(200);
/// Past this many blocks to run, another thread reads the next meanwhile.
const FEW_BLOCKS: u64 = 4;
/// A row takes more memory on its way into the tree than in it, so a payout goes in by slices.
const SLICE_ROWS: usize = 1 << 16;
/// The index holds only one outcome above this size at a time. Under rules 2, a block's events can
/// take over 500 MB.
const HUGE_BYTES: usize = 64 << 20;

struct Prepared {
    logged: LoggedBlock,
    /// Stands in for a huge outcome, which has been freed because running the block makes another.
    digest: Option<Hash>,
    lines: Vec<Line>,
    /// The accounts that the lines show to have changed.
    keys: Vec<(Key, usize)>,
}

fn prepare(blocks: &BlockStore, height: Height) -> Result<Option<Prepared>, IndexError> {
    let permit = ReadPermit::wait(height)?;
    let Lookup::Found(mut logged) = blocks.block(height)? else { return Ok(None) };
    let permit = (logged.outcome.heap_bytes() > HUGE_BYTES).then_some(permit);
    let lines = lines_of(&logged);
    let digest = permit.is_some().then(|| digest_of(std::mem::take(&mut logged.outcome).as_ref()));
    Ok(Some(Prepared { logged, digest, keys: keys_of(&lines), lines }))
}

pub(super) fn can_read(blocks: &BlockStore, height: Height) -> Result<bool, IndexError> {
    let _permit = ReadPermit::wait(height)?;
    Ok(matches!(blocks.block(height)?, Lookup::Found(_)))
}

fn digest_of(Outcome { receipts, repeats }: &Outcome) -> Hash {
    let receipts = Vec::from_iter(receipts.iter().map(|it| Hash::of(&encode(it))));
    Hash::of(&encode(&(receipts, repeats)))
}

fn keys_of(lines: &[Line]) -> Vec<(Key, usize)> {
    let of_line = |(ordinal, line): (usize, &Line)| {
        // One transaction may change a balance many times. Its place must be entered once, because the
        // index counts entries to fill a page.
        let accounts = line.changes().into_iter().map(|it| it.0).sorted_unstable().dedup();
        accounts.map(move |address| (Key::Account(address), ordinal))
    };
    lines.iter().enumerate().flat_map(of_line).collect()
}

pub(super) struct Replayer {
    ledger: Ledger,
    /// The calls that have landed in the block that is running.
    landings: Arc<Mutex<Vec<Landing>>>,
    tip: BlockRef,
    /// Whether the tip has been seen to be on the final chain. Saved books may be of a lost one.
    is_checked: bool,
    state: State,
    payments: Tree,
    index: Index,
    lines: LineWriter,
}

impl Replayer {
    pub(super) fn open(
        store: Store,
        hints: Arc<dyn Disk>,
        lines: Arc<dyn Disk>,
        genesis: &Genesis,
    ) -> Result<Self, IndexError> {
        let (ledger, landings) =
            (Ledger::new(genesis, store.clone()), Arc::<Mutex<Vec<_>>>::default());
        let watched = landings.clone();
        ledger.watch_landings(move |landing| watched.lock().push(landing));
        let saved = store.roots().last().and_then(|&root| store.open(root));
        let tip = saved.as_ref().map(|payments| payments.get(TIP)).transpose()?.flatten();
        let tip = tip.and_then(|value| borsh::from_slice::<BlockRef>(&value.bytes).ok());
        if tip.is_none() {
            Index::discard(&*hints)?;
        }
        let (index, hinted, _) = Index::open(hints, genesis.chain())?;
        let (tip, state, payments) = match tip.filter(|tip| tip.height <= hinted).zip(saved) {
            Some((tip, payments)) => (tip, ledger.open_state(tip.state_root)?, payments),
            None => {
                let state = ledger.genesis_state()?;
                (genesis.reference(state.root()), state, store.tree())
            }
        };
        Ok(Self {
            ledger,
            landings,
            tip,
            is_checked: tip.height == Height::ZERO,
            state,
            payments,
            index,
            lines: LineWriter::open(lines, tip.height)?,
        })
    }

    /// Runs some of the blocks up to `target` that are here, and says whether there were any.
    pub(super) fn advance(
        &mut self,
        blocks: &BlockStore,
        target: Height,
    ) -> Result<bool, IndexError> {
        self.check(blocks, target)?;
        let (start, from) = (Instant::now(), self.tip);
        let heights =
            (from.height.0 + 1..=target.0).take_while(move |_| start.elapsed() < MAX_ADVANCE_TIME);
        let mut prepared = heights
            .map_while(move |height| prepare(blocks, Height(height)).transpose())
            .take_while_inclusive(|it| it.as_ref().is_ok_and(|it| it.digest.is_none()));
        if target.0 <= from.height.0 + FEW_BLOCKS {
            prepared.try_for_each(|it| self.enter(it?))?;
        } else {
            let (sender, ready) = mpsc::sync_channel(1);
            thread::scope(|scope| {
                scope.spawn(move || prepared.try_for_each(|it| sender.send(it).ok()));
                ready.into_iter().try_for_each(|it| self.enter(it?))
            })?;
        }
        Ok(self.tip != from)
    }

    /// Holds the tip against the chain that is final up to `target`.
    fn check(&mut self, blocks: &BlockStore, target: Height) -> Result<(), IndexError> {
        if self.tip.height > target {
            return Err(IndexError::Diverged(self.tip.height));
        }
        if !self.is_checked
            && let Lookup::Found(found) = blocks.summary(self.tip.height)?
        {
            if found.reference != self.tip {
                return Err(IndexError::Diverged(self.tip.height));
            }
            self.is_checked = true;
        }
        Ok(())
    }

    /// What clients may be told, once the index is known to be of the final chain.
    pub(super) fn statements(&self) -> Option<Statements> {
        let (payments, hints) = (self.payments.clone(), self.index.snapshot());
        let (height, state) = (self.tip.height, self.state.clone());
        let (lines, lines_from) = (self.lines.disk.clone(), self.lines.kept_from());
        self.is_checked.then_some(Statements { height, state, payments, hints, lines, lines_from })
    }

    fn enter(&mut self, prepared: Prepared) -> Result<(), IndexError> {
        let height = prepared.logged.reference.height;
        let _permit = prepared.digest.map(|_| ReadPermit::wait(height)).transpose()?;
        let Prepared { mut logged, digest, mut lines, mut keys } = prepared;
        if logged.block.parent != self.tip.hash {
            return Err(IndexError::Diverged(height));
        }
        let (state, outcome) =
            self.ledger.run_block(&self.state, &logged.block, logged.transactions())?;
        let is_same =
            digest.map_or_else(|| outcome == *logged.outcome, |it| it == digest_of(&outcome));
        if state.root() != logged.reference.state_root || !is_same {
            return Err(IndexError::Diverged(height));
        }
        self.note_payments(height, &outcome)?;
        logged.outcome = Arc::new(outcome);
        // An earlier state, such as one from before the block was prepared, may not know its price.
        if let Some(line) = Line::income(&logged, &state) {
            keys.push((Key::Account(self.ledger.genesis().fee_account), lines.len()));
            lines.push(line);
        }
        (self.tip, self.state, self.is_checked) = (logged.reference, state, true);
        self.note_lines(logged.block.time, &lines, keys)
    }

    /// Ends the indexing of the tip.
    fn note_lines(
        &mut self,
        time: Timestamp,
        lines: &[Line],
        keys: Vec<(Key, usize)>,
    ) -> Result<(), IndexError> {
        let height = self.tip.height;
        self.lines.append((height, time), lines, &mut self.payments)?;
        self.payments.insert(&Stamp::key(height), encode(&Stamp::new(self.tip, time)))?;
        self.index.add_block(height, keys);
        self.index.maintain(height, &Ranges::default(), Height(1))?;
        if self.ledger.store().dirty_bytes() >= DIRTY_BYTES || height.0.is_multiple_of(SAVE_BLOCKS)
        {
            self.save()?;
        }
        Ok(())
    }

    fn note_payments(&mut self, height: Height, outcome: &Outcome) -> Result<(), IndexError> {
        let landings = std::mem::take(&mut *self.landings.lock());
        let landings: BTreeMap<_, _> = landings.into_iter().map(|it| (it.call, it)).collect();
        let mut late_memos = BTreeMap::new();
        for (&id, log) in
            landings.iter().filter_map(|(id, it)| Some((id, it.more_events.as_ref()?)))
        {
            late_memos.extend(log.memo()?.map(|memo| (id, memo)));
        }
        let ended = outcome.receipts.iter().enumerate().filter(|(_, receipt)| receipt.ended());
        let rows = ended.flat_map(|(ordinal, receipt)| {
            let place = Location { height, ordinal };
            let memo = late_memos.get(&receipt.id);
            let rows = landings
                .get(&receipt.id)
                .into_iter()
                .flat_map(move |it| landed(it, receipt, memo.cloned()));
            let log = landings.get(&receipt.id).and_then(|it| it.more_events.as_ref());
            let credits = landings.get(&receipt.id).map(|it| &it.credits[..]);
            let large = credits.filter(|it| it.len() >= LARGE_CREDITS).unwrap_or_default();
            rows.map(move |(address, moved)| {
                (Rows::Payments(address).key(place), Some(Value::new(encode(&moved))))
            })
            .chain(payouts::rows(place, large, memo.cloned()))
            .chain(events::rows(receipt, place, log))
        });
        Ok(rows.chunks(SLICE_ROWS).into_iter().try_for_each(|it| self.payments.update(it))?)
    }

    fn save(&mut self) -> Result<(), IndexError> {
        self.lines.save()?;
        self.index.flush(self.tip.height)?;
        self.payments.insert(TIP, encode(&self.tip))?;
        let store = self.ledger.store();
        store.checkpoint(&[self.state.tree(), &self.payments])?;
        store.retain(&[self.state.root(), self.payments.root()]);
        if store.prune_is_due() {
            store.prune()?;
        }
        Ok(())
    }
}
