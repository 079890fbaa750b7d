//! A board's orders about its members' accounts.
//!
//! The ledger counts the approvals itself, as it does for a stop. So an order runs no code, waits for
//! no lock, and is checked and carried out within the transaction of its last approval. All its
//! approvals are of one [term](crate::world::boards).

use marrowgate_types::{Address, Amount, Motion, Order};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::world::World;
use crate::world::boards::signed_at;
use crate::world::guardians::invited::{Invited, Proposed};
use crate::world::guardians::motions::{Basis, OrderId, Pending};
use crate::world::guardians::{Batch, Decision, FeeAllowance};
use crate::{BadKeyChange, Cause, Fault, GuardReceipt, Result};

type Moved = Vec<(Address, Address, Amount)>;

impl World {
    /// Whether an order has been carried out that takes this one's place, and was signed later.
    pub(crate) fn is_overtaken(&mut self, motion: &Motion) -> Result<bool> {
        let (sponsor, signed) = (Address::of_member(motion.guardian, 0), signed_at(motion.until));
        match motion.order {
            Order::ReplaceKeys { member, .. } => {
                let ring = self.keyrings.get(sponsor.with_number(member).0)?;
                Ok(ring.is_some_and(|it| it.is_replaced_since(signed)))
            }
            Order::SetAllowance { .. } => self.guardians.has_later_allowance(sponsor, signed),
            _ => Ok(false),
        }
    }

    /// Why the order cannot be carried out now, if it cannot.
    pub(crate) fn obstacle(&mut self, motion: &Motion) -> Result<Option<BadKeyChange>> {
        let (sponsor, now) = (Address::of_member(motion.guardian, 0), self.time);
        Ok(match motion.order {
            _ if now > motion.until => Some(BadKeyChange::Lapsed),
            Order::Invite { expires, .. } => (now > expires).then_some(BadKeyChange::PastExpiry),
            Order::VoidBatch { inviter } => {
                self.guardians.batch(sponsor, inviter)?.is_none().then_some(BadKeyChange::NoBatch)
            }
            Order::ReplaceKeys { member: 0, .. } => Some(BadKeyChange::NotAMember),
            Order::ReplaceKeys { member, key } => {
                let ring = self.keyring(sponsor.with_number(member), now)?;
                let ring = ring.cloned().unwrap_or_default();
                ring.bars_the_board()
                    .then_some(BadKeyChange::Objected)
                    .or(ring.would_take(key).err())
            }
            Order::TakeBack { inviter, ref members, .. } => {
                let Some(batch) = self.guardians.batch(sponsor, inviter)? else {
                    return Ok(Some(BadKeyChange::NoBatch));
                };
                let has_expired = now > batch.expires && !batch.is_void;
                let is_time = has_expired && members.iter().all(|&it| batch.covers(it));
                let is_early =
                    !is_time || self.rulebook.has_terms && self.is_any_invited(sponsor, members)?;
                is_early.then_some(BadKeyChange::TooEarly)
            }
            Order::VoidInvitations { .. }
            | Order::SetAllowance { .. }
            | Order::EmptySponsor { .. } => None,
        })
    }

