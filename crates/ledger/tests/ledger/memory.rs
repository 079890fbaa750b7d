//! A block makes a bounded number of bytes, and that bound changes no call's result or fee.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Burden, Fault, Receipt, Status};
use marrowgate_types::{Action, Address, Amount, Call, MAX_EXTENSIONS, Params, Rules, TxId, Units};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::puppet::*;

/// What docs/internals/ledger.md states for this slot: 12 MB for each 200 ms, and the runs that
/// end a share.
const MOST_BYTES: u64 = 12_000_000 + 4 * 2_000_000;

/// A puppet in whose storage [`DEEP_KEY`] lies deep, if `is_deep`.
fn chain_under(rules: Rules, is_deep: bool) -> (Sandbox, Address) {
    let mut chain = Sandbox::under_first_rules(Params { block_time_ms: 200, ..Params::default() });
    chain.go_on_under(rules);
    chain.extensions = MAX_EXTENSIONS;
    let contract = puppets(&mut chain, 1, 1 << 40)[0];
    if is_deep {
        chain.call(alice(), script().deepen().on(contract));
    }
    (chain, contract)
}

/// Changes the deep key `rounds` times, and keeps each version under a key of its own.
fn hoard(script: Script, mark: u32, rounds: usize) -> Script {
    let write = script.set(&DEEP_KEY, &[[0; 4], mark.to_le_bytes()].concat()).counting(2);
    write.keep(0, &[[0; 4], mark.to_le_bytes()].concat()).counting(1).in_turn(2, rounds)
}

/// Makes blocks until the calls have ended, and gives the most memory that one of them added.
fn most_made(chain: &mut Sandbox, calls: &[TxId]) -> u64 {
    let mut most = 0;
    while !calls.iter().all(|&id| chain.receipt(id).is_some_and(Receipt::ended)) {
        let parent = chain.state().clone();
        let before = parent.ledger().store().dirty_bytes();
        chain.block();
        most = most.max(parent.ledger().store().dirty_bytes().saturating_sub(before));
    }
    most
}

fn send_all(chain: &mut Sandbox, calls: impl IntoIterator<Item = Call>) -> Vec<TxId> {
    calls.into_iter().map(|call| send(chain, bob(), call)).collect()
}

fn short_calls(contract: Address) -> impl Iterator<Item = Call> {
    (0..60).map(move |mark| hoard(script(), mark, 8).on(contract))
}

#[test]
fn short_calls_that_keep_deep_versions_wait_and_cost_what_they_did() {
    let [(made, fees), (made_before, fees_before)] = [Rules::CURRENT, Rules::SECOND].map(|rules| {
        let (mut chain, contract) = chain_under(rules, true);
        let calls = send_all(&mut chain, short_calls(contract));
        let made = most_made(&mut chain, &calls);
        let receipts = calls.iter().map(|&id| chain.wait(id));
        (made, receipts.map(|it| (it.status, it.fee)).collect::<Vec<_>>())
    });
    assert!(made < MOST_BYTES && made_before > 2 * MOST_BYTES, "{made} and {made_before}");
    assert_eq!(fees, fees_before);
    assert!(fees.iter().all(|(status, _)| *status == Status::Succeeded));
}

#[test]
fn so_do_those_that_waited_behind_a_lock_before_the_move() {
    for rules in [Rules::FIRST, Rules::SECOND] {
        let (mut chain, contract) = chain_under(rules, true);
        send(&mut chain, alice(), script().idle(30_000).on(contract));
        let calls = send_all(&mut chain, short_calls(contract));
        chain.block();
        chain.upgrade();
        let made = most_made(&mut chain, &calls);
        assert!(made < MOST_BYTES, "{made}");
        assert!(calls.iter().all(|&id| chain.wait(id).status == Status::Succeeded));
    }
}

#[test]
fn a_long_call_that_makes_its_own_tree_deep_is_cut_and_steps_in_every_block() {
    let (mut chain, contract) = chain_under(Rules::SECOND, false);
    let call = tipped(hoard(script().deepen(), 0, 500).on(contract), 1);
    let whole = chain.state().simulate(bob(), &call).unwrap();
    let id = send(&mut chain, bob(), call);
    chain.block();
    chain.upgrade();
    let made = most_made(&mut chain, &[id]);
    assert!(made < MOST_BYTES, "{made}");
    let receipt = chain.wait(id);
    let details = receipt.call().unwrap();
    assert_eq!((Ok(&details.output), receipt.fee), (whole.result.as_ref(), whole.fee));
    assert_eq!(details.steps, chain.state().height().0 - details.held.0);
}

/// The dearest writes that need no depth: each is to a full bucket of its own.
#[test]
fn writes_that_keep_nothing_count_too() {
    let (mut chain, contract) = chain_under(Rules::CURRENT, false);
    let keys = 12_000u32;
    let fill = script().set(&[0; 5], &[7; 3_900]).times(keys).counting(0);
    chain.call(alice(), tipped(fill.on(contract), 1));
    let calls = (0..keys).step_by(100).map(|first| {
        let key = [&first.to_le_bytes()[..], &[1]].concat();
        script().set(&key, b"").times(100).counting(0).on(contract)
    });
    let calls = send_all(&mut chain, calls);
    let made = most_made(&mut chain, &calls);
    assert!(made < MOST_BYTES, "{made}");
}

