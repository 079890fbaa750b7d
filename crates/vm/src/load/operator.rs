//! Maps each validated operator that is not control flow to its instruction.

use wasmparser::Operator as O;

use super::{Global, Loader, float};
use crate::code::{Bulk, Instruction};
use crate::numeric::{Binary, Compare, Load, Unary, Width};

impl Loader {
    pub(super) fn straight(&self, operator: &O<'_>) -> Option<Instruction> {
        Some(match *operator {
            O::Drop => Instruction::Drop,
            O::Select | O::TypedSelect { .. } => Instruction::Select,
            O::LocalGet { local_index } => Instruction::LocalGet(local_index as u16),
            O::LocalSet { local_index } => Instruction::LocalSet(local_index as u16),
            O::LocalTee { local_index } => Instruction::LocalTee(local_index as u16),
            O::GlobalGet { global_index } => match self.globals[global_index as usize] {
                Global::Constant(value) => Instruction::Const(value),
                Global::Mutable(index) => Instruction::GlobalGet(index),
            },
            O::GlobalSet { global_index } => match self.globals[global_index as usize] {
                Global::Constant(_) => return None,
                Global::Mutable(index) => Instruction::GlobalSet(index),
            },
            O::I32Const { value } => Instruction::Const((value as u32).into()),
            O::I64Const { value } => Instruction::Const(value as u64),
            O::RefNull { .. } => Instruction::Const(0),
            O::RefFunc { function_index } => Instruction::Const(u64::from(function_index) + 1),
            O::MemorySize { .. } => Instruction::MemorySize,
            _ => {
                return (binary(operator).map(Instruction::Binary))
                    .or_else(|| access(operator))
                    .or_else(|| compare(operator).map(Instruction::Compare))
                    .or_else(|| unary(operator).map(Instruction::Unary))
                    .or_else(|| bulk(operator).map(Instruction::Bulk))
                    .or_else(|| float::instruction(operator).filter(|_| self.has_floats));
            }
        })
    }
}

fn access(operator: &O<'_>) -> Option<Instruction> {
    // Validation keeps the offset of a 32-bit memory within 32 bits.
    let load = |load, memarg: wasmparser::MemArg| Instruction::Load(load, memarg.offset as u32);
    let store = |width, memarg: wasmparser::MemArg| Instruction::Store(width, memarg.offset as u32);
    Some(match *operator {
        O::I32Load8U { memarg } | O::I64Load8U { memarg } => load(Load::U8, memarg),
        O::I32Load16U { memarg } | O::I64Load16U { memarg } => load(Load::U16, memarg),
        O::I32Load { memarg } | O::I64Load32U { memarg } => load(Load::U32, memarg),
        O::I64Load { memarg } => load(Load::U64, memarg),
        O::I32Load8S { memarg } => load(Load::S8To32, memarg),
        O::I32Load16S { memarg } => load(Load::S16To32, memarg),
        O::I64Load8S { memarg } => load(Load::S8To64, memarg),
        O::I64Load16S { memarg } => load(Load::S16To64, memarg),
        O::I64Load32S { memarg } => load(Load::S32To64, memarg),
        O::I32Store8 { memarg } | O::I64Store8 { memarg } => store(Width::One, memarg),
        O::I32Store16 { memarg } | O::I64Store16 { memarg } => store(Width::Two, memarg),
        O::I32Store { memarg } | O::I64Store32 { memarg } => store(Width::Four, memarg),
        O::I64Store { memarg } => store(Width::Eight, memarg),
        _ => return None,
    })
}

