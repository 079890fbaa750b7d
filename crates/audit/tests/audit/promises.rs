//! A ledger that is wrong on every node. Its states are taken from forks of a sound one.

use marrowgate_audit::{Check, Promises, Violation};
use marrowgate_ledger::sandbox::{self, FAUCET, SUPPLY, Sandbox};
use marrowgate_ledger::{Entry, Kind, Outcome, State, Status};
use marrowgate_treasury::load;
use marrowgate_types::{Action, Address, Amount, Nonce, Transaction, TxId, Units};

/// What the checker is shown of a block.
struct Shown {
    before: State,
    transactions: Vec<Transaction>,
    outcome: Outcome,
    after: State,
}

struct Audited {
    sandbox: Sandbox,
    promises: Promises,
    contract: Address,
    /// The state before anything was called or paid.
    fresh: Sandbox,
}

impl Audited {
    fn new() -> Self {
        let mut sandbox = Sandbox::new();
        let id = sandbox.send(FAUCET, load::deploy());
        let contract = Address::of_contract(FAUCET, sandbox.wait(id).nonce);
        Self { fresh: sandbox.clone(), sandbox, promises: Promises::new(SUPPLY), contract }
    }

    /// A computation holds the lock for two more blocks and ends in the third. Two calls wait.
    fn locked() -> Self {
        let mut audited = Self::new();
        let short = Action::Call(load::count(audited.contract));
        assert_eq!(audited.block([audited.long(), short.clone(), short], |_| ()), []);
        audited
    }

    fn long(&self) -> Action {
        Action::Call(load::write_keys(self.contract, 4_000, 1))
    }

    fn block<const N: usize>(
        &mut self,
        actions: [Action; N],
        plant: impl FnOnce(&mut Shown),
    ) -> Vec<Check> {
        let before = self.sandbox.state().clone();
        let transactions = actions.map(|action| self.sandbox.transaction(FAUCET, action)).to_vec();
        transactions.iter().for_each(|sent| _ = self.sandbox.submit(sent.clone()));
        let outcome = self.sandbox.block().clone();
        let after = self.sandbox.state().clone();
        let mut shown = Shown { before, transactions, outcome, after };
        plant(&mut shown);
        let sent: Vec<_> = shown.transactions.iter().collect();
        checks(self.promises.check(&shown.before, &sent, &shown.outcome, &shown.after).unwrap())
    }

    /// What is found in the block of the landing, whose receipts are its own and the two calls'.
    fn landing(plant: impl FnOnce(&mut Outcome)) -> Vec<Check> {
        let mut audited = Self::locked();
        while audited.sandbox.clone().block().receipts.is_empty() {
            assert_eq!(audited.block([], |_| ()), []);
        }
        audited.block([], |shown| plant(&mut shown.outcome))
    }
}

fn checks(found: Vec<Violation>) -> Vec<Check> {
    let mut checks: Vec<_> = found.into_iter().map(|found| found.check).collect();
    checks.dedup();
    checks
}

fn change_call(outcome: &mut Outcome, change: impl FnOnce(&mut marrowgate_ledger::CallReceipt)) {
    let Kind::Call(call) = &mut outcome.receipts[0].kind else { panic!("it is not a call") };
    change(call);
}

#[test]
fn a_sound_landing_and_sound_cancels_pass() {
    assert_eq!(Audited::landing(|outcome| assert_eq!(outcome.receipts.len(), 3)), []);
    let mut audited = Audited::locked();
    let cancel = |nonce| Action::Cancel { nonce: Nonce(nonce) };
    assert_eq!(audited.block([cancel(3), cancel(1)], |_| ()), []);
    assert_eq!(audited.block([], |_| ()), []);
    assert_eq!(audited.promises.computations(), (0, 0));
}

#[test]
fn an_early_write_is_caught() {
    let mut audited = Audited::new();
    let mut fork = audited.fresh.clone();
    fork.call(FAUCET, load::count(audited.contract));
    let id = fork.send(FAUCET, audited.long());
    fork.block();
    // The block that starts the computation shows the write that the fork had made before it.
    let found = audited.block([], |shown| {
        shown.outcome.receipts = vec![fork.receipt(id).unwrap().clone()];
        shown.after = fork.state().clone();
    });
    assert_eq!(found, [Check::P2]);
}

#[test]
fn a_withheld_refund_is_caught() {
    let found = Audited::landing(|outcome| change_call(outcome, |call| call.refund = Amount::ZERO));
    assert_eq!(found, [Check::P2]);
}

#[test]
fn a_locked_contract_that_loses_money_is_caught() {
    let mut audited = Audited::locked();
    let mut richer = audited.sandbox.clone();
    richer.fund(audited.contract, Amount(1));
    assert_eq!(audited.block([], |shown| shown.before = richer.state().clone()), [Check::P3]);
}

#[test]
fn a_forgotten_lock_is_caught() {
    let mut audited = Audited::new();
    assert_eq!(audited.block([audited.long()], |_| ()), []);
    let unlocked = audited.fresh.state().clone();
    assert_eq!(audited.block([], |shown| shown.after = unlocked), [Check::P3]);
    assert_eq!(Audited::landing(|outcome| outcome.receipts.swap(0, 1)), [Check::P3]);
}

#[test]
fn a_dropped_or_overtaken_waiting_call_is_caught() {
    assert_eq!(Audited::landing(|outcome| outcome.receipts.truncate(2)), [Check::P3]);
    assert_eq!(Audited::landing(|outcome| outcome.receipts.swap(1, 2)), [Check::P3]);
}

#[test]
fn a_result_or_a_cost_that_depends_on_the_cuts_is_caught() {
    let result = Audited::landing(|outcome| change_call(outcome, |call| call.output.push(1)));
    let cost = Audited::landing(|outcome| change_call(outcome, |call| call.used += Units(1)));
    assert_eq!([result, cost], [[Check::P6], [Check::P6]]);
}

#[test]
fn a_nonce_that_takes_effect_twice_is_caught() {
    let transfer = || [Action::Transfer { to: Sandbox::user(0), amount: Amount(1) }];
    let (mut audited, mut first) = (Audited::new(), None);
    let twice = audited.block(transfer(), |shown| {
        let receipt = first.insert(shown.outcome.receipts[0].clone());
        assert_eq!((receipt.entry, &receipt.status), (Entry::Included, &Status::Succeeded));
        shown
            .outcome
            .receipts
            .push(marrowgate_ledger::Receipt { id: TxId::ZERO, ..receipt.clone() });
    });
    let again = audited.block([], |shown| shown.outcome.receipts.extend(first));
    let unused = audited.block(transfer(), |shown| shown.after = shown.before.clone());
    assert_eq!([twice, again, unused], [[Check::P7]; 3]);
}

#[test]
fn money_is_counted_wherever_it_lies_and_a_single_unit_is_missed() {
    let mut audited = Audited::locked();
    let paid = sandbox::call(audited.contract, "count", vec![]);
    audited.block([Action::Call(marrowgate_types::Call { value: Amount(7), ..paid })], |_| ());
    let count = |supply| Promises::new(supply).count_money(audited.sandbox.state()).unwrap();
    assert_eq!(checks(count(SUPPLY)), []);
    assert_eq!(checks(count(SUPPLY - Amount(1))), [Check::P7]);
}
