//! One small function for each operation and each way of finding its operands.
//!
//! The operations are written once, as methods of [`Cursor`] that take the operation and the modes
//! as arguments. Here they are called with constants, so that each copy compiles to a few
//! instructions and a jump.

use super::cursor::Cursor;
use super::{Exit, Handler, Mode};
use crate::float::{FloatBinary, Precision};
use crate::numeric::{Binary, Compare, Load, Unary, Width};

/// A handler that calls a method of [`Cursor`].
macro_rules! handler {
    ($($call:tt)+) => {
        |run, ops, slots, last, fuel| match Cursor::new(run, ops, slots, last, fuel) {
            Some(cursor) => cursor.$($call)+,
            None => Exit::Broken,
        }
    };
}

/// Expands `$body` once for each variant, with `$name` as that variant, and picks by `$value`.
macro_rules! specialise {
    ($name:ident: Mode = $value:expr => $body:expr) => {
        specialise!($name: Mode[Slot Last Constant] = $value => $body)
    };
    ($name:ident: Compare = $value:expr => $body:expr) => {
        specialise!(
            $name: Compare[Eq Ne LtU LeU GtU GeU LtS32 LeS32 GtS32 GeS32 LtS64 LeS64 GtS64 GeS64]
                = $value => $body
        )
    };
    ($name:ident: $ty:ident[$($variant:ident)+] = $value:expr => $body:expr) => {
        match $value {
            $($ty::$variant => {
                const $name: $ty = $ty::$variant;
                $body
            })+
        }
    };
}

/// A handler for each pair of modes `A` and `B`.
macro_rules! pairs {
    ($a:expr, $b:expr, $($call:tt)+) => {
        specialise!(A: Mode = $a => specialise!(B: Mode = $b => handler!($($call)+)))
    };
}

pub(super) const BROKEN: Handler = |_, _, _, _, _| Exit::Broken;
pub(super) const HANDOVER: Handler = handler!(hand_over());
pub(super) const JUMP: Handler = handler!(jump());
pub(super) const CARRY_IF: Handler = handler!(carry_if());
pub(super) const CALL: Handler = handler!(call());
pub(super) const CALL_INDIRECT: Handler = handler!(call_indirect());
pub(super) const GLOBAL_GET: Handler = handler!(global_get());
pub(super) const MEMORY_SIZE: Handler = handler!(memory_size());

pub(super) fn enter(locals: u16) -> Handler {
    match locals {
        0..=4 => handler!(zero(Some(4))),
        5..=16 => handler!(zero(Some(16))),
        _ => handler!(zero(None)),
    }
}

pub(super) fn global_set(a: Mode) -> Handler {
    specialise!(A: Mode = a => handler!(global_set(A)))
}

pub(super) fn unary(unary: Unary, a: Mode) -> Handler {
    specialise!(
        OP: Unary[
            Eqz Clz32 Clz64 Ctz32 Ctz64 Popcnt Wrap Widen S8To32 S16To32 S8To64 S16To64 S32To64
        ] = unary => specialise!(A: Mode = a => handler!(unary(OP, A)))
    )
}

pub(super) fn binary(binary: Binary, a: Mode, b: Mode) -> Handler {
    specialise!(
        OP: Binary[
            And Or Xor DivU RemU DivS32 RemS32 DivS64 RemS64
            Add32 Sub32 Mul32 Shl32 ShrU32 ShrS32 Rotl32 Rotr32
            Add64 Sub64 Mul64 Shl64 ShrU64 ShrS64 Rotl64 Rotr64
        ] = binary => pairs!(a, b, binary(OP, A, B))
    )
}

pub(super) fn float_unary(a: Mode) -> Handler {
    specialise!(A: Mode = a => handler!(float_unary(A)))
}

pub(super) fn float_binary(binary: FloatBinary, precision: Precision, a: Mode, b: Mode) -> Handler {
    specialise!(
        OP: FloatBinary[Add Sub Mul Div Min Max Copysign Eq Ne Lt Le Gt Ge] = binary => specialise!(
            PRECISION: Precision[Single Double] = precision
                => pairs!(a, b, float_binary(OP, PRECISION, A, B))
        )
    )
}

pub(super) fn compare(compare: Compare, a: Mode, b: Mode) -> Handler {
    specialise!(OP: Compare = compare => pairs!(a, b, compare(OP, A, B)))
}

pub(super) fn branch(compare: Compare, a: Mode, b: Mode) -> Handler {
    specialise!(OP: Compare = compare => pairs!(a, b, branch(OP, A, B)))
}

pub(super) fn select(a: Mode, b: Mode) -> Handler {
    pairs!(a, b, select(A, B))
}

pub(super) fn load(load: Load, a: Mode) -> Handler {
    specialise!(
        OP: Load[U8 U16 U32 U64 S8To32 S16To32 S8To64 S16To64 S32To64] = load
            => specialise!(A: Mode = a => handler!(load(OP, A)))
    )
}

pub(super) fn store(width: Width, a: Mode, b: Mode) -> Handler {
    specialise!(WIDTH: Width[One Two Four Eight] = width => pairs!(a, b, store(WIDTH, A, B)))
}

pub(super) fn jump_by_table(a: Mode, carries: bool) -> Handler {
    if carries {
        specialise!(A: Mode = a => handler!(jump_by_table(A, true)))
    } else {
        specialise!(A: Mode = a => handler!(jump_by_table(A, false)))
    }
}

pub(super) fn return_one(a: Mode) -> Handler {
    specialise!(A: Mode = a => handler!(return_one(A)))
}

pub(super) fn return_many(results: u16) -> Handler {
    if results == 0 { handler!(leave()) } else { handler!(return_many()) }
}
