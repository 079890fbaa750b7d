//! Running final blocks again, and noting whose balances each one changed.
//!
//! What a transaction did to its sender and its recipient is in its [line](super::lines), and each of
//! them has a hint of the place. What a call moved besides is kept in the tree of *payments*. The lines
//! and hints are made durable before the state and that tree, so a restart may repeat but never skips.

mod rehearsal;
mod resume;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use itertools::Itertools;
use marrowgate_ledger::{Landing, Ledger, Outcome, Paid, State};
use marrowgate_replica::{BlockStore, LoggedBlock, Lookup, Tip};
use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::{Address, BlockRef, Genesis, Hash, Height, Ranges, Timestamp, encode};
use parking_lot::Mutex;

pub use self::rehearsal::Rehearsal;
use self::resume::reference;
pub(super) use self::resume::{keep_way_back, rewind};
use super::entries::{Moves, Statements, landed};
use super::events;
use super::flaws::Flaws;
use super::folder::Folder;
use super::keys::{Holding, TIP, decoded, payment_key};
use super::lines::{Line, LineWriter, lines_of};
use super::payouts;
use super::stamps::{self, short};
use crate::IndexError;
use crate::index::{Index, Key, Location};
use crate::permit::ReadPermit;

/// The books are saved when this much has changed, or after this many blocks. Once they have caught up, they
/// are saved after each segment too, since the archive could lose that before a restart.
pub(crate) const DIRTY_BYTES: u64 = 96 << 20;
const SAVE_BLOCKS: u64 = 1_024;
/// How long one call works, so that the node can stop during a long rebuild.
pub(crate) const MAX_ADVANCE_TIME: Duration = Duration::from_millis(200);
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

impl Prepared {
    fn of(mut logged: LoggedBlock) -> Self {
        let (is_huge, lines) = (logged.outcome.heap_bytes() > HUGE_BYTES, lines_of(&logged));
        let digest = is_huge.then(|| digest_of(std::mem::take(&mut logged.outcome).as_ref()));
        Self { logged, digest, keys: keys_of(&lines), lines }
    }
}

fn prepare(blocks: &BlockStore, height: Height) -> Result<Option<Prepared>, IndexError> {
    let permit = ReadPermit::wait(height)?;
    let Lookup::Found(logged) = blocks.block(height)? else { return Ok(None) };
    let _permit = (logged.outcome.heap_bytes() > HUGE_BYTES).then_some(permit);
    Ok(Some(Prepared::of(logged)))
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
        accounts.map(move |holding| (holding.key(), ordinal))
    };
    lines.iter().enumerate().flat_map(of_line).collect()
}

/// The last tree of payments that was saved in this release's form, with its tip and its flaws.
pub(super) fn saved(store: &Store) -> Result<Option<(Tree, BlockRef, Flaws)>, IndexError> {
    for payments in store.roots().into_iter().rev().filter_map(|root| store.open(root)) {
        if let Some(row) = payments.get(TIP)? {
            let (tip, flaws) = decoded(&row)?;
            return Ok(Some((payments, tip, flaws)));
        }
    }
    Ok(None)
}

pub(super) struct Replayer {
    ledger: Ledger,
    /// The calls that have landed in the block that is running.
    landings: Arc<Mutex<Vec<Landing>>>,
    pub(super) tip: BlockRef,
    /// The height up to which it has been seen to be of the final chain. Saved books may be of a lost
    /// one, or ahead of a node that is mending its state.
    checked: Option<Height>,
    pub(super) flaws: Flaws,
    /// Whether a segment has ended since the last save.
    is_save_due: bool,
    state: State,
    payments: Tree,
    index: Index,
    lines: LineWriter,
}

