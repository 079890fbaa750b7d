//! The upgrades that land in each block. A receipt does not tell one from any other call.

use std::collections::BTreeMap;

use marrowgate_ledger::{Outcome, Status};
use marrowgate_types::{Action, Address, Hash, Transaction, TxId};

#[derive(Debug)]
pub(super) struct Upgrade {
    pub(super) contract: Address,
    /// The hashes of its code, before and after.
    pub(super) codes: [Hash; 2],
}

/// Those that have not ended.
#[derive(Debug, Default)]
pub(super) struct Upgrades(BTreeMap<TxId, Upgrade>);

impl Upgrades {
    /// Takes the next block, and gives those that succeeded in it.
    pub(super) fn follow(
        &mut self,
        transactions: &[&Transaction],
        outcome: &Outcome,
    ) -> Vec<Upgrade> {
        let mut new = BTreeMap::from_iter(transactions.iter().filter_map(|sent| {
            let Action::Upgrade { call, replaces, code, .. } = &sent.body().action else {
                return None;
            };
            Some((
                sent.id(),
                Upgrade { contract: call.contract, codes: [*replaces, Hash::of(code)] },
            ))
        }));
        let mut landed = Vec::new();
        for receipt in outcome.receipts.iter().filter(|it| it.has_used_its_nonce()) {
            let upgrade = new.remove(&receipt.id).or(self.0.remove(&receipt.id));
            match receipt.status {
                Status::Succeeded => landed.extend(upgrade),
                Status::Failed(_) => {}
                Status::Waiting(_) | Status::Running => {
                    self.0.extend(upgrade.map(|it| (receipt.id, it)))
                }
            }
        }
        landed
    }
}
