//! Checks P2, P3 and P7 on the states before and after each block, and hands P6 to `rerun` and
//! the treasuries' payouts to `dividends`.
//!
//! A replay shows only that the node ran the same ledger. These checks keep books of their own, so
//! they also catch a ledger that is wrong everywhere.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use marrowgate_ledger::costs::FREE_LOSER_BYTES;
use marrowgate_ledger::{Entry, Kind, Outcome, Receipt, Result, State, Status};
use marrowgate_types::{Address, Amount, Transaction, TxId};

use super::dividends::{Dividend, Dividends};
use super::lines::{Boards, Lines};
use super::report::Findings;
use super::rerun::Reruns;
use super::secret_ballots::{SecretBallot, SecretBallots};
use super::treasuries::Treasuries;
use super::upgrades::Upgrades;
use super::{Accounts, Check, Violation};

/// The locks and lines that the receipts so far imply.
#[derive(Debug)]
pub struct Promises {
    supply: Amount,
    locks: BTreeMap<Address, TxId>,
    /// The transactions that are large enough to pay as losers, and that have paid for their size.
    paid: HashSet<TxId>,
    lines: Lines,
    reruns: Reruns,
    upgrades: Upgrades,
    treasuries: Treasuries,
    dividends: Dividends,
    ballots: SecretBallots,
    pub(super) accounts: Option<Accounts>,
}

impl Promises {
    /// A checker for a chain that has `supply` in all, and no open call yet.
    pub fn new(supply: Amount) -> Self {
        let (locks, paid, lines, reruns, upgrades, treasuries, dividends, ballots) =
            Default::default();
        Self {
            supply,
            locks,
            paid,
            lines,
            reruns,
            upgrades,
            treasuries,
            dividends,
            ballots,
            accounts: None,
        }
    }

    /// Takes the next block, whose `transactions` led from `before` to `after` with `outcome`.
    pub fn check(
        &mut self,
        before: &State,
        transactions: &[&Transaction],
        outcome: &Outcome,
        after: &State,
    ) -> Result<Vec<Violation>> {
        let mut found = Findings::at(after.height());
        let mut contracts: BTreeSet<_> = self.locks.keys().copied().collect();
        let (mut landed, mut new) = (BTreeSet::new(), Vec::new());
        let upgrades = self.upgrades.follow(transactions, outcome);
        self.lines.expect(transactions);
        let mut boards = Boards::new([before, after], &outcome.receipts, &upgrades);
        for (at, receipt) in outcome.receipts.iter().enumerate() {
            let id = receipt.id;
            if receipt.entry != Entry::Updated && !self.lines.holds(id) {
                new.push(receipt);
            }
            let Kind::Call(call) = &receipt.kind else { continue };
            contracts.extend(call.contracts());
            if receipt.status == Status::Succeeded {
                landed.extend(call.contracts());
            }
            let is_free = call.callees.iter().all(|callee| !self.locks.contains_key(callee));
            found.require(is_free, Check::P3, format_args!("{id} calls a locked contract"));
            let settled = receipt.fee.checked_add(call.refund) == Some(call.prepaid);
            let short = format_args!("the fee and refund of {id} are not what it prepaid");
            found.require(settled || !receipt.ended(), Check::P2, short);
            self.lines.follow((at, receipt), &self.locks, &mut boards, &mut found)?;
            self.follow_lock(receipt, call.contract, call.started.is_some(), &mut found);
        }
        self.check_room(&new, transactions, after, &mut found)?;
        super::keys::check(before, transactions, &new, &mut found)?;
        new.retain(|receipt| receipt.has_used_its_nonce());
        check_nonces(&new, before, after, &mut found)?;
        contracts.extend(self.lines.contracts());
        let moved = (before.rules() < after.rules()).then(|| before.moved_to(after.rules()));
        let moved = moved.transpose()?;
        for &contract in &contracts {
            self.check_books(contract, after, &mut found)?;
            if !landed.contains(&contract) {
                // A move may mend the storage of a contract whose module it replaces, and no other.
                let before = match &moved {
                    Some(moved) if before.has_other_code_in(moved, contract)? => moved,
                    _ => before,
                };
                check_untouched(contract, before, after, &mut found)?;
            }
        }
        self.reruns.follow(before, transactions, outcome, &landed, after, &mut found)?;
        if let Some(accounts) = &mut self.accounts {
            accounts.follow([before, after], transactions, outcome, &mut found)?;
        }
        let payments = self.treasuries.follow(&upgrades, outcome, after, &mut found)?;
        self.dividends.follow([before, after], transactions, outcome, &payments, &mut found)?;
        self.ballots.follow((transactions, outcome), &mut self.treasuries, after, &mut found)?;
        Ok(found.list)
    }

