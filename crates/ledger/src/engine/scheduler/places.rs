//! Who gets a place, and who gets the spare units.
//!
//! Each reservation keeps one place for the calls that may use it. The others are open.
//!
//! A call that asks for more than ordinary memory also needs that much of the *pool*, unless it has
//! a kept place. It holds the memory until it ends, so no growth depends on other calls. Such calls
//! wait in a lane and a queue of their own, and so never keep an ordinary one from a place.
//!
//! The spare units go to reserved calls, and then to the highest tip. A tip is cheap to pass, and any number of calls
//! are cheap to make. So in every second block the call with the highest [stake](World::stake) goes before the tips.
//!
//! A second computation of a reservation needs an open place. No live call is ended to make room, so if
//! every place is held, a new reservation gets an extra one, as long as the least steps still fit a block.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use marrowgate_types::{Address, Amount, Units};

use crate::Result;
use crate::engine::block::Block;
use crate::world::World;
use crate::world::lines::{Claim, Lane, NO_LINE, Queue, Rank};
use crate::world::prepaid::{Arrival, Flags, Prepaid};
use crate::world::schedule::Live;

/// Anyone can keep a contract of their own locked, so memory is kept for only this many calls that
/// are held up. That is half of the pool at most.
const MOST_KEPT_CLAIMS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Reserved,
    /// Someone else's call to a reserved contract, which its board waits for.
    Awaited,
    Open,
}

/// Orders computations for the spare units. Equals go by age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    class: Class,
    tip: Reverse<Amount>,
    /// Those that offer nothing go by the prepaid work that they have left. One that tips is
    /// passed only by a higher tip.
    untipped_units: Units,
}

impl Priority {
    pub(crate) fn new(is_reserved: bool, tip: Amount, units_left: Units) -> Self {
        let untipped_units =
            if tip == Amount::ZERO && !is_reserved { units_left } else { Units::ZERO };
        let class = if is_reserved { Class::Reserved } else { Class::Open };
        Self { class, tip: Reverse(tip), untipped_units }
    }

    pub(crate) fn of(world: &mut World, live: &Live) -> Result<Self> {
        let (tip, units_left) = as_if_paid_in_full(live);
        let mut priority = Self::new(world.is_reserved(&live.call)?, tip, units_left);
        let contract = live.call.contract;
        if world.charter.reservation(contract).is_some() && board_waits(world, contract)? {
            priority.class = priority.class.min(Class::Awaited);
        }
        Ok(priority)
    }

    /// Whether no tip can pass it.
    pub(crate) fn is_reserved(self) -> bool {
        self.class < Class::Open
    }
}

/// Whether a call of the board waits in a contract's committed line. The computation before it then has the board's
/// standing, or strangers could hold up the board by outbidding that one.
fn board_waits(world: &mut World, contract: Address) -> Result<bool> {
    Ok(world.rulebook.calls.favours_stakes
        && world
            .lines
            .rows
            .get(contract.0)?
            .is_some_and(|it| !it.lane(Lane::Board).tree().is_empty()))
}

/// The tip and the units left that a computation is ranked by. One whose pages use up its offers pays for only a
/// part of them. It is ranked by what it pays for the whole, or it could take every block's spare units for next to nothing.
fn as_if_paid_in_full(live: &Live) -> (Amount, Units) {
    let (tip, units_left) = (live.call.tip, live.units_left());
    let paid = u128::from(live.progress.fuel.0.max(1));
    let taken = paid + u128::from(live.call.needs.unpaid.0);
    if taken == paid {
        return (tip, units_left);
    }
    // Rounding up, so that a tip always passes the calls that have none.
    let tip = Amount(tip.0.saturating_mul(paid).div_ceil(taken));
    let units_left = u64::try_from(u128::from(units_left.0).saturating_mul(taken) / paid);
    (tip, Units(units_left.unwrap_or(u64::MAX)))
}

/// The computations of a committed world, in order, each with its priority.
pub(crate) fn ranked(world: &mut World) -> Result<Vec<(Priority, Live)>> {
    let mut queue = Vec::new();
    for live in world.schedule.all()? {
        queue.push((Priority::of(world, &live)?, live));
    }
    queue.sort_by_key(|(priority, live)| (*priority, live.call.arrival()));
    Ok(queue)
}

