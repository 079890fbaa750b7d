//! Contracts that call each other land together or not at all, within one first run.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{BadCall, Cause, Limit, Outcome, Status, Trap, Wait};
use marrowgate_types::{Action, Address, Amount, Call, Fuel, Hash, Units, encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::puppet::*;

const START: u128 = 100;

fn callable(version: u8) -> Vec<u8> {
    [&LATER_CODE[..], &with_section("marrowgate.callable", &[version])[CODE.len()..]].concat()
}

/// A chain with one puppet that can lock, and then `count` that can be called. Each holds [`START`].
fn chain_of(count: usize) -> (Sandbox, Vec<Address>) {
    let mut chain = Sandbox::new();
    puppets(&mut chain, 0, 0);
    let codes = [LATER_CODE.clone()].into_iter().chain(vec![callable(1); count]);
    let contracts = Vec::from_iter(codes.map(|code| chain.deploy_upgradable(alice(), &code, &[])));
    contracts.iter().for_each(|&contract| chain.fund(contract, Amount(START)));
    (chain, contracts)
}

#[derive(Debug, Clone)]
enum Order {
    Set(u8),
    Pay(usize, u128),
    Announce(u8),
    Fail,
    /// With no value it is a view.
    Invoke(usize, Option<u128>, Vec<Order>),
}

fn orders() -> impl Strategy<Value = Vec<Order>> {
    let plain = prop_oneof![
        20 => any::<u8>().prop_map(Order::Set),
        20 => (0..5usize, 0..70u128).prop_map(|(to, amount)| Order::Pay(to, amount)),
        20 => any::<u8>().prop_map(Order::Announce),
        1 => Just(Order::Fail),
    ];
    let order = plain.prop_recursive(3, 24, 4, |inner| {
        (1..5usize, proptest::option::weighted(0.8, 0..70u128), vec(inner, 0..4))
            .prop_map(|(to, value, orders)| Order::Invoke(to, value, orders))
    });
    vec(order, 1..5)
}

fn scripted(orders: &[Order], contracts: &[Address]) -> Script {
    orders.iter().fold(script(), |script, order| match order {
        Order::Set(byte) => script.set(b"key", &[*byte]),
        Order::Pay(to, amount) => script.pay(contracts[*to], *amount),
        Order::Announce(byte) => script.event(b"event", &[*byte]),
        Order::Fail => script.fail(b"no"),
        Order::Invoke(to, value, inner) => {
            script.invoke(contracts[*to], &scripted(inner, contracts), *value)
        }
    })
}

/// What the orders do, worked out with none of the ledger's code.
#[derive(Debug, Clone, PartialEq)]
struct Model {
    balances: [u128; 5],
    stored: BTreeMap<usize, u8>,
    events: Vec<(usize, u8)>,
}

impl Model {
    fn obey(&mut self, stack: &[usize], is_view: bool, orders: &[Order]) -> Option<()> {
        // What it pays to itself can be spent only once it has called somebody.
        let (own, mut to_itself) = (stack[stack.len() - 1], 0);
        for order in orders {
            let mut pay = |model: &mut Self, to: usize, amount| {
                (model.balances[own] - to_itself).checked_sub(amount)?;
                model.balances[own] -= amount;
                model.balances[to] += amount;
                to_itself += if to == own { amount } else { 0 };
                Some(())
            };
            match order {
                Order::Set(byte) => _ = self.stored.insert(own, *byte),
                Order::Pay(to, amount) => pay(self, *to, *amount)?,
                Order::Announce(byte) => self.events.push((own, *byte)),
                Order::Fail => return None,
                Order::Invoke(to, ..) if stack.contains(to) => return None,
                Order::Invoke(to, value, inner) => {
                    pay(self, *to, value.unwrap_or(0))?;
                    let (is_view, stack) = (is_view || value.is_none(), [stack, &[*to]].concat());
                    if is_view {
                        self.clone().obey(&stack, true, inner)
                    } else {
                        self.obey(&stack, false, inner)
                    }?;
                    to_itself = 0;
                }
            }
        }
        Some(())
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 400, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    #[test]
    fn any_tree_of_calls_does_what_a_model_says_or_nothing(orders in orders(), cut in 1..50_000u64) {
        let (mut chain, contracts) = chain_of(4);
        let call = scripted(&orders, &contracts).on(contracts[0]);
        let untouched = Model { balances: [START; 5], stored: BTreeMap::new(), events: Vec::new() };
        let mut model = untouched.clone();
        let succeeds = model.obey(&[0], false, &orders).is_some();
        let simulated = chain.state().simulate(bob(), &call).unwrap();
        let cut = chain.clone().call_with_cuts(bob(), call.clone(), [Fuel(cut)]);
        let receipt = chain.call(bob(), call);
        prop_assert_eq!((&receipt.status, receipt.fee), (&cut.status, cut.fee));
        prop_assert_eq!((receipt.failure(), receipt.fee), (simulated.result.as_ref().err(), simulated.fee));
        prop_assert_eq!(receipt.failure().is_none(), succeeds, "{:?}", receipt.failure());

        let number = |callee: Option<Address>| contracts.iter().position(|&it| Some(it) == callee).unwrap_or(0);
        let stored = |at: usize| Some((at, chain.state().storage(contracts[at], b"key").unwrap()?[0]));
        let found = Model {
            balances: std::array::from_fn(|at| chain.balance(contracts[at]).0),
            stored: (0..5).filter_map(stored).collect(),
            events: receipt.call().unwrap().events.iter().map(|it| (number(it.callee()), it.data[0])).collect(),
        };
        prop_assert_eq!(found, if succeeds { model } else { untouched });
        prop_assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
        let outcome = Outcome { receipts: vec![receipt], repeats: Vec::new() };
        prop_assert_eq!(borsh::from_slice::<Outcome>(&encode(&outcome)).unwrap(), outcome);
    }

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

fn long_upgrade(chain: &Sandbox, contract: Address, version: u8) -> Action {
    let replaces = chain.state().contract(contract).unwrap().unwrap().code_hash;
    let call: Call = script().set(b"key", &[version]).idle(30_000).on(contract);
    Action::Upgrade { call, replaces, code: callable(version), max_memory_mib: None }
}

#[test]
fn callers_of_a_contract_that_is_being_upgraded_wait_in_its_line_and_hold_up_nobody() {
    let (mut chain, contracts) = chain_of(1);
    let [caller, callee] = contracts[..] else { unreachable!() };
    let computation = chain.send(alice(), long_upgrade(&chain, callee, 2));
    let asking = |value| script().invoke(callee, &script().get(0, b"key"), value).on(caller);
    let [blocked, cancelled] = [1, 2].map(|value| send(&mut chain, bob(), asking(Some(value))));
    let viewing = send(&mut chain, bob(), asking(None));
    chain.block();
    assert_eq!(chain.receipt(blocked).unwrap().status, Status::Waiting(Wait::Lock { computation }));
    assert_eq!(Report(Report::of(chain.receipt(viewing).unwrap()).scratch()).found(), None);
    assert_eq!([caller, callee].map(|it| chain.state().account(it).unwrap().waiting), [0, 2]);

    cancel(&mut chain, cancelled);
    // By the time that the upgrade lands, the caller itself is locked.
    let long = send(&mut chain, bob(), script().idle(50_000).on(caller));
    chain.wait(computation);
    assert_eq!(
        chain.receipt(blocked).unwrap().status,
        Status::Waiting(Wait::Lock { computation: long })
    );
    let receipt = chain.wait(blocked);
    assert_eq!(Report(Report::of(&receipt).scratch()).found(), Some(&[2][..]));
    assert_eq!(chain.balance(callee), Amount(START + 1));
    assert_eq!(chain.state().open_calls().count(), 0);
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    assert_eq!(chain.state().contract(callee).unwrap().unwrap().code_hash, Hash::of(&callable(2)));
}

#[test]
fn upgrades_by_turns_cannot_have_a_call_run_unpaid_for_ever() {
    let (mut chain, contracts) = chain_of(2);
    let both =
        script().invoke(contracts[1], &script(), Some(0)).invoke(contracts[2], &script(), Some(0));
    let mut upgrade = chain.send(alice(), long_upgrade(&chain, contracts[1], 2));
    let id = send(&mut chain, bob(), both.on(contracts[0]));
    for version in 3..12 {
        chain.block();
        let next = chain
            .send(alice(), long_upgrade(&chain, contracts[1 + usize::from(version % 2)], version));
        chain.wait(std::mem::replace(&mut upgrade, next));
    }
    assert_eq!(cause(&chain.wait(id)), &Cause::CannotCall(BadCall::KeptWaiting { times: 9 }));
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
}
