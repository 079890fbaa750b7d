//! The transactions that only some may send: a contract's authority, and the chain's steward.
//!
//! None of them runs code or joins a line, so each works while its contract is locked.

use std::sync::Arc;

use marrowgate_state::Tree;
use marrowgate_types::{Address, Hash, TxId};

use crate::engine::block::Block;
use crate::failure::BadReservation;
use crate::world::terms::Board;
use crate::{Cause, Result};

/// What an action came to, or why it failed.
pub(crate) type Verdict<T = ()> = std::result::Result<T, Cause>;

impl Block {
    /// Who holds a contract's authority, unless there is no such contract.
    fn authority(&mut self, contract: Address) -> Result<Verdict<Option<Address>>> {
        if self.world.contracts.get(contract.0)?.is_none() {
            return Ok(Err(Cause::NoSuchContract { address: contract }));
        }
        self.world.authority(contract).map(Ok)
    }

    /// Those who hold a contract's authority, provided that `sender` is one of them.
    pub(crate) fn deciders(
        &mut self,
        sender: Address,
        contract: Address,
    ) -> Result<Verdict<Board>> {
        let board = match self.authority(contract)? {
            Err(cause) => return Ok(Err(cause)),
            Ok(holder) => self.world.deciders(holder)?,
        };
        Ok(if board.members.contains(&sender) { Ok(board) } else { Err(Cause::NotAuthority) })
    }

    /// The same, before approvals of an upgrade or a stop are counted. It forgets those of an earlier term.
    pub(super) fn convene(&mut self, sender: Address, contract: Address) -> Result<Verdict<Board>> {
        let board = self.deciders(sender, contract)?;
        if let Ok(Board { members, .. }) = &board
            && !self.world.approvals_stand(contract)?
        {
            let (term, row) = (self.world.term(contract)?, self.world.contract_mut(contract)?);
            let log = row.board_log_mut();
            log.approved_in = term;
            log.withdrawals.retain(|it| members.contains(&it.0));
            row.traits.approvals.clear();
            if self.world.lock(contract)?.is_some() {
                self.world.schedule.live(contract)?.stoppers.clear();
            }
        }
        Ok(board)
    }

    /// Counts the sender's wish to stop a computation, and ends it if that makes enough. Gives the
    /// approvals so far, and how many it takes.
    pub(crate) fn stop(
        &mut self,
        sender: Address,
        contract: Address,
        computation: TxId,
        by: TxId,
    ) -> Result<Verdict<(u8, u8)>> {
        let Board { members, threshold, .. } = match self.convene(sender, contract)? {
            Ok(board) => board,
            Err(cause) => return Ok(Err(cause)),
        };
        let live = self.world.schedule.rows.get(contract.0)?;
        if live.is_none_or(|live| live.call.id != computation) {
            return Ok(Err(Cause::NotOpen));
        }
        let (has_terms, name) = (self.world.rulebook.has_terms, Hash(computation.0));
        let (live, guardians) = (self.world.schedule.live(contract)?, &mut self.world.guardians);
        for other in std::mem::take(&mut live.stoppers) {
            let is_seated = has_terms || members.contains(&other);
            if other != sender && is_seated && !guardians.is_cancelled(other, name)? {
                live.stoppers.push(other);
            }
        }
        live.stoppers.push(sender);
        guardians.note_approval(sender, name)?;
        let approvals = u8::try_from(live.stoppers.len()).expect("it ends at its threshold");
        if approvals >= threshold {
            let (caller, nonce) = (live.call.sender, live.call.nonce);
            self.interrupt(caller, nonce, Cause::Stopped { by })?;
        }
        Ok(Ok((approvals, threshold)))
    }

    /// Lands a call's writes in a contract's storage, where they may change a board.
    pub(super) fn write_storage(
        &mut self,
        contract: Address,
        write: impl FnOnce(&mut Tree) -> Result<()>,
    ) -> Result<()> {
        let lent_boards = self.world.write_storage(contract, write)?;
        self.effort.spend(self.world.rulebook.rates.chunk * lent_boards);
        Ok(())
    }

    pub(crate) fn set_authority(
        &mut self,
        sender: Address,
        contract: Address,
        next: Option<Address>,
    ) -> Result<Verdict> {
        match self.authority(contract)? {
            Err(cause) => return Ok(Err(cause)),
            Ok(holder) if holder != Some(sender) => return Ok(Err(Cause::NotAuthority)),
            Ok(_) => {}
        }
        let (now, has_terms) = (self.world.time, self.world.rulebook.has_terms);
        let row = self.world.contract_mut(contract)?;
        row.standing.get_or_insert_default().authority = next;
        if has_terms && next != Some(sender) {
            row.note_handover(now);
        }
        Ok(Ok(()))
    }

    fn require_steward(&self, sender: Address) -> Verdict {
        let steward = self.world.charter.steward;
        (sender == steward).then_some(()).ok_or(Cause::NotSteward { steward })
    }

    pub(crate) fn reserve(&mut self, sender: Address, contracts: &[Address]) -> Result<Verdict> {
        for &address in contracts {
            if self.world.contracts.get(address.0)?.is_none() {
                return Ok(Err(Cause::NoSuchContract { address }));
            }
        }
        let mut group = contracts.to_vec();
        group.sort();
        group.dedup();
        let reserved = self
            .require_steward(sender)
            .and_then(|()| self.add_reservation(group).map_err(Cause::CannotReserve));
        Ok(reserved)
    }

    fn add_reservation(&mut self, group: Vec<Address>) -> std::result::Result<(), BadReservation> {
        let charter = Arc::make_mut(&mut self.world.charter);
        let most = charter.most_reservations();
        if charter.reservations.contains(&group) {
            Ok(())
        } else if group.is_empty() {
            Err(BadReservation::Empty)
        } else if let Some(&contract) = group.iter().find(|it| charter.reservation(**it).is_some())
        {
            Err(BadReservation::Taken { contract })
        } else if charter.reservations.len() as u64 >= most {
            Err(BadReservation::NoRoom { most })
        } else {
            charter.reservations.push(group);
            Ok(())
        }
    }

    pub(crate) fn unreserve(&mut self, sender: Address, contract: Address) -> Verdict {
        self.require_steward(sender)?;
        let absent = Cause::CannotReserve(BadReservation::Absent { contract });
        let position = self.world.charter.reservation(contract).ok_or(absent)?;
        Arc::make_mut(&mut self.world.charter).reservations.remove(position);
        Ok(())
    }
}
