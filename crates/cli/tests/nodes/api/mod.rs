//! The HTTP API, the Rust client and the commands, against real nodes.

mod client;
mod commands;
mod finality;
mod harness;
mod openapi;
mod refusals;
