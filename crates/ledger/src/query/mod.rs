//! Answers questions about a state. Nothing here decides what a block does.

pub(crate) mod admission;
mod changes;
mod forecast;
mod hindsight;
pub(crate) mod members;
pub(crate) mod motions;
mod pace;
pub(crate) mod progress;
pub(crate) mod proof;
pub(crate) mod simulation;
mod supply;
