//! P4 and P5 on one branch, from its continuations and receipts.

use std::collections::BTreeMap;

use marrowgate_ledger::{State, Status};
use marrowgate_replica::LoggedBlock;
use marrowgate_types::{Continuation, Hash, TxId};

use super::{Checked, demand, violation};

struct Live {
    step: u64,
    /// No block shows the hash that a first run leaves.
    frozen: Option<Hash>,
    stepped: u64,
}

#[derive(Default)]
pub(super) struct Steps(BTreeMap<TxId, Live>);

impl Steps {
    pub(super) fn apply(&mut self, block: &LoggedBlock, state: &State) -> Checked {
        let params = state.params();
        let height = block.block.height.0;
        for &Continuation { computation: id, step, units, before, after } in
            &block.block.continuations
        {
            let live = self.0.get_mut(&id);
            let live = live.ok_or_else(|| {
                violation!(P5Steps, "block {height} steps {id}, which is not live")
            })?;
            demand!(
                step == live.step + 1,
                P5Steps,
                "block {height} gives {id} step {step} after step {}",
                live.step
            );
            demand!(
                live.frozen.is_none_or(|it| it == before),
                P5Steps,
                "block {height} resumes {id} from another state than it left"
            );
            demand!(after != Some(before), P5Steps, "block {height} leaves {id} where it was");
            demand!(units >= params.step_units, P4Pace, "block {height} offers {id} {units} units");
            *live = Live { step, frozen: after, stepped: height };
        }
        for receipt in &block.outcome.receipts {
            let id = receipt.id;
            if receipt.status == Status::Running {
                self.0.insert(id, Live { step: 0, frozen: None, stepped: height });
            } else if let Some((live, call)) = self.0.remove(&id).zip(receipt.call()) {
                demand!(
                    call.steps == live.step,
                    P5Steps,
                    "{id} took {} steps and reports {}",
                    live.step,
                    call.steps
                );
                let landed = live.frozen.is_none() && live.step > 0;
                demand!(
                    landed || receipt.failure().is_some(),
                    P5Steps,
                    "{id} succeeded before its last step"
                );
            }
        }
        demand!(
            self.0.len() as u64 <= params.max_live + state.reservations().len() as u64,
            P4Pace,
            "{} are live after block {height}",
            self.0.len()
        );
        for (id, live) in &self.0 {
            let gap = height - live.stepped;
            demand!(
                gap < params.step_gap_blocks,
                P4Pace,
                "at block {height}, {id} has had no step for {gap} blocks"
            );
        }
        Ok(())
    }
}
