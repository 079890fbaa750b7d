//! Keys that are chosen to lie deep slow no block, and that changes no call's result or fee.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Entry, Receipt, Status};
use marrowgate_types::{Address, Params, Rules, Units, encode};

use crate::puppet::*;

/// The chunks on the path to [`DEEP_KEY`], at least.
const DIVE: u64 = 490;
/// What docs/internals/ledger.md states: a chunk for each 40 fuel of a guaranteed step, and one
/// lookup more.
const DIVES_IN_A_STEP: u64 = 250 * 500 / 40 / DIVE + 1;

/// Two puppets. The first has a shallow key just before its deepest one, and a snapshot of both.
fn chain_under(rules: Rules) -> (Sandbox, [Address; 2]) {
    let mut chain = Sandbox::under_first_rules(Params { step_gap_blocks: 13, ..Params::default() });
    chain.go_on_under(rules);
    let contracts: [_; 2] = puppets(&mut chain, 2, 0).try_into().unwrap();
    chain.call(alice(), script().deepen().set(b"", b"").keep(0, b"kept").on(contracts[0]));
    (chain, contracts)
}

fn read_dives(script: Script, dives: u64) -> Script {
    script.get(0, &DEEP_KEY).get(0, &[0xff; 8]).in_turn(2, dives as usize)
}

/// At the prices of rules 1 and 2, only an iterator's first entry pays for its depth.
fn iterator_dives(script: Script, opened: u32, dives: u64) -> Script {
    let round = script.reopen(b"kept").open(opened, b"", b"").next(0).next(0).op(Op::Close, &[0]);
    round.in_turn(4, dives as usize)
}

fn outcome(receipt: &Receipt) -> impl PartialEq + std::fmt::Debug + use<> {
    (receipt.status.clone(), receipt.fee, receipt.call().unwrap().output.clone())
}

#[test]
fn a_block_runs_no_more_deep_reads_than_its_slot_has_time_for_if_none_is_cached() {
    let [(most, last), (most_before, last_before)] = [Rules::CURRENT, Rules::SECOND].map(|rules| {
        let (mut chain, [contract, _]) = chain_under(rules);
        let call = read_dives(script(), 16).on(contract);
        let last = (0..200).map(|_| send(&mut chain, bob(), call.clone())).last().unwrap();
        let mut most = 0;
        while !chain.receipt(last).is_some_and(Receipt::ended) {
            let run = chain.block().receipts.iter().filter(|it| it.entry == Entry::Included);
            most = most.max(run.count() as u64);
        }
        assert_eq!(chain.wait(last).call().unwrap().steps, 0, "a call that pays is not cut");
        (most * 16 * DIVE * 5_000, outcome(&chain.wait(last)))
    });
    assert!(most < 2_000_000_000 && most_before > 6_000_000_000, "{most} and {most_before}");
    assert_eq!(last, last_before);
}

#[test]
fn every_entry_of_a_snapshot_pays_for_its_depth_wherever_the_call_is_cut() {
    let [now, before] = [Rules::CURRENT, Rules::SECOND].map(|rules| {
        let (mut chain, [contract, _]) = chain_under(rules);
        let opened = if rules == Rules::SECOND { 1 } else { OPENED };
        let call = iterator_dives(script(), opened, 10)
            .open(opened, b"", b"")
            .next(0)
            .times(600)
            .on(contract);
        let cut = chain.clone().call_with_cuts(
            bob(),
            call.clone(),
            std::iter::repeat(Units(250).to_fuel()),
        );
        let whole = chain.call(bob(), call);
        assert_eq!(outcome(&cut), outcome(&whole));
        whole.call().unwrap().used.to_fuel().0
    });
    let deep_entries = 10 + 400 / 2;
    assert!(now - before > deep_entries * (DIVE - 16) * 100, "{now} and {before}");
}

#[test]
fn a_first_run_ends_early_at_depth_that_its_older_prices_do_not_cover() {
    // The second has too few units, which must not make an early end look like the last.
    for max_units in [1_900, 700] {
        let (mut before, [contract, _]) = chain_under(Rules::SECOND);
        send(&mut before, alice(), script().idle(30_000).on(contract));
        let call = capped(iterator_dives(script(), 1, 300).on(contract), max_units);
        let id = send(&mut before, bob(), call);
        before.block();
        let mut now = before.clone();
        now.upgrade();
        let [now, before] = [now.wait(id), before.wait(id)];
        assert_eq!(outcome(&now), outcome(&before));
        assert_eq!(now.status == Status::Succeeded, max_units == 1_900);
        assert!(now.call().unwrap().steps > 0 && before.call().unwrap().steps == 0);
    }
}

