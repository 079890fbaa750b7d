//! The order of a contract's calls, and the time that each is told. From rules 5 on.
//!
//! A contract takes its calls in the order in which blocks first held them, whether they are direct or
//! come through another contract. A call that must wait for a callee [sleeps](Sleep) in a line, and is one of
//! that callee's *waiters*. A call waits only for earlier ones, so no waits form a circle.
//!
//! A callee's time is that of the first call that waits for it, or else the present. So it never passes a
//! call that is yet to run, and a caller that has waited elsewhere gains no earlier time by that.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Height, TxId, encode};

use super::records::Held;
use super::{Lane, Lines, NO_LINE, Queue, Turn};
use crate::Result;
use crate::world::World;
use crate::world::prepaid::Stamp;

/// What the call at the head of a line waits for.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sleep {
    pub(crate) call: Stamp,
    pub(crate) callee: Address,
    /// The computation that has locked the callee, if one has.
    pub(crate) upgrade: Option<TxId>,
    /// Whether the callee's later calls wait for it.
    pub(crate) is_waiter: bool,
    /// Whether it needs nothing but the turns of earlier calls, which nobody can put off.
    pub(crate) is_moving: bool,
    /// When it is looked at again.
    pub(crate) until: Height,
}

impl Sleep {
    pub(super) fn queue_keys(self, line: Address) -> impl Iterator<Item = Vec<u8>> {
        let (height, position) = self.call.arrival;
        let age = (height.0.to_be_bytes(), position.to_be_bytes());
        let waiter = encode(&(Queue::Waiters as u8, self.callee, age, line));
        let waking = encode(&(Queue::ByWaking as u8, self.until.0.to_be_bytes(), line));
        self.is_waiter.then_some(waiter).into_iter().chain([waking])
    }
}

impl Lines {
    pub(crate) fn sleep(&mut self, line: Address) -> Result<Option<Sleep>> {
        Ok(if let Some(Turn::Asleep(sleep)) = self.turn(line)? { Some(sleep) } else { None })
    }

    pub(crate) fn head(&mut self, contract: Address, lane: Lane) -> Result<Option<Stamp>> {
        let Some(line) = self.line_mut(contract)? else { return Ok(None) };
        Ok(line.lane_mut(lane).head()?.map(|(_, it)| it.call.stamp()))
    }

    /// Whether the next call of a contract's own line, or of its board, came before this one.
    fn has_earlier(&mut self, contract: Address, call: Stamp) -> Result<bool> {
        let heads = [self.head(contract, Lane::Board)?, self.head(contract, Lane::Plain)?];
        Ok(heads.into_iter().flatten().any(|it| it < call))
    }
}

impl World {
    /// A contract's earliest waiter, and its line.
    pub(crate) fn first_waiter(&mut self, contract: Address) -> Result<Option<(Stamp, Address)>> {
        let is_callable = self.contracts.get(contract.0)?.is_some_and(|it| it.traits.is_callable);
        if !is_callable || !self.rulebook.calls.orders_callees {
            return Ok(None);
        }
        let prefix = encode(&(Queue::Waiters as u8, contract));
        let Some(entry) = self.lines.queues()?.range(&prefix, &prefix).next() else {
            return Ok(None);
        };
        let line = entry?.0.last_chunk().copied().map(Address).ok_or(NO_LINE)?;
        Ok(Some((self.lines.sleep(line)?.ok_or(NO_LINE)?.call, line)))
    }

    /// The line of the waiter that is a contract's next call, if a waiter is.
    pub(crate) fn next_waiter(&mut self, contract: Address) -> Result<Option<Address>> {
        let Some((call, line)) = self.first_waiter(contract)? else { return Ok(None) };
        let is_next = self.lock(contract)?.is_none()
            && self.lines.head(contract, Lane::Board)?.is_none()
            && !self.lines.has_earlier(contract, call)?;
        Ok(is_next.then_some(line))
    }

    fn first_waiting(&mut self, contract: Address) -> Result<Option<Stamp>> {
        let waiter = self.first_waiter(contract)?.map(|(call, _)| call);
        let [board, plain] = [Lane::Board, Lane::Plain].map(|it| self.lines.head(contract, it));
        Ok([waiter, board?, plain?].into_iter().flatten().min())
    }

    /// Whether a call must wait before it can call `callee`.
    pub(crate) fn holds_up(&mut self, callee: Address, call: Stamp) -> Result<bool> {
        Ok(self.lock(callee)?.is_some()
            || self.rulebook.calls.orders_callees
                && self.first_waiting(callee)?.is_some_and(|first| first < call))
    }

    /// Whether that wait [is moving](Sleep::is_moving).
    pub(crate) fn is_moving(&mut self, callee: Address, call: Stamp) -> Result<bool> {
        if self.lock(callee)?.is_some() {
            return Ok(false);
        }
        Ok(!self.lines.has_earlier(callee, call)?
            || self.lines.head(callee, Lane::Board)?.is_none_or(|board| board < call)
                && self.lines.sleep(callee)?.is_none_or(|it| it.is_moving && it.call < call))
    }

    /// When a callee is told that a call which reaches it now was held.
    pub(crate) fn callee_time(&mut self, callee: Address) -> Result<Held> {
        let first = self.first_waiting(callee)?.map(|it| (it.arrival.0, it.held_at));
        let time = first.unwrap_or((self.height, self.time));
        Ok(self.facts.latest_held(callee)?.map_or(time, |latest| latest.max(time)))
    }
}
