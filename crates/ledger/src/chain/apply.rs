//! Applying a block: begin, which the parent's state alone decides, then apply and seal.

use std::sync::Arc;

use marrowgate_types::{Address, Continuation, Handover, Rules, Timeline, Timestamp, Transaction};

use crate::chain::versions::procedures;
use crate::engine::block::Block;
use crate::engine::scheduler::shares;
use crate::rules::{self, Rulebook, Scale};
use crate::world::facts::Halt;
use crate::{BadModule, Ledger, Outcome, Receipt, Result, State};

/// The rules count only a part of a receipt's bytes, so a node stops extending a block whose receipts
/// take this much memory. That is over 150,000 plain ones, which is more than a block can park.
const EXTENDED_RECEIPT_BYTES: u64 = 64 << 20;

/// A block whose continuations and released calls have run. It can be finished with any valid time
/// and any transactions.
#[derive(Clone)]
pub struct Begun {
    pub(crate) block: Block,
    parent: State,
    /// The timeline that it begins with a loss, if it does.
    loss: Option<Timeline>,
    extensions: u8,
    /// The receipts so far, which its extensions share.
    receipts: Vec<Arc<[Receipt]>>,
    /// The memory that they take.
    receipt_bytes: u64,
    can_extend: bool,
}

impl Begun {
    /// Runs what a new `block` does ahead of its slot.
    fn ahead(mut block: Block, parent: &State, loss: Option<Timeline>) -> Result<Self> {
        loss.map_or(Ok(()), |timeline| block.declare_loss(timeline, parent.time()))?;
        (block.procedures.ahead)(&mut block)?;
        Self::new(block, (parent.clone(), loss), 0, (Vec::new(), 0))
    }

    fn new(
        mut block: Block,
        (parent, loss): (State, Option<Timeline>),
        extensions: u8,
        (mut receipts, mut receipt_bytes): (Vec<Arc<[Receipt]>>, u64),
    ) -> Result<Self> {
        // Hashing now takes it off the path from proposal to vote.
        block.world.commit()?.root();
        block.code.let_go();
        receipt_bytes += block.outcome.heap_bytes() as u64;
        receipts.push(std::mem::take(&mut block.outcome.receipts).into());
        let has_work = block.unfinished.is_some()
            || block.left_to_fold > 0
            || block.world.lines.has_ready()?;
        let can_extend = has_work && shares::has_room_to_extend(&block);
        Ok(Self { block, parent, loss, extensions, receipts, receipt_bytes, can_extend })
    }

    /// Whether an extension would run anything.
    pub fn can_extend(&self) -> bool {
        self.can_extend
    }

    /// Whether a node should run one of its own accord. This is no rule: a block may name more.
    pub fn should_extend(&self) -> bool {
        let most_bytes = Scale::of(self.parent.params()).up(EXTENDED_RECEIPT_BYTES);
        self.can_extend && self.receipt_bytes < most_bytes
    }

    /// The same block with one more extension: a further helping of effort for its waiting calls,
    /// for a step that effort has cut short, and for folding.
    pub fn extended(&self) -> Result<Self> {
        if !self.can_extend {
            return Ok(self.clone());
        }
        let Self { mut block, parent, loss, extensions, receipts, receipt_bytes, .. } =
            self.clone();
        shares::extend(&mut block)?;
        Self::new(block, (parent, loss), extensions.saturating_add(1), (receipts, receipt_bytes))
    }

    fn extended_by(self, extensions: u8) -> Result<Self> {
        (0..extensions).try_fold(self, |begun, _| begun.extended())
    }

    /// The block as it stands, once it is known to have this `time`.
    ///
    /// The calls that have left their lines saw the slot after the parent's. If a halt came between,
    /// the block begins again, and they see its time and the halt. Its steps are the same both times:
    /// they come first, and keep the time at which their calls started.
    pub(super) fn at(&self, time: Timestamp) -> Result<Block> {
        let (world, has_released) = (&self.block.world, self.block.lines_had > 0);
        let must_rerun = has_released && world.rulebook.shows_the_end_of_a_halt;
        let mut block = match self.block.halt_before(time).filter(|_| must_rerun) {
            None => self.resume(),
            Some(halt) => {
                let mut block = self.parent.child_under(world.rulebook.rules)?;
                (block.parent_time, block.world.time) = (self.block.parent_time, time);
                block.world.facts.add_halt(halt)?;
                Self::ahead(block, &self.parent, self.loss)?.extended_by(self.extensions)?.resume()
            }
        };
        block.world.time = time;
        Ok(block)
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
    /// The transactions that its rules know, in the order in which they run.
    pub(super) fn in_order<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Vec<&'a Transaction> {
        let known = transactions.into_iter().filter(|it| self.world.rulebook.has_form(it.body()));
        (self.procedures.order)(known.collect())
    }

    /// The state after the block, and what became of its transactions.
    pub(crate) fn seal(self) -> Result<(State, Outcome)> {
        let ledger = self.ledger.clone();
        let (world, outcome) = self.close()?;
        Ok((State::seal(&ledger, world)?, outcome))
    }
}

