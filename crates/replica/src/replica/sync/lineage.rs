//! Checking, before a jump, that the peers' chain goes on from this node's last final block.
//!
//! A jump keeps the node's final blocks as history, and they may belong to a branch that was lost
//! when the producers were restored. The next block usually comes from a peer's log. This recalls it
//! from the archive when it does not.

use marrowgate_types::BlockHash;

use crate::replica::Replica;
use crate::{Halt, JobKind};

/// The block's segment may be unfinished, or its pieces out of reach. The jump then goes ahead.
const PATIENCE_MS: u64 = 5_000;
const LOOK_GAP_MS: u64 = 100;

/// The check of one final block.
pub(in crate::replica) struct Lineage {
    block: BlockHash,
    /// When the check is over. Finding the block brings this forward.
    until_ms: u64,
    look_ms: u64,
}

impl Replica {
    /// Goes on with the check, and says whether it is over.
    pub(super) fn is_lineage_checked(&mut self) -> bool {
        let (ours, now_ms) = (self.chain.finalized().block, self.uptime_ms);
        self.fetcher.lineage.take_if(|it| it.block != ours.hash);
        let new = Lineage { block: ours.hash, until_ms: now_ms + PATIENCE_MS, look_ms: now_ms };
        let &mut Lineage { until_ms, look_ms, .. } = self.fetcher.lineage.get_or_insert(new);
        if self.reached(until_ms) {
            return true;
        }
        if self.reached(look_ms) {
            self.fetcher.lineage.iter_mut().for_each(|it| it.look_ms = until_ms);
            let store = self.block_store();
            let look = move || Ok(store.archived(ours.height.next()).map(|it| it.block.parent));
            self.run(JobKind::Recall, look, move |replica, parent| {
                let now_ms = replica.uptime_ms;
                let lineage = replica.fetcher.lineage.as_mut();
                let Some(lineage) = lineage.filter(|it| it.block == ours.hash) else { return };
                match parent {
                    Ok(hash) if hash == ours.hash => lineage.until_ms = now_ms,
                    Ok(hash) => {
                        replica.check(Err(Halt::ConflictingFinal { height: ours.height, hash }));
                    }
                    Err(needs) => {
                        lineage.look_ms = now_ms + LOOK_GAP_MS;
                        replica.archive.recall(needs, now_ms);
                    }
                }
            });
        }
        false
    }
}
