//! What a contract sees and can do through the host interface.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{self, Sandbox};
use marrowgate_ledger::{Cause, Event, Limit, Trap};
use marrowgate_types::{Amount, Call, Hash, Units, encode};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::puppet::*;

#[test]
fn the_context_is_pinned_at_the_start_and_tells_when_the_call_was_parked() {
    let (mut chain, contract) = one_puppet(70);
    send(&mut chain, alice(), script().idle(15_000).on(contract));
    let call = Call { value: Amount(5), ..script().idle(25_000).context().on(contract) };
    let id = send(&mut chain, bob(), call);
    chain.block();
    let parked_at = chain.state().time();
    while chain.receipt(id).unwrap().call().unwrap().started.is_none() {
        chain.block();
    }
    let (height, time) = (chain.state().height(), chain.state().time());
    assert!(time > parked_at);
    let expected = (bob(), contract, alice(), Amount(5), Amount(75), height, time, parked_at);
    assert_eq!(Report::of(&chain.wait(id)).scratch()[..152], encode(&expected));
    assert_eq!(chain.balance(contract), Amount(75));
}

#[test]
fn a_call_released_into_a_late_block_sees_the_start_of_the_slot_after_the_parents() {
    let (mut chain, contract) = one_puppet(0);
    send(&mut chain, alice(), script().idle(5_000).on(contract));
    let released = send(&mut chain, bob(), script().context().on(contract));
    chain.block();
    let earliest = chain.state().next_slot_start();
    chain.advance_time(60_000);
    let new = send(&mut chain, bob(), script().context().on(contract));
    let times = [released, new].map(|id| Report::of(&chain.wait(id)).number(136, 8));
    assert_eq!(times, [earliest, chain.state().time()].map(|time| u128::from(time.0)));
}

#[test]
fn a_view_can_tell_that_no_block_holds_it_and_changes_nothing() {
    let (chain, contract) = one_puppet(70);
    let call = script().set(b"key", b"value").pay(bob(), 70).context().on(contract);
    let output = chain.view(contract, "run", &call.input).unwrap();
    assert_eq!(Report(&output).number(144, 8), 0);
    let simulated = chain.state().simulate(bob(), &call).unwrap().result.unwrap();
    assert_eq!(Report(&simulated).number(144, 8), u128::from(chain.state().time().0));
    assert_eq!(chain.state().storage(contract, b"key").unwrap(), None);
}

#[test]
fn a_named_contract_is_read_as_at_the_start_and_stays_unlocked() {
    let (mut chain, register) = one_puppet(0);
    let contract = chain.deploy(alice(), &CODE, &[register]);
    chain.call(alice(), script().set(b"shares", b"old").on(register));
    let id = send(
        &mut chain,
        alice(),
        script().idle(35_000).keep(1, b"q1").get(1, b"shares").on(contract),
    );
    chain.block();
    let change = chain.call(bob(), script().set(b"shares", b"new").on(register));
    assert_eq!(change.call().unwrap().started, Some(change.call().unwrap().held));
    assert_eq!(Report::of(&chain.wait(id)).found(), Some(&b"old"[..]));

    let kept = chain.call(bob(), script().reopen(b"q1").get(OPENED, b"shares").on(contract));
    assert_eq!(Report::of(&kept).found(), Some(&b"old"[..]));
    let now = chain.call(bob(), script().get(1, b"shares").on(contract));
    assert_eq!(Report::of(&now).found(), Some(&b"new"[..]));
    let unseen = chain.call(bob(), script().open(0, b"", b"").next(0).on(contract));
    assert_eq!(Report::of(&unseen).found(), None);
}

#[test]
fn nobody_reads_a_computations_writes_before_they_land() {
    let (mut chain, register) = one_puppet(0);
    let reader = chain.deploy(alice(), &CODE, &[register]);
    send(&mut chain, alice(), script().set(b"key", b"early").forever().on(register));
    chain.block();
    assert_eq!(Report::of(&chain.call(bob(), script().get(1, b"key").on(reader))).found(), None);
    let view = chain.view(register, "run", &script().get(0, b"key").on(register).input).unwrap();
    assert_eq!(Report(&view).found(), None);
}

#[test]
fn a_buffer_that_is_too_small_gets_the_length_and_the_iterator_stays() {
    let (mut chain, contract) = one_puppet(0);
    let short = script().set(b"a", b"12345").open(0, b"", b"").op(Op::Next, &[0, SCRATCH, 7]);
    let receipt = chain.call(alice(), short.on(contract));
    assert_eq!(Report::of(&receipt).found(), Some(&[0; 8][..]));
    let receipt = chain.call(alice(), short.next(0).on(contract));
    assert_eq!(Report::of(&receipt).found(), Some(&b"\x01\x00a12345"[..]));
}

#[test]
fn arithmetic_hashes_and_events_are_exact() {
    let (mut chain, contract) = one_puppet(0);
    let mut run = |script: Script| chain.call(alice(), script.on(contract));
    for (numbers, quotient) in
        [([7, 9, 2], 31), ([u128::MAX, u128::MAX - 1, u128::MAX], u128::MAX - 1)]
    {
        assert_eq!(Report::of(&run(script().mul_div(numbers))).number(0, 16), quotient);
    }
    assert_eq!(Report::of(&run(script().hash(b"abc"))).scratch()[..32], Hash::of(b"abc").0);
    let receipt = run(script().event(b"first", b"1").idle(1_000).event(b"second", b""));
    let event =
        |name: &str, data: &[u8]| Event { name: name.into(), data: data.into(), callee: None };
    assert_eq!(receipt.call().unwrap().events, [event("first", b"1"), event("second", b"")]);
}

