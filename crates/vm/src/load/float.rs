//! Maps each operator on floats to its instruction.

use wasmparser::Operator as O;

use crate::code::Instruction;
use crate::float::Integer::{S32, S64, U32, U64};
use crate::float::Precision::{Double, Single};
use crate::float::{FloatBinary, FloatUnary};
use crate::numeric::{Load, Unary, Width};

pub(super) fn instruction(operator: &O<'_>) -> Option<Instruction> {
    moving(operator).or_else(|| binary(operator)).or_else(|| unary(operator))
}

/// These leave a float's bits as they are, so they are the instructions on integers.
fn moving(operator: &O<'_>) -> Option<Instruction> {
    Some(match *operator {
        O::F32Const { value } => Instruction::Const(value.bits().into()),
        O::F64Const { value } => Instruction::Const(value.bits()),
        O::F32Load { memarg } => Instruction::Load(Load::U32, memarg.offset as u32),
        O::F64Load { memarg } => Instruction::Load(Load::U64, memarg.offset as u32),
        O::F32Store { memarg } => Instruction::Store(Width::Four, memarg.offset as u32),
        O::F64Store { memarg } => Instruction::Store(Width::Eight, memarg.offset as u32),
        O::I32ReinterpretF32
        | O::I64ReinterpretF64
        | O::F32ReinterpretI32
        | O::F64ReinterpretI64 => Instruction::Unary(Unary::Widen),
        _ => return None,
    })
}

fn unary(operator: &O<'_>) -> Option<Instruction> {
    use FloatUnary as F;
    let (unary, precision) = match operator {
        O::F32Abs => (F::Abs, Single),
        O::F32Neg => (F::Neg, Single),
        O::F32Ceil => (F::Ceil, Single),
        O::F32Floor => (F::Floor, Single),
        O::F32Trunc => (F::Trunc, Single),
        O::F32Nearest => (F::Nearest, Single),
        O::F32Sqrt => (F::Sqrt, Single),
        O::F64PromoteF32 => (F::ToOtherPrecision, Single),
        O::I32TruncF32S => (F::To(S32), Single),
        O::I32TruncSatF32S => (F::SaturatingTo(S32), Single),
        O::F32ConvertI32S => (F::From(S32), Single),
        O::I32TruncF32U => (F::To(U32), Single),
        O::I32TruncSatF32U => (F::SaturatingTo(U32), Single),
        O::F32ConvertI32U => (F::From(U32), Single),
        O::I64TruncF32S => (F::To(S64), Single),
        O::I64TruncSatF32S => (F::SaturatingTo(S64), Single),
        O::F32ConvertI64S => (F::From(S64), Single),
        O::I64TruncF32U => (F::To(U64), Single),
        O::I64TruncSatF32U => (F::SaturatingTo(U64), Single),
        O::F32ConvertI64U => (F::From(U64), Single),
        O::F64Abs => (F::Abs, Double),
        O::F64Neg => (F::Neg, Double),
        O::F64Ceil => (F::Ceil, Double),
        O::F64Floor => (F::Floor, Double),
        O::F64Trunc => (F::Trunc, Double),
        O::F64Nearest => (F::Nearest, Double),
        O::F64Sqrt => (F::Sqrt, Double),
        O::F32DemoteF64 => (F::ToOtherPrecision, Double),
        O::I32TruncF64S => (F::To(S32), Double),
        O::I32TruncSatF64S => (F::SaturatingTo(S32), Double),
        O::F64ConvertI32S => (F::From(S32), Double),
        O::I32TruncF64U => (F::To(U32), Double),
        O::I32TruncSatF64U => (F::SaturatingTo(U32), Double),
        O::F64ConvertI32U => (F::From(U32), Double),
        O::I64TruncF64S => (F::To(S64), Double),
        O::I64TruncSatF64S => (F::SaturatingTo(S64), Double),
        O::F64ConvertI64S => (F::From(S64), Double),
        O::I64TruncF64U => (F::To(U64), Double),
        O::I64TruncSatF64U => (F::SaturatingTo(U64), Double),
        O::F64ConvertI64U => (F::From(U64), Double),
        _ => return None,
    };
    Some(Instruction::FloatUnary(unary, precision))
}

fn binary(operator: &O<'_>) -> Option<Instruction> {
    use FloatBinary as F;
    let (binary, precision) = match operator {
        O::F32Add => (F::Add, Single),
        O::F32Sub => (F::Sub, Single),
        O::F32Mul => (F::Mul, Single),
        O::F32Div => (F::Div, Single),
        O::F32Min => (F::Min, Single),
        O::F32Max => (F::Max, Single),
        O::F32Copysign => (F::Copysign, Single),
        O::F32Eq => (F::Eq, Single),
        O::F32Ne => (F::Ne, Single),
        O::F32Lt => (F::Lt, Single),
        O::F32Le => (F::Le, Single),
        O::F32Gt => (F::Gt, Single),
        O::F32Ge => (F::Ge, Single),
        O::F64Add => (F::Add, Double),
        O::F64Sub => (F::Sub, Double),
        O::F64Mul => (F::Mul, Double),
        O::F64Div => (F::Div, Double),
        O::F64Min => (F::Min, Double),
        O::F64Max => (F::Max, Double),
        O::F64Copysign => (F::Copysign, Double),
        O::F64Eq => (F::Eq, Double),
        O::F64Ne => (F::Ne, Double),
        O::F64Lt => (F::Lt, Double),
        O::F64Le => (F::Le, Double),
        O::F64Gt => (F::Gt, Double),
        O::F64Ge => (F::Ge, Double),
        _ => return None,
    };
    Some(Instruction::FloatBinary(binary, precision))
}