    /// Whether any of these accounts is unclaimed, and has an invitation that has not expired.
    fn is_any_invited(&mut self, sponsor: Address, numbers: &[u32]) -> Result<bool> {
        for account in numbers.iter().map(|&number| sponsor.with_number(number)) {
            if self.is_unclaimed(account)?
                && self.guardians.invited(account)?.is_some_and(|it| self.time <= it.expires)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_unclaimed(&mut self, account: Address) -> Result<bool> {
        Ok(self.keyrings.get(account.0)?.is_none_or(|it| it.keys.is_empty()))
    }
}

impl Block {
    /// Records an officer's approval, or else their revocation.
    pub(super) fn guard(
        &mut self,
        sender: Address,
        motion: &Motion,
        approval: Option<u32>,
    ) -> Result<Verdict<GuardReceipt>> {
        let board = match self.deciders(sender, motion.guardian)? {
            Ok(board) => board,
            Err(cause) => return Ok(Err(cause)),
        };
        let (threshold, moved) = (board.threshold, Vec::new());
        let term = self.world.term(motion.guardian)?.ok_or(Fault::Corrupt("authority"))?;
        let (height, now) = (self.world.height, self.world.time);
        if !self.world.guardians.catch_up(motion.guardian, height, now)? && approval.is_some() {
            return Ok(Err(Cause::Keys(BadKeyChange::CatchingUp)));
        }
        // Even if this motion is over, a copy of the approval may be on its way in another.
        if approval.is_none() {
            self.world.guardians.revoke(OrderId::of(motion), sender, 1)?;
        }
        let round = self.world.guardians.round(OrderId::of(motion))?;
        let mut pending = match self.world.guardians.motion(motion)?.clone() {
            None => Pending { motion: motion.clone(), term, round, approvals: Vec::new() },
            Some(row) if self.world.guardians.is_done(&row)? => {
                return Ok(Ok(GuardReceipt {
                    is_done: true,
                    approvals: threshold,
                    threshold,
                    moved,
                }));
            }
            Some(Decision::Pending(pending)) if pending.term == term => pending,
            Some(_) if approval.is_some() => return Ok(Err(Cause::Keys(BadKeyChange::OtherTerm))),
            Some(_) => return Ok(Ok(GuardReceipt { threshold, ..GuardReceipt::default() })),
        };
        if let Some(basis) = approval.map(Basis) {
            let fault = self.fault_of(sender, basis, threshold, &pending)?;
            if let Some(why) = fault.or(self.world.obstacle(motion)?) {
                return Ok(Err(Cause::Keys(why)));
            }
            if self.world.is_overtaken(motion)? {
                return Ok(Err(Cause::Overtaken));
            }
            pending.approvals.retain(|(officer, _)| *officer != sender);
            pending.approvals.push((sender, basis));
            // Its links exist from now on, so they can go astray and be voided.
            if let Order::Invite { inviter, .. } = motion.order {
                let sponsor = Address::of_member(motion.guardian, 0);
                self.world.guardians.date_batch(sponsor, inviter, self.date_of(motion))?;
            }
        }
        let approvals = self.world.guardians.approvers(&pending)?.len();
        let approvals = u8::try_from(approvals).unwrap_or(u8::MAX);
        let is_done = approval.is_some() && approvals >= threshold;
        match is_done {
            true => self.world.guardians.conclude(&pending)?,
            false => *self.world.guardians.motion(motion)? = Some(Decision::Pending(pending)),
        }
        let moved = if is_done { self.carry_out(motion)? } else { moved };
        Ok(Ok(GuardReceipt { is_done, approvals, threshold, moved }))
    }

    fn date_of(&self, motion: &Motion) -> Proposed {
        Proposed { height: self.world.height, signed: signed_at(motion.until).min(self.world.time) }
    }

    /// What has voided an officer's approval since they signed it, if anything has.
    fn fault_of(
        &mut self,
        officer: Address,
        basis: Basis,
        threshold: u8,
        Pending { motion, term, .. }: &Pending,
    ) -> Result<Option<BadKeyChange>> {
        let is_in_term = match basis.names_a_term() {
            true => basis.names(*term),
            false => term.includes(signed_at(motion.until), threshold),
        };
        let guardians = &mut self.world.guardians;
        let least = guardians.last_revocation(OrderId::of(motion), officer)?;
        let most = guardians.revocations(Address::of_member(motion.guardian, 0), officer)?;
        if !(least..=most).contains(&basis.revocations()) {
            return Ok(Some(BadKeyChange::Revoked));
        }
        Ok((!is_in_term).then_some(BadKeyChange::OtherTerm))
    }

    pub(crate) fn carry_out(&mut self, motion: &Motion) -> Result<Moved> {
        let (sponsor, mut moved) = (Address::of_member(motion.guardian, 0), Vec::new());
        let date = self.date_of(motion);
        let (now, height, world) = (self.world.time, self.world.height, &mut self.world);
        match motion.order {
            Order::Invite { inviter, ref members, expires, delay_ms } => {
                // A key's terms never change, so a batch that is void stays so.
                if world.guardians.batch(sponsor, inviter)?.is_none() {
                    let (members, since) = (members.clone(), height);
                    let mut batch =
                        Batch { inviter, members, expires, delay_ms, since, is_void: false };
                    if world.rulebook.has_terms {
                        let Proposed { height, signed } =
                            world.guardians.date_batch(sponsor, inviter, date)?;
                        batch.since = height;
                        let invited = Invited { rank: Some((signed, inviter)), expires };
                        world.guardians.note_invited(sponsor, &batch.members, invited)?;
                    }
                    world.guardians.set_batch(sponsor, batch);
                }
            }
            Order::VoidBatch { inviter } => {
                if let Some(batch) = world.guardians.batch(sponsor, inviter)?.cloned() {
                    world.guardians.set_batch(sponsor, Batch { is_void: true, ..batch });
                }
            }
            Order::VoidInvitations { ref members } => {
                for &number in members {
                    world.keyring_mut(sponsor.with_number(number))?.voided_at = height;
                }
            }
            Order::ReplaceKeys { member, key } => {
                let has_terms = world.rulebook.has_terms;
                let ring = world.keyring_mut(sponsor.with_number(member))?;
                if has_terms {
                    ring.note_replacement(date.signed);
                }
                // Nobody could object for an account that has no key.
                if ring.keys.is_empty() {
                    ring.keys.push(key);
                } else if !(has_terms && ring.has_only(key)) {
                    ring.begin(None, key, now);
                }
            }
            Order::TakeBack { ref members, to, .. } => {
                for account in members.iter().map(|&number| sponsor.with_number(number)) {
                    if self.world.is_unclaimed(account)? {
                        self.empty(account, to, &mut moved)?;
                    }
                }
            }
            Order::SetAllowance { amount, period_ms } => {
                world.guardians.set_allowance(sponsor, FeeAllowance { amount, period_ms });
                if world.rulebook.has_terms {
                    world.guardians.date_allowance(sponsor, date);
                }
            }
            Order::EmptySponsor { to } => self.empty(sponsor, to, &mut moved)?,
        }
        Ok(moved)
    }

    fn empty(&mut self, account: Address, to: Address, moved: &mut Moved) -> Result<()> {
        let amount = self.world.accounts.balance(account)?;
        self.world.accounts.debit(account, amount)?;
        moved.extend((amount > Amount::ZERO).then_some((account, to, amount)));
        self.world.accounts.credit(to, amount)
    }
}