impl Replayer {
    /// Opens the saved index, or begins one if the folder has none.
    pub(super) fn open(folder: &Folder, genesis: &Genesis) -> Result<Self, IndexError> {
        let (store, hints) = (folder.store()?, folder.hints()?);
        let (ledger, landings) =
            (Ledger::new(genesis, store.clone()), Arc::<Mutex<Vec<_>>>::default());
        let watched = landings.clone();
        ledger.watch_landings(move |landing| watched.lock().push(landing));
        let (payments, tip, flaws, state) = match saved(&store)? {
            Some((payments, tip, flaws)) => {
                (payments, tip, flaws, ledger.open_state(tip.state_root)?)
            }
            None if store.stats().chunks > 0 => return Err(IndexError::Unusable),
            None => {
                Index::discard(&*hints)?;
                let state = ledger.genesis_state()?;
                (store.tree(), genesis.reference(state.root()), Flaws::default(), state)
            }
        };
        let (index, hinted, _) = Index::open(hints, genesis.chain())?;
        if hinted < tip.height {
            return Err(IndexError::Unusable);
        }
        Ok(Self {
            ledger,
            landings,
            tip,
            checked: None,
            flaws,
            is_save_due: false,
            state,
            payments,
            index,
            lines: LineWriter::open(folder.lines()?, tip.height)?,
        })
    }

    /// Moves towards the `last` final block, and says whether it has got any nearer.
    pub(super) fn advance(&mut self, blocks: &BlockStore, last: &Tip) -> Result<bool, IndexError> {
        let (before, target) = (self.checked, last.block.height);
        let shared = self.tip.height.min(target);
        if self.checked != Some(shared) {
            self.checked = self.is_borne_out(blocks, last, shared)?.then_some(shared);
        }
        let from = self.tip.height;
        self.lines.given_up = blocks.given_up()?;
        self.run(blocks, target)?;
        self.is_save_due |=
            (from.0 + 1..=self.tip.height.0).any(|it| blocks.ends_segment(Height(it)));
        if self.tip.height == target && self.is_save_due {
            self.save()?;
        }
        if self.tip.height == from && from < target && self.lines.given_up.contains(from.0 + 1) {
            let is_lacking = reference(blocks, from.next())?.is_none();
            is_lacking.then(|| self.skip(blocks, last)).transpose()?;
        }
        Ok(self.checked != before)
    }

    /// Runs some of the blocks up to `target` that are here.
    fn run(&mut self, blocks: &BlockStore, target: Height) -> Result<(), IndexError> {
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
        Ok(())
    }

    /// Whether a block that is here shows that the index is of the final chain up to `height`.
    fn is_borne_out(
        &self,
        blocks: &BlockStore,
        last: &Tip,
        height: Height,
    ) -> Result<bool, IndexError> {
        if height == Height::ZERO {
            return Ok(true);
        }
        let final_hash = match height == last.block.height {
            true => Some(last.block.hash),
            false => reference(blocks, height)?.map(|it| it.hash),
        };
        match final_hash.zip(stamps::hash_at(&self.payments, height)?) {
            Some((hash, own)) if short(hash) != own => Err(IndexError::OtherChain(height)),
            both => Ok(both.is_some()),
        }
    }

    /// What clients may be told: as much as is known to be of the final chain.
    pub(super) fn statements(&self) -> Option<Statements> {
        Some(Statements {
            height: self.checked?,
            state: self.state.clone(),
            payments: self.payments.clone(),
            hints: self.index.snapshot(),
            lines: self.lines.disk.clone(),
            lines_from: self.lines.kept_from().unwrap_or(self.tip.height.next()),
            flaws: self.flaws.clone(),
            takes_old_cursors: false,
        })
    }

