//! Measures what each host call costs a node for each fuel that it is charged.
//!
//! Each row repeats one call through whole blocks, on a contract with 400,000 keys, so freezing,
//! hashing and folding are in the time. Run it with `--release`.

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]

#[path = "../tests/ledger/puppet.rs"]
mod puppet;

use std::time::Instant;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::{Action, Address, Amount, Call, FUEL_PER_UNIT};
use puppet::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEYS: u32 = 400_000;
const RUNS: usize = 3;

/// A contract with `KEYS` keys, as many accounts, and a snapshot of the keys kept under "kept".
fn full_chain() -> (Sandbox, Address) {
    let mut chain = Sandbox::new();
    let contract = puppets(&mut chain, 1, 1 << 60)[0];
    let fill = script().set(&[0; 32], &[7; 24]).times(KEYS).counting(0);
    let fill = fill.set(b"large", &[7; 8192]).keep(0, b"kept");
    Report::of(&chain.call_with_cuts(alice(), fill.on(contract), []));
    for index in 0..KEYS {
        chain.send(alice(), Action::Transfer { to: member(index), amount: Amount(1) });
    }
    chain.block();
    chain.forget_receipts();
    (chain, contract)
}

fn cases() -> Vec<(&'static str, Script, u32)> {
    let key = [0; 32];
    let kept = || script().reopen(b"kept");
    let large = [u128::MAX - 5, u128::MAX / 3, u128::MAX - 1];
    let padded = script().hash(&[0; 60_000]).times(0);
    vec![
        ("nothing", script().op(Op::Idle, &[]), 2_000_000),
        ("context", script().op(Op::Context, &[SCRATCH]), 200_000),
        ("input, 60 KB", padded.op(Op::Input, &[0, 65_536]), 20_000),
        ("output, 4 KiB", script().op(Op::Output, &[0, 4096]), 1_000),
        ("storage_get", script().get(0, &key).counting(1), 200_000),
        ("storage_get, 8 KiB", script().get(0, b"large"), 30_000),
        ("storage_set", script().set(&key, &[8; 24]).counting(0), 50_000),
        ("storage_set, new key", script().set(&[1; 32], &[8; 24]).counting(0), 50_000),
        ("storage_set, 8 KiB", script().set(&key, &[8; 8192]).counting(0), 2_000),
        ("storage_remove", script().remove(&key).counting(0), 50_000),
        ("snapshot_keep", script().keep(0, &key).counting(1), 50_000),
        ("iter_next, own", script().open(0, b"", b"").next(0), KEYS),
        ("iter_next, snapshot", kept().open(OPENED, b"", b"").next(0), KEYS),
        ("transfer", script().pay(member(0), 1).counting(0), KEYS),
        ("mul_div", script().mul_div([1 << 60, 1_000, 1 << 30]), 500_000),
        ("mul_div, 256 bits", script().mul_div(large), 500_000),
        ("hash, 64 B", script().hash(&[0; 64]), 300_000),
        ("hash, 1 KiB", script().hash(&[0; 1024]), 50_000),
        ("hash, 32 KiB", script().hash(&[0; 32_768]), 3_000),
    ]
}

/// What a contract would do to stretch a block.
fn worst_cases() -> Vec<(&'static str, Script, u32)> {
    // Reading its own iterator makes the contract's last write go into the tree by itself.
    let lone_writes = |key: &[u8], counted| {
        let write = script().open(0, b"none", b"").set(key, &[8; 24]).counting(counted);
        write.next(0).in_turn(2, 900)
    };
    let seek = script().open(0, b"", b"").next(0).op(Op::Close, &[0]);
    vec![
        ("storage_set and iter_next", lone_writes(&[1; 32], 0), 900),
        ("the same, 500 branches deep", lone_writes(&DEEP_KEY, 2), 900),
        ("storage_get, 500 branches deep", script().get(0, &DEEP_KEY).times(5_000), 5_000),
        ("opening an iterator, 500 deep", seek.in_turn(3, 600), 600),
    ]
}

fn main() {
    let (mut start, contract) = full_chain();
    println!("| Call | Fuel | ns, best | ns, worst | ns per fuel, best |");
    println!("| --- | --- | --- | --- | --- |");
    for (name, script, repeats) in cases() {
        measure(&start, name, &script.times(repeats).on(contract), repeats);
    }
    Report::of(&start.call(alice(), script().deepen().on(contract)));
    for (name, script, repeats) in worst_cases() {
        measure(&start, name, &script.on(contract), repeats);
    }
}

fn measure(start: &Sandbox, name: &str, call: &Call, repeats: u32) {
    let mut runs = [(); RUNS].map(|()| {
        let (mut chain, began) = (start.clone(), Instant::now());
        let receipt = chain.call(alice(), call.clone());
        while chain.state().unfolded_credits() > 0 {
            chain.block();
        }
        let ns = began.elapsed().as_nanos() as f64 / f64::from(repeats);
        Report::of(&receipt);
        (ns, (receipt.call().unwrap().used.0 * FUEL_PER_UNIT) as f64 / f64::from(repeats))
    });
    runs.sort_by(|a, b| a.0.total_cmp(&b.0));
    let [(best, fuel), .., (worst, _)] = runs;
    println!("| {name} | {fuel:.0} | {best:.0} | {worst:.0} | {:.2} |", best / fuel);
}
