//! Contracts that call each other land together or not at all, within one first run.

mod blocked;
mod model;
mod order;
mod own_payment;
mod present;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{BadCall, Cause, Limit, Trap};
use marrowgate_types::{Address, Amount, Params, Rules, Units};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::puppet::*;

const START: u128 = 100;

/// A chain with one puppet that can lock, and then `count` that can be called. Each holds [`START`].
fn chain_of(count: usize) -> (Sandbox, Vec<Address>) {
    chain_under(Rules::CURRENT, count)
}

fn chain_under(rules: Rules, count: usize) -> (Sandbox, Vec<Address>) {
    let mut chain = Sandbox::new();
    chain.go_on_under(rules);
    puppets(&mut chain, 0, 0);
    let codes = [LATER_CODE.clone()].into_iter().chain(vec![callable(1); count]);
    let contracts = Vec::from_iter(codes.map(|code| chain.deploy_upgradable(alice(), &code, &[])));
    contracts.iter().for_each(|&contract| chain.fund(contract, Amount(START)));
    (chain, contracts)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 400, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    #[test]
    fn running_out_of_units_anywhere_in_a_tree_costs_no_more_than_was_prepaid(max_units in 0..90u64) {
        let (mut chain, contracts) = chain_of(2);
        let inner = script().set(b"key", b"").invoke(contracts[2], &script().pay(bob(), 1), Some(1));
        let call = capped(script().invoke(contracts[1], &inner, Some(2)).idle(60).on(contracts[0]), max_units);
        let receipt = chain.call(bob(), call);
        prop_assert_eq!(cause(&receipt), &Cause::OutOfUnits { max_units: Units(max_units) });
        prop_assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    }
}

#[test]
fn a_callee_sees_its_caller_and_the_money_and_gives_its_output() {
    let (mut chain, contracts) = chain_of(1);
    let receipt = chain
        .call(bob(), script().invoke(contracts[1], &script().context(), Some(7)).on(contracts[0]));
    let seen = Report(Report::of(&receipt).scratch());
    assert_eq!(seen.scratch()[..64], [contracts[0].0, contracts[1].0].concat());
    assert_eq!([seen.number(96, 16), seen.number(112, 16)], [7, START + 7]);
    assert_eq!(receipt.call().unwrap().callees, [contracts[1]]);
}

#[test]
fn each_rule_of_calling_fails_the_whole_call_by_name() {
    let (mut chain, contracts) = chain_of(9);
    let [locking, first, second, ..] = contracts[..] else { unreachable!() };
    let (nothing, first_run) = (script(), Units(2_000));
    let too_long = Cause::CannotCall(BadCall::TooLong { first_run });
    let deep =
        contracts[1..].iter().fold(script(), |inner, &to| script().invoke(to, &inner, Some(0)));
    let mut wild = script();
    let ([to, _], [input, len]) =
        (wild.place(&[&first.0[..], b"run"].concat()), wild.place(&nothing.on(first).input));
    for (call, expected) in [
        (
            script().invoke(locking, &nothing, Some(0)).on(first),
            Cause::CannotCall(BadCall::NotCallable { contract: locking }),
        ),
        (
            script().invoke(second, &script().invoke(first, &nothing, None), Some(0)).on(first),
            Cause::CannotCall(BadCall::Reentry { contract: first }),
        ),
        (
            script().invoke(bob(), &nothing, Some(0)).on(first),
            Cause::NoSuchContract { address: bob() },
        ),
        (script().invoke(first, &nothing, Some(1)).idle(9_000).on(locking), too_long.clone()),
        (script().invoke(first, &script().idle(9_000), Some(1)).on(locking), too_long.clone()),
        (script().idle(9_000).invoke(first, &nothing, Some(1)).on(locking), too_long),
        (script().idle(9_000).on(first), Cause::OverCap { cap: first_run }),
        (deep.on(locking), Cause::Limit(Limit::CallDepth)),
        (
            capped(wild.op(Op::Call, &[to, input, len, SCRATCH, u32::MAX]).on(locking), 30),
            Cause::Trap(Trap::MemoryOutOfBounds),
        ),
    ] {
        let whole = chain.clone().call_with_cuts(alice(), call.clone(), []);
        let simulated = chain.state().simulate(alice(), &call).unwrap();
        let receipt = chain.call(alice(), call);
        assert_eq!((cause(&receipt), receipt.fee), (&expected, simulated.fee));
        assert_eq!((&receipt.status, receipt.fee), (&whole.status, whole.fee));
    }
    assert!(contracts.iter().all(|&contract| chain.balance(contract) == Amount(START)));
}

#[test]
fn one_call_loads_no_more_callees_than_fit_a_slot() {
    for (rules, block_time_ms, fits) in
        [(Rules::CURRENT, 300, false), (Rules::CURRENT, 2_000, true), (Rules::FOURTH, 300, true)]
    {
        let mut chain = funded_under(rules, Params { block_time_ms, ..Params::default() });
        let caller = chain.deploy(alice(), &LATER_CODE, &[]);
        let callees = [0, 1, 2, 3, 4].map(|it| chain.deploy(alice(), &padded(it), &[]));
        let asking = |callees: &[Address]| {
            callees.iter().fold(script(), |all, &it| all.invoke(it, &script(), None)).on(caller)
        };
        assert_eq!(chain.call(bob(), asking(&callees[..4].repeat(3))).failure(), None);
        let simulated = chain.state().simulate(bob(), &asking(&callees)).unwrap();
        let receipt = chain.call(bob(), asking(&callees));
        let refusal = Cause::CannotCall(BadCall::TooMuchCode { most_bytes: 1_228_800 });
        assert_eq!(receipt.failure().map(|it| &it.cause), (!fits).then_some(&refusal));
        assert_eq!(
            (receipt.failure(), receipt.fee),
            (simulated.result.as_ref().err(), simulated.fee)
        );
    }
}
