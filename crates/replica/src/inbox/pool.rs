//! The pool: the transactions that this node has taken and that no confirmed block holds yet.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use hashbrown::HashMap;
use hashbrown::hash_map;
use marrowgate_types::{Address, Amount, BatchKind, Transaction, TxId, Units};
use parking_lot::{RwLock, RwLockWriteGuard};

use crate::segments::Location;

/// A transaction on its way to a block.
#[derive(Debug, Clone)]
pub(crate) struct Pending {
    pub(crate) transaction: Arc<Transaction>,
    pub(crate) kind: BatchKind,
    pub(crate) weight: Units,
    /// The most that it can take from its sender.
    pub(super) reserved: Amount,
    /// Where it is on disk. One that a follower forwarded is on that follower's disk instead.
    pub(super) record: Option<Location>,
    /// Whether it is known to have lost its nonce, so that it leaves its room to others.
    pub(super) written_off: bool,
}

/// The pool, for looking transactions up from any thread.
#[derive(Debug, Clone, Default)]
pub struct Pool(Arc<RwLock<Contents>>);

impl Pool {
    /// Whether the transaction awaits a block here.
    pub fn contains(&self, id: TxId) -> bool {
        self.0.read().get(id).is_some()
    }

    /// The transaction, if it awaits a block here.
    pub fn get(&self, id: TxId) -> Option<Transaction> {
        self.0.read().get(id).map(|pending| Transaction::clone(&pending.transaction))
    }

    pub(super) fn lock(&self) -> RwLockWriteGuard<'_, Contents> {
        self.0.write()
    }
}

/// How much the pool holds.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Load {
    pub(crate) transactions: u64,
    pub(crate) bytes: u64,
    pub(crate) ordinary: Units,
}

#[derive(Debug, Default)]
pub(super) struct Contents {
    by_id: HashMap<TxId, Pending>,
    reserved: HashMap<Address, Amount>,
    /// How many pending transactions each record of the inbox's log holds.
    records: BTreeMap<Location, u64>,
    pub(super) load: Load,
}

impl Contents {
    pub(super) fn get(&self, id: TxId) -> Option<&Pending> {
        self.by_id.get(&id)
    }

    /// The most that the sender's pending transactions can take.
    pub(super) fn reserved(&self, sender: Address) -> Amount {
        self.reserved.get(&sender).copied().unwrap_or_default()
    }

    /// The first record that holds a pending transaction.
    pub(super) fn first_record(&self) -> Option<Location> {
        self.records.keys().next().copied()
    }

    /// Has the processor fetch the places of these transactions. The cache misses overlap here, as
    /// they do not when each is followed by its work.
    pub(super) fn warm(&self, transactions: &[Transaction]) {
        for transaction in transactions {
            let reserved = self.reserved(transaction.body().sender);
            std::hint::black_box((self.by_id.contains_key(&transaction.id()), reserved));
        }
    }

    /// Adds a transaction that is not in the pool.
    pub(super) fn insert(&mut self, pending: Pending) {
        let transaction = &pending.transaction;
        if pending.reserved > Amount::ZERO {
            *self.reserved.entry(transaction.body().sender).or_default() += pending.reserved;
        }
        self.load.transactions += 1;
        self.load.bytes += transaction.size_bytes() as u64;
        if pending.kind == BatchKind::Ordinary && !pending.written_off {
            self.load.ordinary += pending.weight;
        }
        if let Some(record) = pending.record {
            *self.records.entry(record).or_default() += 1;
        }
        self.by_id.insert(transaction.id(), pending);
    }

    /// Notes that a pending transaction is on disk at `record`, unless it already is elsewhere.
    pub(super) fn stored_at(&mut self, id: TxId, record: Location) {
        if let Some(pending @ Pending { record: None, .. }) = self.by_id.get_mut(&id) {
            pending.record = Some(record);
            *self.records.entry(record).or_default() += 1;
        }
    }

    /// Stops counting a pending transaction against its sender's money and the ordinary weight.
    pub(super) fn write_off(&mut self, id: TxId) {
        if let Some(pending) = self.by_id.remove(&id) {
            self.release(&pending.transaction, &pending);
            self.insert(Pending { reserved: Amount::ZERO, written_off: true, ..pending });
        }
    }

    /// Drops those of `transactions` that are in the pool.
    pub(super) fn remove(&mut self, transactions: &[Transaction]) {
        // Short loops, for the reason given at `warm`.
        let removed = transactions.iter().filter_map(|it| Some((it, self.by_id.remove(&it.id())?)));
        let removed: Vec<_> = removed.collect();
        removed.iter().for_each(|(transaction, pending)| self.release(transaction, pending));
    }

    fn release(&mut self, transaction: &Transaction, pending: &Pending) {
        if let hash_map::Entry::Occupied(mut left) = self.reserved.entry(transaction.body().sender)
        {
            *left.get_mut() -= pending.reserved;
            if *left.get() == Amount::ZERO {
                left.remove();
            }
        }
        self.load.transactions -= 1;
        self.load.bytes -= transaction.size_bytes() as u64;
        if pending.kind == BatchKind::Ordinary && !pending.written_off {
            self.load.ordinary -= pending.weight;
        }
        if let Some(Entry::Occupied(mut count)) = pending.record.map(|at| self.records.entry(at)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
