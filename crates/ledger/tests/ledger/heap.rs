//! What a block holds in memory beside the bytes that it counts, as the allocator sees it.
//!
//! These run under rules 4, since a chain that a block has killed cannot vote for later ones.

use allocation_counter::measure;
use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_ledger::{Begun, Outcome, Status, Wait};
use marrowgate_types::{Call, MAX_EXTENSIONS, MAX_INPUT_BYTES, Params, Rules, TxId, encode};

use crate::puppet::*;

const MB: u64 = 1 << 20;
const SPIN: &str = r#"(func (export "spin") (loop br 0)) (func (export "nop"))"#;

fn funded(params: Params) -> Sandbox {
    funded_under(Rules::FOURTH, params)
}

fn module(fields: &str, padding: usize) -> Vec<u8> {
    wat::parse_str(format!(r#"(module {fields} (@custom "pad" "{}"))"#, "x".repeat(padding)))
        .unwrap()
}

/// Parks calls of one contract behind a lock, and gives the computation that holds it.
fn park(chain: &mut Sandbox, calls: Vec<Call>) -> TxId {
    let lock = send(chain, alice(), call(calls[0].contract, "spin", Vec::new()));
    chain.block();
    calls.into_iter().for_each(|call| _ = send(chain, bob(), call));
    chain.block();
    lock
}

/// Leaves them ready to run in the next block, but for the few that follow a cancel at once.
fn line_up(chain: &mut Sandbox, calls: Vec<Call>) {
    let lock = park(chain, calls);
    cancel(chain, lock);
    chain.block();
}

fn begin(chain: &Sandbox) -> Begun {
    chain.state().ledger().begin_block(chain.state()).unwrap()
}

/// The next block and its extensions, as a node with time for all of them holds them.
fn run_ahead(chain: &Sandbox) -> Vec<Begun> {
    let next = |last: &Begun| last.should_extend().then(|| last.extended().unwrap());
    std::iter::successors(Some(begin(chain)), next).take(usize::from(MAX_EXTENSIONS) + 1).collect()
}

fn finish(chain: &Sandbox, begun: &Begun) -> Outcome {
    chain.state().ledger().finish_block(begun, chain.state().next_slot_start(), []).unwrap().1
}

/// The result of `work`, and the most memory that it added at any time.
fn weighed<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let mut result = None;
    let bytes = measure(|| result = Some(work())).bytes_max;
    (result.unwrap(), bytes)
}

#[test]
fn extensions_that_are_kept_hold_no_modules() {
    let mut chain = funded(Params::default());
    let dense = |number| {
        let body = "i32.clz ".repeat(260_000);
        module(&format!("{SPIN} (func (result i32) i32.const {number} {body})"), 0)
    };
    let contracts = Vec::from_iter((0..90).map(|it| chain.deploy(alice(), &dense(it), &[])));
    for contract in contracts {
        send(&mut chain, bob(), call(contract, "nop", Vec::new()));
    }
    chain.block();
    let mut kept = run_ahead(&chain);
    assert!(kept.len() > 1);
    // The cache has no room for all of them, so any that only a block holds go with it.
    let freed = measure(|| kept.clear()).bytes_current.unsigned_abs();
    assert!(freed < MB, "{freed}");
}

#[test]
fn a_line_reads_no_long_input_before_its_turn() {
    let mut chain = funded(Params::default());
    let contract = chain.deploy(alice(), &module(SPIN, 0), &[]);
    let mut calls = vec![call(contract, "nop", Vec::new()); 1_200];
    calls.push(call(contract, "spin", Vec::new()));
    calls.extend(vec![call(contract, "nop", vec![1; MAX_INPUT_BYTES]); 1_000]);
    line_up(&mut chain, calls);
    let (begun, bytes) = weighed(|| begin(&chain));
    assert!(finish(&chain, &begun).receipts.len() > 1_024);
    assert!(bytes < 4 * MB, "{bytes}");
}

#[test]
fn a_call_that_moves_to_another_lane_does_not_copy_its_input() {
    let mut chain = funded(Params { max_live: 12, ..Params::default() });
    let contracts = Vec::from_iter((0..14).map(|_| chain.deploy(alice(), &module(SPIN, 0), &[])));
    let long = |mark: u8| call(contracts[0], "spin", vec![mark; MAX_INPUT_BYTES]);
    let lock = park(&mut chain, (0..250).map(long).collect());
    for &contract in &contracts[1..] {
        send(&mut chain, alice(), tipped(call(contract, "spin", Vec::new()), 1));
    }
    chain.block();
    cancel(&mut chain, lock);
    chain.block();
    let (kept, bytes) = weighed(|| run_ahead(&chain));
    let receipts = finish(&chain, &kept[kept.len() - 1]).receipts;
    let moved = receipts.iter().filter(|it| it.status == Status::Waiting(Wait::Place)).count();
    assert!(moved > 100 && bytes < 2 * MB, "{moved} calls took {bytes}");
}

/// A line of calls that trap 16 functions deep, in a module whose size pays for a long stack.
fn failing_line(count: usize) -> Sandbox {
    let mut chain = funded(Params::default());
    let name = |depth: usize| format!("${depth:f>48}");
    let callers = (0..15).map(|it| format!("(func {} call {})", name(it), name(it + 1)));
    let (callers, first, last) = (String::from_iter(callers), name(0), name(15));
    let fields =
        format!(r#"{SPIN} {callers} (func {last} unreachable) (func (export "f") call {first})"#);
    let contract = chain.deploy(alice(), &module(&fields, 260_000), &[]);
    line_up(&mut chain, vec![capped(call(contract, "f", Vec::new()), 70); count]);
    chain
}

#[test]
fn failures_share_the_names_in_their_stacks_as_they_are_made_and_as_they_are_read() {
    let chain = failing_line(10_000);
    let (outcome, made) = weighed(|| finish(&chain, &begin(&chain)));
    assert!(outcome.receipts.iter().all(|it| it.failure().unwrap().stack.len() == 16));
    let encoded = encode(&outcome);
    let (decoded, read) = weighed(|| borsh::from_slice::<Outcome>(&encoded).unwrap());
    assert_eq!(decoded, outcome);
    assert!(made < 16 * MB && read < 12 * MB, "{made} and {read}");
}

#[test]
fn a_node_stops_extending_a_block_whose_receipts_are_large_but_can_follow_one_that_went_on() {
    let chain = failing_line(150_000);
    let [begun] = &run_ahead(&chain)[..] else { panic!("it was extended") };
    let [own, longer] = [begun, &begun.extended().unwrap()].map(|it| finish(&chain, it));
    assert!(own.receipts.len() < longer.receipts.len());
}
