//! Whether a node's timeline can have a second history.
//!
//! Releases up to 0.5.0 discarded blocks without beginning a new timeline. The certificates of such a lost
//! branch are as good as those of the branch that stands. So a chain that one of them may have run keeps
//! some doubts, until its first restart ends them.
//!
//! - A node syncs to a state only if a peer or a seal shows that it follows from the node's last final
//!   block. A producer whose last block is of 0.1.0, which made no seals, does without that after 20 s.
//! - A follower takes no handover from a follower that has merely dialled it.
//! - A producer takes no handover while its own blocks become final. It takes a follower's only if that is
//!   the newcomer or no blocks are made, and a follower's blocks only if its own disk and a majority of all
//!   are blank.
//! - A producer that has lost a branch itself takes nothing from a follower, and asks for a lossless
//!   restart.

use marrowgate_disk::Disk;
use marrowgate_store::has_gone_back;
use marrowgate_types::Rules;

use crate::{Config, Halt, Tip};

/// What a node knows of lost branches on its timeline.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Past {
    /// There is none, so every final certificate is a fact.
    Single,
    /// There may be one. A node takes a follower's word only where it needs that.
    Unknown,
    /// This producer has lost one. It takes no follower's word, and no state that may be of that branch.
    GoneBack,
}

impl Past {
    pub(crate) fn of(config: &Config, disk: &dyn Disk) -> Result<Self, Halt> {
        if !config.lineage.timeline().is_first() || config.rules > Rules::FIFTH {
            return Ok(Self::Single);
        }
        Ok(if has_gone_back(disk)? { Self::GoneBack } else { Self::Unknown })
    }

    /// The same for the blocks up to a node's `own` last final one. A restart ends the doubt about those
    /// only once the node has passed the base.
    pub(crate) fn of_blocks(self, config: &Config, own: &Tip) -> Self {
        let is_first = own.state.epoch().committee.timeline().is_first();
        match self {
            Self::Single if is_first && config.rules <= Rules::FIFTH => Self::Unknown,
            past => past,
        }
    }
}

/// What the operator of a producer that has [gone back](Past::GoneBack) is told.
pub(crate) const GONE_BACK: &str = "this chain has lost blocks before, under an earlier release, and a node \
    that still holds them could mislead this one. So it believes no follower, and fetches no state unless a \
    peer shows that it follows from its own blocks. To end that, make one lossless restart once all nodes \
    are upgraded: see `marrowgate chain restart --help`";
