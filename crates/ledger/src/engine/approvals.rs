//! Whether a board member's word on an upgrade or a stop still holds.
//!
//! A node can hold a transaction for any time, and its sender may meanwhile have sent another and thought
//! again. So its expiry [dates](signed_at) it, and it counts only if nothing that bears on it has happened
//! since. An upgrade keeps its date in line, and is judged again when it begins.

use marrowgate_types::{Action, Address, Body, Hash, Timestamp};

use crate::engine::block::Block;
use crate::world::boards::signed_at;
use crate::{Cause, Result};

impl Block {
    /// Why a transaction must fail, if it is an approval that has been overtaken.
    pub(super) fn overtaken(&mut self, body: &Body) -> Result<Option<Cause>> {
        let now = self.world.time;
        // Nothing could overtake a date that is still to come, so that counts as none.
        let dated = body.expires.map(signed_at).filter(|&it| it <= now);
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
                && (is_stop
                    || !self.has_withdrawn(body.sender, contract, signed)?
                        && !self.has_settled(contract, signed)?);
        let has_time = dated.is_some() || matches!(body.action, Action::Upgrade { .. });
        let holds = holds && (!has_time || self.follows_sent(body, contract, signed)?);
        Ok((!holds).then_some(Cause::Overtaken))
    }

    /// Whether a word's sender has sent no other upgrade since it was `signed`. Notes it if it is their latest.
    fn follows_sent(&mut self, body: &Body, contract: Address, signed: Timestamp) -> Result<bool> {
        let digest = match &body.action {
            Action::Upgrade { call, replaces, code, .. } => {
                call.upgrade_digest(*replaces, Hash::of(code))
            }
            &Action::ApproveUpgrade { digest: Some(digest), .. } => digest,
            _ => return Ok(true),
        };
        let mut sent =
            self.world.contract(contract)?.board_log().into_iter().flat_map(|it| &it.sent);
        if let Some(later) = sent.find(|it| it.0 == body.sender && signed < it.2) {
            return Ok(later.1 == digest);
        }
        if matches!(body.action, Action::Upgrade { .. }) {
            let sent = &mut self.world.contract_mut(contract)?.board_log_mut().sent;
            sent.retain(|it| it.0 != body.sender);
            sent.push((body.sender, digest, signed));
        }
        Ok(true)
    }

    /// Ends the copies of a member's upgrades that are still on their way, because they have cancelled one.
    pub(super) fn take_back_sent(&mut self, member: Address, contract: Address) -> Result<()> {
        let (now, log) = (self.world.time, self.world.contract(contract)?.board_log());
        if let Some(at) = log.and_then(|log| log.sent.iter().position(|it| it.0 == member)) {
            self.world.contract_mut(contract)?.board_log_mut().sent[at] = (member, Hash::ZERO, now);
        }
        Ok(())
    }

    /// Whether a member has approved another upgrade than `digest`, and not before `since`.
    pub(super) fn prefers_another(
        &mut self,
        member: Address,
        contract: Address,
        digest: Hash,
        since: Timestamp,
    ) -> Result<bool> {
        let mut approvals = self.world.contract(contract)?.traits.approvals.iter();
        Ok(approvals
            .any(|it| it.member == member && it.digest != digest && since <= signed_at(it.until)))
    }

    /// Ends every approval of a contract's upgrades, wherever it is, because one has landed or was stopped.
    pub(super) fn settle_upgrade(&mut self, contract: Address) -> Result<()> {
        let (now, has_terms) = (self.world.time, self.world.rulebook.has_terms);
        let row = self.world.contract_mut(contract)?;
        row.traits.approvals.clear();
        if has_terms {
            row.board_log_mut().settled = now;
        }
        Ok(())
    }

    /// Whether an upgrade of a contract has landed, or was stopped, `since` then.
    pub(super) fn has_settled(&mut self, contract: Address, since: Timestamp) -> Result<bool> {
        Ok(self.world.contract(contract)?.board_log().is_some_and(|log| since < log.settled))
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
