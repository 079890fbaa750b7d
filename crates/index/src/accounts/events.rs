//! Each contract's events, in the order in which they landed.
//!
//! A call has one row for each contract that made events in it. The row holds those of the receipt,
//! and links to the ledger's own log of any further ones, so landing many costs no more than a few.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use marrowgate_ledger::{Event, EventLog, Receipt};
use marrowgate_state::Value;
use marrowgate_types::{Address, Height, TxId, encode};

use super::cursor::Position;
use super::entries::Statements;
use super::flaws::holes;
use super::keys::{Rows, place_of};
use crate::IndexError;
use crate::index::Location;

/// A page looks at this many events at most, so it may end before its limit.
const PAGE_READS: usize = 50_000;
/// Or once it has this much of their data.
const PAGE_BYTES: usize = 1 << 20;

/// The call, the contract that it called, how many events its receipt has, and this contract's among
/// them with their numbers.
pub(super) type Row = (TxId, Address, u64, Vec<(u64, Event)>);

pub(super) fn rows(
    receipt: &Receipt,
    place: Location,
    log: Option<&EventLog>,
) -> Vec<(Vec<u8>, Option<Value>)> {
    let Some(call) = receipt.call() else { return Vec::new() };
    let maker = |event: &Event| event.callee().unwrap_or(call.contract);
    let mut makers = BTreeSet::from_iter(call.events.iter().map(maker));
    if log.is_some() {
        makers.extend(call.callees.iter().chain([&call.contract]));
    }
    let row = |contract| {
        let own =
            Vec::from_iter((0u64..).zip(&call.events).filter(|(_, it)| maker(it) == contract));
        let value = Value::new(encode(&(receipt.id, call.contract, call.events.len() as u64, own)));
        let value = log.iter().fold(value, |value, log| value.with_tree(&log.0));
        (Rows::Events(contract).key(place), Some(value))
    };
    makers.into_iter().map(row).collect()
}

/// Where a listing goes on: at a call's place in the chain, and at this number among its events.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventPosition(u64, u64);

impl EventPosition {
    /// The beginning of a block.
    fn at(height: Height) -> Self {
        Self(Location { height, ordinal: 0 }.pack(), 0)
    }
}

impl Position for EventPosition {
    fn last_height(self) -> Height {
        Location::unpack(self.0.saturating_sub((self.1 == 0).into())).height
    }
}

impl fmt::Display for EventPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

impl FromStr for EventPosition {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (place, number) = text.split_once('-').unwrap_or_default();
        Ok(Self(place.parse()?, number.parse()?))
    }
}

/// Which of a contract's events to list.
#[derive(Debug, Clone)]
pub struct EventQuery {
    /// The contract that made them.
    pub contract: Address,
    /// Only those of this name.
    pub name: Option<String>,
    /// The first and the last height.
    pub heights: (Height, Height),
    /// Where the last page ended.
    pub position: EventPosition,
    /// The most on the page.
    pub limit: usize,
}

/// An event, and where it landed.
#[derive(Debug, Clone)]
pub struct ListedEvent {
    /// The block in which its call ended.
    pub height: Height,
    /// That call.
    pub transaction: TxId,
    /// Its position among all the events of that call.
    pub number: u64,
    /// The event.
    pub event: Event,
    /// Where a listing that begins with it starts.
    pub position: EventPosition,
}

impl Statements {
    /// A page of events. Then the position just after all that were read, at which to go on now or
    /// later, and whether there may be more now.
    pub fn events(
        &self,
        query: &EventQuery,
    ) -> Result<(Vec<ListedEvent>, EventPosition, bool), IndexError> {
        let &EventQuery { contract, ref name, heights: (first, last), position, limit } = query;
        let start = position.max(EventPosition::at(first.min(self.height.next())));
        let (end, rows) = (EventPosition::at(last.min(self.height).next()), Rows::Events(contract));
        let hole = holes(&self.flaws.events, start.0..end.0).next();
        let end = hole.as_ref().map_or(end, |it| EventPosition(it.start, 0));
        let (mut page, mut reads, mut bytes, mut next) = (Vec::new(), 0, 0, start);
        for row in self.payments.range(&rows.prefix(), &rows.key(Location::unpack(start.0))) {
            let (key, value) = row?;
            let row = place_of(&key).map(Location::pack).zip(borsh::from_slice(&value.bytes).ok());
            let (place, (transaction, called, in_receipt, own)): (u64, Row) =
                row.ok_or(IndexError::Unreadable)?;
            if place >= end.0 {
                break;
            }
            let from = if place == start.0 { start.1 } else { 0 };
            let own =
                own.into_iter().filter(|&(number, _)| number >= from).map(|it| Ok((it, true)));
            let log = (value.link_count() > 0).then(|| value.tree(0)).transpose()?.map(EventLog);
            let more = log.iter().flat_map(|log| log.from(from.saturating_sub(in_receipt)));
            let more = (from.max(in_receipt)..=u64::MAX).zip(more).map(|(number, event)| {
                event.map(|event| {
                    let is_own = event.callee().unwrap_or(called) == contract;
                    ((number, event), is_own)
                })
            });
            for found in own.chain(more) {
                let ((number, event), is_own) = found?;
                if page.len() == limit || reads == PAGE_READS || bytes >= PAGE_BYTES {
                    return Ok((page, next, true));
                }
                reads += 1;
                next = EventPosition(place, number + 1);
                if is_own && name.as_ref().is_none_or(|name| *name == event.name) {
                    bytes += event.data.len();
                    let (height, event) =
                        (Location::unpack(place).height, Event { callee: None, ..event });
                    let position = EventPosition(place, number);
                    page.push(ListedEvent { height, transaction, number, event, position });
                }
            }
        }
        match hole {
            Some(hole) if next == start => Err(self.unlisted(&hole)),
            _ => Ok((page, next, hole.is_some())),
        }
    }
}
