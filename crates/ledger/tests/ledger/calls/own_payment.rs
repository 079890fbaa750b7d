//! A contract pays itself, views another, and pays that money again.

use marrowgate_ledger::Cause;
use marrowgate_ledger::sandbox::{FAUCET, SUPPLY, Sandbox};
use marrowgate_types::{Address, Amount, Call, Params, Rules};

use crate::puppet::*;

/// A long call that brings `value`, and pays it to its contract so many `times` and then to Bob.
fn spending_again(rules: Rules, value: u128, times: usize) -> (Sandbox, Call) {
    let mut chain = funded_under(rules, Params::default());
    let [payer, viewed]: [Address; 2] = [(); 2].map(|()| chain.deploy(alice(), &LATER_CODE, &[]));
    let round = script().pay(payer, value).invoke(viewed, &script(), None);
    let call = round.in_turn(2, times).pay(bob(), value).idle(30_000).on(payer);
    (chain, Call { value: Amount(value), ..call })
}

fn ending(mut chain: Sandbox, call: Call) -> Cause {
    let simulated = chain.state().simulate(FAUCET, &call).unwrap().result;
    let receipt = chain.call(FAUCET, call);
    assert_eq!(simulated.err().as_ref(), receipt.failure());
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    cause(&receipt).clone()
}

#[test]
fn it_fails_at_its_landing_under_rules_6_and_at_the_payment_under_later_ones() {
    for (rules, amount, available) in [(Rules::SIXTH, 10, 5), (Rules::CURRENT, 5, 0)] {
        let (chain, call) = spending_again(rules, 5, 1);
        let overdraft = Cause::Overdraft { amount: Amount(amount), available: Amount(available) };
        assert_eq!(ending(chain, call), overdraft);
    }
}

#[test]
fn under_rules_6_it_fails_if_its_payments_add_up_beyond_128_bits() {
    let (chain, call) = spending_again(Rules::SIXTH, u128::MAX / 3, 4);
    assert_eq!(ending(chain, call), Cause::AmountOverflow);
}
