//! Fuses sites into ops, in one pass.
//!
//! Pushing a local or a constant makes no op: the value is *deferred*, and whatever pops it reads
//! it from where it is. A result that the next instruction stores in a local is written straight
//! there, and a comparison joins the branch that tests it. Nothing is deferred across an entry,
//! a branch or a call, and effects and traps keep their order.

use std::num::NonZeroU32;

use super::trace::{self, Plan};
use super::{Fused, Handler, Mode, Op, Start, handler};
use crate::code::{Body, Code, Instruction, Site};
use crate::numeric::{Compare, Unary};

/// Bounds the search that each write to a local makes, which keeps fusing linear.
const MAX_DEFERRED: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Value {
    Slot(u16),
    Constant(u64),
}

/// For an op with fewer than two operands.
const UNUSED: Value = Value::Slot(0);

struct Fuser<'a> {
    code: &'a Code,
    plans: Vec<Plan>,
    ops: Vec<Op>,
    /// Ops whose `index` is to become the op of their `site`.
    branches: Vec<usize>,
    /// Operand slots that were not written, with what they stand for, in ascending order.
    deferred: Vec<(u16, Value)>,
    /// The slot that holds the last op's result.
    last: Option<u16>,
    /// The site at hand.
    at: usize,
}

pub(super) fn fuse(code: &Code) -> Fused {
    let plans = trace::plan(code);
    let mut starts: Vec<_> = plans.iter().map(|plan| Start { op: None, rest: plan.rest }).collect();
    let (ops, branches, deferred) = Default::default();
    let mut fuser = Fuser { code, plans, ops, branches, deferred, last: None, at: 0 };
    // No entry has op 0, and every real op has one after it.
    fuser.emit(handler::BROKEN);
    while let Some(site) = code.sites.get(fuser.at) {
        let plan = fuser.plans[fuser.at];
        if plan.is_entry {
            fuser.flush();
            if plan.is_split {
                fuser.emit(handler::JUMP);
                fuser.aim(fuser.at as u32, 0);
            }
            fuser.last = None;
            starts[fuser.at].op = NonZeroU32::new(fuser.ops.len() as u32);
        }
        fuser.site(site);
        fuser.at += 1;
    }
    fuser.ops.push(fuser.ops[0]);

    let Fuser { mut ops, branches, .. } = fuser;
    for branch in branches {
        let op = &mut ops[branch];
        op.index = starts[op.site as usize].op.expect("a branch goes to an entry").get();
    }
    ops.shrink_to_fit();
    Fused { ops, starts }
}

