//! The *offer*: a certificate which proves that a later block than this node's last is final.
//!
//! Restored producers must not go on while any running node knows of such a block, however far from them
//! it is. So while the chain stands still, every node keeps an offer on its disk, and shows it to each peer
//! that lacks the block. One that has none shows its own last final certificate.
//!
//! An offer may be of a branch that the producers have given up. So no node follows it, but for a producer
//! that is about to go on from an old disk, and it is dropped once the chain moves.

use std::cmp::Reverse;
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_store::{load_offer, save_offer};
use marrowgate_types::{BlockRef, Certificate, Phase};

use crate::io::Io;
use crate::{Halt, JobKind};

/// Whether `theirs` can be a descendant of `ours`. Along one chain, heights and rounds rise together.
pub(crate) fn is_later(theirs: BlockRef, ours: BlockRef) -> bool {
    theirs.height > ours.height && theirs.round > ours.round
}

pub(crate) struct Offer {
    disk: Arc<dyn Disk>,
    kept: Option<Arc<Certificate>>,
}

impl Offer {
    pub(crate) fn open(disk: &Arc<dyn Disk>) -> Result<Self, Halt> {
        Ok(Self { disk: disk.clone(), kept: load_offer(&**disk)? })
    }

    pub(crate) fn kept(&self) -> Option<&Arc<Certificate>> {
        self.kept.as_ref()
    }

    /// Keeps a verified certificate if it is a better offer, and says whether it is. One of an earlier
    /// epoch is better, since a node that has missed a change can still check it.
    pub(crate) fn note(
        &mut self,
        io: &mut Io<'_>,
        shown: &Arc<Certificate>,
        ours: BlockRef,
    ) -> bool {
        let rank = |it: &Arc<Certificate>| (Reverse(it.block.round.epoch()), it.block.round);
        let is_better = shown.phase == Phase::Finalize
            && is_later(shown.block, ours)
            && self.kept.as_ref().map(rank) < Some(rank(shown));
        if is_better {
            self.keep(io, Some(shown.clone()));
        }
        is_better
    }

    pub(crate) fn discard(&mut self, io: &mut Io<'_>) {
        self.keep(io, None);
    }

    fn keep(&mut self, io: &mut Io<'_>, offer: Option<Arc<Certificate>>) {
        self.kept.clone_from(&offer);
        let disk = self.disk.clone();
        io.run_detached(JobKind::SaveProofs, move || Ok(save_offer(&*disk, offer.as_deref())?));
    }
}
