//! Gives the lines their clocks, in the move to rules 5.

use marrowgate_types::Address;

use crate::Result;
use crate::world::World;
use crate::world::lines::order::EARLIEST;
use crate::world::parked::Parked;

/// Begins to note what passes the calls that have already waited for a callee.
/// A line that holds one gets a clock: the time of the call that locks it, or of an earlier one that waits.
/// That of a moving line is set by the next call that it runs.
pub(super) fn set(world: &mut World) -> Result<()> {
    for line in world.lines.rows.rows(&[]) {
        let (contract, line) = line?;
        let lock = world.schedule.rows.get(contract)?;
        let mut clock = lock.map_or(EARLIEST, |it| (it.call.held, it.call.held_at));
        let mut needs_clock = false;
        for waiting in line.iter() {
            let (_, Parked { call, .. }) = waiting?;
            if call.has_stepped_aside() {
                world.facts.watch_order(call.contract)?;
                needs_clock = true;
            } else {
                clock = clock.min((call.held, call.held_at));
            }
        }
        if needs_clock {
            world.facts.set_clock(Address(contract), clock)?;
        }
    }
    Ok(())
}
