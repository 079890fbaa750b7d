//! Who holds a contract's authority, and for how long they have.
//!
//! A *term* lasts from one change of an authority's holder, members or threshold to the next. From rules 6
//! on, a restart of the chain ends it too, since that may have lost a withdrawal. Every approval that the ledger
//! counts belongs to one term. No term of a watched board comes twice, even if the board itself returns.
//!
//! A board lies in a contract's storage, so the ledger compares it before and after each call that
//! lands there. That is done for the board which the contract itself declares, and for each *lent*
//! one: a board that only other contracts declare there, and whose members have approved something.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Tree;
use marrowgate_types::{APPROVAL_MS, Address, Hash, Timeline, Timestamp, encode, json_number};

use crate::Result;
use crate::world::World;
use crate::world::contracts::ContractRow;
use crate::world::storage::Space;
use crate::world::terms::{Board, BoardPlace};

/// Any more are known by their contents alone, so their terms return if the very same board does.
const MAX_LENT_BOARDS: usize = 8;

/// The chain's time when an approval that lasts `until` then was signed, as rules 5 reckon.
pub(crate) fn signed_at(until: Timestamp) -> Timestamp {
    Timestamp(until.0.saturating_sub(APPROVAL_MS))
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Term {
    /// The changes that the contract has counted, those that its authority's holder has, and those
    /// of that holder's board.
    counts: [u64; 3],
    /// What nobody counts: the members and threshold of an unwatched board, and a timeline after the first.
    uncounted: Option<Hash>,
    began: Timestamp,
}

impl Term {
    /// A number that differs from those of the terms just before it.
    pub(crate) fn number(self) -> u64 {
        let uncounted = self.uncounted.map_or(0, |it| u64::from_be_bytes(it.0.as_chunks().0[0]));
        self.counts.into_iter().fold(uncounted, u64::wrapping_add)
    }

    /// Whether what was `signed` then counts in this term. Whoever decides alone adds their word to
    /// nobody's, so its date does not matter.
    pub(crate) fn includes(self, signed: Timestamp, threshold: u8) -> bool {
        threshold <= 1 || self.began <= signed
    }
}

/// How often something that ends a term has happened, and when it last did.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Changes {
    count: u64,
    last: Timestamp,
}

impl Changes {
    fn add(&mut self, now: Timestamp) {
        *self = Self { count: self.count + 1, last: now };
    }

    /// A board with no members can have approved nothing, so it has no term to end.
    fn compare(&mut self, before: &Board, after: &Board, now: Timestamp) {
        if before != after && !before.members.is_empty() {
            self.add(now);
        }
    }
}

/// What a contract's row holds about terms.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoardLog {
    /// Those of its authority's holder, and of the place in which it declares a board.
    handovers: Changes,
    /// Those of the board that it both declares and keeps.
    own: Changes,
    lent: Vec<(BoardPlace, Changes)>,
    /// Only rules 5 keep this and the next two. When each member last withdrew an approval to upgrade it, or replaced one.
    pub(crate) withdrawals: Vec<(Address, Timestamp)>,
    /// The digest and the date of the latest upgrade of it that each member has sent, whatever came of that.
    /// Their cancel of a waiting upgrade takes its place, with a digest of zero.
    pub(crate) sent: Vec<(Address, Hash, Timestamp)>,
    /// When an upgrade of it last landed, or was stopped.
    pub(crate) settled: Timestamp,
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

    /// Ends the term, since the authority has another holder or the board another place.
    pub(crate) fn note_handover(&mut self, now: Timestamp) {
        let log = self.board_log_mut();
        log.handovers.add(now);
        // Other contracts may declare the place that was its own.
        log.own.add(now);
    }

    fn handovers(&self) -> Changes {
        self.board_log().map(|log| log.handovers).unwrap_or_default()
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

    /// The changes of the board in this place of its storage, which are counted from now on if there is room.
    fn watch(&mut self, place: &BoardPlace) -> Option<Changes> {
        let is_own = self.own_board().is_some_and(|own| own.spot() == place.spot());
        let log = self.board_log_mut();
        if let Some(&(_, changes)) = log.lent.iter().find(|(it, _)| it.spot() == place.spot()) {
            return Some(changes);
        } else if !is_own && log.lent.len() == MAX_LENT_BOARDS {
            return None;
        }
        // It may have been the contract's own until now, so its count goes on from there.
        log.lent.extend((!is_own).then(|| (place.clone(), log.own)));
        Some(log.own)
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
        let mut term = self.term_across_restarts(contract)?;
        if let Some(Term { uncounted, .. }) = &mut term
            && self.rulebook.has_conditions
            && self.timeline != Timeline::FIRST
        {
            *uncounted = Some(Hash::of(&encode(&(*uncounted, self.timeline))));
        }
        Ok(term)
    }

    /// The same for an upgrade that has begun, which outlasts a restart as any running call does.
    pub(crate) fn term_across_restarts(&mut self, contract: Address) -> Result<Option<Term>> {
        let holder = self.authority(contract)?.filter(|_| self.rulebook.has_terms);
        let Some(holder) = holder else { return Ok(None) };
        let (mut of_board, mut uncounted) = (Changes::default(), None);
        if let Some((Some(keeper), place)) = self.board_place(holder)? {
            let row = self.contract_mut(keeper)?;
            if let Some(changes) = row.watch(&place) {
                of_board = changes;
            } else {
                let Board { members, threshold, .. } = place.read(&row.storage)?;
                uncounted = Some(Hash::of(&encode(&(members, threshold))));
            }
        }
        let of_holder = self.contracts.get(holder.0)?.map(ContractRow::handovers);
        let all = [self.contract(contract)?.handovers(), of_holder.unwrap_or_default(), of_board];
        let first = self.guardians.last_move()?.map_or(Timestamp::ZERO, |it| it.time.after_ms(1));
        let began = all.iter().fold(first, |began, it| began.max(it.last));
        Ok(Some(Term { counts: all.map(|it| it.count), uncounted, began }))
    }

    /// What a basis names as that term. It covers the board, whose changes before its first order nobody has
    /// counted, and has few enough bits to be a number in JSON.
    pub(crate) fn term_number(&mut self, contract: Address) -> Result<u64> {
        let holder = self.authority(contract)?;
        let (Board { members, threshold, .. }, term) =
            (self.deciders(holder)?, self.term(contract)?);
        let Hash(hash) = Hash::of(&encode(&(term, members, threshold)));
        Ok(u64::from_be_bytes(hash.as_chunks().0[0]) % json_number::FIRST_AS_TEXT)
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
        let (has_terms, now) = (self.rulebook.has_terms, self.time);
        let row = self.contract_mut(contract)?;
        if !has_terms {
            return write(&mut row.storage).map(|()| 0);
        }
        let before = row.kept_boards()?;
        write(&mut row.storage)?;
        let after = row.kept_boards()?;
        if before != after {
            let log = row.board_log_mut();
            let counts = before.0.as_ref().map(|_| &mut log.own).into_iter();
            let counts = counts.chain(log.lent.iter_mut().map(|(_, changes)| changes));
            let boards = before.0.iter().chain(&before.1).zip(after.0.iter().chain(&after.1));
            counts.zip(boards).for_each(|(it, (before, after))| it.compare(before, after, now));
        }
        Ok(after.1.len() as u64)
    }
}
