//! Calls with large memory: their results, the pool that they share, and the pages of a block.

use std::sync::LazyLock;

use marrowgate_ledger::sandbox::{self, SUPPLY, Sandbox};
use marrowgate_ledger::{Cause, Status, Wait};
use marrowgate_types::{Action, Address, Call, Fuel, Params, Rules, TxId, Units, encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::puppet::*;

static SPRAWL: LazyLock<Vec<u8>> =
    LazyLock::new(|| wat::parse_str(include_str!("sprawl.wat")).unwrap());
const PAGES_PER_MIB: u32 = 256;
const ENDLESS: u32 = u32::MAX;
/// The bytes that a block may save, and those that it may while new computations borrow pages.
const MOST_SAVED: u64 = 24_000_000;
const MOST_SAVED_ON_LOAN: u64 = 80_000_000;

fn sprawlers(chain: &mut Sandbox, count: usize) -> Vec<Address> {
    puppets(chain, 0, 0);
    let deploy = Action::Deploy { code: SPRAWL.clone(), reads: vec![] };
    let deployed = (0..count).map(|_| {
        let transaction = chain.transaction(alice(), deploy.clone());
        let contract = Address::of_contract(alice(), transaction.body().nonce);
        chain.submit(transaction);
        contract
    });
    let contracts = deployed.collect();
    chain.block();
    contracts
}

fn sprawl(contract: Address, mib: u16, writes: u32, bytes: u32) -> Call {
    let seed = u32::from_le_bytes(*contract.0.first_chunk().unwrap());
    sandbox::call(contract, "run", encode(&(u32::from(mib) * PAGES_PER_MIB, writes, bytes, seed)))
}

fn send_large(chain: &mut Sandbox, call: Call, mib: u16) -> TxId {
    chain.send(alice(), call.with_memory(Some(mib)))
}

fn status(chain: &Sandbox, id: TxId) -> &Status {
    &chain.receipt(id).unwrap().status
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(4), ..Default::default() })]

    #[test]
    fn result_and_fee_are_those_of_the_uncut_run_and_the_simulation_foretells_them(
        mib in 3..40u16, writes in 1..30_000u32, bytes in prop_oneof![Just(0), 0..600u32],
        cuts in vec(40_000..2_000_000u64, 0..40),
    ) {
        let mut chain = Sandbox::new();
        let call = sprawl(sprawlers(&mut chain, 1)[0], mib, writes, bytes);
        let foretold = chain.state().simulate(alice(), &call).unwrap();
        prop_assert_eq!(foretold.memory_bytes, u64::from(mib) << 20);
        let action = call.with_memory(foretold.max_memory_mib);
        let ends = [
            chain.clone().call_with_cuts(alice(), action.clone(), []),
            chain.clone().call_with_cuts(alice(), action.clone(), cuts.into_iter().map(Fuel)),
            chain.call(alice(), action),
        ];
        for receipt in &ends {
            let call = receipt.call().unwrap();
            prop_assert_eq!(Ok(&call.output), foretold.result.as_ref());
            prop_assert_eq!((call.used, receipt.fee), (foretold.units, foretold.fee));
        }
        prop_assert_eq!(ends[2].call().unwrap().steps + 1, foretold.blocks);
        prop_assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    }
}

#[test]
fn running_out_of_memory_names_the_calls_limit() {
    let mut chain = Sandbox::new();
    let contract = sprawlers(&mut chain, 1)[0];
    for (needed, asked, limit) in [(3, None, 2), (5, Some(4), 4), (129, Some(128), 128)] {
        let receipt = chain.call(alice(), sprawl(contract, needed, 1, 0).with_memory(asked));
        assert_eq!(cause(&receipt), &Cause::OutOfMemory { max_bytes: limit << 20 });
        assert!(cause(&receipt).to_string().contains(&format!("limit of {limit} MiB")));
    }
}

#[test]
fn asking_for_memory_has_a_least_fee_that_must_be_prepaid() {
    let mut chain = Sandbox::new();
    let call = sprawl(sprawlers(&mut chain, 1)[0], 1, 1, 0);
    let receipt = chain.call(alice(), call.clone().with_memory(Some(100)));
    assert_eq!((receipt.failure(), receipt.call().unwrap().used), (None, Units(100_000)));
    let receipt = chain.call(alice(), capped(call, 99_999).with_memory(Some(100)));
    assert_eq!(cause(&receipt), &Cause::OutOfUnits { max_units: Units(99_999) });
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
}

#[test]
fn earlier_rules_ignore_a_call_with_memory_and_refuse_floats() {
    let mut chain = Sandbox::under_first_rules(Params::default());
    chain.go_on_under(Rules::THIRD);
    let call = sprawl(sprawlers(&mut chain, 1)[0], 3, 1, 0);
    let large = send_large(&mut chain, call.clone(), 4);
    let code = wat::parse_str("(module (func (drop (f64.const 1))))").unwrap();
    let floats = chain.send(bob(), Action::Deploy { code: code.clone(), reads: vec![] });
    assert_eq!(cause(&chain.wait(floats)), &Cause::BadModule);
    assert_eq!(chain.receipt(large), None);
    assert_eq!(cause(&chain.call(alice(), call)).code(), "trap");
    chain.upgrade();
    chain.deploy(bob(), &code, &[]);
}

