//! Moving a call's credits to its layers, once they are too many to keep at hand.
//!
//! A running call never reads its layers. So a step counts the effort of staging at once, and goes on
//! while another thread does the work.

use marrowgate_state::side_by_side;
use marrowgate_types::Address;

use crate::Result;
use crate::engine::block::Block;
use crate::rules::Rulebook;
use crate::runtime::host::Effects;
use crate::world::World;
use crate::world::layers::{Credits, MAX_DIRECT_CREDITS};
use crate::world::storage::far;

struct Batch {
    token: Option<Address>,
    layer: u64,
    credits: Credits,
    is_fresh: bool,
}

/// Credits whose effort has been counted. They must be staged before anything else uses the world.
#[derive(Default)]
#[must_use]
pub(crate) struct Unstaged(Vec<Batch>);

impl Unstaged {
    pub(crate) fn stage(self, world: &mut World) -> Result<()> {
        self.0.into_iter().try_for_each(|Batch { token, layer, credits, is_fresh }| {
            world.accounts_in(token)?.layers.stage(Some(layer), credits, is_fresh).map(drop)
        })
    }

    pub(crate) fn stage_during<T>(
        self,
        world: &mut World,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if self.0.is_empty() {
            return work();
        }
        let (done, staged) = side_by_side(work, || self.stage(world));
        staged.and(done)
    }
}

impl Block {
    pub(crate) fn stage_credits(&mut self, effects: &mut Effects) -> Result<()> {
        self.take_credits(effects)?.stage(&mut self.world)
    }

    /// Counts the staging of the credits that are too many. Those of a new layer are staged at once, which names it.
    pub(crate) fn take_credits(&mut self, effects: &mut Effects) -> Result<Unstaged> {
        let mut batches = Vec::new();
        for (token, credits, layer) in effects.payouts() {
            if credits.merged().len() <= MAX_DIRECT_CREDITS {
                continue;
            }
            let Rulebook { counts_chunks, rates, .. } = self.world.rulebook;
            let is_fresh = !counts_chunks || self.world.has_backlog();
            let (layers, mut credits) =
                (&mut self.world.accounts_in(token)?.layers, std::mem::take(credits));
            let counted = if *counts_chunks { std::convert::identity } else { far };
            self.effort.spend(rates.chunk * layers.loads(*layer, &mut credits, counted)?);
            match *layer {
                Some(layer) => batches.push(Batch { token, layer, credits, is_fresh }),
                None => *layer = Some(layers.stage(None, credits, is_fresh)?),
            }
        }
        Ok(Unstaged(batches))
    }
}
