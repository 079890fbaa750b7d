//! Live computations, and the groups that guarantee their steps.
//!
//! Each belongs to one of `step_gap_blocks` groups, and a group gets a least step for each member
//! whenever the height comes round to it. The genesis makes sure that the fullest group fits a
//! block, so nobody waits longer.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Height, Params, Units};

use crate::world::prepaid::{Prepaid, Progress};
use crate::world::table::{Row, Table, decode_grown, encode_grown};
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
        Value::new(encode_grown(&fields, has_more.then_some((self.call.added(), &self.stoppers))))
            .with_tree(&self.frozen)
    }

    fn from_value(value: &Value) -> Result<Self> {
        let ((call, progress, last_step, transfers, group), added) = decode_grown(&value.bytes)?;
        let ((added, stoppers), frozen) = (added.unwrap_or_default(), value.tree(0)?);
        let call = Prepaid::with_added(call, added);
        Ok(Self { call, progress, last_step, transfers, group, frozen, stoppers })
    }
}

impl Live {
    pub(crate) fn units_left(&self) -> Units {
        self.call.max_units - self.progress.fuel.to_units()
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

    /// Whether a block under `params` could give a least step to every member of the fullest group.
    pub(crate) fn fits(&self, params: &Params) -> bool {
        let most = params.block_units.0 / params.step_units.0;
        self.group_sizes.iter().all(|&size| u64::from(size) <= most)
    }

    /// How many more computations a block under `params` could give their least steps to. There is room for
    /// `max_live` in all.
    pub(crate) fn room(&self, params: &Params) -> u64 {
        let most = params.block_units.0 / params.step_units.0;
        self.group_sizes.iter().map(|&size| most.saturating_sub(size.into())).sum()
    }

    /// Joins the smallest group, which must have room.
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

    /// The computations as of the last commit, in the order of their contracts.
    pub(crate) fn all(&self) -> Result<Vec<Live>> {
        self.rows.rows(&[]).map(|row| Ok(row?.1)).collect()
    }

    /// The group whose members must step at this height, and how many those are.
    pub(crate) fn due(&self, height: Height) -> (Group, u64) {
        let number = (height.0 % self.group_sizes.len() as u64) as usize;
        (Group(number as u16), self.group_sizes[number].into())
    }
}
