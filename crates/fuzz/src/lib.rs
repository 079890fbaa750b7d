//! What must hold of every decoder, whatever bytes it is given.
//!
//! A panic anywhere stops a node, so each target first of all proves that there is none. The same
//! targets run on seeded mutations in `cargo test`, and under libFuzzer through `crates/fuzz/run`.

mod backup;
mod ballots;
mod chain;
mod collections;
mod packs;
mod passes;
mod reports;
mod restarts;
mod sheets;
mod storage;
mod submissions;
mod wire;

/// One decoder, and what is done with what it accepts.
#[derive(Debug)]
pub struct Target {
    /// Its name on the command line.
    pub name: &'static str,
    /// Inputs that it accepts.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Panics if the input breaks a rule, and says whether it was accepted.
    pub check: fn(&[u8]) -> bool,
}

/// Every target.
pub const TARGETS: [Target; 24] = [
    Target { name: "message", seeds: wire::messages, check: wire::check_message },
    Target { name: "pass", seeds: passes::passes, check: passes::check },
    Target { name: "card", seeds: restarts::cards, check: restarts::check_card },
    Target { name: "restart", seeds: restarts::restarts, check: restarts::check_restart },
    Target { name: "interface", seeds: wire::interfaces, check: wire::check_interface },
    Target { name: "transactions", seeds: chain::transactions, check: chain::check_transactions },
    Target { name: "submission", seeds: submissions::submissions, check: submissions::check },
    Target { name: "module", seeds: chain::modules, check: chain::check_module },
    Target { name: "collections", seeds: collections::modules, check: collections::check },
    Target { name: "thaw", seeds: chain::frozen_states, check: chain::check_thaw },
    Target { name: "vote", seeds: ballots::votes, check: ballots::check_vote },
    Target { name: "sum", seeds: ballots::sums, check: ballots::check_sum },
    Target { name: "trustees", seeds: ballots::messages, check: ballots::check_messages },
    Target { name: "record", seeds: ballots::records, check: ballots::check_record },
    Target { name: "file", seeds: storage::files, check: storage::check_file },
    Target { name: "log", seeds: storage::logs, check: storage::check_log },
    Target { name: "chunks", seeds: storage::chunks, check: storage::check_chunks },
    Target { name: "pack", seeds: packs::buckets, check: packs::check },
    Target { name: "bank_lists", seeds: sheets::bank_lists, check: sheets::check_bank_lists },
    Target { name: "bank_records", seeds: sheets::bank_records, check: sheets::check_bank_records },
    Target { name: "pairs", seeds: sheets::pairs, check: sheets::check_pairs },
    Target { name: "report", seeds: reports::reports, check: reports::check },
    Target { name: "parcel", seeds: backup::parcels, check: backup::check_parcel },
    Target { name: "bundle", seeds: backup::bundles, check: backup::check_bundle },
];

/// The value that `bytes` encode, which must have no other encoding: ids and hashes rely on that.
fn canonical<T: borsh::BorshSerialize + borsh::BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert_eq!(marrowgate_types::encode(&value), bytes);
    Some(value)
}
