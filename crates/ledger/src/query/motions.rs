//! What a state says about the motions before a guardian's board.

use marrowgate_types::{Action, Address, Basis, Hash, Motion, Timestamp};

use crate::world::World;
use crate::world::boards::Term;
use crate::world::guardians::motions::{Mark, OrderId, Termless, motion_name};
use crate::world::guardians::{Decision, FeeAllowance};
use crate::{BadKeyChange, Receipt, Result, State};

const PAGE_MOTIONS: usize = 1_000;
/// A search for a motion reads this many at a time.
const SEARCHED_MOTIONS: usize = 10_000;

/// What a board has decided about its members' accounts, and what it is deciding.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Guardian {
    /// How much of each member's fees its sponsor pays.
    pub allowance: FeeAllowance,
    /// Each officer, with the number that their approvals now name. Rules 4 have one for each motion instead.
    pub bases: Option<Vec<(Address, u32)>>,
    /// A page of the motions that can still be approved, in the order in which they lapse.
    pub motions: Vec<OpenMotion>,
    /// Where the next page begins, if there is one.
    pub next: Option<Hash>,
}

/// A motion that not enough officers have approved yet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OpenMotion {
    /// The motion.
    pub motion: Motion,
    /// The officers whose approvals count.
    pub approvers: Vec<Address>,
    /// Those who have revoked it, each with a number that their next approval can name.
    pub revocations: Vec<(Address, u32)>,
    /// Why an approval would fail now, if it would.
    pub obstacle: Option<BadKeyChange>,
}

/// What has become of a motion.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Some officers approve it, but not enough.
    Pending,
    /// It has been carried out.
    Done,
    /// It never had enough approvals, but another motion has since carried out the same order.
    DoneByAnother,
    /// Nobody approves it any longer.
    Revoked,
    /// Its time has passed, or the board or the rules have changed.
    Lapsed,
    /// No block has recorded it.
    Unknown,
    /// The search has not ended, and goes on from here.
    Later(Hash),
}

/// A guardian's board as it is now.
struct Present {
    world: World,
    officers: Vec<Address>,
    term: Option<Term>,
}

impl Present {
    fn of(state: &State, guardian: Address) -> Result<Self> {
        let mut world = state.current_world()?;
        if world.contracts.get(guardian.0)?.is_none() {
            return Ok(Self { world, officers: Vec::new(), term: None });
        }
        if world.rulebook.has_terms {
            // The next approval takes this step too, and must name the revocations that it finds.
            world.guardians.catch_up(guardian, world.height.next(), world.time)?;
        }
        let (holder, term) = (world.authority(guardian)?, world.term(guardian)?);
        Ok(Self { officers: world.deciders(holder)?.members, term, world })
    }

    /// The motion in a row, if it can still be approved.
    fn open(&mut self, row: Decision) -> Result<Option<OpenMotion>> {
        let mut open = match row {
            _ if self.world.guardians.is_done(&row)? => return Ok(None),
            Decision::Pending(pending) if Some(pending.term) == self.term => {
                if self.world.is_superseded(&pending)? {
                    return Ok(None);
                }
                let (guardians, order) = (&mut self.world.guardians, OrderId::of(&pending.motion));
                let approvers = guardians.approvers(&pending)?;
                let last = |&officer| Ok((officer, guardians.last_revocation(order, officer)?));
                let revocations = self.officers.iter().map(last).collect::<Result<_>>()?;
                OpenMotion { motion: pending.motion, approvers, revocations, obstacle: None }
            }
            Decision::Termless(Termless { motion, words }) if !self.world.rulebook.has_terms => {
                let approving = words.iter().filter(|it| it.2 && self.officers.contains(&it.0));
                let revocations = words.iter().map(|it| (it.0, it.1)).collect();
                let approvers = approving.map(|it| it.0).collect();
                OpenMotion { motion, approvers, revocations, obstacle: None }
            }
            _ => return Ok(None),
        };
        open.revocations.retain(|&(_, number)| number > 0);
        open.obstacle = self.world.obstacle(&open.motion)?;
        Ok((self.world.time <= open.motion.until).then_some(open))
    }
}

impl State {
    /// The officers on whose word this transaction took money back. Only rules 6 and later keep them.
    pub fn approvers_of_take_back(&self, receipt: &Receipt) -> Result<Vec<Address>> {
        if receipt.taken_back().is_empty() {
            return Ok(Vec::new());
        }
        self.current_world()?.guardians.approvers_of_take_back(receipt.sender, receipt.nonce)
    }

    /// What an order of `signer`'s names if they sign it now. Any other action has none, and nor has any
    /// before rules 6.
    pub fn basis(&self, signer: Address, action: &Action) -> Result<Option<Basis>> {
        let mut world = self.current_world()?;
        if world.rulebook.has_conditions { world.basis(signer, action) } else { Ok(None) }
    }

    /// A contract as the guardian of its members' accounts, with its motions from `from` on.
    pub fn guardian(&self, contract: Address, from: Option<Hash>) -> Result<Guardian> {
        let (mut present, sponsor) =
            (Present::of(self, contract)?, Address::of_member(contract, 0));
        let from = from.unwrap_or(motion_name(self.time(), Hash([0; 32])));
        let (mut motions, mut next) = (Vec::new(), None);
        for row in present.world.guardians.motions(sponsor, from) {
            let (name, row) = row?;
            if motions.len() == PAGE_MOTIONS {
                next = Some(name);
                break;
            }
            motions.extend(present.open(row)?);
        }
        let Present { world: World { mut guardians, .. }, officers, term } = present;
        let bases = term.map(|term| {
            let basis = |it| Ok((it, Mark::new(term, guardians.revocations(sponsor, it)?).0));
            officers.into_iter().map(basis).collect::<Result<_>>()
        });
        let allowance = guardians.allowance(sponsor, self.params())?;
        Ok(Guardian { allowance, bases: bases.transpose()?, motions, next })
    }

    /// Searches a guardian's motions, from `from` on, for the one with this `id`.
    pub fn fate(&self, contract: Address, id: Hash, from: Option<Hash>) -> Result<Fate> {
        let (mut present, from) = (Present::of(self, contract)?, from.unwrap_or(Hash([0; 32])));
        let undated = |name| motion_name(Timestamp::ZERO, name);
        let rows = present.world.guardians.motions(Address::of_member(contract, 0), from);
        for (count, row) in rows.enumerate() {
            return Ok(match row? {
                (name, _) if count == SEARCHED_MOTIONS => Fate::Later(name),
                (name, _) if undated(name) != undated(id) => continue,
                (_, Decision::Done) => Fate::Done,
                (_, row) if present.world.guardians.is_done(&row)? => Fate::DoneByAnother,
                (_, row) => match present.open(row)? {
                    None => Fate::Lapsed,
                    Some(open) if open.approvers.is_empty() => Fate::Revoked,
                    Some(_) => Fate::Pending,
                },
            });
        }
        Ok(Fate::Unknown)
    }
}
