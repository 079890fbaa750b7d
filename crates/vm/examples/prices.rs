//! Times each kind of operation per fuel charged, and the work that no fuel pays for: loading a
//! module, and freezing and thawing a call.
//!
//! `cargo run --release -p marrowgate-vm --example prices`
//!
//! Each operation is repeated in an endless loop with as little around it as it needs, and runs in
//! least steps. The table ends with the slowest ways to use fuel that are known.

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock and divides")]

#[path = "support/slow.rs"]
mod slow;
mod support;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use marrowgate_types::Fuel;
use marrowgate_vm::{Import, Limits, Machine, Module, NoPages, Outcome, Page};
use support::{IdleHost, LEAST_STEP, median};

/// Each leaves the stack as it finds it: one `i32`, which starts as 0. `$a` and `$b` are large,
/// and memory holds one long cycle of addresses.
const OPERATIONS: &[(&str, &str)] = &[
    ("add", "local.get $one i32.add"),
    ("multiply", "local.get $one i32.mul"),
    ("count bits", "i32.popcnt"),
    ("count zeros", "i32.clz"),
    ("compare", "local.get $one i32.lt_s"),
    ("select", "local.get $one local.get $one select"),
    ("copy a local", "local.get $a local.set $b"),
    ("global", "global.set $g global.get $g"),
    ("divide", "local.get $a local.get $three i64.div_s local.set $b"),
    ("divide in a chain", "local.get $a local.get $b i64.div_u local.set $b"),
    ("load", "local.get $one i32.load drop"),
    ("load across pages", "i32.const 4093 i64.load drop"),
    ("load in a chain, 2 MiB at random", "i32.load"),
    ("store", "local.get $one local.get $a i64.store"),
    ("store across pages", "i32.const 4093 local.get $a i64.store"),
    ("branch", "block br 0 end"),
    ("branch not taken", "block i32.const 0 br_if 0 end"),
    ("branch taken", "block local.get $one br_if 0 end"),
    (
        "branch at random",
        "block local.get $b local.get $a i64.mul local.tee $b i64.const 0 i64.lt_s br_if 0
         i32.const 0 local.set $zero end",
    ),
    ("branch by table", "block block local.get $one br_table 0 1 0 end end"),
    ("branch with two values", "block (result i32 i32) i32.const 0 call $pair br 0 end drop drop"),
    ("call", "call $empty"),
    ("call with 16 locals", "call $some_locals"),
    ("call with 4,000 locals", "call $many_locals"),
    ("call through a table", "i32.const 0 call_indirect"),
    ("call the host", "call $host"),
    ("call the host through a table", "i32.const 1 call_indirect"),
    ("memory.size", "memory.size drop"),
    ("memory.grow refused", "local.get $one memory.grow drop"),
    ("memory.fill 31 bytes", "i32.const 0 i32.const 0 i32.const 31 memory.fill"),
    ("memory.fill 2 MiB", "i32.const 0 i32.const 0 i32.const 0x200000 memory.fill"),
    ("memory.copy 31 bytes", "i32.const 0 i32.const 5000 i32.const 31 memory.copy"),
    ("memory.copy across pages", "i32.const 4090 i32.const 8180 i32.const 31 memory.copy"),
    ("memory.copy 1 MiB", "i32.const 0xfffff i32.const 7 i32.const 0x100000 memory.copy"),
    ("memory.copy 2 MiB overlapping", "i32.const 1 i32.const 0 i32.const 0x1fffff memory.copy"),
    ("memory.init 4 KiB", "i32.const 9 i32.const 0 i32.const 4096 memory.init $bytes"),
    ("table.get and set", "i32.const 5 i32.const 0 table.get table.set"),
    ("table.grow refused", "ref.null func i32.const 9000 table.grow drop"),
    ("table.fill 8,000", "i32.const 2 ref.func $empty i32.const 8000 table.fill"),
    ("table.copy 8,000", "i32.const 3 i32.const 2 i32.const 8000 table.copy"),
];

