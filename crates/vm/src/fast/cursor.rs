//! What each op does. Every method ends by calling the next op or by giving an [`Exit`].
//!
//! `fuel` is what the slice will have left at the end of the current trace, and is never negative
//! when an op begins. Sums are `wrapping` only to spare the checks: all are far from overflow.

use std::cell::Cell;
use std::hint::{cold_path, select_unpredictable};

use super::{Exit, Failure, Mode, Op, Run, Slots};
use crate::code::{Body, Instruction};
use crate::exact::{fits, resolve};
use crate::float::{FloatBinary, Precision};
use crate::machine::Frame;
use crate::numeric::{Binary, Compare, Load, Unary, Width, address};

/// Unwraps what fusing guarantees.
macro_rules! expect {
    ($option:expr) => {
        match $option {
            Some(value) => value,
            None => {
                cold_path();
                return Exit::Broken;
            }
        }
    };
}

/// A handler's arguments. It exists only in registers.
pub(super) struct Cursor<'r, 'a> {
    run: &'r mut Run<'a>,
    op: &'a Op,
    /// Begins with `op`, and has at least one more.
    ops: &'a [Op],
    slots: &'a Slots,
    last: u64,
    fuel: i64,
}

/// Runs ops from the entry at `run.top`.
#[inline]
pub(super) fn enter(run: &mut Run<'_>, fuel: i64) -> Exit {
    let (ops, top) = (run.ops, run.top);
    let slots = expect!(slots_at(run, top.base));
    expect!(Cursor::new(run, ops, slots, 0, fuel)).go_to(top.site)
}

#[inline(always)]
fn slots_at<'a>(run: &Run<'a>, base: u32) -> Option<&'a Slots> {
    run.stack.get(base as usize..)?.first_chunk()
}

impl<'r, 'a> Cursor<'r, 'a> {
    #[inline(always)]
    pub(super) fn new(
        run: &'r mut Run<'a>,
        ops: &'a [Op],
        slots: &'a Slots,
        last: u64,
        fuel: i64,
    ) -> Option<Self> {
        let [op, _, ..] = ops else {
            cold_path();
            return None;
        };
        Some(Self { run, op, ops, slots, last, fuel })
    }

