//! Estimates of how long calls wait and run.
//!
//! They assume that every call uses all its prepaid units, and that no new one comes.

use marrowgate_types::{Address, Amount, Params, Units};

use crate::engine::scheduler::estimates;
use crate::engine::scheduler::places::{Backing, Priority, has_open_place, has_own_place, ranked};
use crate::engine::scheduler::shares::Shares;
use crate::query::pace::{USUAL_EXTENSIONS, Work};
use crate::world::World;
use crate::world::lines::order::Sleep;
use crate::world::lines::{Lane, Turn};
use crate::world::prepaid::{Prepaid, Progress};
use crate::world::schedule::Live;
use crate::{Result, State};

/// An estimate reads this many calls of a lane, and takes the rest to be like them.
const SAMPLE: usize = 512;
/// After so many steps, a computation's own pace counts.
const OBSERVED_STEPS: u64 = 2;
/// What a waiting call is taken to count as, for each fuel that it has prepaid.
const USUAL_EFFORT_PER_FUEL: u64 = 3;

/// The blocks that each of these computations, given in order, needs to use up its units at its pace.
///
/// One that is not first gets its guaranteed steps until those before it have ended. But the one with the best of
/// the `backings` shares the spare units equally with those that it passes.
fn blocks_left(
    params: &Params,
    queue: &[(Units, Units)],
    backings: &[Option<Backing>],
) -> Vec<u64> {
    let gap = u128::from(params.step_gap_blocks);
    let step = u128::from(params.step_units.0);
    let work = Vec::from_iter(queue.iter().map(|(left, pace)| {
        (u128::from(left.0) * u128::from(params.block_units.0)).div_ceil(pace.0.max(1).into())
    }));
    let passing = Backing::passing(backings).filter(|it| it.start() < it.end());
    let reserved: u128 = passing.as_ref().map_or(0, |it| work[..*it.start()].iter().sum());
    let mut up_to_here = 0;
    let estimates = queue.iter().enumerate().map(|(at, (left, _))| {
        up_to_here += work[at];
        let (total, rank) = match passing.as_ref().filter(|it| it.contains(&at)) {
            Some(it) if at == *it.end() => (up_to_here.min(reserved + 2 * work[at]), *it.start()),
            Some(it) => (up_to_here + work[*it.end()].min(up_to_here - reserved), at),
            None => (up_to_here, at),
        };
        let (left, behind) = (u128::from(left.0), (queue.len() - 1 - rank) as u128);
        let per_round = (u128::from(params.block_units.0) * gap).saturating_sub(behind * step);
        let in_turn = (total * gap).div_ceil(per_round.max(step));
        u64::try_from(in_turn.min(left.div_ceil(step) * gap).max(1)).unwrap_or(u64::MAX)
    });
    estimates.collect()
}

/// One state's computations, in the order in which they get spare units.
pub(crate) struct Forecast {
    world: World,
    queue: Vec<(Priority, Live)>,
    /// The units that each has left, and its pace.
    work_left: Vec<(Units, Units)>,
    backings: Vec<Option<Backing>>,
    blocks_left: Vec<u64>,
    /// That of a new call.
    pub(crate) work: Work,
    /// How many each block is taken to have.
    pub(crate) extensions: u64,
}

impl Forecast {
    pub(crate) fn of(state: &State) -> Result<Self> {
        let mut world = state.world();
        let queue = ranked(&mut world)?;
        let (work, extensions) = (Work::assumed(&world), USUAL_EXTENSIONS);
        let work_left = Vec::from_iter(queue.iter().map(|(priority, live)| {
            let is_favoured = priority.is_reserved() || live.call.tip > Amount::ZERO;
            // Once it has taken some steps, they show what its code and the leaders achieve.
            let Progress { steps, fuel, .. } = live.progress;
            let pace = match steps {
                0..OBSERVED_STEPS => work.pace(&world, is_favoured, extensions),
                _ => work.pace(&world, is_favoured, 0).max(Units(fuel.to_units().0 / steps)),
            };
            (live.units_left(), pace.min(state.params().block_units))
        }));
        let backings = Backing::of_all(&mut world, &queue)?;
        let blocks_left = blocks_left(state.params(), &work_left, &backings);
        Ok(Self { world, queue, work_left, backings, blocks_left, work, extensions })
    }

    /// Each computation with the blocks until it ends.
    pub(crate) fn computations(&self) -> impl Iterator<Item = (&Live, u64)> {
        self.queue.iter().map(|(_, live)| live).zip(self.blocks_left.iter().copied())
    }

    /// The highest tip among the computations that a tip can pass.
    pub(crate) fn highest_tip(&self) -> Option<Amount> {
        self.queue.iter().find(|(priority, _)| !priority.is_reserved()).map(|(_, it)| it.call.tip)
    }

    /// The blocks until the contract's lock lifts, if it is locked.
    pub(crate) fn until_unlocked(&self, contract: Address) -> Option<u64> {
        self.computations().find(|(live, _)| live.call.contract == contract).map(|(_, left)| left)
    }

    /// The blocks until there is a place for a call of `sender`.
    pub(crate) fn until_place(&mut self, contract: Address, sender: Address) -> Result<u64> {
        let is_free =
            has_open_place(&mut self.world)? || has_own_place(&mut self.world, contract, sender)?;
        Ok(self.blocks_left.iter().copied().min().filter(|_| !is_free).unwrap_or(0))
    }

