//! Applying a block: begin, which the parent's state alone decides, then apply and seal.

use std::sync::Arc;

use marrowgate_types::{Address, Continuation, Rules, Timestamp, Transaction};

use crate::chain::versions::procedures;
use crate::engine::block::Block;
use crate::engine::scheduler::shares;
use crate::rules;
use crate::{BadModule, Ledger, Outcome, Receipt, Result, State};

/// A block whose continuations and released calls have run. It can be finished with any valid time
/// and any transactions.
#[derive(Clone)]
pub struct Begun {
    pub(crate) block: Block,
    /// The receipts so far, which its extensions share.
    receipts: Vec<Arc<[Receipt]>>,
    can_extend: bool,
}

impl Begun {
    fn new(mut block: Block, mut receipts: Vec<Arc<[Receipt]>>) -> Result<Self> {
        // Hashing now takes it off the path from proposal to vote.
        block.world.commit()?.root();
        receipts.push(std::mem::take(&mut block.outcome.receipts).into());
        let has_work = block.unfinished.is_some() || block.world.lines.has_ready()?;
        let can_extend = has_work && shares::has_room_to_extend(&block);
        Ok(Self { block, receipts, can_extend })
    }

    /// Whether an extension would run anything.
    pub fn can_extend(&self) -> bool {
        self.can_extend
    }

    /// The same block with one more extension: a further helping of effort for its waiting calls,
    /// and for a step that effort has cut short.
    pub fn extended(&self) -> Result<Self> {
        if !self.can_extend {
            return Ok(self.clone());
        }
        let Self { mut block, receipts, .. } = self.clone();
        shares::extend(&mut block)?;
        Self::new(block, receipts)
    }

    /// The block as it stands, with all its receipts.
    pub(crate) fn resume(&self) -> Block {
        let mut block = self.block.clone();
        block.outcome.receipts = self.receipts.concat();
        block
    }

    /// The steps that a valid block on this parent lists.
    pub fn continuations(&self) -> &[Continuation] {
        &self.block.continuations
    }
}

impl std::fmt::Debug for Begun {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Begun block {}", self.block.world.height)
    }
}

impl Block {
    /// The state after the block, and what became of its transactions.
    pub(crate) fn seal(self) -> Result<(State, Outcome)> {
        let ledger = self.ledger.clone();
        let (world, outcome) = self.close()?;
        Ok((State::seal(&ledger, world)?, outcome))
    }
}

impl Ledger {
    /// Says why a deployment of this module would fail.
    pub fn check_module(&self, code: &[u8]) -> std::result::Result<(), BadModule> {
        let accept = procedures(Rules::CURRENT).expect("the current rules are known").accept;
        accept(self.modules(), rules::CURRENT, code, Address([0; 32]), Address([0; 32])).map(drop)
    }

    /// Folds credits, runs continuations and releases waiting calls, for the block after `parent`.
    /// Its time is not known yet, so those calls see the earliest that it may have.
    pub fn begin_block(&self, parent: &State) -> Result<Begun> {
        self.begin_under(parent.epoch().rules, parent)
    }

    /// [`Self::begin_block`] for a block that names `rules`, which are no earlier than its parent's.
    pub fn begin_under(&self, rules: Rules, parent: &State) -> Result<Begun> {
        let world = match rules {
            Rules::CURRENT => parent.current_world()?,
            earlier => parent.world_under(earlier)?,
        };
        let procedures = procedures(rules)?;
        let mut block = Block::after(self, world, procedures)?;
        (procedures.ahead)(&mut block)?;
        Begun::new(block, Vec::new())
    }

    /// [`Self::begin_block`] under the rules and with the extensions that `block` names.
    pub fn begin_as(&self, block: &marrowgate_types::Block, parent: &State) -> Result<Begun> {
        (0..block.extensions)
            .try_fold(self.begin_under(block.rules, parent)?, |begun, _| begun.extended())
    }

    /// Applies the transactions, whose signatures, chain id and total
    /// weight the caller has checked.
    pub fn finish_block<'a>(
        &self,
        begun: &Begun,
        time: Timestamp,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        let mut block = begun.resume();
        block.world.time = time;
        let (rulebook, procedures) = (block.world.rulebook, block.procedures);
        let known = transactions.into_iter().filter(|it| rulebook.has_action(&it.body().action));
        (procedures.finish)(&mut block, &(procedures.order)(known.collect()))?;
        block.seal()
    }

    /// Runs a valid block again, under the rules that it names.
    pub fn run_block<'a>(
        &self,
        parent: &State,
        block: &marrowgate_types::Block,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        self.finish_block(&self.begin_as(block, parent)?, block.time, transactions)
    }
}