#[test]
fn a_full_pool_keeps_out_no_ordinary_call_and_no_reserved_one_and_serves_the_oldest_first() {
    let mut chain = Sandbox::new();
    let contracts = sprawlers(&mut chain, 12);
    chain.reserve(&contracts[11..]);
    let endless = |at: usize, mib| sprawl(contracts[at], mib, ENDLESS, 0);
    let holders = Vec::from_iter((0..8).map(|at| send_large(&mut chain, endless(at, 3), 128)));
    let large = send_large(&mut chain, endless(8, 3), 128);
    let small = send_large(&mut chain, tipped(endless(9, 3), 9), 3);
    (0..12).for_each(|_| _ = chain.block());
    assert!(holders.iter().all(|&id| status(&chain, id) == &Status::Running));
    // The small one would fit what is left.
    assert!([large, small].iter().all(|&id| status(&chain, id) == &Status::Waiting(Wait::Place)));

    let ordinary = send(&mut chain, bob(), endless(10, 2));
    let reserved = send_large(&mut chain, sprawl(contracts[11], 128, 1_000, 0), 128);
    chain.block();
    assert!([ordinary, reserved].iter().all(|&id| status(&chain, id) == &Status::Running));
    assert_eq!(chain.wait(reserved).status, Status::Succeeded);

    cancel(&mut chain, holders[0]);
    (0..4).for_each(|_| _ = chain.block());
    assert!([large, small].iter().all(|&id| status(&chain, id) == &Status::Running));
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
}

/// A chain of 12 places, with spare contracts, and the eight calls that hold its pool.
fn with_a_full_pool(rules: Rules) -> (Sandbox, Vec<Address>, Vec<TxId>) {
    let mut chain = funded_under(rules, Params { max_live: 12, ..Params::default() });
    let mut contracts = puppets(&mut chain, 14, 0);
    let holders =
        contracts.drain(..8).map(|it| send_large(&mut chain, script().forever().on(it), 128));
    let holders = holders.collect();
    (chain, contracts, holders)
}

fn cancel_and_wait(chain: &mut Sandbox, id: TxId) {
    chain.block();
    cancel(chain, id);
    (0..4).for_each(|_| _ = chain.block());
}

#[test]
fn a_call_keeps_its_turn_for_memory_while_its_contract_is_locked_but_not_what_others_free() {
    for (rules, is_fair) in [(Rules::CURRENT, true), (Rules::FOURTH, false)] {
        let (mut chain, contracts, holders) = with_a_full_pool(rules);
        let [earlier, later] =
            [0, 1].map(|at| send_large(&mut chain, script().forever().on(contracts[at]), 128));
        let lock = send(&mut chain, bob(), script().forever().on(contracts[0]));
        cancel_and_wait(&mut chain, holders[0]);
        assert_eq!(status(&chain, later) != &Status::Running, is_fair);
        let mut still_locked = chain.clone();
        cancel_and_wait(&mut still_locked, holders[1]);
        assert_eq!(status(&still_locked, later), &Status::Running);
        cancel_and_wait(&mut chain, lock);
        assert_eq!(status(&chain, earlier) == &Status::Running, is_fair);
    }
}

#[test]
fn a_call_that_waits_for_memory_holds_up_no_long_call_of_its_contract() {
    for (rules, is_fair) in [(Rules::CURRENT, true), (Rules::FOURTH, false)] {
        let (mut chain, contracts, _) = with_a_full_pool(rules);
        let endless = |at: usize| script().forever().on(contracts[at]);
        let others = [1, 2, 3, 4].map(|at| send(&mut chain, bob(), endless(at)));
        let large = send_large(&mut chain, endless(0), 128);
        let ordinary = send(&mut chain, bob(), endless(0));
        cancel_and_wait(&mut chain, others[0]);
        assert_eq!(status(&chain, ordinary) == &Status::Running, is_fair);
        assert_eq!(status(&chain, large), &Status::Waiting(Wait::Place));
    }
}

#[test]
fn a_call_that_touches_pages_cannot_outbid_others_with_units_that_it_never_pays_for() {
    let mut chain = Sandbox::new();
    let (contract, puppet) = (sprawlers(&mut chain, 1)[0], puppets(&mut chain, 1, 0)[0]);
    let hog = send_large(&mut chain, tipped(sprawl(contract, 128, ENDLESS, 0), 20), 128);
    (0..15).for_each(|_| _ = chain.block());
    let honest = send(&mut chain, bob(), tipped(script().idle(100_000).on(puppet), 10));
    let start = chain.state().height().0;
    chain.wait(honest);
    let blocks = chain.state().height().0 - start;
    assert!(blocks < 30 && status(&chain, hog) == &Status::Running, "{blocks} blocks");
}

