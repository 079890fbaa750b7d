//! How rules 4 count the approvals of a motion.
//!
//! An approval counts for as long as its officer is on the board, and a revocation is of one motion.
//! A batch of invitations dates from its last approval, and a take-back looks only at the batch that it names.

use marrowgate_types::{Body, Motion};

use super::rules5_motions::date_of;
use super::rules5_orders;
use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::engine::orders::Orders;
use crate::world::guardians::Decision;
use crate::world::guardians::motions::Termless;
use crate::{BadKeyChange, Cause, GuardReceipt, Result};

pub(crate) const ORDERS: Orders = Orders { guard, ..rules5_orders::ORDERS };

fn guard(
    block: &mut Block,
    &Body { sender, .. }: &Body,
    motion: &Motion,
    approval: Option<u32>,
) -> Result<Verdict<GuardReceipt>> {
    let board = match block.deciders(sender, motion.guardian)? {
        Ok(board) => board,
        Err(cause) => return Ok(Err(cause)),
    };
    let threshold = board.threshold;
    let mut receipt =
        GuardReceipt { is_done: true, approvals: threshold, threshold, moved: Vec::new() };
    let mut open = match block.world.guardians.motion(motion)? {
        Some(Decision::Termless(open)) => open.clone(),
        Some(_) => return Ok(Ok(receipt)),
        None => Termless { motion: motion.clone(), words: Vec::new() },
    };
    let approves = approval.is_some();
    if approves && let Some(why) = block.world.obstacle(motion)? {
        return Ok(Err(Cause::Keys(why)));
    }
    let revocations = open.words.iter().find(|it| it.0 == sender).map_or(0, |it| it.1);
    if approval.is_some_and(|named| named != revocations) {
        return Ok(Err(Cause::Keys(BadKeyChange::Revoked)));
    }
    open.words.retain(|(officer, ..)| *officer != sender && board.members.contains(officer));
    open.words.push((sender, revocations.saturating_add((!approves).into()), approves));
    let approvals = open.words.iter().filter(|(_, _, approves)| *approves).count();
    receipt.approvals = u8::try_from(approvals).unwrap_or(u8::MAX);
    receipt.is_done = approves && receipt.approvals >= threshold;
    let row = if receipt.is_done { Decision::Done } else { Decision::Termless(open) };
    *block.world.guardians.motion(motion)? = Some(row);
    if receipt.is_done {
        receipt.moved = block.carry_out(motion, date_of(&block.world, motion))?;
    }
    Ok(Ok(receipt))
}
