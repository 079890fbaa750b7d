//! Pins prices and frozen bytes. A change that fails here forks the chain, and needs a new
//! `VERSION`.

use marrowgate_vm::{LARGEST_PRICE, Outcome};

use crate::calls::sampler;
use crate::driver::{Call, module};

/// The fuel of a function body, beyond the start and the return.
fn price(body: &str) -> u64 {
    let module = module(&format!(
        r#"(module (import "test" "write" (func $write (param i32 i32)))
             (memory 1) (table 100 funcref) (elem (i32.const 0) $empty) (elem $refs func $empty)
             (data $bytes "{}") (global $g (mut i32) (i32.const 0))
             (func $empty) (func $locals (local i32 i32 i32 i32 i32 i32 i32))
             (func $pair (result i32 i32) (i32.const 0) (i32.const 0))
             (func (export "main") (param i32) {body}))"#,
        "x".repeat(64)
    ));
    Call::main(&module, &[0]).uncut().fuel - module.start_price().0 - 2
}

#[test]
fn each_price_is_the_published_one() {
    // Every constant and `drop` adds 1.
    for (body, fuel) in [
        ("nop block loop end end", 0),
        ("local.get 0 local.tee 0 local.set 0 global.get $g global.set $g", 5),
        ("i32.const 1 i32.const 1 i32.mul i32.eqz memory.size i32.lt_u drop", 7),
        ("i32.const 1 i32.const 1 i32.rem_s drop", 3 + 4),
        ("f32.const 1 f32.neg f32.abs i32.reinterpret_f32 drop", 5),
        ("f64.const 1 f64.const 1 f64.mul f64.const 1 f64.lt drop", 4 + 2 * 3),
        ("f64.const 1 f64.const 1 f64.div f64.sqrt f64.floor i32.trunc_f64_s drop", 3 + 4 * 6),
        ("i32.const 0 i32.const 0 i32.const 65536 memory.fill", 3 + 20 + 2048),
        ("i32.const 0 i32.const 0 i32.load i32.store", 2 + 3 + 3),
        ("block br 0 end block i32.const 0 br_if 0 end", 1 + 2),
        ("i32.const 1 if else end", 3),
        ("i32.const 0 if else end", 2),
        ("block i32.const 0 br_table 0 0 0 end", 1 + 4),
        ("block (result i32 i32) i32.const 0 i32.const 0 br 0 end drop drop", 4 + 1 + (2 + 2)),
        ("call $empty", 4 + 2),
        ("call $locals", 4 + (2 + 3) + 2),
        ("call $pair drop drop", 4 + 4 + 2 + (2 + 2)),
        ("i32.const 0 call_indirect", 1 + 10 + 2),
        ("i32.const 0 i32.const 0 call $write", 2 + 16 + 5),
        ("i32.const 2 memory.grow drop", 2 + 20 + 2 * 1024),
        ("i32.const 32 memory.grow drop", 2 + 20),
        ("i32.const 0 i32.const 0 i32.const 320 memory.fill", 3 + 20 + 10),
        ("i32.const 0 i32.const 0 i32.const 63 memory.copy", 3 + 20 + 1),
        ("i32.const 0 i32.const 0 i32.const 64 memory.init $bytes data.drop $bytes", 3 + 40 + 2),
        ("i32.const 0 table.size drop i32.const 0 table.get table.set", 3 + 60),
        ("ref.null func i32.const 40 table.grow drop", 3 + 20 + 10),
        ("i32.const 0 ref.func $empty i32.const 40 table.fill", 3 + 20 + 10),
        ("i32.const 0 i32.const 0 i32.const 40 table.copy", 3 + 20 + 10),
        ("i32.const 0 i32.const 0 i32.const 1 table.init $refs elem.drop $refs", 3 + 40),
    ] {
        assert_eq!(price(body), fuel, "{body}");
    }
    assert_eq!(
        module("(module (memory 2) (table 40 funcref))").start_price().0,
        256 + 2 + 2048 + 10
    );
    assert_eq!(LARGEST_PRICE.0, 67_840);
}

#[test]
fn frozen_bytes_and_fuel_are_pinned() {
    let wasm = wat::parse_str(include_str!("sampler.wat")).unwrap();
    let pinned = "6e19d514ce9efa9fa297dca8ce5ebd8e1a19986791fa048539474656319c3f0b";
    assert_eq!(blake3::hash(&wasm).to_string(), pinned, "the assembler's output changed");

    let module = sampler();
    let whole = Call::main(&module, &[1000]).uncut();
    assert_eq!(
        (whole.outcome, whole.fuel),
        (Outcome::Returned(vec![7_950_033_427_437_239, 5]), 3211)
    );
    let state_at = |fuel| Call::main(&module, &[1000]).finish(&[fuel], fuel);
    let four_frames_deep = concat!(
        "018c0a000000000000",                       // version, fuel
        "0400000018010000c6000000cd000000be000000", // offsets
        "09000000e803000000000000010000000000000008000000000000000800000000000000", // values
        "04000000000000000300000000000000010000000000000001000000000000000100000000000000",
        "010000009da2d8fa4731546e",                         // globals
        "010000000400000004000000050000000500000004000000", // tables
        "02000000010102000000",                             // dropped segments, memory size
    );
    assert_eq!(hex::encode(state_at(2700).frozen.unwrap()), four_frames_deep);

    let mut every_state = blake3::Hasher::new();
    for ending in (0..whole.fuel).map(state_at) {
        every_state.update(&borsh::to_vec(&(ending.frozen, ending.pages)).unwrap());
    }
    assert_eq!(
        every_state.finalize().to_string(),
        "67363d9a697eeecbe7889e14a291b2a00061a6aad9c25fa7fb9c3ce9141cebb5"
    );
}
