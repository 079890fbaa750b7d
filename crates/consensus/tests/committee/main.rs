//! Whole committees in virtual time. Every run is checked for conflicting blocks and double votes,
//! and ends by healing and demanding progress. Times are virtual, so they hold on any machine.

mod handover;
mod liars;
mod messages;
mod pacing;
mod random;
mod restart;
mod sim;
#[path = "../support/mod.rs"]
mod support;
mod two_pasts;
mod watch;
