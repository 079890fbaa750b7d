//! Taking over the index of release 0.3.0 or 0.4.0, on an archive that cannot make it again.
//!
//! Its rows are copied to a new tree, and its state, hints and lines stay as they are. That tree gets its
//! tip last, so a restart begins anew. Only running the chain says which of a callee's memos belongs
//! to which payment, so those are left out.
//!
//! If a restore has lost its last block, it is stamped only as far as it agrees with the chain. It then goes
//! back to one of those blocks, as any other index does.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use marrowgate_api::{Change, Reason};
use marrowgate_disk::Disk;
use marrowgate_ledger::{EventLog, Ledger};
use marrowgate_replica::Summary;
use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::{
    Address, Amount, BlockRef, Genesis, Hash, Height, Ranges, Timestamp, encode,
};

use super::entries::Moved;
use super::events::{self, Row};
use super::flaws::{Flaws, start_of};
use super::folder::Folder;
use super::keys::{Holding, Rows, TIP, decoded, payment_key, place_of};
use super::replay::{DIRTY_BYTES, MAX_ADVANCE_TIME};
use super::{lines, payouts, stamps};
use crate::IndexError;
use crate::index::{Hints, Index, Key, Location};

/// The index of 0.3.0 has only the rows of payments.
const THIRD_TIP: &[u8] = b"tip 2";
const FOURTH_TIP: &[u8] = b"tip 5";
const LINES: &[u8] = b"lines";
/// A row of events may take 16 KiB.
const SLICE_ROWS: usize = 2_048;

type NewRows = Vec<(Vec<u8>, Option<Value>)>;
type OldRows = Vec<(Vec<u8>, Value)>;

pub(super) struct Migration {
    old: Tree,
    pub(super) tip: BlockRef,
    tip_time: Timestamp,
    has_events: bool,
    lines: Arc<dyn Disk>,
    hints: Hints,
    /// The heights at which some call has a row.
    called_at: Ranges,
    /// Every contract, by what the old keys of its events begin with.
    contracts: HashMap<[u8; 32], Address>,
    /// The calls whose receipts had no room for their memo: by packed place, the contract and that memo.
    late_memos: HashMap<u64, (Address, String)>,
    new: Tree,
    flaws: Flaws,
    stage: Stage,
    course: Course,
}

/// How the old index stands to the chain, at the block that is being stamped.
#[derive(PartialEq)]
enum Course {
    Same,
    /// Its last block is not the chain's, but no block so far has differed.
    Parting,
    Parted,
}

/// Each stage has done all that comes before its key or height.
enum Stage {
    Memos(Vec<u8>),
    Rows(Vec<u8>),
    Blocks(Height),
}

fn events_prefix(contract: Address) -> [u8; 32] {
    Hash::of(&encode(&("events", contract))).0
}

/// The last index that was saved in `store` and its last block, if that is of one of those releases.
pub(super) fn old_index(store: &Store) -> Result<Option<(Tree, BlockRef)>, IndexError> {
    for old in store.roots().into_iter().rev().filter_map(|root| store.open(root)) {
        if old.get(TIP)?.is_some() {
            break;
        }
        if let Some(tip) = old.get(FOURTH_TIP)?.or(old.get(THIRD_TIP)?) {
            return Ok(Some((old, decoded(&tip)?)));
        }
    }
    Ok(None)
}

/// The rows of an `old` index that say where the lines of some `heights` lie, in this release's form.
pub(super) fn lines_in(old: &Tree, heights: &Ranges) -> Result<Tree, IndexError> {
    let mut tree = old.store().tree();
    for heights in heights.ranges() {
        for row in old.range(LINES, &[LINES, &start_of(*heights.start()).to_be_bytes()].concat()) {
            let (key, value) = row?;
            match place_of(&key).filter(|_| key.len() == LINES.len() + size_of::<u64>()) {
                Some(place) if place.height.0 > *heights.end() => break,
                Some(place) => tree.update([(Rows::Lines.key(place), Some(value))])?,
                None => {}
            }
        }
    }
    Ok(tree)
}

impl Migration {
    /// Nothing, unless the last index that was saved in `folder` is of one of those releases.
    pub(super) fn begin(folder: &Folder, genesis: &Genesis) -> Result<Option<Self>, IndexError> {
        let store = folder.store()?;
        let Some((old, tip)) = old_index(&store)? else { return Ok(None) };
        let ledger = Ledger::new(genesis, store.clone());
        let state = ledger.open_state(tip.state_root)?;
        // A restore may have given it a state to go back to.
        let mut kept = store.roots();
        kept.retain(|&it| it == old.root() || ledger.open_state(it).is_ok());
        store.retain(&kept);
        let contracts = state.contracts(None, usize::MAX)?;
        let hints = Index::open(folder.hints()?, genesis.chain())?.0.snapshot();
        Self::of(old, (tip, state.time()), &contracts, folder.lines()?, hints).map(Some)
    }

