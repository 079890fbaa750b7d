//! A metered WebAssembly interpreter whose calls freeze to bytes and thaw at any instruction.
//!
//! [`Module::load`] validates a module and translates it. A [`Machine`] is one call of one of its
//! exports: it runs until its fuel is spent, and can then be frozen, moved and thawed.
//!
//! The invariant of the crate: a call's result, memory and fuel do not depend on where it was cut,
//! and the frozen bytes depend only on the Wasm and on the instruction reached.

mod blame;
mod bulk;
mod code;
mod error;
mod exact;
mod fast;
mod float;
mod frozen;
mod host;
mod image;
mod limits;
mod load;
mod machine;
mod memory;
mod module;
mod numeric;
mod price;

pub use error::{Fault, LoadError, ThawError, Trap};
pub use frozen::VERSION;
pub use host::{Guest, GuestError, Host, Import, Interrupt};
pub use limits::{Features, Limits, MAX_FROZEN_BYTES, MAX_MODULE_BYTES};
pub use machine::{Machine, Outcome, Spent, StackFrame};
pub use memory::{NoPages, PAGE_BYTES, Page, Pages};
pub use module::{Export, Module};
pub use price::LARGEST_PRICE;
