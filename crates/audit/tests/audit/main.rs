//! The audit passes a sound chain, and each of its checks fires on a planted bug.

mod alarms;
mod ballots;
mod blocks;
mod dividends;
mod members;
mod promises;
mod treasuries;
