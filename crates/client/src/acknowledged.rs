//! The transactions that nodes have acknowledged to this client, for sending them again.
//!
//! An acknowledgement may rest on one disk. If that is lost, only the sender still has the bytes.

use std::collections::{BTreeMap, VecDeque};

use marrowgate_types::{Transaction, TxId};

/// The oldest are forgotten beyond this size, which is 100,000 transfers.
const MAX_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub(crate) struct Acknowledged {
    by_id: BTreeMap<TxId, Transaction>,
    oldest_first: VecDeque<TxId>,
    bytes: usize,
}

impl Acknowledged {
    pub(crate) fn remember(&mut self, transactions: &[Transaction]) {
        for transaction in transactions {
            if self.by_id.insert(transaction.id(), transaction.clone()).is_none() {
                self.oldest_first.push_back(transaction.id());
                self.bytes += transaction.size_bytes();
            }
        }
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.bytes > MAX_BYTES) {
            self.bytes -= self.by_id.remove(&oldest).map_or(0, |it| it.size_bytes());
        }
    }

    pub(crate) fn get(&self, id: TxId) -> Option<Transaction> {
        self.by_id.get(&id).cloned()
    }
}
