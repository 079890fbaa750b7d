//! Memory beyond an ordinary call's, and steps that end by the pages that they touch.

use std::fmt::Write;

use marrowgate_vm::{LARGEST_PRICE, Outcome};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::driver::{Call, load, module};
use crate::generated::for_each_seed;
use crate::oracle::Oracle;

const MIB: u32 = 1 << 20;

/// Grows to about 3 MiB, and then fills, copies, loads and stores all over it.
fn sprawling(rng: &mut ChaCha8Rng) -> String {
    let pages = rng.random_range(33..48u32);
    let mut body = format!("(local.set 0 (i64.extend_i32_u (memory.grow (i32.const {pages}))))");
    for _ in 0..rng.random_range(1..24) {
        let (len, to) = (rng.random_range(0..100_000u32), rng.random_range(0..(pages << 16)));
        let near = to.saturating_add_signed(rng.random_range(-40_000..40_000));
        let from = if rng.random() { near } else { rng.random_range(0..(pages << 16)) };
        let (byte, edge) = (rng.random::<u8>(), (to | 4095) - rng.random_range(0..8));
        let range = |from: u32| format!("(i32.const {to}) (i32.const {from}) (i32.const {len})");
        match rng.random_range(0..6) {
            0 => write!(body, "(memory.fill {})", range(byte.into())),
            1 | 2 => write!(body, "(memory.copy {})", range(from)),
            3 => write!(body, "(memory.init 0 {})", range(byte.into())),
            4 => write!(body, "(i64.store (i32.const {edge}) (local.get 0))"),
            _ => write!(
                body,
                "(local.set 0 (i64.add (local.get 0) (i64.xor (local.tee 0 (i64.const {len})) \
                 (i64.load (i32.const {from})))))"
            ),
        }
        .unwrap();
    }
    let data: String = (0..100_100).map(|_| rng.random_range('a'..='z')).collect();
    format!(
        r#"(module (memory (export "memory") 2 48) (data "{data}")
             (func (export "main") (param i64) (result i64) {body} (local.get 0)))"#
    )
}

#[test]
fn any_cuts_of_a_program_with_large_memory_give_the_uncut_result_and_wasmis() {
    let mut oracle = Oracle::new(1_000_000);
    oracle.memory_bytes = 3 * MIB;
    let seeds = for_each_seed(60, |rng| {
        let wasm = wat::parse_str(sprawling(rng)).unwrap();
        oracle.check(&wasm, &load(&wasm).unwrap(), "main", rng);
    });
    assert!(oracle.returned > seeds / 2 && oracle.trapped > 0, "{oracle:?}");
}

#[test]
fn the_largest_growth_fill_and_copy_each_advance_in_the_least_steps() {
    let module = module(
        r#"(module (memory 1) (func (export "main") (result i32 i32)
             (memory.grow (i32.const 2047))
             (memory.fill (i32.const 0) (i32.const 7) (i32.const 0x4000000))
             (memory.copy (i32.const 0x4000000) (i32.const 0) (i32.const 0x4000000))
             (i32.load (i32.const 0x7fffffc))))"#,
    );
    let mut call = Call::main(&module, &[]);
    (call.memory_bytes, call.allowance) = (128 * MIB, 100);
    let outcome = loop {
        let before = call.machine.fuel_used();
        match call.step(LARGEST_PRICE.0) {
            Outcome::OutOfFuel => assert!(call.machine.fuel_used() > before),
            outcome => break outcome,
        }
    };
    assert_eq!(outcome, Outcome::Returned(vec![1, 0x0707_0707]));
    let (growth, bytes) = (31 * 1024 + 2016 * 32_768, 2 * (0x400_0000 / 32));
    let fuel = call.machine.fuel_used() - module.start_price();
    assert_eq!(fuel.0, growth + bytes + 3 * 20 + 8 + 3 + 6);
}

#[test]
fn a_step_touches_at_most_one_page_beyond_its_allowance_with_loads_and_stores() {
    let stores = (0..250).map(|page| {
        format!("(i64.store offset={} (local.get 0) (i64.const -1))", page * 8192 + 4092)
    });
    let module = module(&format!(
        r#"(module (memory 32) (func (export "main") (param i32) {}))"#,
        stores.collect::<String>()
    ));
    for allowance in [1, 2, 97, 400] {
        let mut call = Call::main(&module, &[0]);
        call.machine.limit_pages(allowance);
        let outcome = call.machine.run(&mut call.host, &call.pages, LARGEST_PRICE).unwrap();
        assert!(outcome == Outcome::OutOfFuel && call.machine.is_out_of_pages());
        assert_eq!(call.machine.touched_pages(), allowance.next_multiple_of(2));
    }
}

#[test]
fn a_refused_growth_is_remembered_across_cuts_until_another_succeeds() {
    let lacks = |declared: &str, then: u32| {
        let module = module(&format!(
            r#"(module (memory 1 {declared}) (func (export "main")
                 (drop (memory.grow (i32.const 48))) (drop (memory.grow (i32.const {then})))))"#
        ));
        let mut call = Call::main(&module, &[]);
        call.memory_bytes = 3 * MIB;
        assert_eq!(call.run(&[1], u64::MAX), Outcome::Returned(vec![]));
        call.machine.lacks_memory()
    };
    assert_eq!(lacks("", 0), Some(3 << 20));
    assert_eq!(lacks("", 1), None);
    assert_eq!(lacks("40", 0), None, "the module's own maximum refused it");
}
