//! A node: the sockets, disks, clocks and threads around one replica, and the HTTP API.

mod assign;
mod backup;
mod checker;
mod crash;
mod figures;
mod handle;
mod history;
mod home;
mod http;
mod opening;
mod process;
mod runtime;
mod settings;
mod transport;

pub use assign::{BadAssignment, Profile, assign, genesis_params};
pub use backup::{Backup, BackupError, backup};
pub use crash::{CRASH_NOTICE, CrashPoint, DEVNET_NAME};
pub use home::{DISK_FORMAT, Home, HomeError, HomeLock, read_genesis, write_genesis};
pub use http::describe::changes as describe_changes;
pub use http::is_panic_contained;
pub use opening::early_start;
pub use process::{now, raise_open_file_limit, stop_signal};
pub use runtime::{NodeError, Options, run};
pub use settings::{
    ApiSettings, BadEndpoint, DEFAULT_API_PORT, Endpoint, PeerSettings, ProcessSettings, Settings,
};
pub use transport::{BareLink, Greeting};
