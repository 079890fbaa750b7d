//! Checks P4 and P5 from the blocks that any client can fetch.

use std::collections::BTreeMap;
use std::fmt;

use marrowgate_client::api::{BlockOutcomes, TxStatus};
use marrowgate_types::{Continuation, Hash, Height, Params, TxId};

/// A broken promise about steps.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "`describe` says it")]
pub enum StepViolation {
    Starved { height: Height, id: TxId, gap: u64 },
    WrongNumber { height: Height, id: TxId, due: u64, found: u64 },
    WrongState { height: Height, id: TxId },
    AfterEnd { height: Height, id: TxId },
}

impl StepViolation {
    /// The promise, the height and what happened there.
    pub(crate) fn describe(&self) -> (&'static str, Height, String) {
        let (promise, height, id, what) = match *self {
            Self::Starved { height, id, gap } => {
                ("P4", height, id, format!("has had no step for {gap} blocks"))
            }
            Self::WrongNumber { height, id, due, found } => {
                ("P5", height, id, format!("takes step {found} where {due} is due"))
            }
            Self::WrongState { height, id } => {
                ("P5", height, id, "resumes another state than it left".into())
            }
            Self::AfterEnd { height, id } => {
                ("P5", height, id, "takes a step though it is not live".into())
            }
        };
        (promise, height, format!("computation {id} {what}"))
    }
}

impl fmt::Display for StepViolation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (promise, height, what) = self.describe();
        write!(f, "{promise}: at height {height}, {what}")
    }
}

#[derive(Debug, Clone, Copy)]
enum Known {
    Live { step: u64, frozen: Option<Hash>, stepped: Height },
    Ended,
}

/// Follows every computation through consecutive blocks, which may begin at any height.
#[derive(Debug)]
pub struct Steps {
    allowed_gap: u64,
    longest_gap: u64,
    blocks_seen: u64,
    computations: BTreeMap<TxId, Known>,
}

impl Steps {
    /// A checker that has seen no block.
    pub fn new(params: &Params) -> Self {
        let allowed_gap = params.step_gap_blocks;
        Self { allowed_gap, longest_gap: 0, blocks_seen: 0, computations: BTreeMap::new() }
    }

    /// The most blocks that any computation took from one step to the next.
    pub fn longest_gap(&self) -> u64 {
        self.longest_gap
    }

    /// Takes the next block and returns the promises that it breaks.
    pub fn check(&mut self, block: &BlockOutcomes) -> Vec<StepViolation> {
        let height = block.block.height;
        let mut found: Vec<_> =
            block.continuations.iter().filter_map(|step| self.take(height, step).err()).collect();
        for outcome in &block.outcomes {
            if outcome.status == TxStatus::Running {
                let started = Known::Live { step: 0, frozen: None, stepped: height };
                self.computations.entry(outcome.id).or_insert(started);
            } else if outcome.status.has_ended() {
                self.computations.entry(outcome.id).and_modify(|known| *known = Known::Ended);
            }
        }
        for (&id, known) in &self.computations {
            // Equality reports each starvation once.
            if matches!(known, Known::Live { stepped, .. } if height.0 - stepped.0 == self.allowed_gap)
            {
                found.push(StepViolation::Starved { height, id, gap: self.allowed_gap });
            }
        }
        self.blocks_seen += 1;
        if self.knows_all_live() {
            self.computations.retain(|_, known| matches!(known, Known::Live { .. }));
        }
        found
    }

    /// By then each computation that began before the first block has had to show itself, so the
    /// ended ones need not be remembered.
    fn knows_all_live(&self) -> bool {
        self.blocks_seen >= self.allowed_gap
    }

    fn take(&mut self, height: Height, next: &Continuation) -> Result<(), StepViolation> {
        let id = next.computation;
        let live = |frozen| Known::Live { step: next.step, frozen: Some(frozen), stepped: height };
        match self.computations.insert(id, next.after.map_or(Known::Ended, live)) {
            None if !self.knows_all_live() => Ok(()),
            None | Some(Known::Ended) => Err(StepViolation::AfterEnd { height, id }),
            Some(Known::Live { step, frozen, stepped }) => {
                self.longest_gap = self.longest_gap.max(height.0 - stepped.0);
                if next.step != step + 1 {
                    Err(StepViolation::WrongNumber { height, id, due: step + 1, found: next.step })
                } else if frozen.is_some_and(|frozen| frozen != next.before) {
                    Err(StepViolation::WrongState { height, id })
                } else {
                    Ok(())
                }
            }
        }
    }
}
