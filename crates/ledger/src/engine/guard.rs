//! A board's orders about its members' accounts.
//!
//! The ledger counts the approvals itself, as it does for a stop. So an order runs no code, waits for
//! no lock, and is checked and carried out within the transaction of its last approval.

use marrowgate_types::{Address, Amount, Motion, Order};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::world::guardians::{Batch, Decision, FeeAllowance, OpenMotion};
use crate::{BadKeyChange, Cause, GuardReceipt, Result};

type Moved = Vec<(Address, Address, Amount)>;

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
        let threshold = board.threshold;
        let mut receipt =
            GuardReceipt { is_done: true, approvals: threshold, threshold, moved: Vec::new() };
        let mut open = match self.world.guardians.motion(motion)? {
            Some(Decision::Open(open)) => open.clone(),
            Some(_) => return Ok(Ok(receipt)),
            None => OpenMotion { motion: motion.clone(), words: Vec::new() },
        };
        let approves = approval.is_some();
        if approves && let Some(why) = self.obstacle(motion)? {
            return Ok(Err(Cause::Keys(why)));
        }
        let revocations = open.revocations().find(|it| it.0 == sender).map_or(0, |it| it.1);
        if approval.is_some_and(|named| named != revocations) {
            return Ok(Err(Cause::Keys(BadKeyChange::Revoked)));
        }
        open.words.retain(|(officer, ..)| *officer != sender && board.members.contains(officer));
        open.words.push((sender, revocations.saturating_add((!approves).into()), approves));
        let approvals = open.approvers().filter(|it| board.members.contains(it)).count();
        receipt.approvals = u8::try_from(approvals).unwrap_or(u8::MAX);
        receipt.is_done = approves && receipt.approvals >= threshold;
        let row = if receipt.is_done { Decision::Done } else { Decision::Open(open) };
        *self.world.guardians.motion(motion)? = Some(row);
        if receipt.is_done {
            receipt.moved = self.carry_out(motion)?;
        }
        Ok(Ok(receipt))
    }

    /// Why the order cannot be carried out now, if it cannot.
    fn obstacle(&mut self, motion: &Motion) -> Result<Option<BadKeyChange>> {
        let (sponsor, now) = (Address::of_member(motion.guardian, 0), self.world.time);
        Ok(match motion.order {
            _ if now > motion.until => Some(BadKeyChange::Lapsed),
            Order::Invite { expires, .. } => (now > expires).then_some(BadKeyChange::PastExpiry),
            Order::VoidBatch { inviter } => self
                .world
                .guardians
                .batch(sponsor, inviter)?
                .is_none()
                .then_some(BadKeyChange::NoBatch),
            Order::ReplaceKeys { member: 0, .. } => Some(BadKeyChange::NotAMember),
            Order::ReplaceKeys { member, key } => {
                let ring = self.world.keyring(sponsor.with_number(member), now)?;
                let ring = ring.cloned().unwrap_or_default();
                ring.has_objected.then_some(BadKeyChange::Objected).or(ring.would_take(key).err())
            }
            Order::TakeBack { inviter, ref members, .. } => {
                match self.world.guardians.batch(sponsor, inviter)? {
                    None => Some(BadKeyChange::NoBatch),
                    Some(batch) => {
                        let has_expired = now > batch.expires && !batch.is_void;
                        let is_time = has_expired && members.iter().all(|&it| batch.covers(it));
                        (!is_time).then_some(BadKeyChange::TooEarly)
                    }
                }
            }
            Order::VoidInvitations { .. }
            | Order::SetAllowance { .. }
            | Order::EmptySponsor { .. } => None,
        })
    }

    fn carry_out(&mut self, motion: &Motion) -> Result<Moved> {
        let (sponsor, mut moved) = (Address::of_member(motion.guardian, 0), Vec::new());
        let (now, height, world) = (self.world.time, self.world.height, &mut self.world);
        match motion.order {
            Order::Invite { inviter, ref members, expires, delay_ms } => {
                // A key's terms never change, so a batch that is void stays so.
                if world.guardians.batch(sponsor, inviter)?.is_none() {
                    let (members, approved) = (members.clone(), height);
                    let batch =
                        Batch { inviter, members, expires, delay_ms, approved, is_void: false };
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
                let ring = world.keyring_mut(sponsor.with_number(member))?;
                // Nobody could object for an account that has no key.
                if ring.keys.is_empty() { ring.keys.push(key) } else { ring.begin(None, key, now) }
            }
            Order::TakeBack { ref members, to, .. } => {
                for account in members.iter().map(|&number| sponsor.with_number(number)) {
                    if self.world.keyrings.get(account.0)?.is_none_or(|it| it.keys.is_empty()) {
                        self.empty(account, to, &mut moved)?;
                    }
                }
            }
            Order::SetAllowance { amount, period_ms } => {
                world.guardians.set_allowance(sponsor, FeeAllowance { amount, period_ms });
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
