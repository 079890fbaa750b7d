//! Why a module, a frozen state or a call was turned down.

use borsh::{BorshDeserialize, BorshSerialize};
use wasmparser::WasmFeatures;

use crate::limits::{MAX_FRAMES, MAX_STACK_VALUES};

/// A failure of this node, such as an unreadable disk. It must never become a call's result.
pub type Fault = Box<dyn std::error::Error + Send + Sync>;

/// Why a module is refused. The variant is the same on every node; quoted parser text may differ
/// between releases.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum LoadError {
    #[error(
        "the module has {bytes} bytes and the limit is {limit}: build it for release and strip \
         its debug information"
    )]
    TooLarge { bytes: usize, limit: usize },
    #[error(
        "the module uses floating point at offset {offset:#x}, which contracts may only \
         from rules 4 on"
    )]
    Float { offset: u64 },
    #[error("the module uses SIMD at offset {offset:#x}: build it without the simd128 feature")]
    Simd { offset: u64 },
    #[error(
        "the module uses an unsupported extension at offset {offset:#x} ({reason}): build it \
         with the compiler's default target features"
    )]
    Unsupported { offset: u64, reason: String },
    #[error("the module is not valid WebAssembly at offset {offset:#x} ({reason}): rebuild it")]
    Invalid { offset: u64, reason: String },
    #[error(
        "the module imports {module:?} {name:?}, which is not a function that the host offers: \
         remove the code that needs it"
    )]
    UnknownImport { module: String, name: String },
    #[error(
        "the module imports {name:?} with the wrong type: declare it with {params} i32 \
         parameters and {results} i32 results"
    )]
    ImportType { name: &'static str, params: u8, results: u8 },
    #[error(
        "the module starts with {bytes} bytes of memory and the limit is {limit}: link it with \
         a smaller stack or less initial memory"
    )]
    MemoryTooLarge { bytes: u64, limit: u32 },
    #[error("the module has more than {limit} {what}: use fewer")]
    TooMany { what: &'static str, limit: usize },
    #[error(
        "the segment at offset {offset:#x} lies outside its memory or table: relink the module"
    )]
    SegmentOutOfBounds { offset: u64 },
}

impl LoadError {
    pub(crate) fn check(count: usize, limit: usize, what: &'static str) -> Result<(), Self> {
        if count > limit { Err(Self::TooMany { what, limit }) } else { Ok(()) }
    }
}

impl From<wasmparser::Error> for LoadError {
    fn from(error: wasmparser::Error) -> Self {
        let (offset, reason) = (error.offset(), error.message().to_owned());
        let simd = WasmFeatures::SIMD | WasmFeatures::RELAXED_SIMD;
        let float = WasmFeatures::FLOATS | WasmFeatures::SATURATING_FLOAT_TO_INT;
        match error.missing_wasm_feature() {
            Some(feature) if feature.intersects(float) => Self::Float { offset },
            Some(feature) if feature.intersects(simd) => Self::Simd { offset },
            Some(_) => Self::Unsupported { offset, reason },
            None => Self::Invalid { offset, reason },
        }
    }
}

/// Why bytes are not a frozen state of a module.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum ThawError {
    #[error("the frozen state is from VM version {0}, which this release cannot run: upgrade")]
    Version(u8),
    #[error("the frozen state is damaged or belongs to another module ({0}): fetch it again")]
    Damaged(&'static str),
}

/// Why the Wasm itself ended a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Trap {
    #[error("it reached an `unreachable` instruction, as a panic or a failed allocation does")]
    Unreachable,
    #[error("it accessed memory out of bounds")]
    MemoryOutOfBounds,
    #[error("it accessed a table out of bounds")]
    TableOutOfBounds,
    #[error("it called a null function pointer")]
    NullFunction,
    #[error("it called a function pointer of the wrong type")]
    WrongSignature,
    #[error("it divided by zero")]
    DivisionByZero,
    #[error("a signed division overflowed, or a float did not fit the integer it was converted to")]
    IntegerOverflow,
    #[error(
        "it ran out of stack, which holds {MAX_FRAMES} calls with {MAX_STACK_VALUES} locals and \
         operands in all: recurse less deeply"
    )]
    StackOverflow,
    #[error("it converted a NaN to an integer")]
    InvalidConversion,
}
