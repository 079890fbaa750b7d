//! *Offers*: certificates which prove that later blocks than this node's last are final.
//!
//! Restored producers must not go on while any running node knows of such a block, however far from them
//! it is. So while the chain stands still, every node keeps the latest offer of each epoch on its disk, and
//! shows each peer the latest that it lacks and can check.
//!
//! An offer may be of a branch that the producers give up. So it makes a restored producer wait, and does
//! nothing else. What a producer tells the others as a fact, it must first hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_store::{load_offers, save_offers};
use marrowgate_types::{BlockRef, Certificate, Phase};

use crate::io::Io;
use crate::{Halt, JobKind};

/// Whether `theirs` can be a descendant of `ours`. Along one chain, heights and rounds rise together.
pub(crate) fn is_later(theirs: BlockRef, ours: BlockRef) -> bool {
    theirs.height > ours.height && theirs.round > ours.round
}

/// The offers that this node keeps.
pub(crate) struct Offer {
    disk: Arc<dyn Disk>,
    /// By epoch, since a node that has missed a change can check only those up to that change.
    kept: BTreeMap<u64, Arc<Certificate>>,
}

impl Offer {
    pub(crate) fn open(disk: &Arc<dyn Disk>) -> Result<Self, Halt> {
        let kept = load_offers(&**disk)?.into_iter().map(|it| (it.block.round.epoch(), it));
        Ok(Self { disk: disk.clone(), kept: kept.collect() })
    }

    /// The latest that is of `epoch` or an earlier one.
    pub(crate) fn up_to(&self, epoch: u64) -> Option<&Arc<Certificate>> {
        self.kept.range(..=epoch).next_back().map(|(_, offer)| offer)
    }

    pub(crate) fn latest(&self) -> Option<BlockRef> {
        self.up_to(u64::MAX).map(|it| it.block)
    }

    /// Keeps those of some verified certificates that are later offers, and says whether any is.
    pub(crate) fn note(
        &mut self,
        io: &mut Io<'_>,
        shown: &[Arc<Certificate>],
        ours: BlockRef,
    ) -> bool {
        let mut is_news = false;
        for offer in shown.iter().filter(|it| it.phase == Phase::Finalize) {
            let round = offer.block.round;
            if is_later(offer.block, ours)
                && self.kept.get(&round.epoch()).is_none_or(|it| it.block.round < round)
            {
                self.kept.insert(round.epoch(), offer.clone());
                is_news = true;
            }
        }
        if is_news {
            self.save(io);
        }
        is_news
    }

    pub(crate) fn retain(&mut self, io: &mut Io<'_>, stands: impl Fn(BlockRef) -> bool) {
        let before = self.kept.len();
        self.kept.retain(|_, offer| stands(offer.block));
        if self.kept.len() < before {
            self.save(io);
        }
    }

    fn save(&self, io: &mut Io<'_>) {
        let (disk, offers) = (self.disk.clone(), Vec::from_iter(self.kept.values().cloned()));
        io.run_detached(JobKind::SaveProofs, move || Ok(save_offers(&*disk, &offers)?));
    }
}