    /// Checks that `state` holds all the coins and all of each token, and no more.
    pub fn count_money(&self, state: &State) -> Result<Vec<Violation>> {
        let (mut found, supply) = (Findings::at(state.height()), self.supply);
        match state.money()? {
            Some(money) if money == supply => {}
            Some(money) => found.add(Check::P7, format_args!("there is {money}, not {supply}")),
            None => found.add(Check::P7, format_args!("there is far more money than {supply}")),
        }
        for (token, held) in state.tokens_held()? {
            let supply = state.token_supply(token)?;
            let what = format_args!("the balances in the token {token} do not add up to {supply}");
            found.require(held == Some(supply), Check::P7, what);
        }
        Ok(found.list)
    }

    /// How many computations have succeeded or failed, and how many of those were run again.
    pub fn computations(&self) -> (u64, u64) {
        (self.reruns.ended, self.reruns.compared)
    }

    /// The dividends that have landed, oldest first.
    pub fn dividends(&self) -> &[Dividend] {
        &self.dividends.list
    }

    /// The secret ballots that have been tallied, oldest first.
    pub fn secret_ballots(&self) -> &[SecretBallot] {
        &self.ballots.list
    }

    /// The funds that have made a payment which is not among those, since they or their registers have run other code.
    pub fn unchecked_treasuries(&self) -> Vec<Address> {
        self.treasuries.unchecked.iter().copied().collect()
    }

    pub(super) fn held_states(&self) -> impl Iterator<Item = &State> {
        self.reruns.states()
    }

    /// Of the `new` receipts, only that of a large transaction which has never paid may be a loser's.
    fn check_room(
        &mut self,
        new: &[&Receipt],
        transactions: &[&Transaction],
        after: &State,
        found: &mut Findings,
    ) -> Result<()> {
        let large = transactions.iter().filter(|it| it.plain_bytes() > FREE_LOSER_BYTES);
        let large: HashSet<_> = large.map(|it| it.id()).collect();
        for &receipt @ &Receipt { id, sender, nonce, .. } in new {
            let may_lose = large.contains(&id) && self.paid.insert(id);
            if receipt.has_lost_its_nonce() {
                let is_due = may_lose && after.nonce_used(sender, nonce)?;
                found.require(is_due, Check::P7, format_args!("{id} need not pay as a loser"));
            }
        }
        Ok(())
    }

    fn follow_lock(
        &mut self,
        receipt: &Receipt,
        contract: Address,
        ran: bool,
        found: &mut Findings,
    ) {
        let id = receipt.id;
        match self.locks.get(&contract) {
            Some(&holder) if holder == id && receipt.ended() => drop(self.locks.remove(&contract)),
            Some(&holder) if ran => {
                found.add(Check::P3, format_args!("{id} runs while {holder} locks its contract"));
            }
            None if receipt.status == Status::Running => drop(self.locks.insert(contract, id)),
            _ => {}
        }
    }

    fn check_books(&self, contract: Address, after: &State, found: &mut Findings) -> Result<()> {
        let account = after.account(contract)?;
        let (due, held) = (self.lines.length(contract), account.waiting);
        let dropped = format_args!("{due} calls should wait for {contract}, and {held} do");
        found.require(due as u64 == held, Check::P3, dropped);
        let locked = account.locked_by == self.locks.get(&contract).copied();
        found.require(locked, Check::P3, format_args!("the lock of {contract} is not its call's"));
        Ok(())
    }
}

/// Each of the transactions that a block holds for the first time must use up a fresh nonce.
fn check_nonces(
    new: &[&Receipt],
    before: &State,
    after: &State,
    found: &mut Findings,
) -> Result<()> {
    let nonces = Vec::from_iter(new.iter().map(|receipt| (receipt.sender, receipt.nonce)));
    let (was_used, is_used) = (before.nonces_used(&nonces)?, after.nonces_used(&nonces)?);
    let mut seen = HashSet::with_capacity(nonces.len());
    for (at, Receipt { id, .. }) in new.iter().enumerate() {
        let once = seen.insert(&nonces[at]) && !was_used[at] && is_used[at];
        found.require(once, Check::P7, format_args!("{id} does not use up a fresh nonce"));
    }
    Ok(())
}

/// Until one of its calls succeeds, a contract's storage stays, and its balance can only grow.
fn check_untouched(
    contract: Address,
    before: &State,
    after: &State,
    found: &mut Findings,
) -> Result<()> {
    let Some(storage) = before.storage_root(contract)? else { return Ok(()) };
    let early = format_args!("the storage of {contract} changes though no call succeeds");
    found.require(after.storage_root(contract)? == Some(storage), Check::P2, early);
    let drained = format_args!("the balance of {contract} falls though no call succeeds");
    found.require(after.balance(contract)? >= before.balance(contract)?, Check::P3, drained);
    Ok(())
}