    fn enter(&mut self, prepared: Prepared) -> Result<(), IndexError> {
        let height = prepared.logged.reference.height;
        let _permit = prepared.digest.map(|_| ReadPermit::wait(height)).transpose()?;
        let Prepared { mut logged, digest, mut lines, mut keys } = prepared;
        if logged.block.parent != self.tip.hash {
            return Err(IndexError::OtherChain(self.tip.height));
        }
        let (state, outcome) =
            self.ledger.run_block(&self.state, &logged.block, logged.transactions())?;
        let is_same =
            digest.map_or_else(|| outcome == *logged.outcome, |it| it == digest_of(&outcome));
        if state.root() != logged.reference.state_root || !is_same && !logged.is_unverified {
            return Err(IndexError::Diverged(height));
        }
        self.note_payments(height, &outcome)?;
        logged.outcome = Arc::new(outcome);
        if !is_same {
            lines = lines_of(&logged);
            keys = keys_of(&lines);
        }
        // An earlier state, such as one from before the block was prepared, may not know its price.
        if let Some(line) = Line::income(&logged, &state) {
            keys.push((Key::Account(self.ledger.genesis().fee_account), lines.len()));
            lines.push(line);
        }
        (self.tip, self.state, self.checked) = (logged.reference, state, Some(height));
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
        self.payments.update([stamps::row(height, Some(self.tip.hash), time)])?;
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
        let moves = landings.iter().map(|(id, landing)| (id, Vec::from_iter(Moves::of(landing))));
        let moves = BTreeMap::from_iter(moves);
        let ended = outcome.receipts.iter().enumerate().filter(|(_, receipt)| receipt.ended());
        let rows = ended.clone().flat_map(|(ordinal, receipt)| {
            let place = Location { height, ordinal };
            let memo = late_memos.get(&receipt.id).map(String::as_str);
            let rows = moves.get(&receipt.id).into_iter().flatten().flat_map(move |moves| {
                landed(moves, receipt, memo).map(move |(address, number, noted)| {
                    let holding = Holding { address, token: moves.token };
                    (payment_key(holding, place, number), Some(Value::new(encode(&noted))))
                })
            });
            let log = landings.get(&receipt.id).and_then(|it| it.more_events.as_ref());
            rows.chain(events::rows(receipt, place, log))
        });
        rows.chunks(SLICE_ROWS).into_iter().try_for_each(|it| self.payments.update(it))?;
        for (ordinal, receipt) in ended {
            let memo = late_memos.get(&receipt.id).map(String::as_str);
            for moves in moves.get(&receipt.id).into_iter().flatten() {
                if let Some(paid) = moves.credits.filter(|it| payouts::small(it).is_none()) {
                    self.note_payout((moves.token, Location { height, ordinal }), paid, memo)?;
                }
            }
        }
        Ok(())
    }

    /// Enters a large payout a slice at a time, so that the memory does not grow with its payees.
    fn note_payout(
        &mut self,
        place: (Option<Address>, Location),
        paid: &Paid,
        late_memo: Option<&str>,
    ) -> Result<(), IndexError> {
        for slice in &payouts::rows(place, paid, late_memo).chunks(payouts::SLICE_GROUPS) {
            self.payments.update(slice.collect::<Result<Vec<_>, _>>()?)?;
            if self.ledger.store().dirty_bytes() >= DIRTY_BYTES {
                // Without its tip, a tree that is saved on the way is not taken for the index.
                let mut unfinished = self.payments.clone();
                unfinished.remove(TIP)?;
                self.ledger.store().checkpoint(&[&unfinished])?;
            }
        }
        Ok(())
    }

    fn save(&mut self) -> Result<(), IndexError> {
        self.is_save_due = false;
        self.lines.save(self.tip.height)?;
        self.index.flush(self.tip.height)?;
        self.payments.insert(TIP, encode(&(self.tip, &self.flaws)))?;
        keep_only(&self.state, &self.payments)
    }
}

/// Makes a state and a tree of the same store durable, and frees all else there.
pub(crate) fn keep_only(state: &State, tree: &Tree) -> Result<(), IndexError> {
    let store = tree.store();
    store.checkpoint(&[state.tree(), tree])?;
    store.retain(&[state.root(), tree.root()]);
    if store.prune_is_due() {
        store.prune()?;
    }
    Ok(())
}
