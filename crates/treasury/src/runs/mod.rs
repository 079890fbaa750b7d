//! Bank runs of cash-outs: the record of whom each pays, and how those compare with the chain after a restore.

mod error;
mod likeness;
mod lost;
mod past;
mod record;

pub use error::RunError;
pub use lost::Reclosing;
pub use past::{Filed, Found, Past, Payment};
pub use record::{Instruction, Marks, Record, folder_of};

type Result<T, E = RunError> = std::result::Result<T, E>;
