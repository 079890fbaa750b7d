//! A module's code as a flat list of *sites*: the places where a call can be cut.
//!
//! There is one site for each priced instruction, and one for entering a function that declares
//! locals. Free instructions and dead code have none. A frame's values are numbered as *slots*:
//! parameters, then locals, then operands. At a site, exactly the slots below its height are live.

use crate::float::{FloatBinary, FloatUnary, Precision};
use crate::numeric::{Binary, Compare, Load, Unary, Width};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Site {
    pub(crate) instruction: Instruction,
    /// Its position in the Wasm binary. Sites are in ascending order of it.
    pub(crate) offset: u32,
    /// Live slots before it runs.
    pub(crate) height: u16,
    /// The part of its price that does not depend on operands.
    pub(crate) price: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Instruction {
    /// Pushes this many zeroed locals.
    Enter(u16),
    Unreachable,
    /// These three hold an index into [`Code::jumps`]. `if` is a `BrUnless`, and `else` a `Br`.
    Br(u32),
    BrIf(u32),
    BrUnless(u32),
    /// Its jumps are `first..=first + last`, of which the last is the default.
    BrTable {
        first: u32,
        last: u32,
    },
    /// Holds the number of results.
    Return(u16),
    Call(u32),
    CallIndirect {
        signature: u32,
        table: u32,
    },
    Drop,
    Select,
    LocalGet(u16),
    LocalSet(u16),
    LocalTee(u16),
    /// These two count mutable globals only. Reading any other is a `Const`.
    GlobalGet(u32),
    GlobalSet(u32),
    /// A reference is 0 for null, or a function's index plus one.
    Const(u64),
    Unary(Unary),
    Binary(Binary),
    Compare(Compare),
    FloatUnary(FloatUnary, Precision),
    FloatBinary(FloatBinary, Precision),
    Load(Load, u32),
    Store(Width, u32),
    MemorySize,
    Bulk(Bulk),
}

impl Instruction {
    /// Whether the next site can run after it without a branch to there.
    pub(crate) fn falls_through(self) -> bool {
        !matches!(self, Self::Unreachable | Self::Br(_) | Self::BrTable { .. } | Self::Return(_))
    }
}

/// The instructions on tables, segments and ranges of memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bulk {
    MemoryGrow,
    MemoryFill,
    MemoryCopy,
    MemoryInit { segment: u32 },
    DataDrop { segment: u32 },
    TableGet { table: u32 },
    TableSet { table: u32 },
    TableSize { table: u32 },
    TableGrow { table: u32 },
    TableFill { table: u32 },
    TableCopy { to: u32, from: u32 },
    TableInit { table: u32, segment: u32 },
    ElemDrop { segment: u32 },
}

/// Where a branch goes, carrying the top `values` operands down to the slot `to`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Jump {
    pub(crate) site: u32,
    pub(crate) to: u16,
    pub(crate) values: u16,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Function {
    /// Equal for functions of equal type.
    pub(crate) signature: u32,
    pub(crate) params: u16,
    pub(crate) results: u16,
    pub(crate) body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Body {
    /// Holds the import's index in the host's list.
    Host(u32),
    /// `slots` is the greatest height among its sites.
    Wasm { entry: u32, slots: u16 },
}

#[derive(Default)]
pub(crate) struct Code {
    pub(crate) sites: Vec<Site>,
    pub(crate) jumps: Vec<Jump>,
    /// Imports first, then the others in the order of their sites.
    pub(crate) functions: Vec<Function>,
}

impl Code {
    /// The index of the function that holds a site.
    pub(crate) fn function_at(&self, site: u32) -> usize {
        let after = self.functions.partition_point(|function| match function.body {
            Body::Host(_) => true,
            Body::Wasm { entry, .. } => entry <= site,
        });
        after - 1
    }

    /// The site at a position in the Wasm binary.
    pub(crate) fn site_at(&self, offset: u32) -> Option<u32> {
        let found = self.sites.binary_search_by_key(&offset, |site| site.offset);
        found.ok().map(|site| site as u32)
    }
}
