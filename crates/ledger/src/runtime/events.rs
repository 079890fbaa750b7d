//! The events of a call that do not fit its receipt.
//!
//! Each step adds its own to a tree in the frozen state, so the last step has no more to do than any
//! other. When the call lands, the state lets go of the tree. An archive, which runs every block a
//! second time, takes it over there.

use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::encode;

use crate::receipt::memo_among;
use crate::world::table::decode;
use crate::{Event, Result};

/// Events by their number, from 0.
#[derive(Debug, Clone)]
pub struct EventLog(pub Tree);

impl EventLog {
    /// The events from this number on.
    pub fn from(&self, first: u64) -> impl Iterator<Item = Result<Event>> + use<> {
        self.0.range(&[], &first.to_be_bytes()).map(|entry| {
            let (event, callee) = decode(&entry?.1.bytes)?;
            Ok(Event { callee, ..event })
        })
    }

    /// The reference that the outermost contract gave to its payments, if it gave that only here.
    pub fn memo(&self) -> Result<Option<String>> {
        for event in self.from(0) {
            if let Some(memo) = memo_among(&[event?]) {
                return Ok(Some(memo.to_owned()));
            }
        }
        Ok(None)
    }
}

/// A log while its call runs.
pub(crate) struct MoreEvents {
    log: Tree,
    /// With those that are not in the tree yet.
    pub(crate) count: u64,
    unwritten: Vec<Event>,
}

impl MoreEvents {
    pub(crate) fn new(store: &Store) -> Self {
        Self { log: store.tree(), count: 0, unwritten: Vec::new() }
    }

    pub(crate) fn thaw(value: &Value) -> Result<Self> {
        Ok(Self { log: value.tree(0)?, count: decode(&value.bytes)?, unwritten: Vec::new() })
    }

    pub(crate) fn push(&mut self, event: Event) {
        self.count += 1;
        self.unwritten.push(event);
    }

    /// For a call that is only tried, whose events would fill the memory.
    pub(crate) fn forget(&mut self) {
        self.unwritten.clear();
    }

    /// The log, unless it is empty.
    pub(crate) fn finish(mut self) -> Result<Option<EventLog>> {
        let numbers = self.count - self.unwritten.len() as u64..;
        let entry = |(number, event): (u64, &Event)| {
            (number.to_be_bytes(), Some(Value::new(encode(&(event, event.callee())))))
        };
        self.log.update(numbers.zip(&self.unwritten).map(entry))?;
        Ok((self.count > 0).then_some(EventLog(self.log)))
    }

    pub(crate) fn freeze(self) -> Result<Option<Value>> {
        let count = Value::new(encode(&self.count));
        Ok(self.finish()?.map(|log| count.with_tree(&log.0)))
    }
}
