//! Which files of a node's data count on one timeline only.
//!
//! A join keeps the data only if it has no confirmed block after the base. That settles what blocks and
//! states may hold. Every other file that says something of later blocks, or of their producers, must go.
//! The simulator fails on any file that is not classed here.

use marrowgate_disk::Disk;

use crate::proofs::forget_proofs_after;
use crate::{LogError, StoreError};

/// Where a file's contents hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Only on the timeline on which it was written.
    Timeline,
    /// On every timeline that goes on from the node's last confirmed block.
    Chain,
}

/// By the start of the files' names.
const SCOPES: &[(Scope, &[&str])] = &[
    // What the node has heard of blocks that it does not hold.
    (Scope::Timeline, &["handovers", "sync-target", "other-timelines"]),
    // Releases 0.4.0 and 0.5.0 wrote these.
    (Scope::Timeline, &["gone-back", "offers", "overruling"]),
    // Blocks up to the last confirmed one, and later ones that nothing there certifies.
    (Scope::Chain, &["blocks-", "index-", "hashes-", "checkpoints"]),
    // A chunk is named by its hash, so one of a lost state is only dead weight.
    (Scope::Chain, &["state-"]),
    // The archive of the node's final blocks.
    (
        Scope::Chain,
        &[
            "whole-",
            "piece-",
            "table-",
            "seal-",
            "shared-",
            "bundle-",
            "gone-",
            "addresses-",
            "forgotten",
        ],
    ),
    // Transactions name no timeline.
    (Scope::Chain, &["inbox-", "unread-"]),
    // These name their timeline or their epoch, or speak of the disk itself.
    (
        Scope::Chain,
        &["votes", "aside-", "double-votes", "card", "marked", "trust", "caught-up", "COPY"],
    ),
];

/// The scope of the file with this `name`, unless no release is known to write one.
pub fn scope_of(name: &str) -> Option<Scope> {
    let has_it = |starts: &[&str]| starts.iter().any(|start| name.starts_with(start));
    SCOPES.iter().find(|(_, starts)| has_it(starts)).map(|&(scope, _)| scope)
}

/// Removes what the node has learnt of the timeline that it is leaving. The one that it joins has the same
/// producers up to `shared_epoch`.
pub fn leave_timeline(disk: &dyn Disk, shared_epoch: u64) -> Result<(), StoreError> {
    for name in disk.list().map_err(LogError::io("data"))? {
        if scope_of(&name) == Some(Scope::Timeline) {
            disk.remove(&name).map_err(LogError::io(&name))?;
        }
    }
    forget_proofs_after(disk, shared_epoch)
}
