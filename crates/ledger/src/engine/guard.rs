//! A board's orders about its members' accounts.
//!
//! The ledger counts the approvals itself, as it does for a stop. So an order runs no code, waits for
//! no lock, and is checked and carried out within the transaction of its last approval. All its
//! approvals are of one [term](crate::world::boards).

use std::ops::ControlFlow;

use marrowgate_types::{Address, Amount, Body, Motion, Order};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::world::World;
use crate::world::boards::signed_at;
use crate::world::guardians::counters::{Counter, OrderSubject, Part, Scope};
use crate::world::guardians::invited::{Invited, Proposed};
use crate::world::guardians::motions::{Mark, OrderId, Pending};
use crate::world::guardians::{Batch, Decision, FeeAllowance};
use crate::world::table::Tail;
use crate::{BadKeyChange, Cause, Fault, GuardReceipt, Result};

type Moved = Vec<(Address, Address, Amount)>;

impl World {
    /// Whether another order has been carried out that takes this motion's place.
    pub(crate) fn is_superseded(&mut self, pending: &Pending) -> Result<bool> {
        let subject = OrderSubject::of_motion(&pending.motion);
        let present = self.guardians.counter(Counter::Version(subject))?;
        Ok(subject.part != Part::Invitations && pending.version.0.unwrap_or(0) != present
            || pending.version.0.is_none() && self.is_overtaken(&pending.motion)?)
    }

    /// The same by the dates of rules 5, for a motion that was proposed under them.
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
            Order::TakeBack { most: None, .. } | Order::EmptySponsor { most: None, .. }
                if self.rulebook.has_conditions =>
            {
                Some(BadKeyChange::NoAmount)
            }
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
    /// Records an officer's approval, or else their revocation. An approval's turn and term have been judged.
    pub(super) fn guard(
        &mut self,
        body: &Body,
        motion: &Motion,
        approval: Option<u32>,
    ) -> Result<Verdict<GuardReceipt>> {
        let (officer, approves) = (body.sender, approval.is_some());
        let (mut pending, threshold) = match self.open_motion(officer, motion, approves)? {
            ControlFlow::Continue(open) => open,
            ControlFlow::Break(verdict) => return Ok(verdict),
        };
        let (subject, sponsor) =
            (OrderSubject::of_motion(motion), Address::of_member(motion.guardian, 0));
        let version = self.world.guardians.counter(Counter::Version(subject))?;
        let date = Proposed::ranked(self.world.height, version);
        let (scope, is_first) = (Scope::of_motion(motion), pending.approvals.is_empty());
        if is_first {
            pending.version = Tail(Some(version));
        }
        if approves {
            if let Some(why) = self.world.obstacle(motion)? {
                return Ok(Err(Cause::Keys(why)));
            }
            // Batches stand side by side, and the first approval of each gives it its rank.
            let is_invitation = subject.part == Part::Invitations;
            let present = self.world.guardians.read_all(&scope, Counter::Version)?;
            let is_late = body.conditions.basis.is_none_or(|it| it.version != present);
            if is_late && (is_first || !is_invitation) || self.world.is_superseded(&pending)? {
                return Ok(Err(Cause::Overtaken));
            }
            let guardians = &mut self.world.guardians;
            if !is_invitation {
                guardians.choose(motion, officer)?;
            }
            guardians.note_approval(officer, motion.id())?;
            let mark = Mark::new(pending.term, guardians.revocations(sponsor, officer)?);
            pending.approvals.retain(|it| it.0 != officer);
            pending.approvals.push((officer, mark));
            // Its links exist from now on, so they can go astray and be voided.
            if let (Order::Invite { inviter, .. }, true) = (&motion.order, is_first) {
                guardians.date_batch(sponsor, *inviter, date)?;
                guardians.raise_all(&scope, Counter::Version)?;
            }
        }
        let approvers = self.world.guardians.approvers(&pending)?;
        let receipt = self.count_motion(pending, threshold, approves, date)?;
        if !receipt.moved.is_empty() {
            self.world.guardians.note_take_back(officer, body.nonce, approvers);
        }
        if receipt.is_done && !matches!(motion.order, Order::Invite { .. }) {
            self.world.guardians.raise_all(&scope, Counter::Version)?;
        }
        Ok(Ok(receipt))
    }

