//! Who gets a place, and who gets the spare units.
//!
//! Each reservation keeps one place for the calls that may use it. The others are open.

use std::cmp::Reverse;

use marrowgate_types::{Address, Amount, Units};

use crate::Result;
use crate::engine::block::Block;
use crate::world::World;
use crate::world::prepaid::Prepaid;
use crate::world::schedule::Live;

/// Orders computations for the spare units. Equals go by age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    is_unreserved: bool,
    tip: Reverse<Amount>,
    /// Those that offer nothing go by the prepaid work that they have left. One that tips is
    /// passed only by a higher tip.
    untipped_units: Units,
}

impl Priority {
    pub(crate) fn new(is_reserved: bool, tip: Amount, units_left: Units) -> Self {
        let untipped_units =
            if tip == Amount::ZERO && !is_reserved { units_left } else { Units::ZERO };
        Self { is_unreserved: !is_reserved, tip: Reverse(tip), untipped_units }
    }

    pub(crate) fn is_reserved(self) -> bool {
        !self.is_unreserved
    }
}

/// The computations of a committed world, in order, each with its priority.
pub(crate) fn ranked(world: &mut World) -> Result<Vec<(Priority, Live)>> {
    let mut queue = Vec::new();
    for live in world.schedule.all()? {
        let is_reserved = world.is_reserved(&live.call)?;
        queue.push((Priority::new(is_reserved, live.call.tip, live.units_left()), live));
    }
    queue.sort_by_key(|(priority, live)| (*priority, live.call.arrival()));
    Ok(queue)
}

pub(crate) fn queue(world: &mut World) -> Result<Vec<Live>> {
    Ok(ranked(world)?.into_iter().map(|(_, live)| live).collect())
}

/// Whether no computation has the place of the reservation at this position.
fn is_idle(world: &mut World, position: usize) -> Result<bool> {
    for &contract in &world.charter.clone().reservations[position] {
        let call = world.schedule.rows.get(contract.0)?.map(|live| live.call.clone());
        if let Some(call) = call
            && world.is_reserved(&call)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether the place that is kept for a contract is free. A reservation that was made while every
/// place was held has one beyond `max_live`, unless its guaranteed step would not fit a block.
pub(crate) fn is_kept_free(world: &mut World, contract: Address) -> Result<bool> {
    let Some(position) = world.charter.reservation(contract) else { return Ok(false) };
    let params = &world.charter.params;
    let most = params.max_live + world.charter.reservations.len() as u64;
    Ok((!world.rulebook.bounds_reserved_places || world.schedule.count() < most)
        && world.schedule.has_room(params)
        && is_idle(world, position)?)
}

/// Whether a place is kept for such a call, and is free.
pub(crate) fn has_own_place(world: &mut World, contract: Address, sender: Address) -> Result<bool> {
    Ok(world.reservation(contract, sender)?.is_some() && is_kept_free(world, contract)?)
}

/// Whether a place is free that no reservation keeps.
pub(crate) fn has_open_place(world: &mut World) -> Result<bool> {
    let free = world.charter.params.max_live.saturating_sub(world.schedule.count());
    let reservations = world.charter.reservations.len();
    if free > reservations as u64 {
        return Ok(true);
    }
    let idle = (0..reservations).map(|position| is_idle(world, position).map(u64::from));
    Ok(free > idle.sum::<Result<u64>>()?)
}

/// Whether a call that has proved long may become a computation. Unless it has been `granted` an
/// open place, it takes one only if no call waits for one.
pub(crate) fn finds_place(block: &mut Block, call: &Prepaid, granted: bool) -> Result<bool> {
    let world = &mut block.world;
    Ok(has_own_place(world, call.contract, call.sender)?
        || block.free_places > 0
            && has_open_place(world)?
            && (granted || world.lines.next_claimant()?.is_none()))
}