#[test]
fn each_misuse_of_the_host_fails_the_call_with_its_cause() {
    let (mut chain, contract) = one_puppet(10);
    let limit = Cause::Limit;
    let long_message = "é".repeat(600);
    for (script, expected) in [
        (script().get(0, &[0; 257]), limit(Limit::KeyBytes)),
        (script().open(0, b"", &[0; 257]), limit(Limit::KeyBytes)),
        (script().set(b"", &[0; 8193]), limit(Limit::ValueBytes)),
        (script().op(Op::Set, &[0, 0, 0, u32::MAX]), limit(Limit::ValueBytes)),
        (script().op(Op::Output, &[0, 4097]), limit(Limit::OutputBytes)),
        (script().event(&[b'e'; 65], b""), limit(Limit::EventNameBytes)),
        (script().event(b"e", &[0; 4097]), limit(Limit::EventBytes)),
        (script().op(Op::Hash, &[0, 32_769, 0]), limit(Limit::HashBytes)),
        (script().open(0, b"", b"").times(17), limit(Limit::Iterators)),
        (script().keep(0, b"k").reopen(b"k").times(17), limit(Limit::Snapshots)),
        (script().get(1, b""), Cause::BadHandle),
        (script().keep(0, b"k").reopen(b"k").get(1, b""), Cause::BadHandle),
        (script().keep(0, b"k").reopen(b"k").open(1, b"", b""), Cause::BadHandle),
        (script().keep(0, b"k").reopen(b"k").keep(1, b""), Cause::BadHandle),
        (script().keep(0, b"k").reopen(b"k").get(OPENED + 1, b""), Cause::BadHandle),
        (script().open(0, b"", b"").op(Op::Close, &[0]).next(0), Cause::BadHandle),
        (script().event(&[0xff], b""), Cause::NotUtf8),
        (script().mul_div([1, 1, 0]), Cause::Arithmetic),
        (script().mul_div([u128::MAX, 2, 1]), Cause::Arithmetic),
        (script().op(Op::Context, &[u32::MAX]), Cause::Trap(Trap::MemoryOutOfBounds)),
        (
            script().fail(&[b"x", long_message.as_bytes()].concat()),
            Cause::Message(format!("x{}", "é".repeat(511))),
        ),
        (
            script().pay(bob(), 4).pay(bob(), u128::MAX),
            Cause::Overdraft { amount: Amount(u128::MAX), available: Amount(6) },
        ),
    ] {
        let call = script.on(contract);
        let simulated = chain.state().simulate(alice(), &call).unwrap().result.unwrap_err();
        let receipt = chain.call(alice(), call);
        assert_eq!(*cause(&receipt), expected);
        assert_eq!(receipt.failure(), Some(&simulated));
    }
}

#[test]
fn a_view_may_give_more_than_a_call_and_stops_at_its_units() {
    let (chain, contract) = one_puppet(0);
    let view = |script: Script, units| {
        chain
            .state()
            .view(bob(), contract, "run", &script.on(contract).input, Units(units))
            .unwrap()
    };
    assert!(view(script().op(Op::Output, &[0, 100_000]), 1_000).is_ok());
    let endless = view(script().forever(), 1_000).unwrap_err();
    assert_eq!(endless.cause, Cause::OutOfUnits { max_units: Units(1_000) });
}

#[test]
fn only_an_export_with_no_parameters_is_a_method() {
    let (mut chain, contract) = one_puppet(0);
    for method in ["absent", "memory", "not_a_method"] {
        let receipt = chain.call(alice(), sandbox::call(contract, method, vec![]));
        assert_eq!(*cause(&receipt), Cause::NoSuchMethod);
    }
    let address = Sandbox::user(7);
    let receipt = chain.call(alice(), Call { value: Amount(5), ..script().on(address) });
    assert_eq!(*cause(&receipt), Cause::NoSuchContract { address });
    assert_eq!(chain.balance(address), Amount::ZERO);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// After each write the iterator takes one step, and is asked where it is.
    #[test]
    fn an_iterator_sees_the_calls_own_writes_as_a_map_would(
        writes in vec((vec(0..3u8, 0..3), any::<Option<u8>>(), any::<bool>()), 1..30),
        prefix in vec(0..3u8, 0..2),
        mut from in vec(0..3u8, 0..2),
    ) {
        let (chain, contract) = one_puppet(0);
        let (mut model, mut script) = (BTreeMap::new(), script().open(0, &prefix, &from));
        let ask = |script: &Script| {
            let output = chain.view(contract, "run", &script.on(contract).input).unwrap();
            Report(&output).found().map(<[u8]>::to_vec)
        };
        for (key, value, steps) in writes {
            script = match value {
                Some(value) => (model.insert(key.clone(), value), script.set(&key, &[value])).1,
                None => (model.remove(&key), script.remove(&key)).1,
            };
            prop_assert_eq!(ask(&script.clone().get(0, &key)), value.map(|value| vec![value]));
            if steps {
                script = script.next(0);
                let next = model.range(from.clone()..).find(|(key, _)| key.starts_with(&prefix));
                let entry = next.map(|(key, &value)| [&[key.len() as u8, 0], &key[..], &[value]].concat());
                prop_assert_eq!(ask(&script), entry);
                from = next.map_or(from, |(key, _)| [&key[..], &[0]].concat());
            }
        }
    }
}
