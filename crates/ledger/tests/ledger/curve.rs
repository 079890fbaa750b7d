//! `vote_check` and `ristretto_sum`: their verdicts, their prices, and where they work.

use marrowgate_ballot::vote::{Terms, seal};
use marrowgate_ballot::{BASE, ONE, Term, factor_of};
use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_ledger::{BadCall, Cause, Limit, Receipt};
use marrowgate_types::{Action, Address, Call, Fuel, Rules, Units, encode};

use crate::puppet::*;

/// The input of both methods is three counts: of idle turns, of host calls and of more idle turns.
/// Then come a vote's terms and the vote, or the terms of a sum. The output is the last result, and a sum.
const CODE: &str = r#"(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (import "marrowgate" "vote_check" (func $check (param i32 i32 i32) (result i32)))
  (import "marrowgate" "ristretto_sum" (func $sum (param i32 i32 i32) (result i32)))
  (memory 1)
  (func $is_over (param $at i32) (result i32)
    (i32.store (local.get $at) (i32.sub (i32.load (local.get $at)) (i32.const 1)))
    (i32.lt_s (i32.load (local.get $at)) (i32.const 0)))
  (func $idle (param $at i32) (loop (br_if 0 (i32.eqz (call $is_over (local.get $at))))))
  (func $run (param $checks i32) (local $len i32)
    (local.set $len (i32.sub (call $input (i32.const 64) (i32.const 60000)) (i32.const 12)))
    (call $idle (i32.const 64))
    (block (loop
      (br_if 1 (call $is_over (i32.const 68)))
      (i32.store (i32.const 0) (if (result i32) (local.get $checks)
        (then (call $check (i32.const 76) (i32.const 142) (i32.sub (local.get $len) (i32.const 66))))
        (else (call $sum (i32.const 76) (i32.shr_u (local.get $len) (i32.const 6)) (i32.const 4)))))
      (br 0)))
    (call $idle (i32.const 72))
    (call $output (i32.const 0) (i32.const 36)))
  (func (export "check") (call $run (i32.const 1)))
  (func (export "sum") (call $run (i32.const 0))))"#;

/// So many idle turns take more than a first run, and less than its room for checks.
const LONG: u32 = 60_000;
const TOO_LONG: Cause = Cause::CannotCall(BadCall::TooLong { first_run: Units(2_000) });

fn chain() -> (Sandbox, Address) {
    let (mut chain, _) = one_puppet(0);
    let contract = chain.deploy(alice(), &wat::parse_str(CODE).unwrap(), &[]);
    (chain, contract)
}

/// Terms, and a vote on them.
fn vote(choices: u8, seats: u8) -> Vec<u8> {
    let vote = seal(&Terms { key: BASE, context: [1; 32], choices, seats }, &[0], &[2; 32]);
    [&BASE[..], &[1; 32], &[choices, seats], &vote.unwrap()].concat()
}

fn check(contract: Address, counts: [u32; 3], vote: &[u8]) -> Call {
    call(contract, "check", [&encode(&counts), vote].concat())
}

fn sum(contract: Address, times: u32, terms: &[Term]) -> Call {
    let terms = terms.as_flattened().as_flattened();
    call(contract, "sum", [&encode(&[0, times, 0]), terms].concat())
}

fn result(receipt: &Receipt) -> (i32, String) {
    assert_eq!(receipt.failure(), None);
    let (code, sum): (i32, [u8; 32]) = borsh::from_slice(&receipt.call().unwrap().output).unwrap();
    (code, hex::encode(sum))
}

fn units(receipt: &Receipt) -> u64 {
    receipt.call().unwrap().used.0
}

#[test]
fn a_check_gives_its_verdict_in_one_run_at_its_price() {
    let (mut chain, contract) = chain();
    let (mut false_vote, mut no_seats) = (vote(2, 1), vote(2, 1));
    (false_vote[800], no_seats[65]) = (false_vote[800] ^ 1, 0);
    for (vote, verdict, price) in [
        (vote(2, 1), 1, 528),
        (vote(40, 3), 1, 7_024),
        (vote(40, 39), 1, 9_040),
        (false_vote, 0, 528),
        (vote(2, 1)[..865].into(), 0, 80),
        (no_seats, 0, 80),
    ] {
        let once = check(contract, [0, 1, 0], &vote);
        let tried = chain.state().simulate(alice(), &once).unwrap().units.0;
        let (receipt, idle) =
            (chain.call(alice(), once), chain.call(alice(), check(contract, [0; 3], &vote)));
        assert_eq!((result(&receipt).0, receipt.call().unwrap().steps), (verdict, 0));
        assert_eq!(units(&receipt), tried);
        assert!((price..=price + 1).contains(&(tried - units(&idle))), "{tried} for {price}");
    }
}

