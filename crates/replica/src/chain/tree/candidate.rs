//! A block that is not on the confirmed chain, and how far this node has come with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_ledger::{Outcome, State};
use marrowgate_store::segments::Location;
use marrowgate_types::{BatchHash, Block, BlockRef, Certificate, Params, ProducerId, Units};

use super::agree;
use crate::limits::MAX_BLOCK_BATCHES;
use crate::{Halt, HeldBatch};

#[derive(Debug)]
pub(crate) struct Candidate {
    pub(crate) block: Arc<Block>,
    /// Its own confirm or finalize certificate.
    pub(crate) certificate: Option<Arc<Certificate>>,
    /// Whether a majority has voted for it or for a descendant, which vouches for its validity.
    pub(crate) certified: bool,
    /// It with the root of a majority's prepare votes, if this producer may have vouched for that.
    pub(crate) prepared: Option<BlockRef>,
    /// The authors whose batches had to be asked for while it was a proposal.
    pub(crate) fetched: BTreeSet<ProducerId>,
    pub(crate) stored: Stored,
    pub(crate) stage: Stage,
}

/// Whether the block and its batches are in the block log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stored {
    No,
    Writing,
    At(Location),
}

impl Stored {
    pub(crate) fn location(self) -> Option<Location> {
        match self {
            Self::At(body) => Some(body),
            Self::No | Self::Writing => None,
        }
    }
}

#[derive(Debug)]
pub(crate) enum Stage {
    /// The chain has passed it by. Only the block is in memory, in case it is wanted again.
    Dormant,
    /// It is wanted, but its ancestors are missing or too many of them have yet to run. It may be in the log.
    Wanted,
    /// Its batches are being read back from the log.
    Loading,
    Gathering(Gathering),
    /// It awaits its parent's state.
    Gathered(Vec<HeldBatch>),
    Executing(Vec<HeldBatch>),
    Executed(Executed),
    /// With the reason.
    Invalid(&'static str),
}

#[derive(Debug, Clone)]
pub(crate) struct Executed {
    pub(crate) batches: Vec<HeldBatch>,
    pub(crate) state: State,
    pub(crate) outcome: Arc<Outcome>,
}

/// The batches of a block as they come in.
#[derive(Debug)]
pub(crate) struct Gathering {
    batches: Vec<Option<HeldBatch>>,
    /// Each missing batch's position in the block.
    missing: BTreeMap<BatchHash, u16>,
    weight: Units,
    /// When the last batch came by itself, by the replica's uptime.
    pub(crate) progress_ms: u64,
}

impl Gathering {
    pub(crate) fn missing_positions(&self) -> Vec<u16> {
        let missing = (0..).zip(&self.batches).filter(|(_, batch)| batch.is_none());
        missing.map(|(position, _)| position).collect()
    }
}

impl Candidate {
    pub(crate) fn new(block: Arc<Block>, stage: Stage, stored: Stored) -> Self {
        let fetched = BTreeSet::new();
        Self { block, certificate: None, certified: false, prepared: None, fetched, stored, stage }
    }

    /// Starts gathering, with the batches that `held` can supply at once.
    pub(crate) fn gather(
        &mut self,
        params: &Params,
        uptime_ms: u64,
        held: impl Fn(BatchHash) -> Option<HeldBatch>,
    ) {
        let block = self.block.clone();
        let missing: BTreeMap<_, _> = block.batches.iter().copied().zip(0..u16::MAX).collect();
        self.stage = if block.batches.len() > MAX_BLOCK_BATCHES {
            Stage::Invalid("it names too many batches")
        } else if missing.len() < block.batches.len() {
            Stage::Invalid("it names a batch twice")
        } else if missing.is_empty() {
            Stage::Gathered(Vec::new())
        } else {
            let batches = vec![None; missing.len()];
            let weight = Units::ZERO;
            Stage::Gathering(Gathering { batches, missing, weight, progress_ms: uptime_ms })
        };
        for batch in block.batches.iter().filter_map(|&hash| held(hash)) {
            self.offer(&batch, params);
        }
    }

    /// Takes `batch` if it is a missing one, and says whether it was.
    pub(crate) fn offer(&mut self, batch: &HeldBatch, params: &Params) -> bool {
        let Stage::Gathering(gathering) = &mut self.stage else { return false };
        let Some(position) = gathering.missing.remove(&batch.hash()) else { return false };
        gathering.batches[usize::from(position)] = Some(batch.clone());
        gathering.weight += batch.weight(params);
        if gathering.weight > params.ordinary_units {
            self.stage = Stage::Invalid("its transactions weigh too much");
        } else if gathering.missing.is_empty() {
            self.stage = Stage::Gathered(gathering.batches.drain(..).flatten().collect());
        }
        true
    }

    /// The batches that it is still gathering.
    pub(crate) fn lacking(&self) -> impl Iterator<Item = BatchHash> {
        let gathering = if let Stage::Gathering(it) = &self.stage { Some(it) } else { None };
        gathering.into_iter().flat_map(|it| it.missing.keys().copied())
    }

    /// All its batches, if they are in memory.
    pub(crate) fn batches(&self) -> Option<&[HeldBatch]> {
        match &self.stage {
            Stage::Gathered(batches)
            | Stage::Executing(batches)
            | Stage::Executed(Executed { batches, .. }) => Some(batches),
            _ => None,
        }
    }

    /// The batch at `position`, if it is in memory.
    pub(crate) fn batch(&self, position: u16) -> Option<&HeldBatch> {
        match &self.stage {
            Stage::Gathering(gathering) => gathering.batches.get(usize::from(position))?.as_ref(),
            _ => self.batches()?.get(usize::from(position)),
        }
    }

    pub(crate) fn executed(&self) -> Option<&Executed> {
        match &self.stage {
            Stage::Executed(executed) => Some(executed),
            _ => None,
        }
    }

    /// Stops the node if running it has given another root than the one that was prepared.
    pub(super) fn check_root(&self) -> Result<(), Halt> {
        let Some((prepared, executed)) = self.prepared.zip(self.executed()) else { return Ok(()) };
        agree(BlockRef { state_root: executed.state.root(), ..prepared }, prepared)
    }

    /// Its result and its place in the log, once it has both.
    pub(crate) fn held(&self) -> Option<(&Executed, Location)> {
        self.executed().zip(self.stored.location())
    }

    /// Whether it is wanted and is in the log, with its batches.
    pub(crate) fn is_logged(&self) -> bool {
        self.stored.location().is_some()
            && !matches!(self.stage, Stage::Dormant | Stage::Invalid(_))
    }

    pub(crate) fn is_dormant(&self) -> bool {
        matches!(self.stage, Stage::Dormant)
    }
}
