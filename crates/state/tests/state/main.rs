//! What the store promises, tested through its public interface against plain maps.

mod crash;
mod deep;
mod forks;
mod golden;
mod interleaved;
mod memory;
mod model;
mod proof;
mod prune;
mod reader;
mod skim;
mod squeezed;
mod sync;
mod warm;
mod world;
