//! The HTTP API, the Rust client and the commands, against real nodes.

mod alerts;
mod client;
mod commands;
mod crowds;
mod failover;
mod finality;
mod freshness;
mod gateways;
pub(crate) mod harness;
mod held;
mod memory;
mod openapi;
mod payments;
mod refusals;
mod strangers;
pub(crate) mod tokens;
mod verdicts;
