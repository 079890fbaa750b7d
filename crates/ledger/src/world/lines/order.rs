//! The time that a callee is told, and the lines that sleep for its upgrade. Only rules 5 make these.
//!
//! No contract is told a time before a block first held the transaction. A call that has waited outside the
//! contract's line may be told a later one, but none past the [time of that line](World::line_time).

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Height, TxId, encode};

pub(crate) use super::records::{EARLIEST, Held};
use super::{Lane, Lines, NO_LINE, Queue, Turn};
use crate::Result;
use crate::world::World;

/// What the call at the head of a line waits for.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sleep {
    pub(crate) callee: Address,
    /// The computation that has locked the callee.
    pub(crate) upgrade: TxId,
    /// Whether it ends as soon as the callee is free.
    pub(crate) is_light: bool,
    /// When the call was first held.
    pub(crate) since: Height,
    /// When it is looked at again.
    pub(crate) until: Height,
}

impl Sleep {
    pub(super) fn queue_keys(self, line: Address) -> impl Iterator<Item = Vec<u8>> {
        let light = encode(&(Queue::LightSleepers as u8, self.callee, line));
        let waking = encode(&(Queue::ByWaking as u8, self.until.0.to_be_bytes(), line));
        self.is_light.then_some(light).into_iter().chain([waking])
    }
}

impl Lines {
    pub(crate) fn sleep(&mut self, line: Address) -> Result<Option<Sleep>> {
        Ok(if let Some(Turn::Asleep(sleep)) = self.turn(line)? { Some(sleep) } else { None })
    }

    /// When the first call of a lane was held.
    pub(crate) fn head(&mut self, contract: Address, lane: Lane) -> Result<Option<Held>> {
        let Some(line) = self.line_mut(contract)? else { return Ok(None) };
        Ok(line.lane_mut(lane).head()?.map(|(_, it)| (it.call.held, it.call.held_at)))
    }
}

impl World {
    /// If a contract is free, has one line that [sleeps lightly](Sleep::is_light) for it looked at next.
    pub(crate) fn rouse_sleeper(&mut self, contract: Address) -> Result<()> {
        let is_callable = self.contracts.get(contract.0)?.is_some_and(|it| it.traits.is_callable);
        if !is_callable || !self.rulebook.calls.outwaits_upgrades || self.lock(contract)?.is_some()
        {
            return Ok(());
        }
        let prefix = encode(&(Queue::LightSleepers as u8, contract));
        let Some(entry) = self.lines.queues()?.range(&prefix, &prefix).next() else {
            return Ok(());
        };
        let line = entry?.0.last_chunk().copied().map(Address).ok_or(NO_LINE)?;
        let sleep = self.lines.sleep(line)?.ok_or(NO_LINE)?;
        self.lines.set_turn(line, Turn::Asleep(Sleep { until: Height::ZERO, ..sleep }))
    }

    /// The time of the first call in a contract's line, or else the present.
    pub(crate) fn line_time(&mut self, contract: Address) -> Result<Held> {
        let [board, plain] = [Lane::Board, Lane::Plain].map(|it| self.lines.head(contract, it));
        let time = board?.into_iter().chain(plain?).min().unwrap_or((self.height, self.time));
        Ok(self.facts.clock(contract)?.map_or(time, |clock| clock.max(time)))
    }

    /// The time of a call that later ones may have passed, and that its contract must not take for one that
    /// came before them. A board's call or a relayed one may have passed the whole line too.
    pub(crate) fn time_after_passing(&mut self, contract: Address, held: Held) -> Result<Held> {
        let Some(latest) = self.facts.latest_held(contract)? else { return Ok(held) };
        Ok(latest.min(self.line_time(contract)?).max(held))
    }

    /// Keeps a callee's time from going back, before a call of any age joins its line.
    pub(crate) fn set_clock(&mut self, callee: Address) -> Result<()> {
        let time = self.line_time(callee)?;
        self.facts.set_clock(callee, time)
    }

    /// Brings that clock up to date, if the contract has one.
    pub(crate) fn advance_clock(&mut self, contract: Address) -> Result<()> {
        if self.rulebook.calls.outwaits_upgrades && self.facts.clock(contract)?.is_some() {
            self.set_clock(contract)?;
        }
        Ok(())
    }
}
