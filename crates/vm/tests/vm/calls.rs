//! Cuts, traps, host calls and paging, on small modules written for each.

use std::cell::RefCell;

use marrowgate_types::Fuel;
use marrowgate_vm::{Fault, LARGEST_PRICE, Machine, Module, Outcome, Page, Pages, Trap};

use crate::driver::{Call, Recorder, module};

pub(crate) fn sampler() -> Module {
    module(include_str!("sampler.wat"))
}

#[test]
fn a_cut_at_every_fuel_value_from_zero_changes_nothing() {
    let module = sampler();
    // A divisor of 0 traps near the end.
    for divisor in [1000, 0] {
        let whole = Call::main(&module, &[divisor]).uncut();
        assert_eq!(whole.outcome == Outcome::Trapped(Trap::DivisionByZero), divisor == 0);
        for cut in 0..whole.fuel {
            let mut call = Call::main(&module, &[divisor]);
            assert_eq!(call.step(cut), Outcome::OutOfFuel);
            assert_eq!(call.uncut(), whole, "cut at {cut}");
        }
        assert_eq!(Call::main(&module, &[divisor]).finish(&[1], whole.fuel), whole);
    }
}

#[test]
fn the_frozen_state_at_a_fuel_value_does_not_depend_on_earlier_cuts() {
    let module = sampler();
    let mut crawling = Call::main(&module, &[1000]);
    for fuel in 0..Call::main(&module, &[1000]).uncut().fuel {
        let outcome = crawling.step(fuel - crawling.machine.fuel_used().0);
        let direct = Call::main(&module, &[1000]).finish(&[fuel], fuel);
        assert_eq!(crawling.clone().ending(outcome), direct, "at {fuel}");
    }
}

