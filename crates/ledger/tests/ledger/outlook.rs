//! What a contract can ask about its call's origin, other contracts and halts.

use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_ledger::{Halt, MAX_HALTS};
use marrowgate_types::{Address, Call, Params, Rules, Timestamp, encode};

use crate::puppet::*;

/// Given a time and an address, it writes the origin, the halt and whether that is a contract.
const ASKER: &str = r#"(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (import "marrowgate" "origin" (func $origin (param i32)))
  (import "marrowgate" "is_contract" (func $is_contract (param i32) (result i32)))
  (import "marrowgate" "halt_at" (func $halt_at (param i32 i32) (result i32)))
  (import "marrowgate" "context" (func $context (param i32)))
  (memory (export "memory") 1)
  (func $ask (export "ask")
    (drop (call $input (i32.const 100) (i32.const 40)))
    (call $origin (i32.const 0))
    (drop (call $halt_at (i32.const 100) (i32.const 32)))
    (i32.store (i32.const 48) (call $is_contract (i32.const 108)))
    (call $output (i32.const 0) (i32.const 56)))
  (func (export "now")
    (drop (call $input (i32.const 100) (i32.const 40)))
    (call $context (i32.const 200))
    (drop (call $halt_at (i32.const 100) (i32.const 344)))
    (call $output (i32.const 336) (i32.const 24)))
  (func (export "ask_slowly") (local $count i32)
    (loop (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 4000000))))
    (call $ask)))"#;

#[derive(Debug, PartialEq, borsh::BorshDeserialize)]
struct Answer {
    nonce: u64,
    held: u64,
    cancels: u64,
    cancels_when_held: u64,
    halt: [u64; 2],
    is_contract: u64,
}

fn asker() -> (Sandbox, Address) {
    let (mut chain, _) = one_puppet(0);
    let contract = chain.deploy(alice(), &wat::parse_str(ASKER).unwrap(), &[]);
    (chain, contract)
}

fn ask(contract: Address, method: &str, time: Timestamp, address: Address) -> Call {
    call(contract, method, encode(&(time, address)))
}

fn answer(chain: &mut Sandbox, id: marrowgate_types::TxId) -> Answer {
    borsh::from_slice(&chain.wait(id).call().unwrap().output).unwrap()
}

#[test]
fn a_call_learns_of_the_computation_that_was_cancelled_while_it_waited_but_not_of_waiting_calls() {
    let (mut chain, contract) = asker();
    let [live, gone, spare] = ["ask_slowly", "ask", "ask"]
        .map(|method| send(&mut chain, bob(), ask(contract, method, Timestamp::ZERO, contract)));
    chain.block();
    let (held, nonce) = (chain.state().height().0, chain.receipt(spare).unwrap().nonce.0);
    [gone, live].into_iter().for_each(|id| _ = cancel(&mut chain, id));
    let expected =
        Answer { nonce, held, cancels: 1, cancels_when_held: 0, halt: [0; 2], is_contract: 1 };
    assert_eq!(answer(&mut chain, spare), expected);
    let later = send(&mut chain, bob(), ask(contract, "ask", Timestamp::ZERO, bob()));
    let Answer { cancels, cancels_when_held, is_contract, .. } = answer(&mut chain, later);
    assert_eq!((cancels, cancels_when_held, is_contract), (1, 1, 0));
}

#[test]
fn the_first_block_after_a_halt_knows_of_it_and_a_missed_slot_is_none() {
    let (mut chain, contract) = asker();
    chain.halt(2_000);
    chain.block();
    chain.advance_time(1_000_000);
    chain.block();
    assert_eq!(chain.state().halts().unwrap(), []);
    let from = chain.state().time();
    chain.halt(58_000);
    let halt = [from.0, from.0 + 60_000];
    let asked = [(from.0 - 1, [0; 2]), (from.0, halt), (halt[1] - 1, halt), (halt[1], [0; 2])].map(
        |(time, expected)| {
            (send(&mut chain, bob(), ask(contract, "ask", Timestamp(time), bob())), expected)
        },
    );
    asked.into_iter().for_each(|(id, expected)| assert_eq!(answer(&mut chain, id).halt, expected));
}