/// Sends 8 calls of 128 MiB with this `tip`, and 492 of 2 MiB, which write `bytes` to each page for ever.
fn send_crowd(chain: &mut Sandbox, contracts: &[Address], bytes: u32, tip: u128) {
    for (at, &contract) in contracts.iter().enumerate() {
        match at < 8 {
            true => send_large(chain, tipped(sprawl(contract, 16, ENDLESS, bytes), tip), 128),
            false => send(chain, bob(), sprawl(contract, 2, ENDLESS, bytes)),
        };
    }
}

/// Makes a block, and gives the bytes that it adds.
fn saved(chain: &mut Sandbox) -> u64 {
    let parent = chain.state().clone();
    let before = parent.ledger().store().dirty_bytes();
    chain.block();
    parent.ledger().store().dirty_bytes().saturating_sub(before)
}

/// Makes blocks until all 500 have started, and gives what each added.
fn until_started(chain: &mut Sandbox) -> Vec<u64> {
    let mut each = vec![saved(chain)];
    while chain.state().computations().unwrap().len() < 500 {
        each.push(saved(chain));
    }
    each
}

/// The most that one block's steps save once the whole crowd has started.
fn most_saved_by_steps(bytes: u32) -> u64 {
    let mut chain = Sandbox::new();
    let contracts = sprawlers(&mut chain, 500);
    send_crowd(&mut chain, &contracts, bytes, 1);
    let starts = until_started(&mut chain);
    assert!(starts.len() < 30 && starts.iter().all(|&it| it < MOST_SAVED_ON_LOAN), "{starts:?}");
    let steps = Vec::from_iter((0..25).map(|_| saved(&mut chain)));
    println!("{starts:?} and then {steps:?} with writes of {bytes}");
    steps.into_iter().max().unwrap()
}

#[test]
fn steps_that_rewrite_every_page_that_they_may_touch_save_under_24_mb() {
    let (whole_pages, most) = (3_906 * 4_096, most_saved_by_steps(320));
    assert!((whole_pages..MOST_SAVED).contains(&most), "{most}");
}

#[test]
fn steps_that_change_a_word_of_each_page_save_only_patches() {
    let most = most_saved_by_steps(0);
    assert!((4_000_000..8_000_000).contains(&most), "{most}");
}

#[test]
fn computations_that_are_started_again_and_again_are_held_to_24_mb_a_block() {
    start_a_crowd_twice(0);
}

#[test]
fn repeated_starts_with_writes_of_320_bytes_are_held_to_24_mb_a_block() {
    start_a_crowd_twice(320);
}

fn start_a_crowd_twice(bytes: u32) {
    let mut chain = Sandbox::new();
    let contracts = sprawlers(&mut chain, 500);
    let [first, second] = [(); 2].map(|()| {
        for live in chain.state().computations().unwrap() {
            chain.send(live.sender, Action::Cancel { nonce: live.nonce });
        }
        send_crowd(&mut chain, &contracts, bytes, 0);
        until_started(&mut chain)
    });
    println!("{first:?} and then {second:?} with writes of {bytes}");
    assert!(first.iter().chain(&second).all(|&it| it < MOST_SAVED_ON_LOAN));
    let beyond: u64 = first.iter().chain(&second).map(|it| it.saturating_sub(MOST_SAVED)).sum();
    assert!(beyond < 500 * (2 << 20), "{beyond}");
    // What the first crowd left of the loan lasts for nine blocks.
    let most_after_the_loan = second[9..].iter().max().unwrap();
    assert!((12_000_000..MOST_SAVED).contains(most_after_the_loan), "{second:?}");
}

#[test]
fn computations_that_start_with_full_stacks_and_tables_are_held_to_24_mb_a_block() {
    let locals = "i64 ".repeat(4_000);
    let code = wat::parse_str(format!(
        r#"(module (import "marrowgate" "origin" (func $origin (param i32))) (memory 1) (table 8192 funcref)
          (func $deep (param $left i32) (param $nonce i64) (local {locals})
            (if (local.get $left) (then
              (call $deep (i32.sub (local.get $left) (i32.const 1)) (local.get $nonce))))
            (loop br 0))
          (func (export "run") (call $origin (i32.const 0))
            (call $deep (i32.const 3) (i64.load (i32.const 0)))))"#
    ));
    let [now, before] = [Rules::CURRENT, Rules::FOURTH].map(|rules| {
        let mut chain = funded_under(rules, Params::default());
        chain.extensions = 2;
        let contracts = [(); 500].map(|()| chain.deploy(alice(), code.as_ref().unwrap(), &[]));
        for contract in contracts {
            send(&mut chain, bob(), sandbox::call(contract, "run", Vec::new()));
        }
        until_started(&mut chain).into_iter().max().unwrap()
    });
    println!("{now} and {before}");
    assert!(now < MOST_SAVED && before > MOST_SAVED);
}
