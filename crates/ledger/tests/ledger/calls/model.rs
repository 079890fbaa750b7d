//! Any tree of calls does what a plain recursive model says, or nothing.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Outcome, Receipt};
use marrowgate_types::{Address, Amount, Fuel, Params, Rules, encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::{RngSeed, TestCaseResult};

use super::START;
use crate::puppet::*;

/// All the other orders of a tree take far less, so these alone decide whether it fits a cap.
const TOIL_UNITS: u64 = 700;
/// That of each contract's method. No cap can allow more than a first run.
const CAPS: [u64; 5] = [1_350, 690, 1_350, 2_000, 2_000];
/// The contracts from this one on have another deployer.
const FIRST_STRANGERS: usize = 3;

#[derive(Debug, Clone)]
enum Order {
    Set(u8),
    /// Learns what it has stored.
    Recall,
    /// Learns when it was held.
    Clock,
    Toil,
    Pay(usize, u128),
    Announce(u8),
    Fail,
    /// With no value it is a view. The caller learns what the callee knew in the end, and announces that.
    Invoke(usize, Option<u128>, Vec<Order>),
}

fn orders() -> impl Strategy<Value = Vec<Order>> {
    let plain = prop_oneof![
        20 => any::<u8>().prop_map(Order::Set),
        20 => Just(Order::Recall),
        10 => Just(Order::Clock),
        5 => Just(Order::Toil),
        20 => (0..5usize, 0..70u128).prop_map(|(to, amount)| Order::Pay(to, amount)),
        20 => any::<u8>().prop_map(Order::Announce),
        1 => Just(Order::Fail),
    ];
    let order = plain.prop_recursive(3, 24, 4, |inner| {
        (1..5usize, proptest::option::weighted(0.7, 0..70u128), vec(inner, 0..4))
            .prop_map(|(to, value, orders)| Order::Invoke(to, value, asking_again(orders)))
    });
    vec(order, 1..5)
}

/// If the orders end in a call, asks that callee what it has stored. Chance would seldom do so.
fn asking_again(mut orders: Vec<Order>) -> Vec<Order> {
    if let Some(&Order::Invoke(to, ..)) = orders.last() {
        orders.push(Order::Invoke(to, None, vec![Order::Recall]));
    }
    orders
}

fn scripted(orders: &[Order], contracts: &[Address]) -> Script {
    orders.iter().fold(script(), |script, order| match order {
        Order::Set(byte) => script.set(b"key", &[*byte]),
        Order::Recall => script.get(0, b"key"),
        Order::Clock => script.op(Op::Context, &[SCRATCH + 8]),
        Order::Toil => script.idle(TOIL_UNITS),
        Order::Pay(to, amount) => script.pay(contracts[*to], *amount),
        Order::Announce(byte) => script.event(b"event", &[*byte]),
        Order::Fail => script.fail(b"no"),
        Order::Invoke(to, value, inner) => script
            .invoke(contracts[*to], &scripted(inner, contracts), *value)
            .adopting_its_scratch()
            .op(Op::Event, &[0, 0, SCRATCH, 1])
            .op(Op::Event, &[0, 0, SCRATCH + 152, 8]),
    })
}

/// What the orders do, worked out with none of the ledger's code.
#[derive(Debug, Clone, PartialEq)]
struct Model {
    /// Under rules 4 even a stranger's callee has its caller's time, and each call beneath a view is a view.
    is_isolated: bool,
    /// Whether a callee of the same deployer is told the call's own time.
    has_trust: bool,
    balances: [u128; 5],
    stored: BTreeMap<usize, u8>,
    events: Vec<(usize, Vec<u8>)>,
}

/// What one contract knows as it ends, and how often it and its callees have toiled.
#[derive(Default)]
struct Ended {
    recalled: u8,
    held_ms: u64,
    toils: u64,
}

impl Model {
    fn obey(
        &mut self,
        stack: &[usize],
        [held_ms, now_ms]: [u64; 2],
        orders: &[Order],
    ) -> Option<Ended> {
        // What it pays to itself can be spent only once it has called somebody.
        let (own, mut to_itself, mut ended) = (stack[stack.len() - 1], 0, Ended::default());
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
                Order::Recall => ended.recalled = *self.stored.get(&own).unwrap_or(&ended.recalled),
                Order::Clock => ended.held_ms = held_ms,
                Order::Toil => ended.toils += 1,
                Order::Pay(to, amount) => pay(self, *to, *amount)?,
                Order::Announce(byte) => self.events.push((own, vec![*byte])),
                Order::Fail => return None,
                Order::Invoke(to, ..) if stack.contains(to) => return None,
                Order::Invoke(to, value, inner) => {
                    pay(self, *to, value.unwrap_or(0))?;
                    let stack = [stack, &[*to]].concat();
                    let keeps_time = self.has_trust
                        && held_ms > 0
                        && stack.iter().all(|&it| it < FIRST_STRANGERS);
                    let callee = match value {
                        Some(_) if self.is_isolated && !keeps_time => {
                            self.obey(&stack, [now_ms; 2], inner)
                        }
                        // Only a view is told 0.
                        Some(_) if held_ms > 0 => self.obey(&stack, [held_ms, now_ms], inner),
                        _ => self.clone().obey(&stack, [0, now_ms], inner),
                    }?;
                    self.events
                        .extend([(own, vec![callee.recalled]), (own, encode(&callee.held_ms))]);
                    (ended, to_itself) = (Ended { toils: ended.toils + callee.toils, ..callee }, 0);
                }
            }
        }
        (ended.toils * TOIL_UNITS < CAPS[own]).then_some(ended)
    }
}

