//! Whether a board member's word on an upgrade or a stop still holds when it reaches a block.
//!
//! A node can hold a transaction for any time, and its sender may meanwhile have sent another and thought
//! again. So its expiry [dates](signed_at) it, and it counts only if neither the term nor its sender's
//! mind has changed since.

use marrowgate_types::{Action, Address, Body, Timestamp};

use crate::engine::block::Block;
use crate::world::boards::signed_at;
use crate::{Cause, Result};

impl Block {
    /// Why a transaction must fail, if it is an approval that has been overtaken.
    pub(super) fn overtaken(&mut self, body: &Body) -> Result<Option<Cause>> {
        let (dated, now) = (body.expires.map(signed_at), self.world.time);
        let (contract, signed) = match &body.action {
            // One with no date could be of any age.
            &Action::ApproveUpgrade { contract, digest: Some(_) } => {
                (contract, dated.unwrap_or(Timestamp::ZERO))
            }
            Action::Upgrade { call, .. } => (call.contract, dated.unwrap_or(now)),
            &Action::Stop { contract, .. } => (contract, dated.unwrap_or(now)),
            _ => return Ok(None),
        };
        if !self.world.rulebook.has_terms {
            return Ok(None);
        }
        let Ok(board) = self.deciders(body.sender, contract)? else { return Ok(None) };
        let is_stop = matches!(body.action, Action::Stop { .. });
        let holds =
            self.world.term(contract)?.is_some_and(|it| it.includes(signed, board.threshold))
                && (is_stop || !self.has_withdrawn(body.sender, contract, signed)?);
        Ok((!holds).then_some(Cause::Overtaken))
    }

    /// Whether a member has taken back their approval of a contract's upgrade `since` then.
    pub(super) fn has_withdrawn(
        &mut self,
        member: Address,
        contract: Address,
        since: Timestamp,
    ) -> Result<bool> {
        let log = self.world.contract(contract)?.board_log();
        Ok(log.is_some_and(|log| log.withdrawals.iter().any(|it| it.0 == member && since < it.1)))
    }
}