/// Orders computations in the blocks that go by stake. Equal stakes go by the prepaid work that is left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Backing(Reverse<Amount>, Units);

impl Backing {
    /// That of a call with this `priority`, unless it is reserved or the rules ignore stakes.
    pub(crate) fn new(
        world: &mut World,
        priority: Priority,
        (contract, is_boards): (Address, bool),
        units_left: Units,
    ) -> Result<Option<Self>> {
        if priority.is_reserved() || !world.rulebook.calls.favours_stakes {
            return Ok(None);
        }
        Ok(Some(Self(Reverse(world.stake(contract, is_boards)?), units_left)))
    }

    /// Those of the [`ranked`] computations.
    pub(crate) fn of_all(world: &mut World, all: &[(Priority, Live)]) -> Result<Vec<Option<Self>>> {
        let each = all.iter().map(|(priority, live)| {
            let contract = live.call.contract;
            let is_boards = live.call.has(Flags::BEGAN_ON_BOARD) || board_waits(world, contract)?;
            Self::new(world, *priority, (contract, is_boards), as_if_paid_in_full(live).1)
        });
        each.collect()
    }

    /// The positions from the first computation that has one to the one that passes it.
    pub(crate) fn passing(all: &[Option<Self>]) -> Option<RangeInclusive<usize>> {
        let backed = all.iter().enumerate().filter_map(|(at, it)| Some(((*it)?, at)));
        Some(backed.clone().next()?.1..=backed.min()?.1)
    }
}

