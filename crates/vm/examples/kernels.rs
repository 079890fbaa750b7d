//! Times the interpreter against wasmi on compiled programs, checking every answer.
//!
//! `cargo run --profile fastest -p marrowgate-vm --example kernels [-- tuning]`
//!
//! The release profile would be unfair: wasmi takes up to twice as long in it.
//!
//! This interpreter is metered and runs in least steps. wasmi runs uncut, with and without fuel.
//! The three take turns, and each one's median is shown.

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock and divides")]

#[path = "../kernels/list.rs"]
mod list;
mod support;

use std::time::Instant;

use list::{HELD_OUT, Kernel, TUNING};
use marrowgate_vm::{Limits, Machine, Module, NoPages, Outcome};
use support::{IdleHost, LEAST_STEP, median};

const REPEATS: usize = 9;

/// The answer, the seconds and the fuel.
fn ours(kernel: &Kernel) -> (u64, f64, u64) {
    let module = Module::load(kernel.wasm, &Limits::default(), &[]).unwrap();
    let began = Instant::now();
    let export = module.export(kernel.name).unwrap();
    let mut machine = Machine::start(&module, export, &[kernel.sizes[1].into()]);
    loop {
        match machine.run(&mut IdleHost, &NoPages, LEAST_STEP).unwrap() {
            Outcome::OutOfFuel => {}
            Outcome::Returned(results) => {
                return (results[0], began.elapsed().as_secs_f64(), machine.fuel_used().0);
            }
            outcome => panic!("{}: {outcome:?}", kernel.name),
        }
    }
}

fn wasmi(kernel: &Kernel, metered: bool) -> (u64, f64) {
    let mut config = wasmi::Config::default();
    config.compilation_mode(wasmi::CompilationMode::Eager).consume_fuel(metered);
    let engine = wasmi::Engine::new(&config);
    let module = wasmi::Module::new(&engine, kernel.wasm).unwrap();
    let mut store = wasmi::Store::new(&engine, ());
    if metered {
        store.set_fuel(u64::MAX).unwrap();
    }
    let began = Instant::now();
    let instance = wasmi::Instance::new(&mut store, &module, &[]).unwrap();
    let function = instance.get_typed_func::<u32, u64>(&store, kernel.name).unwrap();
    (function.call(&mut store, kernel.sizes[1]).unwrap(), began.elapsed().as_secs_f64())
}

fn table(title: &str, kernels: &[Kernel]) {
    println!("{title:<16}      ms  ns/fuel  x wasmi metered  x wasmi unmetered");
    let mut logs = [0.0; 2];
    for kernel in kernels {
        let (mut times, mut fuel) = ([const { Vec::new() }; 3], 0);
        for _ in 0..REPEATS {
            let (answer, seconds, used) = ours(kernel);
            times[0].push(seconds);
            fuel = used;
            for (times, metered) in times[1..].iter_mut().zip([true, false]) {
                let (theirs, seconds) = wasmi(kernel, metered);
                assert_eq!(answer, theirs, "{}", kernel.name);
                times.push(seconds);
            }
        }
        let [ours, metered, unmetered] = times.map(median);
        let (ms, per_fuel) = (ours * 1e3, ours * 1e9 / fuel as f64);
        let [metered, unmetered] = [ours / metered, ours / unmetered];
        println!("{:<16}{ms:8.1} {per_fuel:8.2} {metered:16.2} {unmetered:18.2}", kernel.name);
        logs = [logs[0] + metered.ln(), logs[1] + unmetered.ln()];
    }
    let [metered, unmetered] = logs.map(|sum| (sum / kernels.len() as f64).exp());
    println!("{:<33} {metered:16.2} {unmetered:18.2}\n", "geometric mean");
}

fn main() {
    table("tuning", TUNING);
    if std::env::args().nth(1).as_deref() != Some("tuning") {
        table("held out", HELD_OUT);
    }
}
