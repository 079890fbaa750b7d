//! Which batches cancel the transactions of which, so that no target is proposed before its cancel.
//!
//! A batch that holds cancels waits only for later ones, so no batches wait for each other.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use marrowgate_types::{Action, Address, BatchHash, Nonce, Transaction};

use super::Entry;
use crate::limits::MAX_RIVALS;

/// A batch waits for no cancel that came over this many blocks after it. Otherwise one of its senders
/// could keep it out for ever. No blocks pass in a halt.
const PATIENCE_BLOCKS: u64 = 16;

/// The pressing batches, by each sender's nonce that they cancel.
pub(super) struct Cancels<'a>(HashMap<(Address, Nonce), Vec<&'a Entry>>);

fn named(transaction: &Transaction) -> Option<(Address, Nonce)> {
    let Action::Cancel { nonce } = transaction.body().action else { return None };
    Some((transaction.body().sender, nonce))
}

impl<'a> Cancels<'a> {
    pub(super) fn among(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut all: HashMap<_, Vec<_>> = HashMap::new();
        for entry in entries.filter(|it| it.batch.kind().is_pressing()) {
            for target in entry.batch.transactions().iter().filter_map(named) {
                let naming = all.entry(target).or_default();
                // A node takes no more for one nonce, and a liar's must not make choosing slow.
                naming.extend((naming.len() < MAX_RIVALS as usize).then_some(entry));
            }
        }
        Self(all)
    }

    /// `entry`, and then the batches that must be in no later block and are not `chosen`. Each needs
    /// only those that follow it in the list.
    pub(super) fn needed_with(
        &self,
        entry: &'a Entry,
        chosen: &BTreeMap<u64, BatchHash>,
    ) -> Vec<&'a Entry> {
        let (mut unseen, mut needed) = (self.against(entry), BTreeMap::new());
        while let Some(next) = unseen.pop() {
            if !chosen.contains_key(&next.arrival) && needed.insert(next.arrival, next).is_none() {
                unseen.extend(self.against(next));
            }
        }
        [entry].into_iter().chain(needed.into_values()).collect()
    }

    /// The batches that cancel a transaction of `entry`. One may be listed more than once.
    fn against(&self, entry: &Entry) -> Vec<&'a Entry> {
        let transactions = if self.0.is_empty() { &[] } else { entry.batch.transactions() };
        let holds_cancels = transactions.iter().any(|it| named(it).is_some());
        let naming =
            transactions.iter().filter_map(|it| self.0.get(&(it.body().sender, it.body().nonce)));
        let counts = |cancels: &&Entry| {
            (!holds_cancels || cancels.arrival > entry.arrival)
                && cancels.since.0 <= entry.since.0 + PATIENCE_BLOCKS
        };
        naming.flatten().copied().filter(counts).collect()
    }
}
