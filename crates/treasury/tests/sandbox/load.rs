//! The load contract does the work that was asked for, and the client knows its results.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_treasury::load::{self, Churn, MAX_HEAP_BYTES};
use marrowgate_types::{Action, Address, Fuel, Params, Units};

use crate::chain::*;

pub(crate) fn deployed() -> (Sandbox, Address) {
    let mut sandbox = Sandbox::new();
    sandbox.fund(ANN, WEALTH);
    let contract = deploy(&mut sandbox, load::deploy());
    (sandbox, contract)
}

#[test]
fn the_checksum_is_the_native_one_and_the_work_is_as_long_as_asked() {
    let (mut sandbox, contract) = deployed();
    for (seed, heap_bytes, pages_per_step) in
        [(0, MAX_HEAP_BYTES, 32), (1, 1, 0), (2, 300_000, 5_000)]
    {
        let churn = Churn::new(seed, heap_bytes, pages_per_step, Some(Units(30_000)));
        let receipt = sandbox.call(ANN, churn.call(contract));
        assert_eq!(Some(output::<u64>(&receipt)), churn.checksum());
        assert!(receipt.call().unwrap().used > Units(27_000));
    }
}

#[test]
fn every_least_step_has_room_for_the_writes_that_were_asked_for() {
    let (mut sandbox, contract) = deployed();
    for pages_per_step in [1, 32, 400] {
        let mut fuel_of = |writes| {
            let churn = Churn { writes: Some(writes), ..Churn::new(1, 1, pages_per_step, None) };
            let call = sandbox.call_with_cuts(ANN, churn.call(contract), [Fuel(u64::MAX)]);
            call.call().unwrap().used.to_fuel().0
        };
        let twenty_steps = fuel_of(20 * u64::from(pages_per_step)) - fuel_of(0);
        assert!(twenty_steps <= 20 * Params::default().step_units.to_fuel().0);
    }
}

#[test]
fn the_largest_heap_is_full_after_three_least_steps() {
    let step = Params::default().step_units;
    let mut sandbox =
        Sandbox::with_params(Params { block_units: step, max_live: 1, ..Params::default() });
    sandbox.fund(ANN, WEALTH);
    let contract = deploy(&mut sandbox, load::deploy());
    sandbox.send(ANN, Action::Call(Churn::new(1, MAX_HEAP_BYTES, 32, None).call(contract)));
    (0..3).for_each(|_| _ = sandbox.block());
    let live = sandbox.state().computations().unwrap();
    assert!(live[0].used <= Units(3 * step.0) && live[0].memory_bytes >= MAX_HEAP_BYTES.into());
}

#[test]
fn the_counter_shows_the_order_in_which_waiting_calls_ran() {
    let (mut sandbox, contract) = deployed();
    let endless = sandbox.send(ANN, Action::Call(Churn::new(1, 8_192, 32, None).call(contract)));
    let counts: Vec<_> =
        (0..5).map(|_| sandbox.send(ANN, Action::Call(load::count(contract)))).collect();
    (0..10).for_each(|_| _ = sandbox.block());
    assert!(!sandbox.receipt(counts[0]).unwrap().ended());
    sandbox.send(ANN, Action::Cancel { nonce: sandbox.receipt(endless).unwrap().nonce });
    assert!(counts.into_iter().map(|id| output::<u64>(&sandbox.wait(id))).eq(1..=5));
}
