//! Runs a step one instruction at a time. This is the definition of what code does and costs.
//!
//! Each instruction checks, charges, then executes. One that does not fit leaves no trace, and one
//! that traps has paid its fixed price.

use crate::code::{Body, Function, Instruction, Site};
use crate::error::Trap;
use crate::host::{Guest, Host, Interrupt, Meter};
use crate::limits::{MAX_FRAMES, MAX_STACK_VALUES};
use crate::machine::{Frame, Instance};
use crate::memory::Source;
use crate::module::Parts;
use crate::numeric::address;
use crate::price;

/// Room after any frame's base for every slot that 16 bits can name, so that indexing a frame
/// needs no bounds check. Only the part in use is ever touched.
pub(crate) const WINDOW: usize = 1 << 16;
pub(crate) type Stack = [u64; MAX_STACK_VALUES + WINDOW];

/// Arguments of a host call that are passed without allocating.
const INLINE_ARGS: usize = 8;

/// A machine while it runs.
pub(crate) struct Step<'a> {
    pub(crate) parts: &'a Parts,
    pub(crate) source: &'a Source<'a>,
    pub(crate) instance: &'a mut Instance,
    pub(crate) stack: &'a mut Stack,
    pub(crate) callers: &'a mut Vec<Frame>,
    pub(crate) top: Frame,
    pub(crate) meter: Meter,
    /// What the host has charged for the calls that returned.
    pub(crate) host_fuel: u64,
    /// The fuel that each site has used, if that is being counted. Nothing is then fused.
    pub(crate) profile: Option<&'a mut [u64]>,
}

