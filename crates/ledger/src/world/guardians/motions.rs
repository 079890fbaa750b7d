//! A guardian's motions, and its officers' revocations.
//!
//! An officer who runs a command twice may put one order into two motions, so a revocation is of the
//! order. Each officer's revocations are numbered. An approval has a *mark* of how many its officer had made,
//! and a later revocation of its order voids it.
//!
//! Carrying an order out ends all its motions, and uses up its approvals as a revocation would.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Hash, Motion, Nonce, Timestamp, encode};

use super::counters::OrderSubject;
use super::{Decision, Guardians, Key, Subject, key};
use crate::Result;
use crate::world::boards::Term;
use crate::world::table::Tail;

/// The number in an approval has its officer's revocations in this many low bits.
const REVOCATION_BITS: u32 = 20;
const MAX_REVOCATIONS: u32 = (1 << REVOCATION_BITS) - 1;

/// An officer's revocations when they approved, and above those a tag of the term. Under rules 5 the officer
/// signs it, and with the tag 0 the motion's date must show the term.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark(pub(crate) u32);

impl Mark {
    pub(crate) fn new(term: Term, revocations: u32) -> Self {
        Self(Self::tag(term) << REVOCATION_BITS | revocations.min(MAX_REVOCATIONS))
    }

    fn tag(term: Term) -> u32 {
        1 + (term.number() % u64::from(u32::MAX >> REVOCATION_BITS)) as u32
    }

    pub(crate) fn names_a_term(self) -> bool {
        self.0 > MAX_REVOCATIONS
    }

    pub(crate) fn names(self, term: Term) -> bool {
        self.0 >> REVOCATION_BITS == Self::tag(term)
    }

    pub(crate) fn revocations(self) -> u32 {
        self.0 & MAX_REVOCATIONS
    }
}

/// A motion that has not been carried out.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pending {
    pub(crate) motion: Motion,
    /// That of its first approval. The motion lapses with it.
    pub(crate) term: Term,
    /// How often its order had been carried out before.
    pub(crate) round: u32,
    /// Each officer's last approval, which they may have revoked since.
    pub(crate) approvals: Vec<(Address, Mark)>,
    /// That of its subject at its first approval. One that was proposed under rules 5 has none.
    pub(crate) version: Tail<u32>,
}

/// The same as rules 4 store it. It lapses with the move to later rules.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Termless {
    pub(crate) motion: Motion,
    /// Each officer who has had a say: how often they have revoked it, and whether they now approve.
    pub(crate) words: Vec<(Address, u32, bool)>,
}

/// An order to one guardian, in whichever motion.
#[derive(Clone, Copy)]
pub(crate) struct OrderId {
    sponsor: Address,
    hash: Hash,
}

impl OrderId {
    pub(crate) fn of(Motion { guardian, order, .. }: &Motion) -> Self {
        Self { sponsor: Address::of_member(*guardian, 0), hash: Hash::of(&encode(order)) }
    }

    fn rounds(self) -> Key {
        key(self.sponsor, Subject::Order, self.hash.0)
    }

    fn revocation(self, officer: Address) -> Key {
        key(self.sponsor, Subject::Revocation, Hash::of(&encode(&(self.hash, officer))).0)
    }
}

/// Motions lie in the order in which they lapse, so that listing them passes no old one.
pub(crate) fn motion_name(until: Timestamp, Hash(mut id): Hash) -> Hash {
    id[..8].copy_from_slice(&until.0.to_be_bytes());
    Hash(id)
}

fn take_back(sender: Address, nonce: Nonce) -> Key {
    key(Address([0; 32]), Subject::TakeBack, Hash::of(&encode(&(sender, nonce))).0)
}

impl Guardians {
    /// Keeps, for the books, who approved the order by which this transaction took money back.
    pub(crate) fn note_take_back(
        &mut self,
        sender: Address,
        nonce: Nonce,
        approvers: Vec<Address>,
    ) {
        self.0.set(take_back(sender, nonce), Some(Decision::Approvers(approvers)));
    }