/// Otherwise every call would count the top of its contract's tree, and far fewer would run. The
/// share has time to read this path 30 times, and room to copy it 13 times.
#[test]
fn a_chunk_that_is_written_again_and_again_counts_once() {
    let (mut chain, contract) = chain_under(Rules::CURRENT, true);
    let write = |mark: u32| script().set(&DEEP_KEY, &mark.to_le_bytes()).on(contract);
    let calls = send_all(&mut chain, (0..20).map(|mark| capped(write(mark), 300)));
    chain.block();
    assert!(calls.iter().all(|&id| chain.receipt(id).unwrap().status == Status::Succeeded));
}

fn generated(contract: Address, mark: u32, orders: &[(u8, u16)]) -> Call {
    let obey = |script: Script, (&(kind, size), place): (&(u8, u16), u32)| {
        let key = &DEEP_KEY[..usize::from(size) % 257];
        match kind {
            2 => script.set(key, &vec![mark as u8; usize::from(size % 3_000)]),
            3 => script.set_many(u32::from(size % 400), &mark.to_le_bytes()),
            4 => script.remove(&[&key[..key.len().min(255)], &[0x10]].concat()),
            5 => script.keep(0, key),
            6 => script.set(key, &mark.to_le_bytes()).next(0).in_turn(2, 5),
            7 => script.event(b"event", key),
            8 => script.pay_many(u32::from(size % 400), 1),
            _ => hoard(script, mark << 8 | place, 1 + usize::from(size % 6)),
        }
    };
    Call {
        max_units: Units(50_000),
        ..orders.iter().zip(0..).fold(script().open(0, &[], &[]), obey).on(contract)
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 12,
        rng_seed: RngSeed::Fixed(40),
        ..ProptestConfig::default()
    })]
    #[test]
    fn no_mix_of_writes_snapshots_iterators_events_and_payments_passes_the_bound(
        scripts in vec((vec((2..30u8, any::<u16>()), 1..3), 0..2u128), 100..200),
    ) {
        let (mut chain, contract) = chain_under(Rules::CURRENT, true);
        let calls = scripts.iter().zip(0..);
        let calls = calls.map(|((orders, tip), mark)| tipped(generated(contract, mark, orders), *tip));
        let calls = send_all(&mut chain, calls);
        let made = most_made(&mut chain, &calls);
        prop_assert!(made < MOST_BYTES, "{made}");
        prop_assert!(calls.iter().all(|&id| chain.wait(id).status == Status::Succeeded));
    }

    #[test]
    fn no_such_mix_takes_a_dry_run_past_its_budget(
        orders in vec((2..30u8, any::<u16>()), 70..90),
        budget in 500_000..4_000_000u64,
    ) {
        let (chain, contract) = chain_under(Rules::CURRENT, true);
        let call = capped(generated(contract, 0, &orders), 1_000_000);
        let (made, ended) = dry_run(&chain, &call, budget);
        prop_assert!(!ended && made < budget + BYTES_BETWEEN_CHECKS, "{made} of {budget}");
        let (made, ended) = dry_run(&chain, &call, u64::MAX);
        prop_assert!(ended && made > budget + BYTES_BETWEEN_CHECKS, "{made} of {budget}");
    }
}

/// What a dry run can make in the 250 units that it runs between two checks of its budget.
const BYTES_BETWEEN_CHECKS: u64 = 1_000_000;

/// The most that a dry run had allocated at once, and whether its budget let it end.
fn dry_run(chain: &Sandbox, call: &Call, budget: u64) -> (u64, bool) {
    let hold = |Burden { bytes, .. }| if bytes > budget { Err(None) } else { Ok(()) };
    let mut ended = false;
    let allocated = allocation_counter::measure(|| {
        match chain.state().simulate_within::<Option<Fault>>(bob(), &call.clone().into(), hold) {
            Ok(simulation) => ended = simulation.result.map(|_| true).unwrap(),
            Err(fault) => assert!(fault.is_none(), "{fault:?}"),
        }
    });
    (allocated.bytes_max, ended)
}

#[test]
fn receipts_count_too() {
    let (mut chain, contract) = chain_under(Rules::CURRENT, false);
    send(&mut chain, alice(), script().idle(30_000).on(contract));
    let call = capped(script().event(b"e", b"d").times(900).on(contract), 2_000);
    let last = *send_all(&mut chain, vec![call; 500]).last().unwrap();
    while !chain.receipt(last).is_some_and(Receipt::ended) {
        let calls = chain.block().receipts.iter().filter_map(Receipt::call);
        let events = calls.map(|call| call.events.len() as u64).sum::<u64>();
        // An event of two bytes takes over 100, and the block that is begun has a copy.
        assert!(200 * events < MOST_BYTES, "{events}");
    }
    assert_eq!(chain.wait(last).call().unwrap().events.len(), 900);
}

