//! Applying a block's transactions in parts, before the whole block is known.
//!
//! This is no rule. It gives exactly what applying them in one piece gives, or else nothing. A transaction
//! depends on later ones in three ways, and each is checked at the end:
//!
//! - a cancel runs before its target;
//! - the effort for calls is what the whole block leaves, and cheap calls have the first claim on it;
//! - of two new accounts with one name, the namesake is chosen among all that a block writes, and is never a member's.

use marrowgate_types::{Rules, Timestamp, Transaction, TxId, Units};

use crate::engine::block::Block;
use crate::engine::procedures::note_halt;
use crate::engine::scheduler::{room, shares};
use crate::{Begun, Outcome, Result, State};

/// A block of more transactions changes most buckets in each of its parts. Writing them once saves the
/// processor, which limits such a load.
const MOST_HASHED_AHEAD: usize = 50_000;

/// A block that has applied its first transactions.
pub struct Parts {
    block: Block,
    /// The same before them, and without its receipts.
    start: Block,
    applied: Vec<TxId>,
    handling: Units,
    /// Whether it is known that the block in one piece may differ.
    is_spoilt: bool,
}

impl Begun {
    /// The block with this `time`, and with no handover, ready for its first part. Rules before the sixth have none.
    pub fn in_parts(&self, time: Timestamp) -> Result<Option<Parts>> {
        if self.block.world.rulebook.rules < Rules::SIXTH {
            return Ok(None);
        }
        let mut start = self.at(time)?;
        note_halt(&mut start)?;
        let outcome = std::mem::take(&mut start.outcome);
        let block = Block { outcome, unjudged: Some(Vec::new()), ..start.clone() };
        let (applied, handling, is_spoilt) = Default::default();
        Ok(Some(Parts { block, start, applied, handling, is_spoilt }))
    }
}

impl Parts {
    /// Applies the next transactions, and hashes what they have changed.
    pub fn add<'a>(&mut self, part: impl IntoIterator<Item = &'a Transaction>) -> Result<()> {
        let part = self.block.in_order(part);
        self.apply(&part)?;
        self.applied.extend(part.iter().map(|it| it.id()));
        if self.applied.len() <= MOST_HASHED_AHEAD {
            self.block.world.hash_ahead()?;
        }
        Ok(())
    }

    /// Applies the rest of `all` the block's transactions, which begin with those that were added. It gives
    /// nothing if the block has to be run in one piece.
    pub fn finish<'a>(
        mut self,
        all: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<Option<(State, Outcome)>> {
        let all = self.block.in_order(all);
        let Some((first, rest)) = all.split_at_checked(self.applied.len()) else { return Ok(None) };
        self.is_spoilt |= !first.iter().map(|it| it.id()).eq(self.applied.iter().copied());
        self.apply(rest)?;
        let Self { mut block, start: mut whole, is_spoilt, .. } = self;
        let handling = shares::offer_to_new(&mut whole, &all)?;
        let Some(left) = room::judge(&mut block, &mut whole).filter(|_| !is_spoilt) else {
            return Ok(None);
        };
        shares::end_new(&mut block, left, handling)?;
        let (mut world, outcome) = block.close()?;
        world.accounts.rows.commit()?;
        if world.accounts.rows.shared_names != whole.world.accounts.rows.shared_names {
            return Ok(None);
        }
        Ok(Some((State::seal(&whole.ledger, world)?, outcome)))
    }

    fn apply(&mut self, transactions: &[&Transaction]) -> Result<()> {
        if self.is_spoilt {
            return Ok(());
        }
        // Later parts can only lower the offer, so this bounds the work as the block's own offer would.
        self.handling += transactions.iter().map(|it| it.handling()).sum();
        let offer = shares::for_new_calls(&self.start, self.handling);
        let used = self.block.effort.spent() - self.start.effort.spent();
        self.block.effort.offer(offer.saturating_sub(used));
        self.block.apply_all(transactions)?;
        // A call may have been parked for want of effort.
        self.is_spoilt = !self.block.effort.is_on_offer();
        Ok(())
    }
}

impl std::fmt::Debug for Parts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Block {} after {} transactions", self.block.world.height, self.applied.len())
    }
}
