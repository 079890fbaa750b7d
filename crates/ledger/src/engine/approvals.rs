//! Whether a board member's word on an upgrade or a stop still holds when it reaches a block.
//!
//! A node can hold a transaction for any time, and its sender may meanwhile have sent another and thought
//! again. So its expiry [dates](signed_at) it, and it counts only if neither the term nor its sender's
//! mind has changed since.

use marrowgate_types::{Action, Address, Body, Hash, Timestamp};

use crate::engine::block::Block;
use crate::world::boards::signed_at;
use crate::{Cause, Result};

/// A contract remembers this many of its upgrades. One that was signed before all of them fails.
const REMEMBERED_UPGRADES: usize = 32;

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
        if let Action::Upgrade { call, replaces, code, .. } = &body.action {
            let digest = call.upgrade_digest(*replaces, Hash::of(code));
            if self.prefers_another(body.sender, contract, digest, signed)?
                || self.has_come_back(contract, *replaces, signed)?
            {
                return Ok(Some(Cause::Overtaken));
            }
        }
        let is_stop = matches!(body.action, Action::Stop { .. });
        let holds =
            self.world.term(contract)?.is_some_and(|it| it.includes(signed, board.threshold))
                && (is_stop || !self.has_withdrawn(body.sender, contract, signed)?);
        Ok((!holds).then_some(Cause::Overtaken))
    }

    /// Whether a member has approved another upgrade than `digest` `since` then.
    pub(super) fn prefers_another(
        &mut self,
        member: Address,
        contract: Address,
        digest: Hash,
        since: Timestamp,
    ) -> Result<bool> {
        let mut approvals = self.world.contract(contract)?.traits.approvals.iter();
        Ok(approvals
            .any(|it| it.member == member && it.digest != digest && since < signed_at(it.until)))
    }

    /// Whether a contract has this `code`, but has had other code `since` then.
    fn has_come_back(&mut self, contract: Address, code: Hash, since: Timestamp) -> Result<bool> {
        let row = self.world.contract(contract)?;
        let replaced = row.board_log().map_or(&[][..], |log| &log.replaced);
        let later = &replaced[replaced.partition_point(|it| it.1 <= since)..];
        Ok(row.code.hash == code
            && (later.len() == REMEMBERED_UPGRADES || later.iter().any(|it| it.0 == code)))
    }

    /// Notes that `new` is about to replace a contract's code.
    pub(super) fn note_upgrade(&mut self, contract: Address, new: Hash) -> Result<()> {
        let (now, old) = (self.world.time, self.world.contract(contract)?.code.hash);
        if self.world.rulebook.has_terms && old != new {
            let replaced = &mut self.world.contract_mut(contract)?.board_log_mut().replaced;
            if replaced.len() == REMEMBERED_UPGRADES {
                replaced.remove(0);
            }
            replaced.push((old, now));
        }
        Ok(())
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
