//! Checks P6: when a computation ends, its call is run again without ever being frozen.
//!
//! There are states only between blocks. The one after a call's first block shows what the call
//! saw, unless that block also changed the contract's balance, its storage or one that it reads, or
//! the call had waited and so saw an earlier time of arrival. Those calls are not run again.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_ledger::{Entry, Kind, Outcome, Receipt, Result, State, Status};
use marrowgate_types::{Action, Address, Body, Transaction, TxId};

use super::Check;
use super::report::Findings;

/// The live computations that can be run again, each with the state that it saw.
#[derive(Debug, Default)]
pub(super) struct Reruns {
    live: BTreeMap<TxId, (State, Body)>,
    pub(super) ended: u64,
    pub(super) compared: u64,
}

impl Reruns {
    pub(super) fn states(&self) -> impl Iterator<Item = &State> {
        self.live.values().map(|(state, _)| state)
    }

    /// Takes a block in which calls succeeded on the contracts in `landed`.
    pub(super) fn follow(
        &mut self,
        before: &State,
        transactions: &[&Transaction],
        outcome: &Outcome,
        landed: &BTreeSet<Address>,
        after: &State,
        found: &mut Findings,
    ) -> Result<()> {
        for receipt in &outcome.receipts {
            if let (Kind::TopUp { .. }, Status::Succeeded) = (&receipt.kind, &receipt.status) {
                self.top_up(receipt, transactions);
            }
            let Some(details) = receipt.call() else { continue };
            if receipt.status == Status::Running && details.held == after.height() {
                let sent = transactions.iter().find(|transaction| transaction.id() == receipt.id);
                if let Some(sent) = sent
                    && is_undisturbed(details.contract, before, landed, after)?
                {
                    self.live.insert(receipt.id, (after.clone(), sent.body().clone()));
                }
            } else if receipt.entry == Entry::Updated && receipt.ended() {
                self.conclude(receipt, found)?;
            }
        }
        Ok(())
    }

    fn top_up(&mut self, receipt: &Receipt, transactions: &[&Transaction]) {
        let sent = transactions.iter().find(|transaction| transaction.id() == receipt.id);
        let Some(&Action::TopUp { nonce, max_units, .. }) = sent.map(|it| &it.body().action) else {
            return;
        };
        for (_, body) in self.live.values_mut() {
            if let Action::Call(call) = &mut body.action
                && (body.sender, body.nonce) == (receipt.sender, nonce)
            {
                call.max_units = call.max_units.max(max_units);
            }
        }
    }

    fn conclude(&mut self, receipt: &Receipt, found: &mut Findings) -> Result<()> {
        let start = self.live.remove(&receipt.id);
        if receipt.failure().is_some_and(|it| it.cause.is_interruption()) {
            return Ok(());
        }
        self.ended += 1;
        let (Some((state, body)), Some(cut)) = (start, receipt.call()) else { return Ok(()) };
        let Action::Call(call) = body.action else { return Ok(()) };
        self.compared += 1;
        let whole = state.rerun(receipt.sender, receipt.nonce, &call)?;
        let result = receipt.failure().map_or(Ok(&cut.output), Err);
        let same =
            (whole.result.as_ref(), &whole.events, whole.units) == (result, &cut.events, cut.used);
        found.require(same, Check::P6, format_args!("{} ends otherwise in one piece", receipt.id));
        Ok(())
    }
}

fn is_undisturbed(
    contract: Address,
    before: &State,
    landed: &BTreeSet<Address>,
    after: &State,
) -> Result<bool> {
    let reads = after.contract(contract)?.map(|contract| contract.reads).unwrap_or_default();
    let written = reads.iter().chain([&contract]).any(|address| landed.contains(address));
    Ok(!written && before.balance(contract)? == after.balance(contract)?)
}
