//! How rules 5 judge the approval of a motion.
//!
//! The officer signs a [`Mark`], and the motion's expiry [dates](signed_at) it among other orders.

use std::ops::ControlFlow;

use marrowgate_types::{Address, Body, Motion, Order};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::world::World;
use crate::world::boards::signed_at;
use crate::world::guardians::invited::Proposed;
use crate::world::guardians::motions::{Mark, OrderId, Pending};
use crate::{BadKeyChange, Cause, GuardReceipt, Result};

pub(super) fn guard(
    block: &mut Block,
    &Body { sender, .. }: &Body,
    motion: &Motion,
    approval: Option<u32>,
) -> Result<Verdict<GuardReceipt>> {
    let (mut pending, threshold) = match block.open_motion(sender, motion, approval.is_some())? {
        ControlFlow::Continue(open) => open,
        ControlFlow::Break(verdict) => return Ok(verdict),
    };
    let (date, world) = (date_of(&block.world, motion), &mut block.world);
    if let Some(mark) = approval.map(Mark) {
        let fault = fault_of(world, sender, mark, threshold, &pending)?;
        if let Some(why) = fault.or(world.obstacle(motion)?) {
            return Ok(Err(Cause::Keys(why)));
        }
        if world.is_overtaken(motion)? {
            return Ok(Err(Cause::Overtaken));
        }
        pending.approvals.retain(|(officer, _)| *officer != sender);
        pending.approvals.push((sender, mark));
        // Its links exist from now on, so they can go astray and be voided.
        if let Order::Invite { inviter, .. } = motion.order {
            world.guardians.date_batch(Address::of_member(motion.guardian, 0), inviter, date)?;
        }
    }
    block.count_motion(pending, threshold, approval.is_some(), date).map(Ok)
}

pub(super) fn date_of(world: &World, motion: &Motion) -> Proposed {
    Proposed { height: world.height, signed: signed_at(motion.until).min(world.time) }
}

/// What has voided an officer's approval since they signed it, if anything has.
fn fault_of(
    world: &mut World,
    officer: Address,
    mark: Mark,
    threshold: u8,
    Pending { motion, term, .. }: &Pending,
) -> Result<Option<BadKeyChange>> {
    let is_in_term = match mark.names_a_term() {
        true => mark.names(*term),
        false => term.includes(signed_at(motion.until), threshold),
    };
    let guardians = &mut world.guardians;
    let least = guardians.last_revocation(OrderId::of(motion), officer)?;
    let most = guardians.revocations(Address::of_member(motion.guardian, 0), officer)?;
    if !(least..=most).contains(&mark.revocations()) {
        return Ok(Some(BadKeyChange::Revoked));
    }
    Ok((!is_in_term).then_some(BadKeyChange::OtherTerm))
}
