//! Makes a chain's states from its blocks, each under the version of the rules that it names.

pub(crate) mod apply;
pub(crate) mod parts;
pub(crate) mod state;
mod versions;