    fn of(
        old: Tree,
        (tip, tip_time): (BlockRef, Timestamp),
        contracts: &[Address],
        lines: Arc<dyn Disk>,
        hints: Hints,
    ) -> Result<Self, IndexError> {
        Ok(Self {
            has_events: old.get(FOURTH_TIP)?.is_some(),
            contracts: contracts.iter().map(|&it| (events_prefix(it), it)).collect(),
            late_memos: HashMap::new(),
            new: old.store().tree(),
            flaws: Flaws { is_converted: true, ..Flaws::default() },
            stage: Stage::Memos(Vec::new()),
            course: Course::Same,
            old,
            tip,
            tip_time,
            lines,
            hints,
            called_at: Ranges::default(),
        })
    }

    /// Does a little of the work, and gives what is left. `read` gives a final block if it is here.
    pub(super) fn advance(
        mut self,
        read: impl Fn(Height) -> Result<Option<Summary>, IndexError>,
    ) -> Result<Option<Self>, IndexError> {
        let mut rows = NewRows::new();
        self.stage = match &self.stage {
            Stage::Memos(from) => {
                let (slice, next) = self.slice(from)?;
                slice.iter().try_for_each(|(key, value)| self.note_late_memo(key, value))?;
                next.map_or(Stage::Rows(Vec::new()), Stage::Memos)
            }
            Stage::Rows(from) => {
                let (slice, next) = self.slice(from)?;
                for (key, value) in slice {
                    if let Some(place) = place_of(&key).filter(|_| !self.has_events) {
                        self.called_at.set(place.height.0, true);
                    }
                    self.convert(&key, value, &mut rows)?;
                    // One old row may give thousands.
                    if rows.len() >= SLICE_ROWS {
                        self.write(std::mem::take(&mut rows))?;
                    }
                }
                next.map_or(Stage::Blocks(Height(1)), Stage::Rows)
            }
            &Stage::Blocks(mut height) if height <= self.tip.height => {
                let start = Instant::now();
                let is_other = |it: Summary| it.reference.hash != self.tip.hash;
                if height == Height(1) && read(self.tip.height)?.is_some_and(is_other) {
                    self.course = Course::Parting;
                }
                while height <= self.tip.height
                    && rows.len() < SLICE_ROWS
                    && start.elapsed() < MAX_ADVANCE_TIME
                {
                    self.note_block(height, read(height)?, &mut rows)?;
                    height = height.next();
                }
                Stage::Blocks(height)
            }
            Stage::Blocks(_) => {
                self.new.insert(TIP, encode(&(self.tip, &self.flaws)))?;
                self.new.store().checkpoint(&[&self.new])?;
                tracing::info!("converted the index by account, since a block is not here");
                return Ok(None);
            }
        };
        self.write(rows)?;
        Ok(Some(self))
    }

    /// Some old rows, and the key at which to go on.
    fn slice(&self, from: &[u8]) -> Result<(OldRows, Option<Vec<u8>>), IndexError> {
        let slice: Vec<_> = self.old.range(&[], from).take(SLICE_ROWS).collect::<Result<_, _>>()?;
        let next = slice.last().map(|(key, _)| [&key[..], &[0]].concat());
        Ok((slice, next))
    }

    fn write(&mut self, rows: NewRows) -> Result<(), IndexError> {
        self.new.update(rows)?;
        if self.new.store().dirty_bytes() >= DIRTY_BYTES {
            self.new.store().checkpoint(&[&self.new])?;
        }
        Ok(())
    }

    fn note_late_memo(&mut self, key: &[u8], value: &Value) -> Result<(), IndexError> {
        if value.link_count() > 0
            && let Some((contract, (_, called, ..))) = self.events_in(key, value)
            && contract == called
            && let Some((place, memo)) = place_of(key).zip(EventLog(value.tree(0)?).memo()?)
        {
            self.late_memos.insert(place.pack(), (called, memo));
        }
        Ok(())
    }

