//! A call's result, writes and fee do not depend on where it is cut.

use std::iter::repeat_n;
use std::sync::LazyLock;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Kind, Receipt};
use marrowgate_types::{Address, Amount, Call, Fuel, Hash};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::puppet::*;

/// A puppet that reads another. Both have keys, and it has kept a snapshot.
static START: LazyLock<(Sandbox, Address)> = LazyLock::new(|| {
    let (mut chain, register) = one_puppet(0);
    let contract = chain.deploy(alice(), &CODE, &[register]);
    chain.fund(contract, Amount(10_000));
    let keys = script().set(&[0, 1], b"a").set(&[1], b"bb").set(&[1, 0], b"").set_many(50, b"many");
    chain.call(alice(), keys.on(register));
    chain.call(alice(), keys.keep(1, &[0]).remove(&[1]).on(contract));
    (chain, contract)
});

fn without_steps(mut receipt: Receipt) -> Receipt {
    if let Kind::Call(call) = &mut receipt.kind {
        call.steps = 0;
    }
    receipt
}

fn run(call: &Call, cuts: impl IntoIterator<Item = u64>) -> (Receipt, Hash) {
    let mut chain = START.0.clone();
    let receipt = chain.call_with_cuts(alice(), call.clone(), cuts.into_iter().map(Fuel));
    (without_steps(receipt), chain.state().root())
}

/// Uses every host call that returns, and folds all that they answer into its output.
fn everything() -> Call {
    let reads =
        script().context().get(0, &[0, 1]).get(1, &[1]).open(0, &[], &[]).open(1, &[1], &[]);
    let writes =
        reads.next(0).set(&[0, 0, 0, 0, 1], b"new").next(0).next(1).remove(&[0, 1]).next(0);
    let kept =
        writes.keep(0, &[1]).reopen(&[0]).get(OPENED, &[1]).op(Op::Close, &[0]).op(Op::Grow, &[1]);
    let rest = kept.pay(bob(), 5).event(b"paid", b"5").mul_div([7, 9, 2]).hash(b"abc").context();
    Call { value: Amount(9), ..tipped(rest.on(START.1), 2) }
}

#[test]
fn a_cut_at_every_fuel_value_from_zero_loses_no_charge_and_changes_no_answer() {
    let call = everything();
    let whole = run(&call, []);
    assert_eq!(whole.0.failure(), None);
    for cut in 0..whole.0.call().unwrap().used.to_fuel().0 {
        assert_eq!(run(&call, [cut]), whole, "cut at {cut}");
    }
}

#[test]
fn a_thaw_after_every_operation_forgets_nothing() {
    // Each offer is the least that lets some operation through.
    let call = everything();
    let offers = [1, 2, 3, 4, 8, 20, 40, 130, 250, 1_100, 3_200, 8_100];
    let cuts = offers.into_iter().flat_map(|offer| repeat_n(offer, 4_000 / offer as usize + 1));
    assert_eq!(run(&call, cuts.cycle().take(200_000)), run(&call, []));
}

#[test]
fn what_the_host_writes_to_memory_survives_a_cut() {
    // The contract itself never stores to this page.
    let far = 100_000;
    let mut script = script();
    let [key, len] = script.place(&[1]);
    let call =
        script.op(Op::Get, &[1, key, len, far, 8]).idle(50).op(Op::Fail, &[far, 2]).on(START.1);
    assert_eq!(cause(&run(&call, repeat_n(5_000, 100)).0).to_string(), "bb");
}

#[test]
fn the_scheduler_gives_the_result_and_fee_of_an_uncut_run_and_of_a_simulation() {
    let call = script().context().set_many(2_000, b"v").pay_many(3_000, 2).context().on(START.1);
    let scheduled = START.0.clone().call(alice(), call.clone());
    let (whole, details) = (run(&call, []).0, scheduled.call().unwrap());
    assert_eq!((scheduled.fee, &details.output), (whole.fee, &whole.call().unwrap().output));

    let simulation = START.0.state().simulate(alice(), &call).unwrap();
    assert_eq!((simulation.units, simulation.fee), (details.used, scheduled.fee));
    assert_eq!((simulation.blocks, simulation.blocks_now), (details.steps + 1, details.steps + 1));
    assert_eq!((simulation.credits, simulation.paid), (3_000, Amount(6_000)));
    assert_eq!(run(&capped(call.clone(), simulation.units.0), []).0.failure(), None);
    assert!(run(&capped(call, simulation.units.0 - 1), []).0.failure().is_some());
}

#[derive(Debug, Clone)]
enum Order {
    Get(u32, Vec<u8>),
    Set(Vec<u8>, Vec<u8>),
    Remove(Vec<u8>),
    Open(u32, Vec<u8>, Vec<u8>),
    Next(u32, u32),
    Keep(u32, Vec<u8>),
    Reopen(Vec<u8>),
    Pay(u32, u128),
    Event(Vec<u8>),
    Plain(Op, u32),
}

fn order() -> impl Strategy<Value = Order> {
    let key = || vec(0..2u8, 0..3);
    let store = || prop::sample::select(&[0, 1, OPENED][..]);
    let plain = prop_oneof![
        20 => Just((Op::Context, SCRATCH)),
        5 => (0..12u32).prop_map(|pages| (Op::Grow, pages)),
        3 => (0..3u32).prop_map(|handle| (Op::Close, handle)),
        1 => Just((Op::Trap, 0)),
    ];
    prop_oneof![
        (store(), key()).prop_map(|(store, key)| Order::Get(store, key)),
        (key(), vec(any::<u8>(), 0..20)).prop_map(|(key, value)| Order::Set(key, value)),
        key().prop_map(Order::Remove),
        (store(), key(), key()).prop_map(|(store, prefix, from)| Order::Open(store, prefix, from)),
        (0..2u32, 1..30u32).prop_map(|(handle, times)| Order::Next(handle, times)),
        (store(), key()).prop_map(|(store, key)| Order::Keep(store, key)),
        key().prop_map(Order::Reopen),
        (0..700u32, 0..8u128).prop_map(|(members, each)| Order::Pay(members, each)),
        vec(any::<u8>(), 0..20).prop_map(Order::Event),
        plain.prop_map(|(op, argument)| Order::Plain(op, argument)),
    ]
}

fn obey(script: Script, order: &Order) -> Script {
    match order {
        Order::Get(store, key) => script.get(*store, key),
        Order::Set(key, value) => script.set(key, value),
        Order::Remove(key) => script.remove(key),
        Order::Open(store, prefix, from) => script.open(*store, prefix, from),
        Order::Next(handle, times) => script.next(*handle).times(*times),
        Order::Keep(store, key) => script.keep(*store, key),
        Order::Reopen(key) => script.reopen(key),
        Order::Pay(members, each) => script.pay_many(*members, *each),
        Order::Event(data) => script.event(b"event", data),
        Order::Plain(op, argument) => script.op(*op, &[*argument]),
    }
}

proptest! {
    #[test]
    fn any_cuts_give_the_result_writes_and_fee_of_an_uncut_run(
        orders in vec(order(), 0..25),
        max_units in prop_oneof![3 => Just(1_000_000u64), 1 => 0..8_000u64],
        cuts in vec(prop_oneof![0..50u64, 0..5_000u64, 0..1_000_000u64], 0..60),
    ) {
        let opening = script().reopen(&[0]).open(0, &[], &[]).open(1, &[], &[]);
        let call = capped(orders.iter().fold(opening, obey).on(START.1), max_units);
        prop_assert_eq!(run(&call, cuts), run(&call, []));
    }
}