/// The time that a call sees which leaves its line in the first block after a halt, and the end of
/// the halt as it knows it. Both are given as the time since the block before.
fn seen_after_a_halt(rules: Rules, halt_ms: u64, extensions: u8) -> (u64, Option<u64>) {
    let mut chain = Sandbox::under_first_rules(Params::default());
    chain.go_on_under(rules);
    chain.fund(bob(), RICH);
    let contract = chain.deploy(bob(), &wat::parse_str(ASKER).unwrap(), &[]);
    let lock = send(&mut chain, bob(), ask(contract, "ask_slowly", Timestamp::ZERO, bob()));
    let mut probe = chain.clone();
    probe.wait(lock);
    let from = Timestamp(probe.state().time().0 - 2_000);
    let id = send(&mut chain, bob(), ask(contract, "now", from, bob()));
    while chain.state().time() < from {
        chain.block();
    }
    assert!(!chain.receipt(id).unwrap().ended());
    chain.halt(halt_ms);
    chain.extensions = extensions;
    chain.block();
    assert!(chain.receipt(lock).unwrap().ended());
    let output = &chain.receipt(id).unwrap().call().unwrap().output;
    let [time, _, until]: [u64; 3] = borsh::from_slice(output).unwrap();
    (time - from.0, until.checked_sub(from.0))
}

#[test]
fn a_call_that_leaves_its_line_after_a_halt_sees_the_time_of_its_block_and_the_halt() {
    for extensions in [0, 2] {
        assert_eq!(seen_after_a_halt(Rules::FOURTH, 58_000, extensions), (60_000, Some(60_000)));
        assert_eq!(seen_after_a_halt(Rules::FOURTH, 4_000, extensions), (6_000, Some(6_000)));
    }
    assert_eq!(seen_after_a_halt(Rules::FOURTH, 2_000, 0), (2_000, None), "one slot is no halt");
    assert_eq!(seen_after_a_halt(Rules::THIRD, 58_000, 0), (2_000, None), "old blocks replay");
}

#[test]
fn from_rules_4_on_a_block_that_ends_a_halt_names_no_extensions() {
    let (chain, _) = asker();
    let allows =
        |rules, ms| chain.state().allows_extensions(rules, chain.state().time().after_ms(ms));
    assert!(allows(Rules::FOURTH, 5_999) && allows(Rules::THIRD, 6_000));
    assert!(!allows(Rules::FOURTH, 6_000));
}

#[test]
fn a_computation_sees_no_halt_and_no_contract_from_after_its_start() {
    let (mut chain, contract) = asker();
    let future = Address::of_contract(alice(), chain.state().account(alice()).unwrap().next_nonce);
    let during = chain.state().time().after_ms(30_000);
    let id = send(&mut chain, bob(), ask(contract, "ask_slowly", during, future));
    chain.block();
    chain.halt(60_000);
    assert_eq!(chain.deploy(alice(), &CODE, &[]), future);
    assert!(!chain.receipt(id).unwrap().ended());
    let Answer { halt, is_contract, .. } = answer(&mut chain, id);
    assert_eq!((halt, is_contract), ([0; 2], 0));
}

#[test]
fn short_halts_are_forgotten_before_a_long_one_whose_deadlines_are_still_to_come() {
    let (mut chain, _) = asker();
    let from = chain.state().time();
    chain.halt(86_400_000);
    chain.block();
    let long = Halt { from, until: chain.state().time() };
    for _ in 0..MAX_HALTS + 9 {
        chain.halt(4_000);
        chain.block();
    }
    let halts = chain.state().halts().unwrap();
    assert_eq!((halts.len(), halts[0]), (MAX_HALTS, long));
    assert_eq!(halts.last().unwrap().until, chain.state().time());
}
