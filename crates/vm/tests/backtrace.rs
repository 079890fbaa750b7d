//! A failure keeps a few frames of its stack, and must not take the time of all.

use std::alloc::System;

use marrowgate_types::Fuel;
use marrowgate_vm::{Guest, Host, Interrupt, Limits, Machine, Module, NoPages, Outcome};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

struct NoImports;

impl Host for NoImports {
    type Stop = ();

    fn call(&mut self, _: usize, _: &[u32], _: &mut Guest<'_>) -> Result<u32, Interrupt<()>> {
        unreachable!()
    }
}

#[test]
fn only_the_frames_that_are_asked_for_are_named() {
    let wasm = wat::parse_str(r#"(module (func $again (export "main") (call $again)))"#).unwrap();
    let module = Module::load(&wasm, &Limits::default(), &[]).unwrap();
    let mut machine = Machine::start(&module, module.export("main").unwrap(), &[]);
    let outcome = machine.run(&mut NoImports, &NoPages, Fuel(1 << 30)).unwrap();
    assert!(matches!(outcome, Outcome::Trapped(_)) && machine.backtrace().count() >= 1_000);
    let region = Region::new(ALLOCATOR);
    assert_eq!(machine.backtrace().take(16).filter(|frame| frame.name.is_some()).count(), 16);
    assert!(region.change().allocations < 100);
}
