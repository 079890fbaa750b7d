//! The HTTP API, the Rust client and the commands, against real nodes.

mod client;
mod commands;
mod finality;
mod freshness;
mod harness;
mod openapi;
mod payments;
mod refusals;
