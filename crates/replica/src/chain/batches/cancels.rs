//! Which cancels a block must hold beside a batch, so that no target is proposed before its cancel.
//!
//! A cancel may lie in a batch of many that the block has no room for. The leader then copies that one
//! cancel into a batch of its own. So what a batch needs is bounded by its own size, whatever else is pending.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use marrowgate_types::{Action, Address, Height, Nonce, Params, Transaction, TxId, Units};

use super::Entry;
use crate::limits::MAX_RIVALS;

/// A batch waits for no cancel that came over this many blocks after it. Where blocks are too small for
/// a batch and all its cancels, one of its senders could otherwise keep it out for ever. No blocks pass in a halt.
const PATIENCE_BLOCKS: u64 = 16;

/// The cancels that a leader holds, and what the block that it is filling has of them.
pub(super) struct Cancels<'a> {
    params: &'a Params,
    /// By the sender's nonce that they name, each with the height at which it came.
    naming: HashMap<(Address, Nonce), Vec<(&'a Transaction, Height)>>,
    /// Those in the batches that are chosen.
    chosen: HashSet<TxId>,
    /// The others that those batches need.
    copies: BTreeMap<TxId, &'a Transaction>,
    copied: Units,
}

/// What choosing a batch would change of the cancels in a block.
#[derive(Default)]
pub(super) struct Change<'a> {
    own: HashSet<TxId>,
    copies: BTreeMap<TxId, &'a Transaction>,
    /// The weight of all that is then copied.
    pub(super) copied: Units,
}

pub(super) fn named(transaction: &Transaction) -> Option<(Address, Nonce)> {
    let Action::Cancel { nonce } = transaction.body().action else { return None };
    Some((transaction.body().sender, nonce))
}

impl<'a> Cancels<'a> {
    pub(super) fn among(entries: impl Iterator<Item = &'a Entry>, params: &'a Params) -> Self {
        let mut naming: HashMap<_, Vec<(&Transaction, _)>> = HashMap::new();
        for entry in entries.filter(|it| it.batch.kind().is_pressing()) {
            for cancel in entry.batch.transactions() {
                let Some(rivals) = named(cancel).map(|it| naming.entry(it).or_default()) else {
                    continue;
                };
                // A node takes no more for one nonce, and a liar's must not make choosing slow.
                if rivals.len() < MAX_RIVALS as usize
                    && rivals.iter().all(|(it, _)| it.id() != cancel.id())
                {
                    rivals.push((cancel, entry.since));
                }
            }
        }
        let (chosen, copies, copied) = Default::default();
        Self { params, naming, chosen, copies, copied }
    }

    pub(super) fn copied(&self) -> Units {
        self.copied
    }

    pub(super) fn change_for(&self, entry: &'a Entry) -> Change<'a> {
        let transactions = if self.naming.is_empty() { &[] } else { entry.batch.transactions() };
        let own: HashSet<_> =
            transactions.iter().filter(|it| named(it).is_some()).map(Transaction::id).collect();
        let is_lacking =
            |id| !own.contains(&id) && !self.chosen.contains(&id) && !self.copies.contains_key(&id);
        let needed = transactions.iter().flat_map(|it| self.against(it, entry.since));
        let copies: BTreeMap<_, _> =
            needed.filter(|it| is_lacking(it.id())).map(|it| (it.id(), it)).collect();
        let weight = |it: &&Transaction| it.weight(self.params);
        let spared: Units = own.iter().filter_map(|id| self.copies.get(id)).map(weight).sum();
        let copied = self.copied + copies.values().map(weight).sum() - spared;
        Change { own, copies, copied }
    }

    pub(super) fn apply(&mut self, Change { own, copies, copied }: Change<'a>) {
        own.iter().for_each(|id| _ = self.copies.remove(id));
        self.chosen.extend(own);
        self.copies.extend(copies);
        self.copied = copied;
    }

    pub(super) fn into_copies(self) -> Vec<Transaction> {
        self.copies.into_values().cloned().collect()
    }

    /// The cancels of a transaction that came at `since`, and then those of its cancels. They are few,
    /// or its sender could hold up the whole batch with a long chain of them.
    fn against(&self, target: &Transaction, since: Height) -> Vec<&'a Transaction> {
        let mut found: Vec<&Transaction> = Vec::new();
        for at in 0..=MAX_RIVALS as usize {
            let Some(next) = at.checked_sub(1).map_or(Some(target), |it| found.get(it).copied())
            else {
                break;
            };
            let naming = self.naming.get(&(next.body().sender, next.body().nonce));
            for &(cancel, came) in naming.into_iter().flatten() {
                let is_new = found.iter().all(|it| it.id() != cancel.id());
                let counts =
                    found.len() < MAX_RIVALS as usize && came.0 <= since.0 + PATIENCE_BLOCKS;
                found.extend((is_new && counts).then_some(cancel));
            }
        }
        found
    }
}