impl Step<'_> {
    /// Runs until the call returns, with its results at the bottom of the stack, or until the
    /// instruction at `self.top` is interrupted.
    pub(crate) fn run<H: Host>(&mut self, host: &mut H) -> Result<(), Interrupt<H::Stop>> {
        loop {
            if self.profile.is_none()
                && self.parts.fused.can_enter(self.top.site, self.meter.left)
                && self.run_fused()?
            {
                return Ok(());
            }
            let (site, before) = (self.top.site, self.meter.left);
            let has_returned = self.instruction(host);
            if matches!(has_returned, Err(Interrupt::OutOfFuel)) {
                self.meter.left = before;
            }
            if let Some(profile) = &mut self.profile {
                profile[site as usize] += before - self.meter.left;
            }
            if has_returned? {
                return Ok(());
            }
        }
    }

    /// Runs one instruction, and returns whether the call returned.
    #[inline(always)]
    fn instruction<H: Host>(&mut self, host: &mut H) -> Result<bool, Interrupt<H::Stop>> {
        let Site { instruction, height, price, .. } = self.parts.code.sites[self.top.site as usize];
        self.meter.charge(price.into())?;
        let base = self.top.base as usize;
        let end = base + usize::from(height);
        let Instance { memory, globals, .. } = self.instance;
        let stack = &mut *self.stack;
        match instruction {
            Instruction::Enter(locals) => stack[end..end + usize::from(locals)].fill(0),
            Instruction::Unreachable => return Err(Trap::Unreachable.into()),
            Instruction::Br(jump) => return Ok(self.jump(jump, end)),
            Instruction::BrIf(jump) if stack[end - 1] != 0 => return Ok(self.jump(jump, end - 1)),
            Instruction::BrUnless(jump) if stack[end - 1] == 0 => {
                return Ok(self.jump(jump, end - 1));
            }
            Instruction::BrIf(_) | Instruction::BrUnless(_) | Instruction::Drop => {}
            Instruction::BrTable { first, last } => {
                let jump = first + last.min(stack[end - 1] as u32);
                return Ok(self.jump(jump, end - 1));
            }
            Instruction::Return(results) => {
                stack.copy_within(end - usize::from(results)..end, base);
                let Some(caller) = self.callers.pop() else { return Ok(true) };
                self.top = caller;
                return Ok(false);
            }
            Instruction::Call(function) => {
                self.call(host, &self.parts.code.functions[function as usize], end)?;
                return Ok(false);
            }
            Instruction::CallIndirect { signature, table } => {
                let table = &self.instance.tables[table as usize];
                let function = resolve(self.parts, table, stack[end - 1], signature)?;
                self.call(host, function, end - 1)?;
                return Ok(false);
            }
            Instruction::Select if stack[end - 1] == 0 => stack[end - 3] = stack[end - 2],
            Instruction::Select => {}
            Instruction::LocalGet(local) => stack[end] = stack[base + usize::from(local)],
            Instruction::LocalSet(local) | Instruction::LocalTee(local) => {
                stack[base + usize::from(local)] = stack[end - 1];
            }
            Instruction::GlobalGet(global) => stack[end] = globals[global as usize],
            Instruction::GlobalSet(global) => globals[global as usize] = stack[end - 1],
            Instruction::Const(value) => stack[end] = value,
            Instruction::Unary(unary) => stack[end - 1] = unary.apply(stack[end - 1]),
            Instruction::Binary(binary) => {
                stack[end - 2] = binary.apply(stack[end - 2], stack[end - 1])?;
            }
            Instruction::Compare(compare) => {
                stack[end - 2] = compare.holds(stack[end - 2], stack[end - 1]).into();
            }
            Instruction::FloatUnary(unary, precision) => {
                stack[end - 1] = unary.apply(precision, stack[end - 1])?;
            }
            Instruction::FloatBinary(binary, precision) => {
                stack[end - 2] = binary.apply(precision, stack[end - 2], stack[end - 1]);
            }
            Instruction::Load(load, offset) => {
                stack[end - 1] = memory.load(self.source, load, address(stack[end - 1], offset))?;
            }
            Instruction::Store(width, offset) => {
                memory.store(
                    self.source,
                    width,
                    address(stack[end - 2], offset),
                    stack[end - 1],
                )?;
            }
            Instruction::MemorySize => stack[end] = memory.wasm_pages().into(),
            Instruction::Bulk(bulk) => {
                memory.check_allowance()?;
                if self.parts.has_large_memory && self.part_of_bulk(bulk, end)? {
                    return Ok(false);
                }
                self.bulk(bulk, end)?;
            }
        }
        self.top.site += 1;
        Ok(false)
    }

    /// Takes a branch whose values end at `end`. The call has not returned.
    fn jump(&mut self, jump: u32, end: usize) -> bool {
        let jump = self.parts.code.jumps[jump as usize];
        let to = self.top.base as usize + usize::from(jump.to);
        self.stack.copy_within(end - usize::from(jump.values)..end, to);
        self.top.site = jump.site;
        false
    }

    /// Calls a function whose arguments end at `end`.
    fn call<H: Host>(
        &mut self,
        host: &mut H,
        function: &Function,
        end: usize,
    ) -> Result<(), Interrupt<H::Stop>> {
        let base = end - usize::from(function.params);
        match function.body {
            Body::Wasm { entry, slots } => {
                if !fits(self.callers.len() + 1, base, slots) {
                    return Err(Trap::StackOverflow.into());
                }
                self.callers.push(Frame { site: self.top.site + 1, ..self.top });
                self.top = Frame { site: entry, base: base as u32 };
            }
            Body::Host(import) => {
                self.instance.memory.check_allowance()?;
                self.meter.charge(price::CALL_HOST)?;
                let values = self.stack[base..end].iter().map(|&value| value as u32);
                let (mut inline, spilled) = ([0; INLINE_ARGS], values.len() > INLINE_ARGS);
                let args = if spilled {
                    &values.collect::<Vec<_>>()[..]
                } else {
                    inline.iter_mut().zip(values).for_each(|(arg, value)| *arg = value);
                    &inline[..end - base]
                };
                let (memory, before) = (&mut self.instance.memory, self.meter.left);
                let mut guest = Guest { memory, source: self.source, meter: &mut self.meter };
                // Without a result, this slot is dead.
                self.stack[base] = host.call(import as usize, args, &mut guest)?.into();
                self.host_fuel += before - self.meter.left;
                self.top.site += 1;
            }
        }
        Ok(())
    }
}

/// Whether a frame of `slots` at `base` may go on top of `frames` others.
#[inline(always)]
pub(crate) fn fits(frames: usize, base: usize, slots: u16) -> bool {
    frames < MAX_FRAMES && base + usize::from(slots) <= MAX_STACK_VALUES
}

/// The target of an indirect call.
#[inline(always)]
pub(crate) fn resolve<'a>(
    parts: &'a Parts,
    table: &[u32],
    index: u64,
    signature: u32,
) -> Result<&'a Function, Trap> {
    let reference = *table.get(index as u32 as usize).ok_or(Trap::TableOutOfBounds)?;
    let function = parts.code.functions.get(reference.wrapping_sub(1) as usize);
    match function.ok_or(Trap::NullFunction)? {
        function if function.signature == signature => Ok(function),
        _ => Err(Trap::WrongSignature),
    }
}