#[test]
fn a_call_that_checks_fails_rather_than_freezes() {
    let (mut chain, contract) = chain();
    let (small, large) = (vote(2, 1), vote(40, 39));
    for (counts, vote) in
        [([LONG, 1, 0], &small), ([0, 1, LONG], &small), ([0, 2, 0], &large), ([0, 23, 0], &small)]
    {
        let receipt = chain.call(alice(), check(contract, counts, vote));
        assert_eq!(cause(&receipt), &TOO_LONG, "{counts:?}");
    }
    assert_eq!(result(&chain.call(alice(), check(contract, [0, 22, 0], &small))).0, 1);
    let unchecked = chain.call(alice(), check(contract, [LONG, 0, 0], &small));
    assert!(unchecked.failure().is_none() && unchecked.call().unwrap().steps > 0);
}

#[test]
fn a_check_that_is_not_prepaid_is_not_charged() {
    let (mut chain, contract) = chain();
    for max_units in [Units(500), Units(7_000)] {
        let call = Call { max_units, ..check(contract, [0, 1, 0], &vote(40, 3)) };
        let receipt = chain.call(alice(), call);
        assert_eq!(cause(&receipt), &Cause::OutOfUnits { max_units });
        assert!(units(&receipt) < 20);
    }
}

#[test]
fn checks_count_as_effort_so_a_block_runs_only_so_many() {
    let (mut chain, contract) = chain();
    let call = Call { max_units: Units(9_100), ..check(contract, [0, 1, 0], &vote(40, 39)) };
    let ids = Vec::from_iter((0..260).map(|_| chain.send(alice(), Action::Call(call.clone()))));
    chain.block();
    let ran = ids.iter().filter(|&&id| chain.receipt(id).unwrap().ended()).count();
    // Each counts as 4.5 ms, and new calls have at most a second.
    assert!((150..=221).contains(&ran), "{ran}");
}

#[test]
fn a_sum_is_that_of_the_standard_at_its_price_wherever_the_call_is_cut() {
    let (mut chain, contract) = chain();
    // Multiples of the generator, from RFC 9496.
    let two = "6a493210f7499cd17fecb510ae0cea23a110e8d5b901f8acadd3095c73a3b919";
    let fifteen = "e0c418f7c8d9c4cdd7395b93ea124f3ad99021bb681dfc3302a9d99a2e53e64e";
    let (none, mut long) = ("00".repeat(32), [0; 32]);
    long[8] = 1;
    for (terms, expected, fuel) in [
        (vec![[ONE, BASE]; 15], (0, fifteen), 112_000),
        (vec![[factor_of(7), BASE], [ONE, BASE], [factor_of(7), BASE]], (0, fifteen), 60_000),
        (vec![[long, [0; 32]], [factor_of(2), BASE]], (0, two), 57_000),
        (vec![], (0, &none), 7_000),
        (vec![[ONE, ONE]], (-1, &none), 14_000),
        (vec![[[0xff; 32], BASE]], (-1, &none), 48_000),
    ] {
        let whole = chain.clone().call_with_cuts(alice(), sum(contract, 500, &terms), []);
        let cuts = [Fuel(125_000), Fuel(1_000), Fuel(30_000)].into_iter().cycle();
        let cut = chain.clone().call_with_cuts(alice(), sum(contract, 500, &terms), cuts);
        assert_eq!((result(&cut), units(&cut)), (result(&whole), units(&whole)));
        assert_eq!(result(&whole), (expected.0, expected.1.into()));
        assert!((fuel..fuel + 100).contains(&units(&whole)), "{} for {fuel}", units(&whole));
    }
    for (terms, fits) in [
        (vec![[ONE, BASE]; 16], true),
        (vec![[ONE, BASE]; 17], false),
        ([&[[long, BASE]; 6][..], &[[ONE, BASE]]].concat(), true),
        (vec![[long, BASE]; 7], false),
    ] {
        let receipt = chain.call(alice(), sum(contract, 1, &terms));
        let refusal = (!fits).then_some(&Cause::Limit(Limit::SumFuel));
        assert_eq!(receipt.failure().map(|it| &it.cause), refusal);
    }
}

#[test]
fn earlier_rules_refuse_a_module_that_imports_either() {
    for name in ["vote_check", "ristretto_sum"] {
        let text = format!(
            r#"(module (import "marrowgate" "{name}" (func (param i32 i32 i32) (result i32))) (memory 1))"#
        );
        for rules in [Rules::FOURTH, Rules::FIFTH, Rules::SIXTH] {
            let mut chain = Sandbox::new();
            chain.go_on_under(rules);
            chain.fund(alice(), RICH);
            let code = wat::parse_str(&text).unwrap();
            let id = chain.send(alice(), Action::Deploy { code, reads: vec![] });
            assert_eq!(chain.wait(id).failure().is_none(), rules == Rules::SIXTH, "{name}");
        }
    }
}