fn load(wasm: &[u8]) -> Module {
    let host = Import { module: "bench", name: "host", params: 0, returns: false };
    Module::load(wasm, &Limits::default(), &[host]).unwrap()
}

fn assemble(fields: &str) -> Vec<u8> {
    wat::parse_str(format!("(module {fields})")).unwrap()
}

fn start(module: &Module) -> Machine {
    Machine::start(module, module.export("main").unwrap(), &[])
}

/// The median nanoseconds that `work` takes.
fn time<T>(batch: u32, mut work: impl FnMut() -> T) -> f64 {
    let sample = |_| {
        let began = Instant::now();
        (0..batch).for_each(|_| drop(black_box(work())));
        began.elapsed().as_secs_f64() * 1e9 / f64::from(batch)
    };
    median((0..15).map(sample).collect())
}

fn looping(operations: &str) -> Module {
    load(&assemble(&format!(
        r#"(import "bench" "host" (func $host)) (memory 32) (table 8100 funcref)
           (elem (i32.const 0) $empty $host) (data $bytes "{bytes}") (global $g (mut i32) (i32.const 0))
           (func $empty) (func $some_locals (local {some})) (func $many_locals (local {many}))
           (func $pair (result i32 i32) i32.const 0 i32.const 0)
           (func (export "main")
             (local $zero i32) (local $one i32) (local $three i64) (local $a i64) (local $b i64)
             (local $at i32)
             (local.set $one (i32.const 1)) (local.set $three (i64.const 3))
             (local.set $a (i64.const 6364136223846793005)) (local.set $b (i64.const 5))
             (loop (i32.store (local.get $at) (local.tee $at (i32.and (i32.const 0x1fffc0)
                     (i32.add (i32.mul (local.get $at) (i32.const 1664525)) (i32.const 40000)))))
                   (br_if 0 (local.get $at)))
             i32.const 0 loop (param i32) {operations} br 0 end)"#,
        bytes = "x".repeat(4096),
        some = "i64 ".repeat(16),
        many = "i64 ".repeat(4000),
    )))
}

fn nanoseconds_per_fuel(module: &Module) -> f64 {
    let mut machine = start(module);
    let mut run = |steps| {
        let (began, before) = (Instant::now(), machine.fuel_used().0);
        for _ in 0..steps {
            let outcome = machine.run(&mut IdleHost, &NoPages, LEAST_STEP).unwrap();
            assert_eq!(outcome, Outcome::OutOfFuel);
        }
        began.elapsed().as_secs_f64() * 1e9 / (machine.fuel_used().0 - before) as f64
    };
    // This gets past the loop that fills memory.
    run(10);
    median((0..15).map(|_| run(20)).collect())
}

fn operations() {
    let mut rows: Vec<_> = OPERATIONS
        .iter()
        .map(|(name, code)| (*name, nanoseconds_per_fuel(&looping(&format!("{code} ").repeat(50)))))
        .collect();
    let slow =
        |shape: &slow::Shape| (shape.name, nanoseconds_per_fuel(&load(&shape.module(0, 100_000))));
    rows.extend(slow::SHAPES.iter().map(slow));
    for (name, fields) in [
        ("start", "(func (export \"main\"))".to_owned()),
        (
            "start, then grow to 2 MiB and write to each page",
            r#"(memory 0) (func (export "main") (local i32) (drop (memory.grow (i32.const 32)))
                 (loop (i32.store (local.get 0) (local.get 0))
                   (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 4096)))
                                      (i32.const 0x200000)))))"#
                .to_owned(),
        ),
    ] {
        let module = load(&assemble(&fields));
        let call = || {
            let mut machine = start(&module);
            machine.run(&mut IdleHost, &NoPages, LEAST_STEP).unwrap();
            machine.fuel_used().0
        };
        rows.push((name, time(100, call) / call() as f64));
    }
    rows.sort_by(|a, b| a.1.total_cmp(&b.1));
    let middle = rows[rows.len() / 2].1;
    println!("{:<50} ns/fuel  x median", "operation");
    for (name, nanoseconds) in rows {
        println!("{name:<50} {nanoseconds:7.2} {:9.1}", nanoseconds / middle);
    }
}

