//! Who holds a contract's authority, and for how long they have.
//!
//! A *term* lasts from one change of an authority's holder, members or threshold to the next. Every
//! approval that the ledger counts belongs to one term. No term of a watched board comes twice, even if the
//! board itself returns.
//!
//! A board lies in a contract's storage, so the ledger compares it before and after each call that
//! lands there. That is done for the board which the contract itself declares, and for each *lent*
//! one: a board that only other contracts declare there, and whose members have approved something.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Tree;
use marrowgate_types::{Address, Hash, encode};

use crate::Result;
use crate::world::World;
use crate::world::contracts::ContractRow;
use crate::world::storage::Space;
use crate::world::terms::{Board, BoardPlace};

/// Any more are known by their contents alone, so their terms return if the very same board does.
const MAX_LENT_BOARDS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Term {
    holder: Address,
    /// The holder's [`BoardLog::changes`].
    pub(crate) changes: u64,
    kept: Kept,
}

/// How far the contract that keeps a board has counted.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Kept {
    Nowhere,
    AsItsOwn { changes: u64 },
    Lent { number: u64 },
    Unwatched { board: Hash },
}

/// What a contract's row holds about terms.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoardLog {
    /// How often the board that it both declares and keeps has changed, or an upgrade has declared
    /// its board in another place.
    pub(crate) changes: u64,
    /// The lent boards that have not changed since they got their numbers, oldest first.
    lent: Vec<(BoardPlace, u64)>,
    last_number: u64,
    /// The term of the approvals to upgrade it, and to stop its computation.
    pub(crate) approved_in: Option<Term>,
    /// The term in which its last upgrade began.
    pub(crate) upgraded_in: Option<Term>,
}

impl BoardPlace {
    /// A board that cannot be read has no members.
    fn read(&self, storage: &Tree) -> Result<Board> {
        let (value, skip) = (storage.get(&Space::Data.key(&self.key))?, usize::from(self.skip));
        let board = value.and_then(|it| Board::deserialize(&mut it.bytes.get(skip..)?).ok());
        Ok(Board { goes_first: self.goes_first, ..board.unwrap_or_default() })
    }

    /// Where the board lies within its keeper's storage.
    pub(crate) fn spot(&self) -> (&[u8], u16) {
        (&self.key, self.skip)
    }
}

impl ContractRow {
    pub(crate) fn board_log(&self) -> Option<&BoardLog> {
        self.traits.board_log.0.as_ref()
    }

    pub(crate) fn board_log_mut(&mut self) -> &mut BoardLog {
        self.traits.board_log.0.get_or_insert_default()
    }

    fn board_changes(&self) -> u64 {
        self.board_log().map_or(0, |log| log.changes)
    }

    fn own_board(&self) -> Option<&BoardPlace> {
        self.standing.as_ref()?.board.as_ref().filter(|place| place.store == 0)
    }

    /// Its own board, and the lent ones in order.
    fn kept_boards(&self) -> Result<(Option<Board>, Vec<Board>)> {
        let lent = self.board_log().into_iter().flat_map(|log| &log.lent);
        let lent = lent.map(|(place, _)| place.read(&self.storage)).collect::<Result<_>>()?;
        Ok((self.own_board().map(|place| place.read(&self.storage)).transpose()?, lent))
    }

    /// Makes sure that a change of the board in this place of its storage will be noticed.
    fn watch(&mut self, place: BoardPlace) -> Result<Kept> {
        if self.own_board().is_some_and(|own| own.spot() == place.spot()) {
            return Ok(Kept::AsItsOwn { changes: self.board_changes() });
        }
        let log = self.board_log_mut();
        if let Some(&(_, number)) = log.lent.iter().find(|(it, _)| it.spot() == place.spot()) {
            return Ok(Kept::Lent { number });
        }
        if log.lent.len() == MAX_LENT_BOARDS {
            let Board { members, threshold, .. } = place.read(&self.storage)?;
            return Ok(Kept::Unwatched { board: Hash::of(&encode(&(members, threshold))) });
        }
        log.last_number += 1;
        log.lent.push((place, log.last_number));
        Ok(Kept::Lent { number: log.last_number })
    }
}

impl World {
    /// The board that a contract declares, as it has landed.
    pub(crate) fn board(&mut self, contract: Address) -> Result<Option<Board>> {
        Ok(match self.board_place(contract)? {
            None => None,
            Some((None, _)) => Some(Board::default()),
            Some((Some(keeper), place)) => Some(place.read(&self.contract(keeper)?.storage)?),
        })
    }

    fn board_place(&mut self, contract: Address) -> Result<Option<(Option<Address>, BoardPlace)>> {
        let found = self.contracts.get(contract.0)?.and_then(|row| row.board(contract));
        Ok(found.map(|(keeper, place)| (keeper, place.clone())))
    }

    /// Who holds the authority of a contract that is known to exist. One that declares a board holds
    /// its own, unless it has been given up.
    pub(crate) fn authority(&mut self, contract: Address) -> Result<Option<Address>> {
        let (has_terms, row) = (self.rulebook.has_terms, self.contract(contract)?);
        let Some(standing) = &row.standing else { return Ok(None) };
        let is_its_own = has_terms && standing.board.is_some();
        Ok(standing.authority.map(|holder| if is_its_own { contract } else { holder }))
    }

    /// Those who decide for the holder of an authority: its board, or else itself.
    pub(crate) fn deciders(&mut self, holder: Option<Address>) -> Result<Board> {
        let Some(holder) = holder else { return Ok(Board::default()) };
        let alone = Board { members: vec![holder], threshold: 1, goes_first: false };
        Ok(self.board(holder)?.unwrap_or(alone))
    }

    /// The present term of a contract's authority, if it has one and the rules have terms.
    pub(crate) fn term(&mut self, contract: Address) -> Result<Option<Term>> {
        let holder = self.authority(contract)?.filter(|_| self.rulebook.has_terms);
        let Some(holder) = holder else { return Ok(None) };
        let changes = self.contracts.get(holder.0)?.map_or(0, ContractRow::board_changes);
        let kept = match self.board_place(holder)? {
            Some((Some(keeper), place)) => self.contract_mut(keeper)?.watch(place)?,
            _ => Kept::Nowhere,
        };
        Ok(Some(Term { holder, changes, kept }))
    }

    /// Whether the approvals to upgrade a contract, and to stop its computation, are of the present term.
    pub(crate) fn approvals_stand(&mut self, contract: Address) -> Result<bool> {
        let approved_in = self.contract(contract)?.board_log().and_then(|log| log.approved_in);
        Ok(approved_in == self.term(contract)?)
    }

    /// Has `write` change a contract's storage, and ends the term of each board that this changes.
    /// Gives the number of lent boards that it compared.
    pub(crate) fn write_storage(
        &mut self,
        contract: Address,
        write: impl FnOnce(&mut Tree) -> Result<()>,
    ) -> Result<u64> {
        let (has_terms, row) = (self.rulebook.has_terms, self.contract_mut(contract)?);
        if !has_terms {
            return write(&mut row.storage).map(|()| 0);
        }
        let before = row.kept_boards()?;
        write(&mut row.storage)?;
        let after = row.kept_boards()?;
        if before != after {
            let (log, mut lent) = (row.board_log_mut(), before.1.iter().zip(&after.1));
            log.changes += u64::from(before.0 != after.0);
            log.lent.retain(|_| lent.next().is_some_and(|(before, after)| before == after));
        }
        Ok(after.1.len() as u64)
    }
}
