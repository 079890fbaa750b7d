//! What senders have spent through other nodes, as far as this one can tell.
//!
//! It knows the other producers' batches that await a block, and is emptied whenever a block is
//! confirmed. Nearly every sender uses one node, so a transaction is only noted under its sender
//! here. It is priced once, and only if that sender then comes to this node too.

use hashbrown::HashMap;
use marrowgate_ledger::{self as ledger, Admission};
use marrowgate_types::{Address, Amount, Transaction, TxId};

use super::Pool;
use crate::HeldBatch;

#[derive(Default)]
pub(super) struct Elsewhere {
    batches: Vec<HeldBatch>,
    notes: Vec<Note>,
    /// The position of each sender's last note, while they have any that are not priced.
    last_notes: HashMap<Address, u32>,
    /// The priced transactions. One that is in the pool counts there, and has nothing here.
    prices: HashMap<TxId, Amount>,
    totals: HashMap<Address, Amount>,
}

#[derive(Clone, Copy)]
struct Note {
    batch: u32,
    position: u32,
    /// The same sender's note before this one.
    earlier: Option<u32>,
}

impl Elsewhere {
    pub(super) fn add(&mut self, batches: Vec<HeldBatch>) {
        for held in batches {
            let batch = self.batches.len() as u32;
            for (position, transaction) in (0..).zip(held.transactions()) {
                let earlier =
                    self.last_notes.insert(transaction.body().sender, self.notes.len() as u32);
                self.notes.push(Note { batch, position, earlier });
            }
            self.batches.push(held);
        }
    }

    /// Forgets everything, and keeps room for as many senders again.
    pub(super) fn clear(&mut self) {
        let last_notes = HashMap::with_capacity(self.last_notes.len());
        *self = Self { last_notes, ..Self::default() };
    }

    /// The least that the sender of `new`, which is about to join the pool, owes for transactions that
    /// are not in it. A copy of one of those spends nothing more, so for a copy this is zero.
    pub(super) fn spent_beside(
        &mut self,
        new: &Transaction,
        pool: &Pool,
        admission: &mut Admission,
    ) -> ledger::Result<Amount> {
        let sender = new.body().sender;
        let mut next = self.last_notes.remove(&sender);
        while let Some(Note { batch, position, earlier }) = next.map(|at| self.notes[at as usize]) {
            let transaction = &self.batches[batch as usize].transactions()[position as usize];
            let id = transaction.id();
            if !self.prices.contains_key(&id) && !pool.contains(id) {
                let price = admission.least_debit(transaction)?;
                self.prices.insert(id, price);
                let total = self.totals.entry(sender).or_default();
                *total = Amount(total.0.saturating_add(price.0));
            }
            next = earlier;
        }
        let Some(total) = self.totals.get_mut(&sender) else { return Ok(Amount::ZERO) };
        let Some(price) = self.prices.get_mut(&new.id()) else { return Ok(*total) };
        *total = total.saturating_sub(std::mem::take(price));
        Ok(Amount::ZERO)
    }
}