    /// The blocks that the continuations of a new computation take, once its contract is unlocked.
    pub(crate) fn running(
        &mut self,
        contract: Address,
        sender: Address,
        units: Units,
        tip: Amount,
    ) -> Result<u64> {
        let own = Priority::new(self.world.reservation(contract, sender)?.is_some(), tip, units);
        let is_boards = self.world.board(contract)?.is_some_and(|it| it.members.contains(&sender));
        let backing = Backing::new(&mut self.world, own, (contract, is_boards), units)?;
        let others = self.queue.iter().zip(self.work_left.iter().zip(&self.backings));
        let others = others.filter(|((_, live), _)| live.call.contract != contract);
        let position = others.clone().filter(|((priority, _), _)| *priority <= own).count();
        let (mut queue, mut backings): (Vec<_>, Vec<_>) =
            others.map(|(_, (&left, &backing))| (left, backing)).unzip();
        backings.insert(position, backing);
        let is_favoured = own.is_reserved() || tip > Amount::ZERO;
        queue.insert(position, (units, self.work.pace(&self.world, is_favoured, self.extensions)));
        Ok(blocks_left(&self.world.charter.params, &queue, &backings)[position])
    }

    /// The calls that go before the one with this ticket, or before a new call of `sender`, and the
    /// blocks that they and the lock take.
    pub(crate) fn waiting(
        &mut self,
        contract: Address,
        sender: Address,
        ticket: Option<u64>,
    ) -> Result<(u64, u64)> {
        let locked = match self.world.lines.turn(contract)? {
            Some(Turn::Asleep(Sleep { callee, until, .. })) => {
                self.until_unlocked(callee).max(Some(until.0.saturating_sub(self.world.height.0)))
            }
            _ => self.until_unlocked(contract),
        };
        let (mut ahead, mut blocks) = (0, locked.unwrap_or(0));
        let Some(mut line) = self.world.lines.rows.get(contract.0)?.cloned() else {
            return Ok((0, blocks));
        };
        let board = self.world.board(contract)?;
        let goes_first = board.is_some_and(|it| it.goes_first && it.members.contains(&sender));
        let own = ticket.map_or(if goes_first { Lane::Board } else { Lane::Plain }, Lane::of);
        for lane in line.order(self.world.rulebook)? {
            let calls = line.lane(lane);
            let count = match ticket {
                Some(ticket) if lane == own => calls.tree().rank(&ticket.to_be_bytes())?,
                // While they have no place, they are passed.
                _ if lane.needs_a_place()
                    && !has_open_place(&mut self.world)?
                    && locked.is_none() =>
                {
                    0
                }
                _ => calls.len()?,
            };
            let sample = calls.iter().take(SAMPLE.min(count as usize)).map(|it| Ok(it?.1.call));
            let taken = self.clearing(contract, &sample.collect::<Result<Vec<_>>>()?, count)?;
            (ahead, blocks) = (ahead + count, blocks.saturating_add(taken));
            if lane == own {
                break;
            }
        }
        Ok((ahead, blocks))
    }

    /// The blocks that `count` calls take, of which `sample` are the first.
    fn clearing(&mut self, contract: Address, sample: &[Prepaid], count: u64) -> Result<u64> {
        let charter = self.world.charter.clone();
        let first_run = charter.params.first_run_units();
        let whole = |sum: u128| {
            u64::try_from(sum * u128::from(count) / sample.len().max(1) as u128).unwrap_or(u64::MAX)
        };
        let each = |call: &Prepaid| {
            estimates::of_call(&[])
                + USUAL_EFFORT_PER_FUEL * call.max_units.min(first_run).to_fuel().0
        };
        let effort = whole(sample.iter().map(|it| u128::from(each(it))).sum());
        let releasing = effort / Shares::of(&self.world).helping;
        let long = sample.iter().filter(|call| call.max_units > first_run);
        let Some(slowest) = long.clone().min_by_key(|call| call.tip) else { return Ok(releasing) };
        let units =
            whole(long.clone().map(|call| u128::from((call.max_units - first_run).0)).sum());
        let running = self.running(contract, slowest.sender, Units(units), slowest.tip)?;
        Ok(releasing.saturating_add(running.max(whole(long.count() as u128))))
    }

    /// The blocks that a new call of this cost spans with no other computation live, its first included.
    pub(crate) fn alone(
        &mut self,
        contract: Address,
        sender: Address,
        units: Units,
        tip: Amount,
    ) -> Result<u64> {
        let is_favoured = tip > Amount::ZERO || self.world.reservation(contract, sender)?.is_some();
        let rest = units.saturating_sub(self.world.charter.params.first_run_units());
        Ok(1 + rest.0.div_ceil(self.work.pace_alone(&self.world, is_favoured, self.extensions).0))
    }

    /// The blocks from now until a new call of this cost ends, its first included.
    pub(crate) fn new_call(
        &mut self,
        contract: Address,
        sender: Address,
        units: Units,
        tip: Amount,
    ) -> Result<u64> {
        let (_, waiting) = self.waiting(contract, sender, None)?;
        let rest = units.saturating_sub(self.world.charter.params.first_run_units());
        if rest == Units::ZERO {
            return Ok(waiting.max(1));
        }
        let start = waiting.max(self.until_place(contract, sender)?).max(1);
        Ok(start.saturating_add(self.running(contract, sender, rest, tip)?))
    }
}