    /// Stamps a block, and lists its events if the old index has none.
    fn note_block(
        &mut self,
        height: Height,
        block: Option<Summary>,
        rows: &mut NewRows,
    ) -> Result<(), IndexError> {
        let is_tip = height == self.tip.height;
        if self.course == Course::Parting
            && let Some(block) = &block
            && (is_tip || !self.may_have_indexed(block)?)
        {
            self.course = Course::Parted;
        }
        let block = block.filter(|_| self.course != Course::Parted);
        let hash = block.as_ref().map(|it| it.reference.hash);
        if is_tip && hash.is_some_and(|it| it != self.tip.hash) {
            return Err(IndexError::OtherChain(height));
        }
        let time = match &block {
            Some(block) => Some(block.block.time),
            None if is_tip => Some(self.tip_time),
            None => lines::time_of(&*self.lines, &self.new, height)?,
        };
        let hash = hash.or(is_tip.then_some(self.tip.hash));
        rows.extend(time.map(|time| stamps::row(height, hash, time)));
        match block.filter(|it| !it.is_unverified) {
            _ if self.has_events => {}
            Some(block) => {
                let receipts = block.outcome.receipts.iter().enumerate();
                for (ordinal, receipt) in receipts.filter(|it| it.1.ended()) {
                    rows.extend(events::rows(receipt, Location { height, ordinal }, None));
                }
            }
            None => self.flaws.events.set(height.0, true),
        }
        Ok(())
    }

    /// Whether the old index agrees with a block of the chain. That of 0.3.0 has no lines to compare.
    fn may_have_indexed(&self, block: &Summary) -> Result<bool, IndexError> {
        if self.has_events {
            return lines::may_be_of(&*self.lines, &self.new, block);
        }
        let (height, mut has_call) = (block.reference.height, false);
        for (ordinal, receipt) in
            block.outcome.receipts.iter().enumerate().filter(|it| it.1.ended())
        {
            let (place, payer) = (Location { height, ordinal }, Key::Account(receipt.payer()));
            if receipt.fee > Amount::ZERO && !self.hints.from(payer, place, 1)?.contains(&place) {
                return Ok(false);
            }
            has_call |= receipt.call().is_some();
        }
        Ok(block.block.time <= self.tip_time && (has_call || !self.called_at.contains(height.0)))
    }

    /// An old key's length tells its kind, except that payments and events share one.
    fn convert(&self, key: &[u8], value: Value, rows: &mut NewRows) -> Result<(), IndexError> {
        if [THIRD_TIP, FOURTH_TIP].contains(&key) {
            return Ok(());
        }
        let under = |rows: Rows, old_prefix: usize| [&rows.prefix(), &key[old_prefix..]].concat();
        let place = place_of(key).ok_or(IndexError::Unreadable)?;
        let late = self.late_memos.get(&place.pack());
        let Some((address, _)) = key.split_first_chunk().filter(|it| it.1.len() == 8) else {
            let listing = || payouts::listing(late.map(|it| &*it.1));
            let (kind, prefix, value) = match key {
                _ if key.starts_with(LINES) => (Rows::Lines, LINES.len(), value),
                _ if key.starts_with(b"payouts") => (Rows::Payouts(None), 7, listing()),
                _ if key.starts_with(&[0xff; 33]) => (Rows::Credits(None), 33, value),
                _ => return Err(IndexError::Unreadable),
            };
            rows.push((under(kind, prefix), Some(value)));
            return Ok(());
        };
        if let Some((contract, _)) = self.events_in(key, &value) {
            rows.push((Rows::Events(contract).key(place), Some(value)));
            return Ok(());
        }
        let account = Address(*address);
        for (number, moved @ (reason, change, other)) in (0..).zip(decoded::<Vec<Moved>>(&value)?) {
            let payer = if matches!(change, Change::Out(_)) { Some(account) } else { other };
            let is_own = |called| reason != Reason::Payment || payer.is_none_or(|it| it == called);
            let memo = late.filter(|it| is_own(it.0)).map(|it| &it.1);
            let row = Value::new(encode(&(moved, memo)));
            rows.push((payment_key(Holding::from(account), place, number), Some(row)));
        }
        Ok(())
    }

    /// A row of events and whose they are. Anyone could pay the address that their keys began with.
    fn events_in(&self, key: &[u8], value: &Value) -> Option<(Address, Row)> {
        let &contract = self.contracts.get(key.first_chunk::<32>().filter(|_| key.len() == 40)?)?;
        let is_of_a_call = |it: &Row| self.contracts.contains_key(&events_prefix(it.1));
        Some((contract, decoded(value).ok().filter(is_of_a_call)?))
    }
}
