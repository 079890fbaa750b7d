//! The simulator's fixed set: drawn seeds, and runs that force what chance would seldom reach.

mod forks;
mod seeds;
mod sixty;
mod strangers;
mod waiting;
