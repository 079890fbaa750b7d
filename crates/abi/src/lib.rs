//! The interface that a contract carries, and JSON to and from its borsh values.
//!
//! Anyone can deploy a module, so an interface and the bytes that it describes are both untrusted:
//! every function here is bounded in time and memory, and none panics.

mod decode;
mod encode;
mod error;
mod interface;
mod layout;
mod migration;
mod shared_types;
mod unique;

pub use decode::MAX_JSON_BYTES;
pub use error::{BadInterface, BadValue, UnknownMethod};
pub use interface::{Field, Interface, Kind, Method, SECTION, Type, declares_board, lists_types};
pub use layout::{Effect, Unaccounted, unaccounted};
pub use migration::{PastMigrations, UnclearMigration, migration};
pub use unique::check_unique_keys;
