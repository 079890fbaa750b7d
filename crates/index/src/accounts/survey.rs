//! Finding out whether an index could be made again, which is the only ground for deleting one.

use std::time::Instant;

use marrowgate_replica::{BlockStore, Lookup};
use marrowgate_types::Height;

use super::replay::MAX_ADVANCE_TIME;
use crate::IndexError;
use crate::permit::ReadPermit;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// More has to be read.
    Open,
    Lacking,
    Whole,
}

/// Reads every block once, since the archive learns of a damaged one only by reading it.
#[derive(Default)]
pub(super) struct Survey {
    read: Height,
}

impl Survey {
    /// Reads some more of the blocks up to `last`. It costs next to nothing while one is lacking.
    pub(super) fn advance(
        &mut self,
        blocks: &BlockStore,
        last: Height,
    ) -> Result<Verdict, IndexError> {
        if last > Height::ZERO && !blocks.held().covers(1..=last.0) {
            return Ok(Verdict::Lacking);
        }
        let start = Instant::now();
        while self.read < last {
            if start.elapsed() >= MAX_ADVANCE_TIME {
                return Ok(Verdict::Open);
            }
            let _permit = ReadPermit::wait(self.read.next())?;
            let Lookup::Found(_) = blocks.block(self.read.next())? else {
                return Ok(Verdict::Lacking);
            };
            self.read = self.read.next();
        }
        Ok(Verdict::Whole)
    }
}
