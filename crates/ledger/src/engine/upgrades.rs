//! Replacing a contract's code.
//!
//! An upgrade is a call whose code is the new module: it waits, locks, steps and can be cancelled
//! like any other. The new code takes the old one's place only when that call lands, with its writes.
//! Who may upgrade is judged when the call begins, so a board can change its mind while it waits.
//! It lands only in the term in which it began.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{APPROVAL_MS, Action, Address, Body, Call, Hash, Timestamp};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::engine::procedures::Declared;
use crate::failure::BadUpgrade;
use crate::rules::Rulebook;
use crate::world::boards::signed_at;
use crate::world::contracts::Code;
use crate::world::prepaid::Prepaid;
use crate::world::table::Tail;
use crate::world::terms::{Board, declared_types};
use crate::world::upgrades::Approval;
use crate::{Cause, Entry, Fault, Result};

/// What an upgrade has in place of a call's input, until it begins.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Change {
    replaces: Hash,
    code: Vec<u8>,
    /// The migration's.
    pub(super) input: Vec<u8>,
    /// Its date, if it has one and the rules have terms.
    signed: Tail<Timestamp>,
}

impl Change {
    pub(super) fn of(body: &Body, rulebook: &Rulebook) -> Option<Self> {
        let Action::Upgrade { call, replaces, code, .. } = &body.action else { return None };
        let signed = Tail(body.expires.filter(|_| rulebook.has_terms).map(signed_at));
        Some(Self { replaces: *replaces, code: code.clone(), input: call.input.clone(), signed })
    }
}

fn refusal<T>(why: BadUpgrade) -> Result<Verdict<T>> {
    Ok(Err(Cause::CannotUpgrade(why)))
}

impl Block {
    /// Those who may upgrade a contract, provided that `sender` is one of them.
    fn upgraders(&mut self, sender: Address, contract: Address) -> Result<Verdict<Board>> {
        let board = self.convene(sender, contract)?;
        if board.is_ok() && !self.world.contract(contract)?.traits.is_upgradable {
            return refusal(BadUpgrade::Immutable);
        }
        Ok(board)
    }

    /// Replaces the sender's approval. Before there were terms, it drops those of former members too.
    pub(crate) fn approve_upgrade(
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

    /// The new code of an upgrade that may begin now. Sending it counts as the sender's approval.
    pub(super) fn judge_upgrade(
        &mut self,
        call: &Prepaid,
        Change { replaces, code, input, signed: Tail(dated) }: &Change,
    ) -> Result<Verdict<Code>> {
        let &Prepaid { sender, contract, value, max_units, tip, .. } = call;
        let Board { members, threshold, .. } = match self.upgraders(sender, contract)? {
            Ok(board) => board,
            Err(cause) => return Ok(Err(cause)),
        };
        let signed = dated.map_or(call.held_at, |it| it.min(call.held_at));
        let is_in_term = self.world.term(contract)?.is_none_or(|it| it.includes(signed, threshold));
        if !is_in_term || self.has_withdrawn(sender, contract, signed)? {
            return Ok(Err(Cause::Overtaken));
        }
        let (now, rulebook) = (self.world.time, self.world.rulebook);
        let (row, new) = (self.world.contract(contract)?, Code::new(self.ledger.store(), code)?);
        if *replaces != row.code.hash {
            return refusal(BadUpgrade::Superseded);
        }
        let (method, input) = (call.method.clone(), input.to_vec());
        let digest = Call { contract, method, input, value, max_units, tip }
            .upgrade_digest(row.code.hash, new.hash);
        // One with no date may be meant to follow another that was ahead of it in line.
        if rulebook.has_terms && self.prefers_another(sender, contract, digest, signed)?
            || dated.is_some() && self.has_settled(contract, signed)?
        {
            return Ok(Err(Cause::Overtaken));
        }
        let row = self.world.contract(contract)?;
        let others = row.traits.approvals.iter().filter(|it| {
            it.digest == digest
                && now <= it.until
                && it.member != sender
                && members.contains(&it.member)
        });
        let approvals = u8::try_from(1 + others.count()).unwrap_or(u8::MAX);
        if approvals < threshold {
            return refusal(BadUpgrade::NotApproved { approvals, threshold });
        }
        self.effort.spend_on_loading(new.bytes);
        let accept = self.procedures.accept;
        let Ok(Declared { standing, is_callable, .. }) =
            accept(self.ledger.modules(), rulebook, code, contract, row.deployer)
        else {
            return Ok(Err(Cause::BadModule));
        };
        if row.board(contract).is_some() && standing.is_none_or(|it| it.board.is_none()) {
            return refusal(BadUpgrade::DropsBoard);
        }
        if is_callable != row.traits.is_callable {
            return refusal(BadUpgrade::ChangesCallable);
        }
        if let Some(term) = self.world.term(contract)? {
            self.world.contract_mut(contract)?.board_log_mut().upgraded_in = Some(term);
        }
        Ok(Ok(new))
    }

    /// Whether the authority has changed since an upgrade began.
    pub(super) fn has_outlived_its_term(&mut self, upgrade: &Prepaid) -> Result<bool> {
        let began_in =
            self.world.contract(upgrade.contract)?.board_log().and_then(|log| log.upgraded_in);
        let is_in_term = began_in.is_some() && began_in == self.world.term(upgrade.contract)?;
        Ok(self.world.rulebook.has_terms && !is_in_term)
    }

    /// Puts the new code in the old one's place, once the migration's writes have landed.
    pub(super) fn land_upgrade(&mut self, call: &Prepaid, entry: Entry, code: Code) -> Result<()> {
        let (modules, rulebook) = (self.ledger.modules(), self.world.rulebook);
        let module = self.code.module(modules, &code, rulebook, &mut self.effort)?;
        let declared = modules.board_of(&module).ok().zip(declared_types(&module).ok());
        let (board, types) = declared.ok_or(Fault::Corrupt("module"))?;
        let position = match rulebook.calls.numbers_upgrades {
            true => self.world.contract(call.contract)?.past.0.len()? as u32,
            false => self.outcome.receipts.len() as u32,
        };
        let place = (self.world.height, position);
        self.settle_upgrade(call.contract)?;
        let (now, row) = (self.world.time, self.world.contract_mut(call.contract)?);
        let replaced = std::mem::replace(&mut row.code, code);
        row.past.add(place, (call.id, entry == Entry::Updated), &replaced)?;
        let before = row.standing.get_or_insert_default().board.take();
        let [from, to] = [&before, &board].map(|it| it.as_ref().map(|it| (it.store, it.spot())));
        if rulebook.has_terms && from != to {
            row.note_handover(now);
        }
        row.standing.get_or_insert_default().board = board;
        // The upgrade had the lock, so no frozen call needs the code that a move replaced.
        row.former.clear();
        row.list_types(types)
    }
}
