//! Real nodes, each in its own process, as their operators and clients see them.

mod api;
mod audit;
mod author;
mod backup;
mod bucket;
mod changes;
mod continuous_backup;
mod corrections;
mod devnet_command;
mod faults;
mod json_errors;
mod key;
mod lenient;
mod liars;
mod manual;
mod old_blocks;
mod old_data;
mod opening;
mod operators;
#[path = "../program/mod.rs"]
mod program;
mod recordings;
mod restores;
mod siege;
mod signals;
mod statements;
mod support;
mod treasury;
mod upgrade;