    /// Makes a revocation, and gives the motion and the board's threshold, unless nothing is left to count.
    pub(crate) fn open_motion(
        &mut self,
        officer: Address,
        motion: &Motion,
        approves: bool,
    ) -> Result<ControlFlow<Verdict<GuardReceipt>, (Pending, u8)>> {
        let threshold = match self.deciders(officer, motion.guardian)? {
            Ok(board) => board.threshold,
            Err(cause) => return Ok(ControlFlow::Break(Err(cause))),
        };
        let term = self.world.term(motion.guardian)?.ok_or(Fault::Corrupt("authority"))?;
        let (height, now) = (self.world.height, self.world.time);
        let guardians = &mut self.world.guardians;
        if !guardians.catch_up(motion.guardian, height, now)? && approves {
            return Ok(ControlFlow::Break(Err(Cause::Keys(BadKeyChange::CatchingUp))));
        }
        // Even if this motion is over, its order may be in another.
        if !approves {
            guardians.revoke(OrderId::of(motion), officer, 1)?;
        }
        let (round, receipt) =
            (guardians.round(OrderId::of(motion))?, GuardReceipt { threshold, ..<_>::default() });
        Ok(match guardians.motion(motion)?.clone() {
            None => {
                let (motion, approvals, version) = (motion.clone(), Vec::new(), Tail(None));
                ControlFlow::Continue((
                    Pending { motion, term, round, approvals, version },
                    threshold,
                ))
            }
            Some(row) if guardians.is_done(&row)? => ControlFlow::Break(Ok(GuardReceipt {
                is_done: true,
                approvals: threshold,
                ..receipt
            })),
            Some(Decision::Pending(it)) if it.term == term => {
                ControlFlow::Continue((it, threshold))
            }
            Some(_) if approves => ControlFlow::Break(Err(Cause::Keys(BadKeyChange::OtherTerm))),
            Some(_) => ControlFlow::Break(Ok(receipt)),
        })
    }

    /// Stores a motion, or carries it out if an approval has just made enough.
    pub(crate) fn count_motion(
        &mut self,
        pending: Pending,
        threshold: u8,
        approves: bool,
        date: Proposed,
    ) -> Result<GuardReceipt> {
        let approvals = self.world.guardians.approvers(&pending)?.len();
        let approvals = u8::try_from(approvals).unwrap_or(u8::MAX);
        let (is_done, mut moved) = (approves && approvals >= threshold, Vec::new());
        if is_done {
            self.world.guardians.conclude(&pending)?;
            moved = self.carry_out(&pending.motion, date)?;
        } else {
            let row = self.world.guardians.motion(&pending.motion)?;
            *row = Some(Decision::Pending(pending));
        }
        Ok(GuardReceipt { is_done, approvals, threshold, moved })
    }

    pub(crate) fn carry_out(&mut self, motion: &Motion, date: Proposed) -> Result<Moved> {
        let (sponsor, mut moved) = (Address::of_member(motion.guardian, 0), Vec::new());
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
            Order::TakeBack { ref members, to, mut most, .. } => {
                for account in members.iter().map(|&number| sponsor.with_number(number)) {
                    if self.world.is_unclaimed(account)? {
                        self.empty(account, to, &mut most, &mut moved)?;
                    }
                }
            }
            Order::SetAllowance { amount, period_ms } => {
                world.guardians.set_allowance(sponsor, FeeAllowance { amount, period_ms });
                if world.rulebook.has_terms {
                    world.guardians.date_allowance(sponsor, date);
                }
            }
            Order::EmptySponsor { to, mut most } => {
                self.empty(sponsor, to, &mut most, &mut moved)?
            }
        }
        Ok(moved)
    }

    /// Moves no more than the order has `left`. It does not fail beyond that, or a stranger's gift could block it.
    fn empty(
        &mut self,
        account: Address,
        to: Address,
        left: &mut Option<Amount>,
        moved: &mut Moved,
    ) -> Result<()> {
        let mut amount = self.world.accounts.balance(account)?;
        if let Some(left) = left {
            amount = amount.min(*left);
            *left -= amount;
        }
        self.world.accounts.debit(account, amount)?;
        moved.extend((amount > Amount::ZERO).then_some((account, to, amount)));
        self.world.accounts.credit(to, amount)
    }
}
