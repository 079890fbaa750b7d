//! Taking over the index of release 0.4.0.
//!
//! It lacks the memos of callees, which only running the chain gives exactly. So it is left to be made
//! again, but only once each of its blocks has been read. Otherwise its rows are copied to a new tree,
//! and its state, hints and lines stay as they are. That tree gets its tip last, so a restart begins anew.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use borsh::BorshDeserialize;
use itertools::Itertools;
use marrowgate_api::{Change, Reason};
use marrowgate_ledger::{EventLog, Ledger};
use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::{Address, BlockRef, Genesis, Hash, Height, encode};

use super::entries::{Moved, Noted};
use super::events::Row;
use super::keys::{Rows, TIP};
use super::replay::{DIRTY_BYTES, MAX_ADVANCE_TIME};
use crate::IndexError;

const OLD_TIP: &[u8] = b"tip 5";
/// A row of events may take 16 KiB.
const SLICE_ROWS: usize = 2_048;

pub(super) struct Migration {
    old: Tree,
    tip: BlockRef,
    /// The blocks up to this one have been read.
    read: Height,
    /// Every contract, by what the old keys of its events begin with.
    contracts: HashMap<[u8; 32], Address>,
    new: Tree,
    /// The rows before this old key are in the new tree.
    next_key: Vec<u8>,
}

fn events_prefix(contract: Address) -> [u8; 32] {
    Hash::of(&encode(&("events", contract))).0
}

fn decoded<T: BorshDeserialize>(value: &Value) -> Result<T, IndexError> {
    borsh::from_slice(&value.bytes).map_err(|_| IndexError::Unreadable)
}

impl Migration {
    /// Nothing, unless the last index that was saved in `store` is of 0.4.0.
    pub(super) fn begin(store: Store, genesis: &Genesis) -> Result<Option<Self>, IndexError> {
        for old in store.roots().into_iter().rev().filter_map(|root| store.open(root)) {
            if old.get(TIP)?.is_some() {
                break;
            }
            let Some(tip) = old.get(OLD_TIP)? else { continue };
            let tip: BlockRef = decoded(&tip)?;
            store.retain(&[tip.state_root, old.root()]);
            let state = Ledger::new(genesis, store.clone()).open_state(tip.state_root)?;
            let contracts = state.contracts(None, usize::MAX)?;
            let contracts = contracts.into_iter().map(|it| (events_prefix(it), it)).collect();
            let (read, new, next_key) = (Height::ZERO, store.tree(), Vec::new());
            return Ok(Some(Self { old, tip, read, contracts, new, next_key }));
        }
        Ok(None)
    }

    /// Does a little of the work, and gives what is left.
    pub(super) fn advance(
        mut self,
        can_read: impl Fn(Height) -> Result<bool, IndexError>,
    ) -> Result<Option<Self>, IndexError> {
        let start = Instant::now();
        while self.read < self.tip.height {
            if !self.next_key.is_empty() || !can_read(self.read.next())? {
                return self.copy_slice();
            }
            self.read = self.read.next();
            if start.elapsed() >= MAX_ADVANCE_TIME {
                return Ok(Some(self));
            }
        }
        Ok(None)
    }

    fn copy_slice(mut self) -> Result<Option<Self>, IndexError> {
        let (store, mut memos, mut rows) = (self.old.store().clone(), HashMap::new(), Vec::new());
        for row in self.old.range(&[], &self.next_key).take(SLICE_ROWS) {
            let (key, value) = row?;
            if key != OLD_TIP {
                rows.push(self.converted(&key, value, &mut memos)?);
            }
            self.next_key = [&key[..], &[0]].concat();
        }
        if rows.is_empty() {
            self.new.insert(TIP, encode(&self.tip))?;
            store.checkpoint(&[&self.new])?;
            let lacking = self.read.next();
            tracing::info!(%lacking, "converted the index by account, since a block is not here");
            return Ok(None);
        }
        self.new.update(rows.into_iter().map(|(key, value)| (key, Some(value))))?;
        if store.dirty_bytes() >= DIRTY_BYTES {
            store.checkpoint(&[&self.new])?;
        }
        Ok(Some(self))
    }

    /// An old key's length tells its kind, except that payments and events share one.
    fn converted(
        &self,
        key: &[u8],
        value: Value,
        memos: &mut HashMap<Vec<u8>, Option<String>>,
    ) -> Result<(Vec<u8>, Value), IndexError> {
        let under = |rows: Rows, old_prefix: usize| [&rows.prefix(), &key[old_prefix..]].concat();
        let Some((address, place)) = key.split_first_chunk().filter(|it| it.1.len() == 8) else {
            let kinds: [(&[u8], _); 3] = [
                (b"lines", Rows::Lines),
                (b"payouts", Rows::Payouts),
                (&[0xff; 33], Rows::Credits),
            ];
            let kind = kinds.into_iter().find(|it| key.starts_with(it.0));
            let (prefix, rows) = kind.ok_or(IndexError::Unreadable)?;
            return Ok((under(rows, prefix.len()), value));
        };
        if let Some(&contract) = self.contracts.get::<[u8; 32]>(address)
            && self.events_in(&value).is_some()
        {
            return Ok((under(Rows::Events(contract), address.len()), value));
        }
        let (account, mut noted) = (Address(*address), Vec::<Noted>::new());
        for moved @ (reason, change, other) in decoded::<Vec<Moved>>(&value)? {
            let payer = if matches!(change, Change::Out(_)) { Some(account) } else { other };
            let Some(payer) = payer.filter(|_| reason == Reason::Payment) else {
                noted.push((moved, None));
                continue;
            };
            let memo = match memos.entry([&events_prefix(payer), place].concat()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let memo = self.only_memo(payer, unknown.key())?;
                    unknown.insert(memo)
                }
            };
            noted.push((moved, memo.clone()));
        }
        Ok((under(Rows::Payments(account), address.len()), Value::new(encode(&noted))))
    }

    /// Nothing if the row is a payment, which anyone could make to the address of a contract's events.
    fn events_in(&self, value: &Value) -> Option<Row> {
        decoded::<Row>(value).ok().filter(|it| self.contracts.contains_key(&events_prefix(it.1)))
    }

    /// The memo among a callee's events under `key`. If it gave several, nothing says which payment had which.
    fn only_memo(&self, callee: Address, key: &[u8]) -> Result<Option<String>, IndexError> {
        let Some(value) = self.old.get(key)? else { return Ok(None) };
        let Some((.., own)) = self.events_in(&value).filter(|it| it.1 != callee) else {
            return Ok(None);
        };
        let mut memos = Vec::from_iter(own.iter().filter_map(|it| it.1.memo().map(str::to_owned)));
        let log = (value.link_count() > 0).then(|| value.tree(0)).transpose()?.map(EventLog);
        for event in log.iter().flat_map(|log| log.from(0)) {
            let event = event?;
            memos.extend(event.memo().filter(|_| event.callee() == Some(callee)).map(Into::into));
        }
        Ok(memos.into_iter().all_equal_value().ok())
    }
}
