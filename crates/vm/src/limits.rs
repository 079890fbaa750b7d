//! Every bound on a module and on a call. All of them decide results, so all are part of
//! [`crate::VERSION`].

use wasmparser::WasmFeatures;

/// The largest module, custom sections included.
pub const MAX_MODULE_BYTES: usize = 256 * 1024;
/// No frozen state is longer. Memory pages are kept apart from it.
pub const MAX_FROZEN_BYTES: usize = 192 * 1024;

/// Frames on the call stack.
pub(crate) const MAX_FRAMES: usize = 1024;
/// Locals and operands of all frames together.
pub(crate) const MAX_STACK_VALUES: usize = 16 * 1024;
/// Locals and operands of one function.
pub(crate) const MAX_FRAME_VALUES: usize = 4096;
pub(crate) const MAX_MUTABLE_GLOBALS: usize = 1024;
pub(crate) const MAX_TABLES: usize = 16;
/// Elements of all tables together.
pub(crate) const MAX_TABLE_ELEMENTS: usize = 8192;
/// Passive data and element segments together. A frozen state says which were dropped.
pub(crate) const MAX_PASSIVE_SEGMENTS: usize = 1024;
/// A longer function name is left out of backtraces.
pub(crate) const MAX_NAME_BYTES: usize = 256;

/// The unit of `memory.size` and `memory.grow`.
pub(crate) const WASM_PAGE_BYTES: usize = 64 * 1024;

/// How many values validation may handle for a module of this size. Two bytes of code can name a
/// type of 1,000 values, so without this bound load time would not follow the module's size.
pub(crate) const fn max_validated_values(module_bytes: usize) -> usize {
    8192 + 8 * module_bytes
}

/// The parts of WebAssembly that a module may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Features(pub(crate) WasmFeatures);

impl Features {
    /// WebAssembly 2.0 without floats and SIMD, and with extended constants.
    // `GC_TYPES` only admits `externref`. The list is spelled out so that a newer parser cannot widen it.
    pub const INTEGER: Self = Self(
        WasmFeatures::MUTABLE_GLOBAL
            .union(WasmFeatures::SIGN_EXTENSION)
            .union(WasmFeatures::MULTI_VALUE)
            .union(WasmFeatures::BULK_MEMORY)
            .union(WasmFeatures::REFERENCE_TYPES)
            .union(WasmFeatures::GC_TYPES)
            .union(WasmFeatures::EXTENDED_CONST),
    );

    /// The same with floats. Every NaN that arithmetic gives is the canonical one.
    pub const WITH_FLOATS: Self = Self(
        Self::INTEGER.0.union(WasmFeatures::FLOATS).union(WasmFeatures::SATURATING_FLOAT_TO_INT),
    );
}

/// The bounds that a chain chooses for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most linear memory that a module may start with, and that an ordinary call may have.
    /// It is rounded down to 64 KiB.
    pub max_memory_bytes: u32,
    /// The most that [`crate::Machine::limit_memory`] can allow a call beyond that. If this is set,
    /// growing, filling and copying memory go in parts, so that each part fits a step.
    pub large_memory_bytes: Option<u32>,
    /// What a module may use.
    pub features: Features,
}

impl Limits {
    pub(crate) const DEFAULT: Self = Self {
        max_memory_bytes: 2 * 1024 * 1024,
        large_memory_bytes: None,
        features: Features::INTEGER,
    };

    pub(crate) const fn max_wasm_pages(self) -> u32 {
        self.max_memory_bytes / WASM_PAGE_BYTES as u32
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::DEFAULT
    }
}
