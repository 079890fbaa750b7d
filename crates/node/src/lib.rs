//! A node: the sockets, disks, clocks and threads around one replica. It joins that replica to
//! the links of `net` and the API of `http`.

mod assign;
mod backup;
mod crash;
mod home;
mod memory;
pub mod restart;
mod runtime;
mod settings;

pub use assign::{BadAssignment, Profile, assign, genesis_params};
pub use backup::{BackupError, Full, Verified, backup, forget, restore, trust_for_buckets, verify};
pub use crash::{CRASH_NOTICE, CrashPoint, DEVNET_NAME};
pub use home::{DISK_FORMAT, Home, HomeError, HomeLock, Marks, read_genesis, write_genesis};
pub use marrowgate_archive::Seal;
pub use marrowgate_archive::backup::{Choices, Remote, Restored};
pub use marrowgate_http::{
    ApiSettings, DEFAULT_API_PORT, describe_changes, early_start, is_panic_contained,
};
pub use marrowgate_net::{BadEndpoint, BareLink, Endpoint, Greeting};
pub use marrowgate_os::{ignore_hangups, now, raise_open_file_limit, stop_signal};
pub use marrowgate_replica::LAST_RESORT;
pub use marrowgate_store::{Contents, Manifest};
pub use runtime::{NodeError, Options, run};
pub use settings::{BackupSettings, PeerSettings, ProcessSettings, Settings};

/// The latest rules that this program has.
///
/// A build for tests also contains trial rules, but plays a release that lacks them unless
/// `MARROWGATE_TRIAL_RULES` is set. So one binary can stand for both ends of an upgrade.
/// It is off because no release could replay a chain with those rules, so set it only in tests of an
/// upgrade. See `journal/handover.md`.
pub fn latest_rules() -> marrowgate_types::Rules {
    #[cfg(debug_assertions)]
    if std::env::var_os("MARROWGATE_TRIAL_RULES").is_some() {
        return marrowgate_types::Rules::TRIAL;
    }
    marrowgate_types::Rules::CURRENT
}
