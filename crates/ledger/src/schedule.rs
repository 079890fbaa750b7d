//! Live computations, and which of them step in a block.
//!
//! Each belongs to one of `step_gap_blocks` groups, and a group gets a least step for each member
//! whenever the height comes round to it. The genesis makes sure that the fullest group fits a
//! block, so nobody waits longer. The spare units go to one computation at a time, so that locks
//! lift early.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Amount, Continuation, Height, Params, Units};

use crate::block::Block;
use crate::prepaid::{Prepaid, Progress};
use crate::table::{Row, Table, decode_grown, encode_grown};
use crate::{Fault, Result};

/// A computation. Its row, under the contract's address, is also that contract's lock.
#[derive(Clone)]
pub(crate) struct Live {
    pub(crate) call: Prepaid,
    pub(crate) progress: Progress,
    pub(crate) last_step: Height,
    pub(crate) transfers: u64,
    pub(crate) group: Group,
    pub(crate) frozen: Tree,
    /// The members of its contract's authority who have asked to stop it.
    pub(crate) stoppers: Vec<Address>,
}

impl Row for Live {
    fn to_value(&self) -> Value {
        let fields = (&self.call, self.progress, self.last_step, self.transfers, self.group);
        let has_more = self.call.pins.is_some() || !self.stoppers.is_empty();
        Value::new(encode_grown(&fields, has_more.then_some((self.call.pins, &self.stoppers))))
            .with_tree(&self.frozen)
    }

    fn from_value(value: &Value) -> Result<Self> {
        let ((call, progress, last_step, transfers, group), added) = decode_grown(&value.bytes)?;
        let ((pins, stoppers), frozen) = (added.unwrap_or_default(), value.tree(0)?);
        let mut live = Self { call, progress, last_step, transfers, group, frozen, stoppers };
        live.call.pins = pins;
        Ok(live)
    }
}

/// Orders computations for the spare units: the highest tip, then the least prepaid work left.
pub(crate) type Priority = (Reverse<Amount>, Units);

impl Live {
    pub(crate) fn units_left(&self) -> Units {
        self.call.max_units - self.progress.fuel.to_units()
    }

    pub(crate) fn priority(&self) -> Priority {
        (Reverse(self.call.tip), self.units_left())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Group(u16);

#[derive(Clone)]
pub(crate) struct Schedule {
    pub(crate) rows: Table<32, Live>,
    pub(crate) group_sizes: Vec<u16>,
}

impl Schedule {
    pub(crate) fn count(&self) -> u64 {
        self.group_sizes.iter().copied().map(u64::from).sum()
    }

    /// The computation of a contract that is known to be locked.
    pub(crate) fn live(&mut self, contract: Address) -> Result<&mut Live> {
        self.rows.slot(contract.0)?.as_mut().ok_or(Fault::Corrupt("lock"))
    }

    /// Joins the smallest group, which has room while fewer than `max_live` are live.
    pub(crate) fn join(&mut self) -> Group {
        let groups = (0..).zip(&mut self.group_sizes);
        let (number, size) = groups.min_by_key(|(_, size)| **size).expect("there is a group");
        *size += 1;
        Group(number)
    }

    pub(crate) fn leave(&mut self, contract: Address, group: Group) {
        self.group_sizes[usize::from(group.0)] -= 1;
        self.rows.set(contract.0, None);
    }

    /// The computations as of the last commit, in the order of their priority and then their age.
    pub(crate) fn queue(&self) -> Result<Vec<Live>> {
        let mut queue = self.rows.rows(&[]).map(|row| Ok(row?.1)).collect::<Result<Vec<_>>>()?;
        queue.sort_by_key(|live| (live.priority(), live.progress.started));
        Ok(queue)
    }
}

impl Block {
    /// Runs the steps that are due. Each counts as at least a least step, which bounds their number.
    pub(crate) fn run_continuations(&mut self) -> Result<Vec<Continuation>> {
        let &Params { block_units, step_units, step_gap_blocks, .. } = &self.world.charter.params;
        let due = Group((self.world.height.0 % step_gap_blocks) as u16);
        let members = u64::from(self.world.schedule.group_sizes[usize::from(due.0)]);
        let mut spare = block_units - Units(members * step_units.0);
        let mut continuations = Vec::new();
        for live in self.world.schedule.queue()? {
            let units = if live.group == due { spare + step_units } else { spare };
            if units < step_units {
                continue;
            }
            let (computation, step) = (live.call.id, live.progress.steps + 1);
            let before = live.frozen.root();
            let (after, fuel) = self.step(live, units.to_fuel())?;
            let ended = after.is_none();
            spare = if ended { units - fuel.to_units().max(step_units) } else { Units::ZERO };
            continuations.push(Continuation { computation, step, units, before, after });
        }
        Ok(continuations)
    }
}

/// The blocks that each of these computations, given in order, needs to use up its units.
///
/// One that is not first gets its guaranteed steps until those before it have ended.
pub(crate) fn blocks_left(params: &Params, queue: &[Priority]) -> Vec<u64> {
    let gap = u128::from(params.step_gap_blocks);
    let step = u128::from(params.step_units.0);
    let mut up_to_here = 0;
    let estimates = (0..queue.len() as u128).rev().zip(queue).map(|(behind, (_, left))| {
        let left = u128::from(left.0);
        up_to_here += left;
        let per_round = (u128::from(params.block_units.0) * gap).saturating_sub(behind * step);
        let in_turn = (up_to_here * gap).div_ceil(per_round.max(step));
        u64::try_from(in_turn.min(left.div_ceil(step) * gap).max(1)).unwrap_or(u64::MAX)
    });
    estimates.collect()
}