#[test]
fn a_top_up_does_not_write_a_waiting_calls_input_again() {
    let (mut chain, contract) = chain_under(Rules::CURRENT, false);
    send(&mut chain, alice(), script().idle(100_000).on(contract));
    let waiting = Vec::from_iter((0..200u8).map(|mark| {
        let mut padded = script();
        padded.place(&[mark; 60_000]);
        let call = capped(padded.hash(&[mark]).on(contract), 1_000);
        let whole = chain.state().simulate(bob(), &call).unwrap();
        let transaction = chain.transaction(bob(), Action::Call(call));
        (transaction.body().nonce, chain.submit(transaction), whole.result.unwrap())
    }));
    chain.block();
    let top_up = |nonce| Action::TopUp { nonce, max_units: Units(1_001), tip: Amount::ZERO };
    let top_ups = Vec::from_iter(waiting.iter().map(|it| chain.send(bob(), top_up(it.0))));
    let made = most_made(&mut chain, &top_ups);
    assert!(made < 200 * 5_000, "{made}");
    assert!(top_ups.iter().all(|&id| chain.wait(id).status == Status::Succeeded));
    for (_, id, output) in waiting {
        assert_eq!(chain.wait(id).call().unwrap().output, output);
    }
}

#[test]
fn but_only_the_last_output_of_a_call() {
    let (mut chain, contract) = chain_under(Rules::CURRENT, false);
    let call = capped(script().op(Op::Output, &[0, 1]).times(250).on(contract), 250);
    let calls = send_all(&mut chain, vec![call; 100]);
    chain.block();
    assert!(calls.iter().all(|&id| chain.receipt(id).unwrap().status == Status::Succeeded));
}

#[test]
fn calls_that_are_dear_by_their_bytes_park_no_cheap_call() {
    let mut chain = Sandbox::with_params(Params { block_time_ms: 200, ..Params::default() });
    let contracts = puppets(&mut chain, 200, 0);
    // Depth that a call makes itself is in no fee, so its units do not show what it will make.
    let dig = (0..60).fold(script(), |script, len| {
        let key = |last: u8| [&DEEP_KEY[..len], &[last]].concat();
        script.set(&key(0x10), &[7]).set(&key(0x01), &[7])
    });
    for &contract in &contracts[1..] {
        send(&mut chain, bob(), capped(hoard(dig.clone(), 0, 60).on(contract), 2_500));
    }
    let cheap = capped(script().on(contracts[0]), 40);
    let cheap: Vec<_> = (0..100).map(|_| send(&mut chain, alice(), cheap.clone())).collect();
    let parked: Vec<_> = chain.block().parked().collect();
    assert!(parked.len() > 10 && !parked.iter().any(|id| cheap.contains(id)), "{}", parked.len());
}

#[test]
fn guaranteed_steps_under_keys_that_they_made_deep_make_little_and_cost_the_same() {
    let [(made, fee), (made_before, fee_before)] = [Rules::CURRENT, Rules::FOURTH].map(|rules| {
        let (step_gap_blocks, block_units) = (1, Units(1_250));
        let params = Params { max_live: 5, step_gap_blocks, block_units, ..Params::default() };
        let mut chain = funded_under(rules, params);
        let contracts = puppets(&mut chain, 5, 0);
        let deep = |(contract, mark)| hoard(script().deepen(), mark, 40).on(contract);
        let calls = send_all(&mut chain, contracts.into_iter().zip(0..).map(deep));
        let mut made = 0;
        while !calls.iter().all(|&id| chain.receipt(id).is_some_and(Receipt::ended)) {
            made = made.max(allocation_counter::measure(|| _ = chain.block()).bytes_max);
        }
        (made, chain.wait(calls[0]).fee)
    });
    assert!(made < 5 * 1_500_000 && made_before > 5 * 1_500_000, "{made} and {made_before}");
    assert_eq!(fee, fee_before);
}

#[test]
fn a_snapshot_that_is_replaced_is_not_held_by_the_next() {
    for (rules, is_flat) in [(Rules::CURRENT, true), (Rules::FOURTH, false)] {
        let mut chain = funded_under(rules, Params::default());
        let [one, other] = [b"one", b"two"].map(|first| {
            let contract = chain.deploy(alice(), &CODE, &[]);
            let twice =
                script().set(b"key", first).keep(0, b"id").set(b"key", b"last").keep(0, b"id");
            let receipt = chain.call(
                bob(),
                twice.reopen(b"id").get(if is_flat { OPENED } else { 1 }, b"key").on(contract),
            );
            assert_eq!(Report::of(&receipt).found(), Some(&b"last"[..]));
            chain.state().storage_root(contract).unwrap()
        });
        assert_eq!(one == other, is_flat);
    }
}