/// The same instructions get slower once there are too many for the processor to learn their order.
fn lengths() {
    println!("\n{:<50} ns/fuel", slow::SHAPES[0].name);
    for instructions in [100, 1_000, 3_000, 10_000, 100_000] {
        let nanoseconds = nanoseconds_per_fuel(&load(&slow::SHAPES[0].module(0, instructions)));
        println!("{:<50} {nanoseconds:7.2}", format!("a loop of {instructions}"));
    }
}

fn calls() {
    let module = load(include_bytes!("../kernels/rust.wasm"));
    let call = |name, n| Machine::start(&module, module.export(name).unwrap(), &[n]);
    let short = time(1000, || call("sort", 2).run(&mut IdleHost, &NoPages, LEAST_STEP).unwrap());
    println!("\na short call of a compiled module: {short:.0} ns");

    let mut machine = call("sort", 200_000);
    machine.run(&mut IdleHost, &NoPages, LEAST_STEP.times(100)).unwrap();
    let pages: BTreeMap<u32, Box<Page>> =
        machine.dirty_pages().map(|(index, page)| (index, Box::new(*page))).collect();
    let frozen = machine.freeze();
    let resume = || {
        let mut machine = Machine::thaw(&module, &frozen).unwrap();
        machine.run(&mut IdleHost, &pages, Fuel(100)).unwrap();
        machine.freeze()
    };
    let (bytes, saved, resume) = (frozen.len(), pages.len(), time(1000, resume));
    println!("thaw, 100 fuel and freeze ({bytes} bytes, {saved} saved pages): {resume:.0} ns");
}

fn loading() {
    println!("\n{:<34} ns/byte at 5 KB   at 250 KB  heap/byte", "loading");
    let compiled = include_bytes!("../kernels/rust.wasm");
    let (per_byte, heap) = load_cost(compiled);
    println!("{:<34} {per_byte:16.0} {:>10} {heap:10}", "compiled Rust (44 KB)", "");
    let function = |body: String| format!("(func (param i32) {body})");
    let shapes: [(&str, &dyn Fn(usize) -> String); 8] = [
        ("one-byte instructions", &|n| {
            function(format!("local.get 0 {} drop", "i32.clz ".repeat(n)))
        }),
        ("nested blocks", &|n| function("block ".repeat(n / 3) + &"end ".repeat(n / 3))),
        ("one branch table", &|n| function(format!("local.get 0 br_table {}", "0 ".repeat(n)))),
        ("calls", &|n| format!("(func {})", "call 0 ".repeat(n / 2))),
        ("empty functions", &|n| "(func)".repeat(n / 4)),
        ("wide returns", &|n| {
            format!("(func (result {}) unreachable {})", "i32 ".repeat(7), "return ".repeat(n))
        }),
        ("distinct types", &|n| {
            let ty = |n: usize| (0..14).map(move |bit| ["i32 ", "i64 "][n >> bit & 1]);
            (0..n / 17)
                .map(|n| format!("(type (func (param {})))", String::from_iter(ty(n))))
                .collect()
        }),
        ("scattered data", &|n| {
            let segment = |n: usize| format!(r#"(data (i32.const {}) "x")"#, n % 512 * 4096);
            "(memory 32)".to_owned() + &(0..n / 9).map(segment).collect::<String>()
        }),
    ];
    for (name, shape) in shapes {
        let [(small, small_heap), (large, heap)] =
            [5_000, 250_000].map(|n| load_cost(&assemble(&shape(n))));
        println!("{name:<34} {small:16.0} {large:10.0} {:10}", heap.max(small_heap));
    }
}

/// Nanoseconds and bytes of heap for each byte of the module.
fn load_cost(wasm: &[u8]) -> (f64, usize) {
    (time(1, || load(wasm)) / wasm.len() as f64, load(wasm).heap_bytes() / wasm.len())
}

fn main() {
    operations();
    lengths();
    calls();
    loading();
}
