//! What earlier rules leave of calls whose callee is locked.
//!
//! A callable contract never locks, so no call waits for a callee. A direct call is told when a block first held
//! it, and a callee is told the present. Under rules 4 and 5 an upgrade did lock one. A migration that is running
//! at the move ends as it would have then, and so do the calls that wait, through this table.

use marrowgate_types::{Address, Timestamp};

use crate::engine::block::Block;
use crate::runtime::nest::{Blocker, Staged};
use crate::world::World;
use crate::world::lines::Lane;
use crate::world::lines::order::Held;
use crate::world::parked::Parked;
use crate::world::prepaid::Prepaid;
use crate::{Cause, Result};

pub(crate) struct LockedCallees {
    /// Why a call that has found a callee locked fails, if it does not wait.
    pub(crate) gives_up: fn(&World, &Prepaid) -> Option<Cause>,
    /// Has it wait, and says whether it has left its spot for that.
    pub(crate) wait_for: fn(&mut Block, Blocker, Parked, Spot) -> Result<bool>,
    /// Looks at the lines that wait for a callee.
    pub(crate) wake: fn(&mut Block) -> Result<()>,
    /// The time that a call's own contract is told. It is later than the call's only after a wait for a callee.
    pub(crate) own_time: fn(&mut World, &Prepaid) -> Result<Held>,
    /// The time that a callee is told through these callers, if earlier rules first held the call.
    pub(crate) callees_time: fn(&mut World, &Prepaid, &[Address], Address) -> Result<Held>,
    /// Notes what a call that lands has told its own contract, and its callees.
    pub(crate) note_times: fn(&mut World, &Prepaid, Timestamp, &Staged) -> Result<()>,
}

/// Where a call was when it was tried.
#[derive(Clone, Copy)]
pub(crate) enum Spot {
    /// It is new, and would join this lane.
    New(Lane),
    Head {
        line: Address,
        ticket: u64,
    },
}
