//! Applying a block: begin, which the parent's state alone decides, then apply and seal.
//!
//! This is the one place that chooses the rules.

use std::cmp::Ordering;
use std::sync::Arc;

use marrowgate_types::{Address, Continuation, Rules, Timestamp, Transaction};

use crate::block::{Block, Rulebook};
use crate::world::World;
use crate::{
    BadModule, Fault, Ledger, Outcome, Receipt, Result, State, rules1, rules2, rules3, upgrade,
};

pub(crate) const BAD_RULES: Fault = Fault::Corrupt("version of the rules");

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
        let can_extend = has_work && rules2::has_room_to_extend(&block);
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
        rules2::extend(&mut block)?;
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

pub(crate) fn rulebook(rules: Rules) -> Result<&'static Rulebook> {
    let all = [&rules1::RULEBOOK, &rules2::RULEBOOK, &rules3::RULEBOOK];
    all.into_iter().find(|it| it.rules == rules).ok_or(BAD_RULES)
}

impl State {
    /// A copy of its world as a block that names `rules` finds it.
    pub(crate) fn world_under(&self, rules: Rules) -> Result<World> {
        let mut world = self.world();
        match self.rules().cmp(&rules) {
            Ordering::Less => {
                upgrade::make_move(&mut world, rulebook(rules)?, self.ledger().modules())?;
            }
            Ordering::Equal => {}
            Ordering::Greater => return Err(BAD_RULES),
        }
        Ok(world)
    }
}

impl Ledger {
    /// Says why a deployment of this module would fail.
    pub fn check_module(&self, code: &[u8]) -> std::result::Result<(), BadModule> {
        (rules3::RULEBOOK.accept)(self.modules(), code, Address([0; 32]), Address([0; 32]))
            .map(drop)
    }

    /// Folds credits, runs continuations and releases waiting calls, for the block after `parent`.
    /// Its time is not known yet, so those calls see the earliest that it may have.
    pub fn begin_block(&self, parent: &State) -> Result<Begun> {
        self.begin_under(Rules::CURRENT, parent)
    }

    /// [`Self::begin_block`] for a block that names `rules`, which are no earlier than its parent's.
    pub fn begin_under(&self, rules: Rules, parent: &State) -> Result<Begun> {
        let world = match rules {
            Rules::CURRENT => parent.current_world()?,
            earlier => parent.world_under(earlier)?,
        };
        let rulebook = rulebook(rules)?;
        let mut block = Block::after(self, world, rulebook)?;
        (rulebook.ahead)(&mut block)?;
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
        (block.rulebook.finish)(&mut block, Vec::from_iter(transactions))?;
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