/// Compares a call that was held at `held_ms`, and has ended in the last block, with the model.
fn compare(
    (chain, expected): (&Sandbox, Rules),
    contracts: &[Address],
    orders: &[Order],
    (receipt, held_ms): (Receipt, u64),
) -> TestCaseResult {
    let (is_isolated, has_trust) = (expected > Rules::FOURTH, expected == Rules::FIFTH);
    let untouched = Model {
        is_isolated,
        has_trust,
        balances: [START; 5],
        stored: BTreeMap::new(),
        events: Vec::new(),
    };
    let mut model = untouched.clone();
    let succeeds = model.obey(&[0], [held_ms, chain.state().time().0], orders).is_some();
    prop_assert_eq!(receipt.failure().is_none(), succeeds, "{:?}", receipt.failure());
    let most_units = if is_isolated { CAPS[0] } else { CAPS[4] };
    prop_assert!(receipt.call().unwrap().used.0 <= most_units);

    let number =
        |callee: Option<Address>| contracts.iter().position(|&it| Some(it) == callee).unwrap_or(0);
    let stored = |at: usize| Some((at, chain.state().storage(contracts[at], b"key").unwrap()?[0]));
    let events = receipt.call().unwrap().events.iter();
    let found = Model {
        is_isolated,
        has_trust,
        balances: std::array::from_fn(|at| chain.balance(contracts[at]).0),
        stored: (0..5).filter_map(stored).collect(),
        events: events.map(|it| (number(it.callee()), it.data.clone())).collect(),
    };
    prop_assert_eq!(found, if succeeds { model } else { untouched });
    prop_assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    let outcome = Outcome { receipts: vec![receipt], repeats: Vec::new() };
    prop_assert_eq!(borsh::from_slice::<Outcome>(&encode(&outcome)).unwrap(), outcome);
    Ok(())
}

/// Runs the orders at once, cut, as a simulation, and after a wait for a lock. The model is that of `expected`.
fn check([rules, expected]: [Rules; 2], orders: &[Order], cut: u64) -> TestCaseResult {
    let mut chain = funded_under(rules, Params::default());
    let contracts: [Address; 5] = std::array::from_fn(|at| {
        let code = if at == 0 { LATER_CODE.clone() } else { callable(1) };
        let cap = with_section("marrowgate.caps", &encode(&(CAPS[at], 3u8, *b"run")));
        let deployer = if at < FIRST_STRANGERS { alice() } else { bob() };
        chain.deploy(deployer, &[&code[..], &cap[CODE.len()..]].concat(), &[])
    });
    contracts.iter().for_each(|&contract| chain.fund(contract, Amount(START)));
    let (call, mut locked) = (scripted(orders, &contracts).on(contracts[0]), chain.clone());

    let simulated = chain.state().simulate(bob(), &call).unwrap();
    let cut = chain.clone().call_with_cuts(bob(), call.clone(), [Fuel(cut)]);
    let receipt = chain.call(bob(), call.clone());
    prop_assert_eq!((&receipt.status, receipt.fee), (&cut.status, cut.fee));
    prop_assert_eq!(
        (receipt.failure(), receipt.fee),
        (simulated.result.as_ref().err(), simulated.fee)
    );
    compare((&chain, expected), &contracts, orders, (receipt, chain.state().time().0))?;

    send(&mut locked, alice(), script().idle(2_100).on(contracts[0]));
    let id = send(&mut locked, bob(), call);
    let receipt = locked.wait(id);
    prop_assert!(locked.state().time() > chain.state().time());
    compare((&locked, expected), &contracts, orders, (receipt, chain.state().time().0))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1_000, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    #[test]
    fn any_tree_of_calls_does_what_a_model_says_or_nothing(orders in orders(), cut in 1..50_000u64) {
        check([Rules::CURRENT; 2], &orders, cut)?;
    }

    #[test]
    fn so_it_does_under_rules_4_and_5(orders in orders(), cut in 1..50_000u64) {
        check([Rules::FIFTH; 2], &orders, cut)?;
        check([Rules::FOURTH; 2], &orders, cut)?;
    }
}

#[test]
fn rules_4_differ_from_the_model_in_a_callees_time_cap_and_writes() {
    let call = |to, orders: &[Order]| Order::Invoke(to, Some(0), orders.to_vec());
    for order in [
        call(3, &[Order::Clock]),
        call(3, &[Order::Toil, Order::Toil]),
        Order::Invoke(3, None, asking_again(vec![call(4, &[Order::Set(7)])])),
    ] {
        let orders = [order];
        check([Rules::CURRENT; 2], &orders, 1).unwrap();
        check([Rules::FOURTH; 2], &orders, 1).unwrap();
        assert!(check([Rules::FOURTH, Rules::CURRENT], &orders, 1).is_err(), "{orders:?}");
    }
    check(
        [Rules::FOURTH, Rules::CURRENT],
        &asking_again(vec![call(4, &[Order::Set(7), Order::Toil])]),
        1,
    )
    .unwrap();
}
