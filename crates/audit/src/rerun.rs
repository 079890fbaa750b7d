//! Checks P6: when a computation ends, its call is run again without ever being frozen.
//!
//! There are states only between blocks. The one after a call's first block shows what the call
//! saw, once the block's later deployments and new parameters are taken back. A call is not run again if that
//! block also changed the contract's balance, its storage or one that it reads, or went on to cancel a
//! call to it, or if the call had waited and so saw an earlier time of arrival. Nor is one that can
//! view other contracts, unless it came last in that block. One that holds too much is given up. Tokens are
//! taken as the call pinned them.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_ledger::{
    BadCall, BadUpgrade, Cause, Entry, Failure, Kind, Outcome, Receipt, Result, State, Status,
};
use marrowgate_types::{Action, Address, Body, Transaction, TxId, Units};

use super::Check;
use super::report::Findings;

/// A call in one piece holds all that it writes, where nodes saved that a step at a time.
const MAX_HELD_BYTES: u64 = 256 << 20;

const OWN_PAYMENT: &str = ", by a fault of rules 6: it failed because its contract spent coins that it had \
    paid to itself. No money moved";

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
        for (at, receipt) in outcome.receipts.iter().enumerate() {
            self.top_up(receipt, transactions);
            let Some(details) = receipt.call() else { continue };
            if receipt.status == Status::Running && details.held == after.height() {
                let sent = transactions.iter().find(|transaction| transaction.id() == receipt.id);
                if let Some(sent) = sent
                    && !is_followed_by_a_cancel(receipt.id, details.contract, &outcome.receipts)
                    && is_undisturbed(details.contract, before, landed, after)?
                    && (at + 1 == outcome.receipts.len()
                        || !after.looks_abroad(&sent.body().action)?)
                {
                    let seen = without_later(before, after, &outcome.receipts[at..])?;
                    self.live.insert(receipt.id, (seen, sent.body().clone()));
                    // It may have waited for a part of the block.
                    let earlier =
                        outcome.receipts[..at].iter().filter(|it| it.sender == receipt.sender);
                    earlier.for_each(|it| self.top_up(it, transactions));
                }
            } else if receipt.entry == Entry::Updated && receipt.ended() {
                self.conclude(receipt, found)?;
            }
        }
        Ok(())
    }

    fn top_up(&mut self, receipt: &Receipt, transactions: &[&Transaction]) {
        let (Kind::TopUp { .. }, Status::Succeeded) = (&receipt.kind, &receipt.status) else {
            return;
        };
        let sent = transactions.iter().find(|transaction| transaction.id() == receipt.id);
        let Some(&Action::TopUp { nonce, max_units, .. }) = sent.map(|it| &it.body().action) else {
            return;
        };
        for (_, body) in self.live.values_mut() {
            if let Some(call) = body.action.call_mut()
                && (body.sender, body.nonce) == (receipt.sender, nonce)
            {
                call.max_units = call.max_units.max(max_units);
            }
        }
    }

    fn conclude(&mut self, receipt: &Receipt, found: &mut Findings) -> Result<()> {
        let start = self.live.remove(&receipt.id);
        if receipt.failure().is_some_and(|it| comes_from_outside(&it.cause)) {
            return Ok(());
        }
        self.ended += 1;
        let (Some((state, body)), Some(cut)) = (start, receipt.call()) else { return Ok(()) };
        let Some(whole) =
            state.rerun(receipt.sender, receipt.nonce, &body.action, MAX_HELD_BYTES)?
        else {
            return Ok(());
        };
        self.compared += 1;
        let result = receipt.failure().map_or(Ok(&cut.output), Err).map_err(without_advice);
        let same = whole.result.as_ref().map_err(without_advice) == result
            && (&whole.events, whole.units) == (&cut.events, cut.used);
        let is_overdrawn = matches!(result, Err(Failure { cause: Cause::Overdraft { .. }, .. }));
        let why = if whole.counts_on_own_payment && is_overdrawn { OWN_PAYMENT } else { "" };
        let what = format_args!("{} ends otherwise in one piece{why}", receipt.id);
        found.require(same, Check::P6, what);
        Ok(())
    }
}

/// A call that asks another too late is told the size of a first run as it ends. The producers may have
/// changed that since it began.
fn without_advice(failure: &Failure) -> Failure {
    let mut failure = failure.clone();
    if let Cause::CannotCall(BadCall::TooLong { first_run }) = &mut failure.cause {
        *first_run = Units::ZERO;
    }
    failure
}

/// Whether a later transaction caused the failure, which a call in one piece would never meet.
fn comes_from_outside(cause: &Cause) -> bool {
    cause.is_interruption() || *cause == Cause::CannotUpgrade(BadUpgrade::AuthorityChanged)
}

/// Whether a call to `contract` was cancelled after the block had taken the call `id`. Its origin then
/// holds a count of cancels that no state has.
fn is_followed_by_a_cancel(id: TxId, contract: Address, receipts: &[Receipt]) -> bool {
    receipts.iter().skip_while(|it| it.id != id).any(|it| {
        it.failure().is_some_and(|it| it.cause.is_interruption())
            && it.call().is_some_and(|call| call.contract == contract)
    })
}

/// The state after a block, less new parameters and what its `later` receipts deployed. It is made anew even
/// if there are none, since a state of earlier rules that has been read holds all that their move writes.
fn without_later(before: &State, after: &State, later: &[Receipt]) -> Result<State> {
    let deployed = Vec::from_iter(later.iter().filter_map(|it| match (&it.kind, &it.status) {
        (Kind::Deploy { contract }, Status::Succeeded) => Some(*contract),
        _ => None,
    }));
    after.as_seen(&deployed, before.params())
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