impl State {
    /// A child that names `rules`, in which nothing has run yet.
    fn child_under(&self, rules: Rules) -> Result<Block> {
        let world = match rules == self.next_rules() {
            true => self.current_world()?,
            false => self.world_under(rules)?,
        };
        Block::after(self.ledger(), world, procedures(rules)?)
    }

    /// Whether a child with these `rules` and this `time` may name extensions. One that ends a halt
    /// may not, since what ran ahead of its slot may have to run again while the voters wait.
    pub fn allows_extensions(&self, rules: Rules, time: Timestamp) -> bool {
        Halt::between(self.time(), time, self.params()).is_none()
            || Rulebook::of(rules).is_ok_and(|it| !it.shows_the_end_of_a_halt)
    }
}

impl Ledger {
    /// Says why a node refuses to deploy this module.
    pub fn check_module(&self, code: &[u8]) -> std::result::Result<(), BadModule> {
        crate::collections::check_storage(code)?;
        let accept = procedures(Rules::CURRENT).expect("the current rules are known").accept;
        let accepted =
            accept(self.modules(), rules::CURRENT, code, Address([0; 32]), Address([0; 32]));
        accepted.map(drop).map_err(|bad| match bad {
            BadModule::Load(error) if let Some(name) = error.function(code) => {
                BadModule::Function(name, error)
            }
            bad => bad,
        })
    }

    /// Whether a module that passes [`Self::check_module`] cannot be loaded under `rulebook`.
    pub(crate) fn needs_later_rules(
        &self,
        code: &[u8],
        rulebook: &'static Rulebook,
    ) -> Result<bool> {
        let (accept, nobody) = (procedures(rulebook.rules)?.accept, Address([0; 32]));
        Ok(rulebook.rules < Rules::CURRENT
            && matches!(
                accept(self.modules(), rulebook, code, nobody, nobody),
                Err(BadModule::Load(_))
            ))
    }

    /// Folds credits, runs continuations and releases waiting calls, for the block after `parent`.
    /// Its time is not known yet, so those calls see the earliest that it may have. If it turns out to
    /// follow a halt, [`Self::finish_block`] runs them again.
    pub fn begin_block(&self, parent: &State) -> Result<Begun> {
        self.begin_under(parent.epoch().rules, parent)
    }

    /// [`Self::begin_block`] for a block that names `rules`, which are no earlier than its parent's.
    pub fn begin_under(&self, rules: Rules, parent: &State) -> Result<Begun> {
        self.begin_with(rules, parent, None)
    }

    /// The same for a block that may carry a handover.
    pub fn begin_with(
        &self,
        rules: Rules,
        parent: &State,
        handover: Option<&Handover>,
    ) -> Result<Begun> {
        Begun::ahead(parent.child_under(rules)?, parent, Self::loss_in(rules, handover))
    }

    /// The timeline that a block with these `rules` and this `handover` begins, if it records a loss. Such a block
    /// begins otherwise than any other child of its parent.
    pub fn loss_in(rules: Rules, handover: Option<&Handover>) -> Option<Timeline> {
        let restart = handover?.restart().filter(|it| it.declares_loss())?;
        Rulebook::of(rules).is_ok_and(|it| it.records_losses).then(|| restart.timeline())
    }

    /// [`Self::begin_block`] under the rules and with the handover and the extensions that `block` names.
    pub fn begin_as(&self, block: &marrowgate_types::Block, parent: &State) -> Result<Begun> {
        self.begin_with(block.rules, parent, block.handover.as_deref())?
            .extended_by(block.extensions)
    }

    /// Applies the transactions, whose signatures, chain id and total
    /// weight the caller has checked.
    pub fn finish_block<'a>(
        &self,
        begun: &Begun,
        time: Timestamp,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        self.finish_with(begun, time, None, transactions)
    }

    /// [`Self::finish_block`] with the time and the handover of `block`, which has no
    /// [misfit](State::misfit).
    pub fn finish_as<'a>(
        &self,
        begun: &Begun,
        block: &marrowgate_types::Block,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        self.finish_with(begun, block.time, block.handover.as_deref(), transactions)
    }

    /// [`Self::finish_block`] for a block that may carry a handover, with which it was begun.
    pub fn finish_with<'a>(
        &self,
        begun: &Begun,
        time: Timestamp,
        handover: Option<&Handover>,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        let mut block = begun.at(time)?;
        // The epoch ends after the transactions, but none of them may count as the old timeline's.
        if let Some(restart) = handover.and_then(Handover::restart) {
            block.world.timeline = restart.timeline();
        }
        let transactions = block.in_order(transactions);
        (block.procedures.finish)(&mut block, &transactions)?;
        handover.map_or(Ok(()), |handover| block.world.hand_over(handover))?;
        block.seal()
    }

    /// Runs a valid block again, under the rules that it names.
    pub fn run_block<'a>(
        &self,
        parent: &State,
        block: &marrowgate_types::Block,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        self.finish_as(&self.begin_as(block, parent)?, block, transactions)
    }
}
