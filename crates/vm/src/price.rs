//! What each operation costs in fuel.
//!
//! A price depends on the Wasm and on the operation's operands, never on a cache, a cut or the
//! interpreter's inner form. `block`, `loop`, `nop` and a block's `end` do nothing and are free.

use marrowgate_types::Fuel;

use crate::code::{Body, Code, Instruction};
use crate::float::{FloatBinary, FloatUnary};
use crate::limits::{Limits, MAX_FRAME_VALUES, MAX_MODULE_BYTES, MAX_TABLE_ELEMENTS};

const PLAIN: u16 = 1;
const MEMORY_ACCESS: u16 = 3;
const DIVISION: u16 = 4;
/// Some processors take 40 ns over a subnormal operand, so these are well above the usual cost.
const FLOAT: u16 = 3;
/// Division, roots, rounding and conversions.
const SLOW_FLOAT: u16 = 6;
const BR_TABLE: u16 = 4;
const CALL: u16 = 4;
const ENTER: u16 = 2;
const RETURN: u16 = 2;
const CALL_INDIRECT: u16 = 10;
/// Added for reaching the host, beside what the host charges.
pub(crate) const CALL_HOST: u64 = 16;
/// The fixed part of every table instruction, bulk memory instruction and `memory.grow`.
pub(crate) const BULK: u16 = 20;

const START: u64 = 256;

/// The costliest indivisible operation under the default [`Limits`].
pub const LARGEST_PRICE: Fuel = Limits::DEFAULT.largest_price();

/// The part of an instruction's price that does not depend on its operands.
pub(crate) fn of(instruction: Instruction, code: &Code) -> u16 {
    let carried = |jump: u32| carry(code.jumps[jump as usize].values);
    match instruction {
        Instruction::Enter(locals) => ENTER + locals / 2,
        Instruction::Br(jump) | Instruction::BrIf(jump) => PLAIN + carried(jump),
        Instruction::BrTable { first, .. } => BR_TABLE + carried(first),
        Instruction::Return(results) => RETURN + carry(results),
        Instruction::Call(function) => match code.functions[function as usize].body {
            Body::Host(_) => 0,
            Body::Wasm { .. } => CALL,
        },
        Instruction::CallIndirect { .. } => CALL_INDIRECT,
        Instruction::Binary(binary) if binary.divides() => DIVISION,
        Instruction::FloatUnary(FloatUnary::Abs | FloatUnary::Neg, _) => PLAIN,
        Instruction::FloatUnary(..) | Instruction::FloatBinary(FloatBinary::Div, _) => SLOW_FLOAT,
        Instruction::FloatBinary(..) => FLOAT,
        Instruction::Load(..) | Instruction::Store(..) => MEMORY_ACCESS,
        Instruction::Bulk(_) => BULK,
        _ => PLAIN,
    }
}

/// Added to a branch or a return that carries this many values.
const fn carry(values: u16) -> u16 {
    if values > 1 { 2 + values } else { 0 }
}

/// Added for bytes of memory filled or copied.
pub(crate) const fn bytes(count: u32) -> u64 {
    count as u64 / 32
}

/// Added for table elements made, filled or copied.
pub(crate) const fn elements(count: u32) -> u64 {
    count as u64 / 4
}

/// Added for 64 KiB pages of new memory.
pub(crate) const fn wasm_pages(count: u32) -> u64 {
    count as u64 * 1024
}

/// The same for one page beyond an ordinary call's memory. Fuel alone then bounds the pages that a
/// call can have written by the end of its first run.
pub(crate) const LARGE_WASM_PAGE: u64 = 32 * 1024;

/// Instantiating a module, which every call does first.
pub(crate) const fn start(module_bytes: usize, memory_pages: u32, table_elements: usize) -> u64 {
    START + module_bytes as u64 / 8 + wasm_pages(memory_pages) + elements(table_elements as u32)
}

impl Limits {
    /// The costliest indivisible operation, host calls aside. A step that offers less could stall
    /// a call for ever.
    pub const fn largest_price(&self) -> Fuel {
        // Growing memory or a table, and anything priced by a frame's size, cost less than this.
        let start = start(MAX_MODULE_BYTES, self.max_wasm_pages(), MAX_TABLE_ELEMENTS);
        let copy = BULK as u64 + bytes(self.max_memory_bytes);
        Fuel(if start > copy { start } else { copy })
    }
}

const _: () =
    assert!(((BR_TABLE + carry(MAX_FRAME_VALUES as u16)) as u64) < start(MAX_MODULE_BYTES, 0, 0));
