//! Replacing a contract's code.
//!
//! An upgrade is a call whose code is the new module: it waits, locks, steps and can be cancelled
//! like any other. The new code takes the old one's place only when that call lands, with its writes.
//! Who may upgrade is judged when the call begins, so a board can change its mind while it waits.
//! It lands only in the term in which it began.
//!
//! It begins only if the contract still has the code that it replaces, and its sender has not since
//! withdrawn, approved another upgrade, or cancelled a waiting copy. All approvals are forgotten when an
//! upgrade lands, or is ended while it runs. The state keeps the replaced code, so that old receipts can be
//! decoded.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Action, Address, Hash};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::engine::procedures::Declared;
use crate::failure::BadUpgrade;
use crate::world::contracts::Code;
use crate::world::prepaid::Prepaid;
use crate::world::terms::{Board, declared_types};
use crate::{Cause, Entry, Fault, Result};

/// What an upgrade has in place of a call's input, until it begins.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Change {
    pub(crate) replaces: Hash,
    pub(crate) code: Vec<u8>,
    /// The migration's.
    pub(crate) input: Vec<u8>,
}

impl Change {
    pub(crate) fn of(action: &Action) -> Option<Self> {
        let Action::Upgrade { call, replaces, code, .. } = action else { return None };
        Some(Self { replaces: *replaces, code: code.clone(), input: call.input.clone() })
    }
}

pub(crate) fn refusal<T>(why: BadUpgrade) -> Result<Verdict<T>> {
    Ok(Err(Cause::CannotUpgrade(why)))
}

impl Block {
    /// Those who may upgrade a contract, provided that `sender` is one of them.
    pub(crate) fn upgraders(
        &mut self,
        sender: Address,
        contract: Address,
    ) -> Result<Verdict<Board>> {
        let board = self.convene(sender, contract)?;
        if board.is_ok() && !self.world.contract(contract)?.traits.is_upgradable {
            return refusal(BadUpgrade::Immutable);
        }
        Ok(board)
    }

    /// The new code of a waiting upgrade and its migration's input, if it may begin now.
    pub(super) fn judge_upgrade(
        &mut self,
        call: &Prepaid,
        stored: &[u8],
    ) -> Result<Verdict<(Code, Vec<u8>)>> {
        let (contract, rulebook) = (call.contract, self.world.rulebook);
        let board = match self.upgraders(call.sender, contract)? {
            Ok(board) => board,
            Err(cause) => return Ok(Err(cause)),
        };
        let Change { code, input, .. } =
            match (self.procedures.orders.begin_upgrade)(self, call, &board, stored)? {
                Ok(change) => change,
                Err(cause) => return Ok(Err(cause)),
            };
        let (row, new) = (self.world.contract(contract)?, Code::new(self.ledger.store(), &code)?);
        self.effort.spend_on_loading(new.bytes);
        let accept = self.procedures.accept;
        let Ok(Declared { standing, is_callable, .. }) =
            accept(self.ledger.modules(), rulebook, &code, contract, row.deployer)
        else {
            return Ok(Err(Cause::BadModule));
        };
        if row.board(contract).is_some() && standing.is_none_or(|it| it.board.is_none()) {
            return refusal(BadUpgrade::DropsBoard);
        }
        if is_callable != row.traits.is_callable {
            return refusal(BadUpgrade::ChangesCallable);
        }
        if let Some(term) = self.world.term_across_restarts(contract)? {
            self.world.contract_mut(contract)?.board_log_mut().upgraded_in = Some(term);
        }
        Ok(Ok((new, input)))
    }

    /// Whether the sender and the others who approve the upgrade with this digest are enough.
    pub(crate) fn count_approvals(
        &mut self,
        &Prepaid { sender, contract, .. }: &Prepaid,
        board: &Board,
        digest: Hash,
    ) -> Result<Verdict> {
        let others = self.world.upgrade_approvals(contract)?.into_iter().filter(|it| {
            it.digest == digest && it.member != sender && board.members.contains(&it.member)
        });
        let (approvals, threshold) =
            (u8::try_from(1 + others.count()).unwrap_or(u8::MAX), board.threshold);
        if approvals < threshold {
            return refusal(BadUpgrade::NotApproved { approvals, threshold });
        }
        Ok(Ok(()))
    }

    /// Whether the authority has changed since an upgrade began.
    pub(super) fn has_outlived_its_term(&mut self, upgrade: &Prepaid) -> Result<bool> {
        let began_in =
            self.world.contract(upgrade.contract)?.board_log().and_then(|log| log.upgraded_in);
        let is_in_term =
            began_in.is_some() && began_in == self.world.term_across_restarts(upgrade.contract)?;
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
        (self.procedures.orders.settle_upgrade)(self, call.contract)?;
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
