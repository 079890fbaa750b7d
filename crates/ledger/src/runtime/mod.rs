//! Runs one call: its module, the host's functions, its copy of storage, and the effort that it takes.
//!
//! Nothing here knows of blocks. The engine decides when a call runs, and what becomes of its result.

mod answer;
pub mod collections;
mod curve;
pub(crate) mod effort;
pub(crate) mod events;
pub(crate) mod execution;
mod footprint;
pub(crate) mod host;
mod lookups;
pub(crate) mod modules;
pub(crate) mod nest;
mod stores;
pub(crate) mod tokens;
mod visits;