/// The computations of a committed world, in the order in which its block gives them spare units.
pub(crate) fn queue(world: &mut World) -> Result<Vec<Live>> {
    let mut queue = ranked(world)?;
    if world.height.0.is_multiple_of(2)
        && let Some(passing) = Backing::passing(&Backing::of_all(world, &queue)?)
    {
        queue[passing].rotate_right(1);
    }
    Ok(queue.into_iter().map(|(_, live)| live).collect())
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

/// How many reservations have no computation in their places.
pub(crate) fn idle_reservations(world: &mut World) -> Result<u64> {
    (0..world.charter.reservations.len()).map(|at| is_idle(world, at).map(u64::from)).sum()
}

/// Whether the place that is kept for a contract is free. A reservation that was made while every
/// place was held has one beyond `max_live`, unless its guaranteed step would not fit a block.
pub(crate) fn is_kept_free(world: &mut World, contract: Address) -> Result<bool> {
    let Some(position) = world.charter.reservation(contract) else { return Ok(false) };
    let params = &world.charter.params;
    let most = params.max_live + world.charter.reservations.len() as u64;
    Ok((!world.rulebook.bounds_reserved_places || world.schedule.count() < most)
        && world.schedule.room(params) > 0
        && world.has_room_in_next_epoch(true)?
        && is_idle(world, position)?)
}

/// Whether a place is kept for such a call, and is free.
pub(crate) fn has_own_place(world: &mut World, contract: Address, sender: Address) -> Result<bool> {
    Ok(world.reservation(contract, sender)?.is_some() && is_kept_free(world, contract)?)
}

/// Whether a place is free that no reservation keeps.
pub(crate) fn has_open_place(world: &mut World) -> Result<bool> {
    if !world.has_room_in_next_epoch(false)? {
        return Ok(false);
    }
    let free = world.charter.params.max_live.saturating_sub(world.schedule.count());
    let reservations = world.charter.reservations.len();
    if free > reservations as u64 {
        return Ok(true);
    }
    Ok(free > idle_reservations(world)?)
}

/// Whether an earlier call of the same line waits for the place that is kept for both.
fn follows_a_claim(world: &mut World, call: &Prepaid) -> Result<bool> {
    if !world.rulebook.calls.keeps_order_for_kept_places {
        return Ok(false);
    }
    for lane in [Lane::Long, Lane::Large] {
        if let Some(line) = world.lines.line_mut(call.contract)?
            && let Some((_, head)) = line.lane_mut(lane).head()?
            && head.call.arrival() < call.arrival()
            && let sender = head.call.sender
            && world.reservation(call.contract, sender)?.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a call that has proved long may become a computation. Unless it has been `granted` an
/// open place, it takes one only if no call waits for what it needs.
pub(crate) fn finds_place(block: &mut Block, call: &Prepaid, granted: bool) -> Result<bool> {
    let (world, free_bytes) = (&mut block.world, block.free_pool_bytes);
    if has_own_place(world, call.contract, call.sender)? && !follows_a_claim(world, call)? {
        return Ok(true);
    }
    let pooled_bytes = call.pooled_bytes(&world.charter.params);
    let is_next = granted
        || world.lines.next_claimant()?.is_none()
            && match pooled_bytes {
                0 => next_with_memory(world, free_bytes)?.is_none(),
                _ => world.lines.first(Queue::MemoryByAge, &[])?.is_none(),
            };
    let has_memory =
        pooled_bytes == 0 || pooled_bytes <= spare_pool_bytes(world, free_bytes, call.arrival())?;
    Ok(is_next && has_memory && block.free_places > 0 && has_open_place(world)?)
}

/// The lane in which a call waits that has found no place.
pub(crate) fn lane_for_place(world: &World, call: &Prepaid) -> Lane {
    let is_large =
        world.rulebook.calls.has_large_lane && call.pooled_bytes(&world.charter.params) > 0;
    if is_large { Lane::Large } else { Lane::Long }
}

/// What is left of `free_bytes` for a call, once memory is kept for the earlier ones that their own
/// contracts hold up.
fn spare_pool_bytes(world: &mut World, mut free_bytes: u64, arrival: Arrival) -> Result<u64> {
    for contract in world.lines.queue(Queue::HeldUpMemory, &[])?.take(MOST_KEPT_CLAIMS) {
        let earlier =
            world.lines.line(contract?)?.pool_claim.filter(|it| it.rank.arrival < arrival);
        free_bytes = free_bytes.saturating_sub(earlier.map_or(0, |it| it.bytes));
    }
    Ok(free_bytes)
}

/// A call at the head of its lane that needs only a place, and so many bytes of the pool.
#[derive(Clone, Copy)]
pub(crate) struct Claimant {
    pub(crate) contract: Address,
    pub(crate) lane: Lane,
    arrival: Arrival,
    pooled_bytes: Option<u64>,
}

/// Those of one line, oldest first.
pub(crate) fn claimants(world: &mut World, contract: Address) -> Result<Vec<Claimant>> {
    let claimant = |lane, rank: Rank, pooled_bytes| Claimant {
        contract,
        lane,
        arrival: rank.arrival,
        pooled_bytes,
    };
    let mut all = match world.lines.claim(contract)? {
        Claim::Nothing => Vec::new(),
        Claim::Place(rank) => vec![claimant(Lane::Long, rank, None)],
        Claim::Memory(rank, bytes) => vec![claimant(Lane::Long, rank, Some(bytes))],
    };
    let large = world.lines.rows.get(contract.0)?.and_then(|line| line.pool_claim);
    all.extend(
        large.filter(|it| !it.is_held_up).map(|it| claimant(Lane::Large, it.rank, Some(it.bytes))),
    );
    all.sort_by_key(|it| it.arrival);
    Ok(all)
}

/// The call that has waited longest for memory, if the pool has enough for it.
fn next_with_memory(world: &mut World, free_bytes: u64) -> Result<Option<Claimant>> {
    let Some(contract) = world.lines.first(Queue::MemoryByAge, &[])? else { return Ok(None) };
    let next = claimants(world, contract)?.into_iter().find(|it| it.pooled_bytes.is_some());
    let next = next.ok_or(NO_LINE)?;
    Ok((next.pooled_bytes <= Some(spare_pool_bytes(world, free_bytes, next.arrival)?))
        .then_some(next))
}

/// The call that gets the next open place: by turns that of the highest tip, and the oldest.
pub(crate) fn next_claimant(block: &mut Block) -> Result<Option<Claimant>> {
    let world = &mut block.world;
    let ordinary = match world.lines.next_claimant()? {
        Some(contract) => {
            claimants(world, contract)?.into_iter().find(|it| it.pooled_bytes.is_none())
        }
        None => None,
    };
    let large = next_with_memory(world, block.free_pool_bytes)?;
    let (Some(ordinary), Some(large)) = (ordinary, large) else { return Ok(ordinary.or(large)) };
    let is_older = large.arrival < ordinary.arrival;
    Ok(Some(if world.lines.header.age_is_next && is_older { large } else { ordinary }))
}
