//! The controller of overload: it takes measurements, and says how much of each class of work to take.
//!
//! A transaction meets it twice. The *door* refuses whole requests before they have cost anything, on
//! whichever thread they arrive. The *budgets* then bound each class in the inbox. When a budget has
//! refused an ordinary transaction, the door keeps the like out until there can be room again.
//!
//! Invariants:
//! - It has no clock and does no I/O, so the simulator runs the same controller as a node.
//! - It remembers nothing for long. Every refusal follows from a queue as it is now, or as it was a
//!   moment ago, so refusing ends when its cause does.

mod budgets;
mod door;

pub(crate) use self::budgets::{Backlog, Budgets, LastBlock, MAX_QUEUED_BYTES, Measures};
pub use self::door::{Door, Passage, Shortage};