    #[inline(always)]
    fn slot(&self, slot: u16) -> &'a Cell<u64> {
        &self.slots[usize::from(slot)]
    }

    #[inline(always)]
    fn operand(&self, mode: Mode, slot: u16) -> u64 {
        match mode {
            Mode::Slot => self.slot(slot).get(),
            Mode::Last => self.last,
            Mode::Constant => self.op.constant,
        }
    }

    #[inline(always)]
    fn operands(&self, a: Mode, b: Mode) -> (u64, u64) {
        (self.operand(a, self.op.a), self.operand(b, self.op.b))
    }

    #[inline(always)]
    fn next(self) -> Exit {
        (self.ops[1].handler)(self.run, &self.ops[1..], self.slots, self.last, self.fuel)
    }

    #[inline(always)]
    fn give(self, result: u64) -> Exit {
        self.slot(self.op.result).set(result);
        Self { last: result, ..self }.next()
    }

    /// Stops at `site`, giving back fuel that was paid but not used.
    #[inline(always)]
    fn exit(self, exit: Exit, site: u32, unused: i64) -> Exit {
        self.run.top.site = site;
        self.run.fuel = self.fuel.wrapping_add(unused);
        exit
    }

    /// Stops before `site`, whose trace is paid.
    #[inline(always)]
    fn exit_before(self, exit: Exit, site: u32) -> Exit {
        cold_path();
        let rest = expect!(self.run.starts.get(site as usize)).rest;
        self.exit(exit, site, rest.into())
    }

    #[inline(always)]
    fn fail(self, failure: Failure) -> Exit {
        cold_path();
        // There is no earlier failure to drop, and dropping would need a stack frame.
        std::mem::forget(self.run.failure.replace(failure));
        let op = self.op;
        self.exit(Exit::Failed, op.site, op.fuel.into())
    }

    /// Goes to the op of an entry, paying `price` for its trace.
    #[inline(always)]
    fn go(mut self, op: u32, site: u32, price: i64) -> Exit {
        self.fuel = self.fuel.wrapping_sub(price);
        if self.fuel < 0 {
            return self.exit_before(Exit::Paused, site);
        }
        let first = expect!(self.run.ops.get(op as usize));
        (first.handler)(self.run, &self.run.ops[op as usize..], self.slots, self.last, self.fuel)
    }

    /// Goes to an entry from the end of a trace.
    #[inline(always)]
    fn go_to(self, site: u32) -> Exit {
        let start = *expect!(self.run.starts.get(site as usize));
        self.go(start.op.map_or(0, u32::from), site, start.rest.into())
    }

    #[inline(always)]
    pub(super) fn hand_over(self) -> Exit {
        let site = self.op.site;
        self.exit(Exit::Handover, site, 0)
    }

    /// Zeroes `b` locals from the slot `a`, or a fixed larger number: the slots above are dead.
    #[inline(always)]
    pub(super) fn zero(self, rounded: Option<usize>) -> Exit {
        let (first, count) = (usize::from(self.op.a), rounded.unwrap_or(self.op.b.into()));
        expect!(self.slots.get(first..first + count)).iter().for_each(|local| local.set(0));
        self.next()
    }

    #[inline(always)]
    pub(super) fn global_get(self) -> Exit {
        let value = *expect!(self.run.instance.globals.get(self.op.index as usize));
        self.give(value)
    }

    #[inline(always)]
    pub(super) fn global_set(self, a: Mode) -> Exit {
        let value = self.operand(a, self.op.a);
        *expect!(self.run.instance.globals.get_mut(self.op.index as usize)) = value;
        self.next()
    }

    #[inline(always)]
    pub(super) fn memory_size(self) -> Exit {
        let size = self.run.instance.memory.wasm_pages();
        self.give(size.into())
    }

    #[inline(always)]
    pub(super) fn unary(self, unary: Unary, a: Mode) -> Exit {
        let result = unary.apply(self.operand(a, self.op.a));
        self.give(result)
    }

    #[inline(always)]
    pub(super) fn binary(self, binary: Binary, a: Mode, b: Mode) -> Exit {
        let (a, b) = self.operands(a, b);
        match binary.apply(a, b) {
            Ok(result) => self.give(result),
            Err(trap) => self.fail(Failure::Trap(trap)),
        }
    }

    /// These are many and rare, so the operation is read from the site.
    #[inline(always)]
    pub(super) fn float_unary(self, a: Mode) -> Exit {
        let site = expect!(self.run.parts.code.sites.get(self.op.site as usize));
        let Instruction::FloatUnary(unary, precision) = site.instruction else {
            return Exit::Broken;
        };
        match unary.apply(precision, self.operand(a, self.op.a)) {
            Ok(result) => self.give(result),
            Err(trap) => self.fail(Failure::Trap(trap)),
        }
    }

    #[inline(always)]
    pub(super) fn float_binary(
        self,
        binary: FloatBinary,
        precision: Precision,
        a: Mode,
        b: Mode,
    ) -> Exit {
        let (a, b) = self.operands(a, b);
        self.give(binary.apply(precision, a, b))
    }

    #[inline(always)]
    pub(super) fn compare(self, compare: Compare, a: Mode, b: Mode) -> Exit {
        let (a, b) = self.operands(a, b);
        self.give(compare.holds(a, b).into())
    }

    /// The condition is in the slot `index`.
    #[inline(always)]
    pub(super) fn select(self, a: Mode, b: Mode) -> Exit {
        let (a, b) = self.operands(a, b);
        let condition = self.slot(self.op.index as u16).get();
        self.give(select_unpredictable(condition != 0, a, b))
    }

    #[inline(always)]
    pub(super) fn load(self, load: Load, a: Mode) -> Exit {
        let address = address(self.operand(a, self.op.a), self.op.index);
        match self.run.instance.memory.load_resident(load, address) {
            Some(value) => self.give(value),
            None => access_slowly(self.run, self.ops, self.slots, address, self.fuel),
        }
    }

    #[inline(always)]
    pub(super) fn store(self, width: Width, a: Mode, b: Mode) -> Exit {
        let (a, value) = self.operands(a, b);
        let address = address(a, self.op.index);
        if self.run.instance.memory.store_resident(width, address, value) {
            return self.next();
        }
        self.run.stored = value;
        access_slowly(self.run, self.ops, self.slots, address, self.fuel)
    }

    #[inline(always)]
    pub(super) fn jump(self) -> Exit {
        let op = self.op;
        self.go(op.index, op.site, op.fuel.into())
    }

    #[inline(always)]
    pub(super) fn branch(self, compare: Compare, a: Mode, b: Mode) -> Exit {
        let (a, b) = self.operands(a, b);
        if compare.holds(a, b) { self.jump() } else { self.next() }
    }

    /// Takes the jump `index` if the slot `result` is not zero.
    #[inline(always)]
    pub(super) fn carry_if(mut self) -> Exit {
        let op = self.op;
        if self.slot(op.result).get() == 0 {
            return self.next();
        }
        self.fuel = self.fuel.wrapping_add(op.fuel.into());
        self.take(op.index, true)
    }

    /// Takes one of the jumps `index..=index + site`.
    #[inline(always)]
    pub(super) fn jump_by_table(self, a: Mode, carries: bool) -> Exit {
        let choice = self.op.site.min(self.operand(a, self.op.a) as u32);
        let jump = self.op.index.wrapping_add(choice);
        self.take(jump, carries)
    }

    /// Takes a jump whose values end at the slot `result`.
    #[inline(always)]
    fn take(self, jump: u32, carries: bool) -> Exit {
        let jump = *expect!(self.run.parts.code.jumps.get(jump as usize));
        if carries {
            self.move_down(jump.to, self.op.result.wrapping_sub(jump.values), jump.values);
        }
        self.go_to(jump.site)
    }

    #[inline(always)]
    fn move_down(&self, to: u16, from: u16, count: u16) {
        for index in 0..count {
            self.slot(to.wrapping_add(index)).set(self.slot(from.wrapping_add(index)).get());
        }
    }

    /// Calls from the site `constant` a function of `b` slots whose arguments begin at `a`.
    #[inline(always)]
    pub(super) fn call(mut self) -> Exit {
        let (op, site) = (self.op, self.op.constant as u32);
        if self.push_frame(site, op.a, op.b).is_none() {
            return self.exit_before(Exit::Handover, site);
        }
        self.jump()
    }

    /// Calls the element that the slot `a` names in the table `b`, with the signature `index`.
    /// The exact interpreter repeats a call that traps or goes to the host.
    #[inline(always)]
    pub(super) fn call_indirect(mut self) -> Exit {
        let op = self.op;
        let table = expect!(self.run.instance.tables.get(usize::from(op.b)));
        if let Ok(callee) = resolve(self.run.parts, table, self.slot(op.a).get(), op.index)
            && let Body::Wasm { entry, slots } = callee.body
            && self.push_frame(op.site, op.a.wrapping_sub(callee.params), slots).is_some()
        {
            return self.go_to(entry);
        }
        self.exit_before(Exit::Handover, op.site)
    }

    /// Leaves to the exact interpreter a call that overflows the stack or must grow the list.
    #[inline(always)]
    fn push_frame(&mut self, site: u32, first_slot: u16, slots: u16) -> Option<()> {
        let base = self.run.top.base.wrapping_add(first_slot.into());
        let depth = self.run.callers.len();
        if !fits(depth + 1, base as usize, slots) || depth == self.run.callers.capacity() {
            return None;
        }
        let slots = slots_at(self.run, base)?;
        self.run.callers.push(Frame { site: site.wrapping_add(1), base: self.run.top.base });
        (self.slots, self.run.top.base) = (slots, base);
        Some(())
    }

    #[inline(always)]
    pub(super) fn return_one(self, a: Mode) -> Exit {
        self.slot(0).set(self.operand(a, self.op.a));
        self.leave()
    }

    /// Returns `b` values from the slot `a`.
    #[inline(always)]
    pub(super) fn return_many(self) -> Exit {
        self.move_down(0, self.op.a, self.op.b);
        self.leave()
    }

    #[inline(always)]
    pub(super) fn leave(mut self) -> Exit {
        let Some(caller) = self.run.callers.pop() else {
            let site = self.op.site;
            return self.exit(Exit::Returned, site, 0);
        };
        self.run.top.base = caller.base;
        self.slots = expect!(slots_at(self.run, caller.base));
        self.go_to(caller.site)
    }
}

/// A load or a store whose page is not resident, or that crosses a page or the end of memory.
#[cold]
#[inline(never)]
fn access_slowly<'a>(
    run: &mut Run<'a>,
    ops: &'a [Op],
    slots: &'a Slots,
    address: u64,
    fuel: i64,
) -> Exit {
    let cursor = expect!(Cursor::new(run, ops, slots, 0, fuel));
    let Run { instance, source, parts, stored, .. } = cursor.run;
    let loaded = match parts.code.sites[cursor.op.site as usize].instruction {
        Instruction::Load(load, _) => instance.memory.load(source, load, address).map(Some),
        Instruction::Store(width, _) => {
            instance.memory.store(source, width, address, *stored).map(|()| None)
        }
        _ => return Exit::Broken,
    };
    match loaded {
        Ok(Some(value)) => cursor.give(value),
        Ok(None) => cursor.next(),
        Err(error) => cursor.fail(Failure::Access(error)),
    }
}