#[test]
fn so_does_a_guaranteed_step_of_a_call_from_before_the_move() {
    let long = || script().idle(2_100);
    let deep_snapshots = (1..200).fold(long(), |script, len| {
        let key = |last: u8| [&DEEP_KEY[..len], &[last]].concat();
        script.keep(0, &key(0x10)).keep(0, &key(0x01))
    });
    for (which, work) in [
        (0, iterator_dives(long(), 1, 100)),
        (1, read_dives(long().deepen(), 100)),
        (1, deep_snapshots.reopen(&DEEP_KEY).times(130)),
    ] {
        let (mut chain, contracts) = chain_under(Rules::SECOND);
        let call = work.on(contracts[which]);
        let whole = chain.clone().call(bob(), call.clone());
        send(&mut chain, alice(), tipped(script().forever().on(contracts[1 - which]), 1));
        let id = send(&mut chain, bob(), call);
        chain.block();
        let steps_before = chain.clone().wait(id).call().unwrap().steps;
        chain.upgrade();
        let receipt = chain.wait(id);
        assert_eq!(outcome(&receipt), outcome(&whole));
        let steps = receipt.call().unwrap().steps;
        assert!(steps + 3 >= steps_before + 100 / DIVES_IN_A_STEP, "{steps} and {steps_before}");
    }
}

/// A key of one of two families, which is all zeros but for one nibble.
fn tooth(family: u8, nibble: usize) -> [u8; 24] {
    let mut key = [0; 24];
    key[nibble / 2] = [0x10, 0x01][nibble % 2];
    key[0] = family;
    key
}

/// Stores keys that lie no deeper than is free, until a large value splits their buckets.
fn prepare(chain: &mut Sandbox, contract: Address) {
    let teeth = (2..48).flat_map(|nibble| [0, 0xf0].map(|family| tooth(family, nibble)));
    chain.call(alice(), teeth.fold(script(), |script, key| script.set(&key, &[])).on(contract));
}

/// Splits those buckets and reads under them, for under 2,000 units that cover none of that depth.
fn dig_and_dive() -> Script {
    let dug = script().set(&tooth(0, 0), &[7; 4_096]).set(&tooth(0xf0, 0), &[7; 4_096]);
    dug.open(0, b"", b"").next(0).get(0, &tooth(0, 47)).get(0, &tooth(0xf0, 47)).in_turn(2, 360)
}

#[test]
fn depth_that_a_capped_method_makes_itself_locks_no_contract() {
    let (mut chain, uncapped) = one_puppet(0);
    let caps = with_section("marrowgate.caps", &encode(&(0u64, 3u8, *b"run")));
    let contract = chain.deploy(alice(), &caps, &[]);
    [contract, uncapped].into_iter().for_each(|it| prepare(&mut chain, it));
    let [whole, cut] = [contract, uncapped].map(|it| chain.call(bob(), dig_and_dive().on(it)));
    assert_eq!([&whole.status, &cut.status], [&Status::Succeeded; 2]);
    let cut = cut.call().unwrap();
    assert!(cut.steps > 0 && cut.used < Units(2_000), "{} and {:?}", cut.steps, cut.used);
    assert_eq!(whole.call().unwrap().steps, 0);
}

#[test]
fn calls_that_are_dear_by_their_depth_park_no_cheap_call() {
    for block_time_ms in [200, 2_000] {
        let mut chain = Sandbox::with_params(Params { block_time_ms, ..Params::default() });
        let contracts = puppets(&mut chain, 40, 0);
        contracts[1..].iter().for_each(|&it| prepare(&mut chain, it));
        for &contract in &contracts[1..] {
            send(&mut chain, bob(), capped(dig_and_dive().on(contract), 2_000));
        }
        let cheap = capped(script().on(contracts[0]), 40);
        let cheap: Vec<_> = (0..100).map(|_| send(&mut chain, alice(), cheap.clone())).collect();
        let parked: Vec<_> = chain.block().parked().collect();
        assert!(
            !parked.is_empty() && !parked.iter().any(|id| cheap.contains(id)),
            "{block_time_ms}"
        );
    }
}