    pub(crate) fn approvers_of_take_back(
        &mut self,
        sender: Address,
        nonce: Nonce,
    ) -> Result<Vec<Address>> {
        let row = self.0.get(take_back(sender, nonce))?;
        Ok(if let Some(Decision::Approvers(approvers)) = row {
            approvers.clone()
        } else {
            Vec::new()
        })
    }

    pub(crate) fn motion(&mut self, motion: &Motion) -> Result<&mut Option<Decision>> {
        let name = motion_name(motion.until, motion.id());
        self.0.slot(key(Address::of_member(motion.guardian, 0), Subject::Motion, name.0))
    }

    /// The motions whose [names](motion_name) are `from` or later, as of the last commit.
    pub(crate) fn motions(
        &self,
        member: Address,
        from: Hash,
    ) -> impl Iterator<Item = Result<(Hash, Decision)>> + use<> {
        self.list(key(member, Subject::Motion, from.0))
    }

    /// How many revocations an officer has made.
    pub(crate) fn revocations(&mut self, member: Address, officer: Address) -> Result<u32> {
        self.count(key(member, Subject::Officer, officer.0))
    }

    /// The number of an officer's last revocation of an order, or 0.
    pub(crate) fn last_revocation(&mut self, order: OrderId, officer: Address) -> Result<u32> {
        self.count(order.revocation(officer))
    }

    pub(super) fn count(&mut self, key: Key) -> Result<u32> {
        Ok(if let Some(&Decision::Count(count)) = self.0.get(key)? { count } else { 0 })
    }

    pub(crate) fn revoke(&mut self, order: OrderId, officer: Address, times: u32) -> Result<()> {
        let count = self.revocations(order.sponsor, officer)?.saturating_add(times);
        for key in [key(order.sponsor, Subject::Officer, officer.0), order.revocation(officer)] {
            self.0.set(key, Some(Decision::Count(count)));
        }
        Ok(())
    }

    /// Notes that an officer approves a motion, and revokes any other order about its subject that they approved before.
    pub(crate) fn choose(&mut self, motion: &Motion, officer: Address) -> Result<()> {
        let (order, name) = (OrderId::of(motion), (OrderSubject::of_motion(motion), officer));
        let slot = self.0.slot(key(order.sponsor, Subject::Choice, Hash::of(&encode(&name)).0))?;
        match slot.replace(Decision::Order(order.hash)) {
            Some(Decision::Order(hash)) if hash != order.hash => {
                self.revoke(OrderId { hash, ..order }, officer, 1)
            }
            _ => Ok(()),
        }
    }

    /// How often an order has been carried out.
    pub(crate) fn round(&mut self, order: OrderId) -> Result<u32> {
        self.count(order.rounds())
    }

    /// Whether a motion's order has been carried out since it was proposed, by it or by another.
    pub(crate) fn is_done(&mut self, row: &Decision) -> Result<bool> {
        Ok(match row {
            Decision::Pending(it) => self.round(OrderId::of(&it.motion))? != it.round,
            other => matches!(other, Decision::Done),
        })
    }

    /// Notes that a motion is carried out.
    pub(crate) fn conclude(&mut self, pending: &Pending) -> Result<()> {
        let order = OrderId::of(&pending.motion);
        *self.motion(&pending.motion)? = Some(Decision::Done);
        self.0.set(order.rounds(), Some(Decision::Count(pending.round.wrapping_add(1))));
        // A program that names no term reads no count either, and could never give this order again.
        let mut counted = pending.approvals.iter().filter(|(_, mark)| mark.names_a_term());
        counted.try_for_each(|&(officer, _)| self.revoke(order, officer, 1))
    }

    /// Those who have approved a motion, and have not revoked its order or cancelled since.
    pub(crate) fn approvers(&mut self, pending: &Pending) -> Result<Vec<Address>> {
        let (order, mut approvers) = (OrderId::of(&pending.motion), Vec::new());
        let id = pending.motion.id();
        for &(officer, mark) in &pending.approvals {
            let stands = self.last_revocation(order, officer)? <= mark.revocations()
                && !self.is_cancelled(officer, id)?;
            approvers.extend(stands.then_some(officer));
        }
        Ok(approvers)
    }
}