#[test]
fn a_trap_names_the_functions_on_the_stack() {
    let ending = Call::main(&sampler(), &[0]).uncut();
    let names: Vec<_> = ending.backtrace.iter().map(|frame| frame.name.as_deref()).collect();
    assert_eq!(names, [Some("divide"), Some("main")]);
    let wasm = wat::parse_str(include_str!("sampler.wat")).unwrap();
    let opcodes: Vec<_> =
        ending.backtrace.iter().map(|frame| wasm[frame.offset as usize]).collect();
    assert_eq!(opcodes, [0x80, 0x10], "i64.div_u, call");

    let nameless = Call::main(&module(r#"(module (func (export "main") unreachable))"#), &[]);
    assert_eq!(nameless.uncut().backtrace[0].to_string(), "function 0 at 0x21");
}

#[test]
fn endless_recursion_traps_at_the_same_depth_under_any_cuts() {
    for (locals, frames) in [(0, 1024), (4000, 4)] {
        let locals = "(local i64)".repeat(locals);
        let module = module(&format!(r#"(module (func (export "main") {locals} (call 0)))"#));
        let whole = Call::main(&module, &[]).uncut();
        assert_eq!(whole.outcome, Outcome::Trapped(Trap::StackOverflow));
        assert_eq!(whole.backtrace.len(), frames);
        assert_eq!(Call::main(&module, &[]).finish(&[7], u64::MAX), whole);
    }
}

/// Ops call one another. Without optimisation each of those calls takes native stack.
#[test]
fn a_long_run_of_the_cheapest_ops_fits_a_small_native_stack() {
    let ops = "i32.clz ".repeat(200);
    let module = module(&format!(
        r#"(module (func (export "main") i32.const 0 loop (param i32) {ops} br 0 end))"#
    ));
    let run = move || Call::main(&module, &[]).step(10_000_000);
    let thread = std::thread::Builder::new().stack_size(1 << 20).spawn(run).unwrap();
    assert_eq!(thread.join().unwrap(), Outcome::OutOfFuel);
}

#[test]
fn the_host_can_stop_a_call_and_is_reached_through_a_table_with_many_arguments() {
    let args = (1..=10).map(|n| format!("(i32.const {n})")).collect::<String>();
    let module = module(&format!(
        r#"(module (type $sum (func {params} (result i32)))
             (import "test" "sum" (func $sum (type $sum)))
             (import "test" "stop" (func $stop (param i32)))
             (table funcref (elem $sum))
             (func (export "main") (call $stop (call_indirect (type $sum) {args} (i32.const 0)))))"#,
        params = "(param i32)".repeat(10),
    ));
    let whole = Call::main(&module, &[]).uncut();
    assert_eq!(whole.outcome, Outcome::Stopped(55));
    assert_eq!(Call::main(&module, &[]).finish(&[1], u64::MAX), whole);
}

#[test]
fn a_host_write_that_overruns_memory_traps_and_writes_nothing() {
    let module = module(
        r#"(module (import "test" "write" (func $write (param i32 i32))) (memory 1)
             (func (export "main") (call $write (i32.const 65530) (i32.const 7))))"#,
    );
    let ending = Call::main(&module, &[]).uncut();
    assert_eq!(ending.outcome, Outcome::Trapped(Trap::MemoryOutOfBounds));
    assert!(ending.pages.is_empty());
}

#[test]
fn the_costliest_operations_wait_for_a_step_that_fits_them() {
    let padding = "x".repeat(250 * 1024);
    let module = module(&format!(
        r#"(module (memory 32) (table 8192 funcref) (data "{padding}")
             (func (export "main") (local {locals})
               (memory.fill (i32.const 0) (i32.const 1) (i32.const 0x200000))
               (memory.copy (i32.const 0) (i32.const 0) (i32.const 0x200000))
               (memory.init 0 (i32.const 0) (i32.const 0) (i32.const {len}))
               (table.fill (i32.const 0) (ref.func 0) (i32.const 8192))
               (drop (memory.grow (i32.const -1)))
               (drop (table.grow (ref.null func) (i32.const -1)))
               (memory.fill (i32.const 0) (i32.const 1) (i32.const -1))))"#,
        locals = "i64 ".repeat(4090),
        len = padding.len(),
    ));
    const { assert!(LARGEST_PRICE.0 < 100_000) };
    let mut call = Call::main(&module, &[]);
    let outcome = loop {
        let before = call.machine.fuel_used().0;
        assert_eq!(call.step(1), Outcome::OutOfFuel);
        match call.step(LARGEST_PRICE.0) {
            Outcome::OutOfFuel => assert!(call.machine.fuel_used().0 > before + 1),
            outcome => break outcome,
        }
    };
    assert_eq!(outcome, Outcome::Trapped(Trap::MemoryOutOfBounds));
    assert_eq!(call.ending(outcome), Call::main(&module, &[]).uncut());
}

/// Notes which pages are asked for, and fails on one of them.
struct Watched {
    asked: RefCell<Vec<u32>>,
    broken: u32,
}

impl Pages for Watched {
    fn load(&self, index: u32, _: &mut Page) -> Result<bool, Fault> {
        self.asked.borrow_mut().push(index);
        if index == self.broken { Err("unreadable".into()) } else { Ok(false) }
    }
}

#[test]
fn a_step_loads_only_the_pages_it_touches_and_a_failed_load_is_no_result() {
    let module = module(
        r#"(module (memory 32) (func (export "main")
             (i32.store (i32.const 0x7000) (i32.load (i32.const 0x3000)))
             (drop (i32.load (i32.const 0x3ffe)))))"#,
    );
    let frozen = Call::main(&module, &[]).machine.freeze();
    let run = |broken| {
        let pages = Watched { asked: RefCell::default(), broken };
        let mut machine = Machine::thaw(&module, &frozen).unwrap();
        let outcome = machine.run(&mut Recorder::default(), &pages, Fuel(u64::MAX));
        let dirty: Vec<u32> = machine.dirty_pages().map(|(index, _)| index).collect();
        (outcome.map_err(|fault| fault.to_string()), pages.asked.take(), dirty)
    };
    assert_eq!(run(99), (Ok(Outcome::Returned(vec![])), vec![3, 7, 4], vec![7]));
    for broken in [3, 7, 4] {
        assert_eq!(run(broken).0, Err("unreadable".to_owned()));
    }
}