impl Fuser<'_> {
    fn site(&mut self, site: &Site) {
        if trace::is_handed_over(self.code, site) {
            self.flush();
            self.emit(handler::HANDOVER);
            return;
        }
        let height = site.height;
        match site.instruction {
            Instruction::Enter(locals) => {
                let op = self.emit(handler::enter(locals));
                (op.a, op.b) = (height, locals);
            }
            Instruction::Drop => _ = self.pop(height - 1),
            Instruction::Const(value) => self.defer(height, Value::Constant(value)),
            Instruction::LocalGet(local) => self.defer(height, Value::Slot(local)),
            Instruction::LocalSet(local) | Instruction::LocalTee(local) => {
                let value = self.pop(height - 1);
                self.before_writing(local);
                self.copy(local, value);
                if site.instruction == Instruction::LocalTee(local) {
                    self.defer(height - 1, Value::Slot(local));
                }
            }
            Instruction::GlobalGet(global) => {
                self.produce(height, [UNUSED; 2], |_, _| handler::GLOBAL_GET).index = global;
            }
            Instruction::GlobalSet(global) => {
                let value = self.pop(height - 1);
                self.consume([value, UNUSED], |a, _| handler::global_set(a)).index = global;
            }
            Instruction::MemorySize => {
                self.produce(height, [UNUSED; 2], |_, _| handler::MEMORY_SIZE);
            }
            Instruction::Unary(Unary::Widen) => {}
            Instruction::Unary(Unary::Eqz) => {
                let value = self.pop(height - 1);
                let operands = self.with_one_constant(height - 1, value, Value::Constant(0));
                self.compare(Compare::Eq, height - 1, operands);
            }
            Instruction::Unary(unary) => {
                let value = self.pop(height - 1);
                self.produce(height - 1, [value, UNUSED], |a, _| handler::unary(unary, a));
            }
            Instruction::Binary(binary) => {
                let operands = self.pop_two(height - 2);
                self.produce(height - 2, operands, |a, b| handler::binary(binary, a, b));
            }
            Instruction::Compare(compare) => {
                let operands = self.pop_two(height - 2);
                self.compare(compare, height - 2, operands);
            }
            Instruction::FloatUnary(..) => {
                let value = self.pop(height - 1);
                self.produce(height - 1, [value, UNUSED], |a, _| handler::float_unary(a));
            }
            Instruction::FloatBinary(binary, precision) => {
                let operands = self.pop_two(height - 2);
                let pick = |a, b| handler::float_binary(binary, precision, a, b);
                self.produce(height - 2, operands, pick);
            }
            Instruction::Select => {
                let condition = self.pop(height - 1);
                let condition = self.in_slot(height - 1, condition);
                let operands = self.pop_two(height - 3);
                let op = self.produce(height - 3, operands, handler::select);
                op.index = condition.into();
            }
            Instruction::Load(load, offset) => {
                let address = self.pop(height - 1);
                let op = self.produce(height - 1, [address, UNUSED], |a, _| handler::load(load, a));
                op.index = offset;
            }
            Instruction::Store(width, offset) => {
                let operands = self.pop_two(height - 2);
                self.consume(operands, |a, b| handler::store(width, a, b)).index = offset;
                self.last = None;
            }
            _ => self.control(site),
        }
    }

    fn control(&mut self, site: &Site) {
        let height = site.height;
        match site.instruction {
            Instruction::Br(index) => {
                let jump = self.code.jumps[index as usize];
                if jump.values == 1 {
                    let value = self.pop(height - 1);
                    self.flush();
                    self.copy(jump.to, value);
                } else if self.carries(index, height) {
                    return self.jump_by_table(index, 0, Value::Constant(0), height);
                }
                self.flush();
                self.emit(handler::JUMP);
                self.aim(jump.site, 0);
            }
            Instruction::BrIf(index) if self.carries(index, height - 1) => {
                self.flush();
                let op = self.emit(handler::CARRY_IF);
                (op.index, op.result) = (index, height - 1);
            }
            Instruction::BrIf(_) | Instruction::BrUnless(_) => {
                let condition = self.pop(height - 1);
                let operands = self.with_one_constant(height - 1, condition, Value::Constant(0));
                self.branch(Compare::Ne, operands);
            }
            Instruction::BrTable { first, last } => {
                let choice = self.pop(height - 1);
                self.jump_by_table(first, last, choice, height - 1);
            }
            Instruction::Return(1) => {
                let value = self.pop(height - 1);
                self.deferred.clear();
                self.consume([value, UNUSED], |a, _| handler::return_one(a));
            }
            Instruction::Return(results) => {
                self.flush();
                let op = self.emit(handler::return_many(results));
                (op.a, op.b) = (height - results, results);
            }
            Instruction::Call(callee) => {
                let callee = self.code.functions[callee as usize];
                let Body::Wasm { entry, slots } = callee.body else {
                    unreachable!("host calls are handed over")
                };
                self.flush();
                let at = self.at as u64;
                let op = self.emit(handler::CALL);
                (op.a, op.b, op.constant) = (height - callee.params, slots, at);
                self.aim(entry, 0);
            }
            Instruction::CallIndirect { signature, table } => {
                self.flush();
                let op = self.emit(handler::CALL_INDIRECT);
                (op.a, op.b, op.index) = (height - 1, table as u16, signature);
            }
            _ => unreachable!("every other instruction is handed over or falls through"),
        }
    }

    /// Appends an op that stands for the site at hand.
    fn emit(&mut self, handler: Handler) -> &mut Op {
        let (site, fuel) = (self.at as u32, self.paid_ahead());
        self.ops.push_mut(Op { handler, constant: 0, index: 0, site, result: 0, a: 0, b: 0, fuel })
    }

    /// The price of the rest of the trace after the site at hand.
    fn paid_ahead(&self) -> i16 {
        let price = self.code.sites.get(self.at).map_or(0, |site| site.price);
        self.plans[self.at].rest.saturating_sub(price) as i16
    }

    /// Makes the last op a branch to an entry.
    fn aim(&mut self, site: u32, paid_ahead: i16) {
        let branch = self.ops.len() - 1;
        self.ops[branch].site = site;
        self.ops[branch].fuel = self.plans[site as usize].rest as i16 - paid_ahead;
        self.branches.push(branch);
    }

    /// Appends an op that reads two operands, of which at most one is a constant.
    fn consume(&mut self, values: [Value; 2], pick: impl Fn(Mode, Mode) -> Handler) -> &mut Op {
        let mut constant = 0;
        let [(a_mode, a), (b_mode, b)] = values.map(|value| match value {
            Value::Slot(slot) if self.last == Some(slot) => (Mode::Last, slot),
            Value::Slot(slot) => (Mode::Slot, slot),
            Value::Constant(value) => {
                constant = value;
                (Mode::Constant, 0)
            }
        });
        let op = self.emit(pick(a_mode, b_mode));
        (op.a, op.b, op.constant) = (a, b, constant);
        op
    }

    /// Appends an op whose result belongs in `slot`, or in the local that is set from it at once.
    fn produce(
        &mut self,
        slot: u16,
        values: [Value; 2],
        pick: impl Fn(Mode, Mode) -> Handler,
    ) -> &mut Op {
        let next = self.next();
        let result = match next {
            Some(Instruction::LocalSet(local) | Instruction::LocalTee(local)) => local,
            _ => slot,
        };
        self.before_writing(result);
        self.consume(values, pick).result = result;
        let index = self.ops.len() - 1;
        self.last = Some(result);
        self.at += usize::from(result != slot);
        if next == Some(Instruction::LocalTee(result)) {
            self.defer(slot, Value::Slot(result));
        }
        &mut self.ops[index]
    }

    /// The next instruction, if nothing but the one at hand leads to it.
    fn next(&self) -> Option<Instruction> {
        (!self.plans[self.at + 1].is_entry).then(|| self.code.sites[self.at + 1].instruction)
    }

    fn compare(&mut self, compare: Compare, slot: u16, operands: [Value; 2]) {
        match self.next() {
            Some(Instruction::BrIf(jump) | Instruction::BrUnless(jump))
                if !self.carries(jump, slot)
                    && !trace::is_handed_over(self.code, &self.code.sites[self.at + 1]) =>
            {
                self.at += 1;
                self.branch(compare, operands);
            }
            _ => _ = self.produce(slot, operands, |a, b| handler::compare(compare, a, b)),
        }
    }

    /// Fuses the conditional branch at hand, whose condition is the comparison.
    fn branch(&mut self, compare: Compare, operands: [Value; 2]) {
        let (jump, compare) = match self.code.sites[self.at].instruction {
            Instruction::BrIf(jump) => (jump, compare),
            Instruction::BrUnless(jump) => (jump, compare.negated()),
            _ => unreachable!("the site at hand is a conditional branch"),
        };
        self.flush();
        self.consume(operands, |a, b| handler::branch(compare, a, b));
        self.aim(self.code.jumps[jump as usize].site, self.paid_ahead());
    }

    /// Whether a jump must move values that end at `end`.
    fn carries(&self, jump: u32, end: u16) -> bool {
        let jump = self.code.jumps[jump as usize];
        jump.values > 0 && jump.to + jump.values != end
    }

    fn jump_by_table(&mut self, first: u32, last: u32, choice: Value, end: u16) {
        self.flush();
        let carries = self.code.jumps[first as usize].values > 0;
        let op = self.consume([choice, UNUSED], |a, _| handler::jump_by_table(a, carries));
        (op.index, op.site, op.result) = (first, last, end);
    }

    fn defer(&mut self, slot: u16, value: Value) {
        if self.deferred.len() == MAX_DEFERRED {
            self.flush();
        }
        self.deferred.push((slot, value));
    }

    fn pop(&mut self, slot: u16) -> Value {
        let deferred = self.deferred.pop_if(|(top, _)| *top == slot);
        deferred.map_or(Value::Slot(slot), |(_, value)| value)
    }

    /// Pops the operands in `slot` and above it.
    fn pop_two(&mut self, slot: u16) -> [Value; 2] {
        let (b, a) = (self.pop(slot + 1), self.pop(slot));
        self.with_one_constant(slot, a, b)
    }

    /// An op has room for one constant, so if both are, `a` goes to its slot.
    fn with_one_constant(&mut self, slot: u16, a: Value, b: Value) -> [Value; 2] {
        match b {
            Value::Constant(_) => [Value::Slot(self.in_slot(slot, a)), b],
            Value::Slot(_) => [a, b],
        }
    }

    /// A slot that holds the value popped from `slot`.
    fn in_slot(&mut self, slot: u16, value: Value) -> u16 {
        if let Value::Slot(holder) = value {
            return holder;
        }
        self.copy(slot, value);
        slot
    }

    fn copy(&mut self, to: u16, value: Value) {
        if value != Value::Slot(to) {
            self.consume([value, UNUSED], |a, _| handler::unary(Unary::Widen, a)).result = to;
            self.last = Some(to);
        }
    }

    fn before_writing(&mut self, slot: u16) {
        if self.deferred.iter().any(|(_, value)| *value == Value::Slot(slot)) {
            self.flush();
        }
    }

    /// Puts every deferred value in its slot.
    fn flush(&mut self) {
        while let Some((slot, value)) = self.deferred.pop() {
            self.copy(slot, value);
        }
    }
}
