//! The interpreter's tests, all through its public interface.

mod calls;
mod compiled;
mod driver;
mod generated;
mod golden;
#[path = "../../kernels/list.rs"]
mod kernels;
mod large;
mod mutations;
mod oracle;
mod programs;
mod refusals;
mod spec;
