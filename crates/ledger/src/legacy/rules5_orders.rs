//! How rules 4 and 5 judge an approval of an upgrade, an upgrade or a stop.
//!
//! Under rules 5 its expiry [dates](signed_at) it, and it counts only if nothing that bears on it has happened
//! since. An upgrade keeps its date in line, and is judged again when it begins. Rules 4 look at no date.

use marrowgate_types::{APPROVAL_MS, Action, Address, Body, Call, Hash, Timestamp, encode};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::engine::orders::Orders;
use crate::engine::upgrades::{Change, refusal};
use crate::world::boards::signed_at;
use crate::world::prepaid::Prepaid;
use crate::world::table::{Tail, decode};
use crate::world::terms::Board;
use crate::world::upgrades::Approval;
use crate::{BadUpgrade, Cause, Result};

pub(crate) const ORDERS: Orders = Orders {
    judge: Block::judge_by_date,
    approve_upgrade: Block::approve_by_date,
    send_upgrade: |block, body, change| {
        let signed = body.expires.filter(|_| block.world.rulebook.has_terms).map(signed_at);
        Ok(encode(&(change, Tail(signed))))
    },
    begin_upgrade: Block::begin_by_date,
    cancel_upgrade: |block, call, _| block.take_back_sent(call.sender, call.contract),
    settle_upgrade: Block::settle_by_date,
    cancel_nonce: |_, _| Ok(()),
    guard: super::rules5_motions::guard,
};

impl Block {
    /// Why a transaction must fail, if it is an approval that has been overtaken.
    fn judge_by_date(&mut self, body: &Body) -> Result<Option<Cause>> {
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
    fn take_back_sent(&mut self, member: Address, contract: Address) -> Result<()> {
        let (now, log) = (self.world.time, self.world.contract(contract)?.board_log());
        if let Some(at) = log.and_then(|log| log.sent.iter().position(|it| it.0 == member)) {
            self.world.contract_mut(contract)?.board_log_mut().sent[at] = (member, Hash::ZERO, now);
        }
        Ok(())
    }

    /// Whether a member has approved another upgrade than `digest`, and not before `since`.
    fn prefers_another(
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
    fn settle_by_date(&mut self, contract: Address) -> Result<()> {
        let (now, has_terms) = (self.world.time, self.world.rulebook.has_terms);
        let row = self.world.contract_mut(contract)?;
        row.traits.approvals.clear();
        if has_terms {
            row.board_log_mut().settled = now;
        }
        Ok(())
    }

    /// Whether an upgrade of a contract has landed, or was stopped, `since` then.
    fn has_settled(&mut self, contract: Address, since: Timestamp) -> Result<bool> {
        Ok(self.world.contract(contract)?.board_log().is_some_and(|log| since < log.settled))
    }

    /// Whether a member has taken back their approval of a contract's upgrade `since` then.
    fn has_withdrawn(
        &mut self,
        member: Address,
        contract: Address,
        since: Timestamp,
    ) -> Result<bool> {
        let log = self.world.contract(contract)?.board_log();
        Ok(log.is_some_and(|log| log.withdrawals.iter().any(|it| it.0 == member && since < it.1)))
    }

    /// Replaces the sender's approval. Before there were terms, it drops those of former members too.
    fn approve_by_date(
        &mut self,
        &Body { sender: member, expires, .. }: &Body,
        contract: Address,
        digest: Option<Hash>,
    ) -> Result<Verdict> {
        let board = match self.upgraders(member, contract)? {
            Ok(board) => board,
            Err(cause) => return Ok(Err(cause)),
        };
        let (now, has_terms) = (self.world.time, self.world.rulebook.has_terms);
        let (mut until, row) = (now.after_ms(APPROVAL_MS), self.world.contract_mut(contract)?);
        if has_terms {
            until = expires.map_or(until, |it| it.min(until));
            let own = row.traits.approvals.iter().find(|it| it.member == member);
            if let Some(later) = own.filter(|it| digest.is_some() && it.until > until) {
                return Ok((digest == Some(later.digest)).then_some(()).ok_or(Cause::Overtaken));
            }
            if digest.is_none() || own.is_some_and(|it| Some(it.digest) != digest) {
                let withdrawals = &mut row.board_log_mut().withdrawals;
                withdrawals.retain(|it| it.0 != member);
                withdrawals.push((member, now));
            }
        }
        let approvals = &mut row.traits.approvals;
        approvals
            .retain(|it| it.member != member && (has_terms || board.members.contains(&it.member)));
        approvals.extend(digest.map(|digest| Approval { member, digest, until }));
        Ok(Ok(()))
    }

    /// Sending an upgrade counts as the sender's approval.
    fn begin_by_date(
        &mut self,
        call: &Prepaid,
        board: &Board,
        stored: &[u8],
    ) -> Result<Verdict<Change>> {
        let &Prepaid { sender, contract, value, max_units, tip, .. } = call;
        let (change, Tail(dated)): (Change, Tail<Timestamp>) = decode(stored)?;
        let signed = dated.map_or(call.held_at, |it| it.min(call.held_at));
        let is_in_term =
            self.world.term(contract)?.is_none_or(|it| it.includes(signed, board.threshold));
        if !is_in_term || self.has_withdrawn(sender, contract, signed)? {
            return Ok(Err(Cause::Overtaken));
        }
        if change.replaces != self.world.contract(contract)?.code.hash {
            return refusal(BadUpgrade::Superseded);
        }
        let (method, input) = (call.method.clone(), change.input.clone());
        let digest = Call { contract, method, input, value, max_units, tip }
            .upgrade_digest(change.replaces, Hash::of(&change.code));
        // One with no date may be meant to follow another that was ahead of it in line.
        if self.world.rulebook.has_terms
            && self.prefers_another(sender, contract, digest, signed)?
            || dated.is_some() && self.has_settled(contract, signed)?
        {
            return Ok(Err(Cause::Overtaken));
        }
        Ok(self.count_approvals(call, board, digest)?.map(|()| change))
    }
}