fn unary(operator: &O<'_>) -> Option<Unary> {
    Some(match operator {
        O::I32Eqz | O::I64Eqz | O::RefIsNull => Unary::Eqz,
        O::I32Clz => Unary::Clz32,
        O::I64Clz => Unary::Clz64,
        O::I32Ctz => Unary::Ctz32,
        O::I64Ctz => Unary::Ctz64,
        O::I32Popcnt | O::I64Popcnt => Unary::Popcnt,
        O::I32WrapI64 => Unary::Wrap,
        O::I64ExtendI32U => Unary::Widen,
        O::I32Extend8S => Unary::S8To32,
        O::I32Extend16S => Unary::S16To32,
        O::I64Extend8S => Unary::S8To64,
        O::I64Extend16S => Unary::S16To64,
        O::I64Extend32S | O::I64ExtendI32S => Unary::S32To64,
        _ => return None,
    })
}

fn compare(operator: &O<'_>) -> Option<Compare> {
    Some(match operator {
        O::I32Eq | O::I64Eq => Compare::Eq,
        O::I32Ne | O::I64Ne => Compare::Ne,
        O::I32LtU | O::I64LtU => Compare::LtU,
        O::I32LeU | O::I64LeU => Compare::LeU,
        O::I32GtU | O::I64GtU => Compare::GtU,
        O::I32GeU | O::I64GeU => Compare::GeU,
        O::I32LtS => Compare::LtS32,
        O::I32LeS => Compare::LeS32,
        O::I32GtS => Compare::GtS32,
        O::I32GeS => Compare::GeS32,
        O::I64LtS => Compare::LtS64,
        O::I64LeS => Compare::LeS64,
        O::I64GtS => Compare::GtS64,
        O::I64GeS => Compare::GeS64,
        _ => return None,
    })
}

fn binary(operator: &O<'_>) -> Option<Binary> {
    Some(match operator {
        O::I32And | O::I64And => Binary::And,
        O::I32Or | O::I64Or => Binary::Or,
        O::I32Xor | O::I64Xor => Binary::Xor,
        O::I32Add => Binary::Add32,
        O::I32Sub => Binary::Sub32,
        O::I32Mul => Binary::Mul32,
        O::I32Shl => Binary::Shl32,
        O::I32ShrU => Binary::ShrU32,
        O::I32ShrS => Binary::ShrS32,
        O::I32Rotl => Binary::Rotl32,
        O::I32Rotr => Binary::Rotr32,
        O::I64Add => Binary::Add64,
        O::I64Sub => Binary::Sub64,
        O::I64Mul => Binary::Mul64,
        O::I64Shl => Binary::Shl64,
        O::I64ShrU => Binary::ShrU64,
        O::I64ShrS => Binary::ShrS64,
        O::I64Rotl => Binary::Rotl64,
        O::I64Rotr => Binary::Rotr64,
        O::I32DivU | O::I64DivU => Binary::DivU,
        O::I32RemU | O::I64RemU => Binary::RemU,
        O::I32DivS => Binary::DivS32,
        O::I32RemS => Binary::RemS32,
        O::I64DivS => Binary::DivS64,
        O::I64RemS => Binary::RemS64,
        _ => return None,
    })
}

fn bulk(operator: &O<'_>) -> Option<Bulk> {
    Some(match *operator {
        O::MemoryGrow { .. } => Bulk::MemoryGrow,
        O::MemoryFill { .. } => Bulk::MemoryFill,
        O::MemoryCopy { .. } => Bulk::MemoryCopy,
        O::MemoryInit { data_index, .. } => Bulk::MemoryInit { segment: data_index },
        O::DataDrop { data_index } => Bulk::DataDrop { segment: data_index },
        O::TableGet { table } => Bulk::TableGet { table },
        O::TableSet { table } => Bulk::TableSet { table },
        O::TableSize { table } => Bulk::TableSize { table },
        O::TableGrow { table } => Bulk::TableGrow { table },
        O::TableFill { table } => Bulk::TableFill { table },
        O::TableCopy { dst_table, src_table } => Bulk::TableCopy { to: dst_table, from: src_table },
        O::TableInit { elem_index, table } => Bulk::TableInit { table, segment: elem_index },
        O::ElemDrop { elem_index } => Bulk::ElemDrop { segment: elem_index },
        _ => return None,
    })
}
