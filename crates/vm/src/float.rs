//! What the float instructions compute.
//!
//! IEEE 754 fixes every bit of these results but those of a NaN. So each NaN that arithmetic gives
//! is replaced by the positive canonical one, and all machines agree. Instructions that only move a
//! float or change its sign keep its bits, as WebAssembly requires. An `f32` is held as an `i32` is.

#![allow(clippy::disallowed_types, clippy::float_arithmetic, reason = "see above")]

use crate::error::Trap;

/// The type of float that an instruction takes, or else the one that it gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precision {
    Single,
    Double,
}

/// The integer type at the other end of a conversion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Integer {
    S32,
    U32,
    S64,
    U64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FloatUnary {
    Abs,
    Neg,
    Ceil,
    Floor,
    Trunc,
    Nearest,
    Sqrt,
    /// `f64.promote_f32` or `f32.demote_f64`.
    ToOtherPrecision,
    /// Traps if the integer cannot hold the value.
    To(Integer),
    SaturatingTo(Integer),
    From(Integer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FloatBinary {
    Add,
    Sub,
    Mul,
    Div,
    Min,
    Max,
    Copysign,
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

/// Defines the instructions of one precision, in a module of this name.
macro_rules! precision {
    ($name:ident, $float:ty, $bits:ty, $nan:literal, $other:ident) => {
        mod $name {
            use super::{FloatBinary, FloatUnary, Integer, Trap, truncate};

            const SIGN: u64 = 1 << (<$bits>::BITS - 1);

            #[inline(always)]
            pub(super) fn canonical(value: $float) -> u64 {
                // On the bits, since the optimiser may take any NaN for any other.
                let bits = u64::from(value.to_bits());
                if bits & !SIGN > <$float>::INFINITY.to_bits().into() { $nan } else { bits }
            }

            #[inline(always)]
            pub(super) fn unary(operation: FloatUnary, a: u64) -> Result<u64, Trap> {
                let x = <$float>::from_bits(a as $bits);
                Ok(match operation {
                    FloatUnary::Abs => a & !SIGN,
                    FloatUnary::Neg => a ^ SIGN,
                    FloatUnary::Ceil => canonical(x.ceil()),
                    FloatUnary::Floor => canonical(x.floor()),
                    FloatUnary::Trunc => canonical(x.trunc()),
                    FloatUnary::Nearest => canonical(x.round_ties_even()),
                    FloatUnary::Sqrt => canonical(x.sqrt()),
                    FloatUnary::ToOtherPrecision => super::$other::canonical(x as _),
                    FloatUnary::To(integer) => truncate(x.into(), integer)?,
                    FloatUnary::SaturatingTo(Integer::S32) => (x as i32 as u32).into(),
                    FloatUnary::SaturatingTo(Integer::U32) => (x as u32).into(),
                    FloatUnary::SaturatingTo(Integer::S64) => x as i64 as u64,
                    FloatUnary::SaturatingTo(Integer::U64) => x as u64,
                    FloatUnary::From(Integer::S32) => canonical(a as i32 as $float),
                    FloatUnary::From(Integer::U32) => canonical(a as u32 as $float),
                    FloatUnary::From(Integer::S64) => canonical(a as i64 as $float),
                    FloatUnary::From(Integer::U64) => canonical(a as $float),
                })
            }

            #[inline(always)]
            pub(super) fn binary(operation: FloatBinary, a: u64, b: u64) -> u64 {
                let (x, y) = (<$float>::from_bits(a as $bits), <$float>::from_bits(b as $bits));
                match operation {
                    FloatBinary::Add => canonical(x + y),
                    FloatBinary::Sub => canonical(x - y),
                    FloatBinary::Mul => canonical(x * y),
                    FloatBinary::Div => canonical(x / y),
                    FloatBinary::Min | FloatBinary::Max if x.is_nan() || y.is_nan() => $nan,
                    // Equal floats differ at most in the sign of a zero.
                    FloatBinary::Min if x == y => a | b,
                    FloatBinary::Max if x == y => a & b,
                    FloatBinary::Min => {
                        if x < y {
                            a
                        } else {
                            b
                        }
                    }
                    FloatBinary::Max => {
                        if x > y {
                            a
                        } else {
                            b
                        }
                    }
                    FloatBinary::Copysign => a & !SIGN | b & SIGN,
                    FloatBinary::Eq => (x == y).into(),
                    FloatBinary::Ne => (x != y).into(),
                    FloatBinary::Lt => (x < y).into(),
                    FloatBinary::Le => (x <= y).into(),
                    FloatBinary::Gt => (x > y).into(),
                    FloatBinary::Ge => (x >= y).into(),
                }
            }
        }
    };
}

precision!(single, f32, u32, 0x7fc0_0000, double);
precision!(double, f64, u64, 0x7ff8_0000_0000_0000, single);

fn truncate(value: f64, integer: Integer) -> Result<u64, Trap> {
    if value.is_nan() {
        return Err(Trap::InvalidConversion);
    }
    let whole = value as i128;
    let bits = match integer {
        Integer::S32 => i32::try_from(whole).map(|it| (it as u32).into()),
        Integer::U32 => u32::try_from(whole).map(u64::from),
        Integer::S64 => i64::try_from(whole).map(|it| it as u64),
        Integer::U64 => u64::try_from(whole),
    };
    bits.map_err(|_| Trap::IntegerOverflow)
}

impl FloatUnary {
    #[inline]
    pub(crate) fn apply(self, precision: Precision, a: u64) -> Result<u64, Trap> {
        match precision {
            Precision::Single => single::unary(self, a),
            Precision::Double => double::unary(self, a),
        }
    }
}

impl FloatBinary {
    #[inline(always)]
    pub(crate) fn apply(self, precision: Precision, a: u64, b: u64) -> u64 {
        match precision {
            Precision::Single => single::binary(self, a, b),
            Precision::Double => double::binary(self, a, b),
        }
    }
}
