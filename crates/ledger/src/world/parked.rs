//! The calls of one line, by ticket.
//!
//! Calls join at the back and leave at the front by the thousand, and a tree is cheapest to change
//! in one pass. So both ends are kept at hand until `commit`.

use std::borrow::Cow;
use std::collections::VecDeque;

use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::Rules;

use crate::world::prepaid::Prepaid;
use crate::world::table::{decode, decode_grown, encode_grown};
use crate::{Fault, Result};

/// The most calls that are read before their turn. Never more are than have been taken already,
/// so a block that visits many lines reads no more than twice what it runs.
const READ_AHEAD: usize = 2048;
/// No effort counts those, so reading ends early once their inputs have this much for each that it may read.
const READ_AHEAD_BYTES: usize = 128;
/// From rules 3 on, a longer input lies behind a link, so that only a run of its call reads it.
const MOST_INLINE_BYTES: usize = 1024;
/// As much of an input as a [cancel](crate::world::cancels) notes.
const START_BYTES: usize = 128;

/// A waiting call's input.
#[derive(Clone)]
enum Input {
    Here(Vec<u8>),
    /// A call that moves to another lane takes the link along, and copies nothing. From rules 5 on the row
    /// also has as much of its start as a cancel notes.
    Apart(Tree, Vec<u8>),
}

#[derive(Clone)]
pub(crate) struct Parked {
    pub(crate) call: Prepaid,
    input: Input,
}

impl Parked {
    pub(crate) fn new(call: Prepaid, input: &[u8]) -> Self {
        Self { call, input: Input::Here(input.to_vec()) }
    }

    pub(crate) fn input(&self) -> Result<Cow<'_, [u8]>> {
        Ok(match &self.input {
            Input::Here(input) => input.into(),
            Input::Apart(tree, _) => tree.get(&[])?.ok_or(Fault::Corrupt("input"))?.bytes.into(),
        })
    }

    /// At least as much of the input as a cancel notes.
    pub(crate) fn start_of_input(&self) -> Result<Cow<'_, [u8]>> {
        match &self.input {
            Input::Apart(_, start) if !start.is_empty() => Ok(start.into()),
            _ => self.input(),
        }
    }

    fn bytes_here(&self) -> usize {
        if let Input::Here(input) = &self.input { input.len() } else { 0 }
    }

    fn to_value(&self, store: &Store) -> Result<Value> {
        let (apart, start) = match &self.input {
            Input::Apart(tree, start) => (tree.clone(), &start[..]),
            Input::Here(input) => {
                if self.call.prices() <= Rules::SECOND || input.len() <= MOST_INLINE_BYTES {
                    return Ok(row(&self.call, input));
                }
                let mut tree = store.tree();
                tree.insert(&[], Value::new(input.clone()))?;
                let has_start = self.call.prices() >= Rules::FIFTH;
                (tree, if has_start { &input[..START_BYTES] } else { &[] })
            }
        };
        Ok(row(&self.call, start).with_tree(&apart))
    }

    fn from_value(value: &Value) -> Result<Self> {
        let ((call, input), added) = decode_grown::<(Prepaid, _), _>(&value.bytes)?;
        let is_apart = value.link_count() > 0;
        let input = if is_apart { Input::Apart(value.tree(0)?, input) } else { Input::Here(input) };
        Ok(Self { call: call.with_added(added), input })
    }
}

fn row(call: &Prepaid, input: &[u8]) -> Value {
    Value::new(encode_grown(&(call, input), call.added()))
}

/// The calls are those of `tree` that are not `taken`, and then those of `back`.
#[derive(Clone)]
pub(crate) struct Calls {
    tree: Tree,
    /// The first tickets of the tree.
    taken: Vec<u64>,
    /// The calls of the tree that come next.
    front: VecDeque<(u64, Parked)>,
    back: VecDeque<(u64, Parked)>,
}

fn read(tree: &Tree, from: u64) -> impl Iterator<Item = Result<(u64, Parked)>> + use<> {
    tree.range(&[], &from.to_be_bytes()).map(|entry| {
        let (ticket, value) = entry?;
        Ok((u64::from_be_bytes(decode(&ticket)?), Parked::from_value(&value)?))
    })
}

impl Calls {
    pub(crate) fn new(tree: Tree) -> Self {
        let (taken, front, back) = Default::default();
        Self { tree, taken, front, back }
    }

    /// The tree, which must hold every change.
    pub(crate) fn tree(&self) -> &Tree {
        assert!(self.taken.is_empty() && self.back.is_empty(), "the line is not committed");
        &self.tree
    }

    /// The committed calls with their tickets, first to last.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Result<(u64, Parked)>> + use<> {
        read(self.tree(), 0)
    }

    pub(crate) fn len(&self) -> Result<u64> {
        Ok(self.tree.len()? + self.back.len() as u64 - self.taken.len() as u64)
    }

    /// A call that is known to be there.
    pub(crate) fn get(&self, ticket: u64) -> Result<Prepaid> {
        if let Ok(at) = self.back.binary_search_by_key(&ticket, |(ticket, _)| *ticket) {
            return Ok(self.back[at].1.call.clone());
        }
        Ok(Parked::from_value(&self.committed(ticket)?)?.call)
    }

    /// A call that is known to be there, and those that have one of the `most` tickets before its own.
    pub(crate) fn with_those_ahead(
        &mut self,
        ticket: u64,
        most: u64,
    ) -> Result<(Parked, Vec<Prepaid>)> {
        self.commit()?;
        let mut ahead = Vec::new();
        for next in read(&self.tree, ticket.saturating_sub(most)) {
            match next? {
                (found, parked) if found == ticket => return Ok((parked, ahead)),
                (_, parked) => ahead.push(parked.call),
            }
        }
        Err(Fault::Corrupt("ticket"))
    }

    fn committed(&self, ticket: u64) -> Result<Value> {
        self.tree.get(&ticket.to_be_bytes())?.ok_or(Fault::Corrupt("ticket"))
    }

    /// Changes a call that is known to be there, and leaves it in its place.
    pub(crate) fn replace(&mut self, ticket: u64, call: &Prepaid) -> Result<()> {
        self.commit()?;
        self.front.clear();
        let new = Parked { call: call.clone(), ..Parked::from_value(&self.committed(ticket)?)? };
        self.tree.insert(&ticket.to_be_bytes(), new.to_value(self.tree.store())?)?;
        Ok(())
    }

    pub(crate) fn head(&mut self) -> Result<Option<&(u64, Parked)>> {
        if self.front.is_empty() && !self.tree.is_empty() {
            let from = self.taken.last().map_or(0, |last| last + 1);
            let count = self.taken.len().clamp(1, READ_AHEAD);
            let mut bytes = 0;
            for next in read(&self.tree, from).take(count) {
                let (ticket, parked) = next?;
                bytes += parked.bytes_here();
                self.front.push_back((ticket, parked));
                if bytes > count * READ_AHEAD_BYTES {
                    break;
                }
            }
        }
        Ok(self.front.front().or(self.back.front()))
    }

    /// `ticket` must be higher than any before it.
    pub(crate) fn push(&mut self, ticket: u64, parked: Parked) {
        self.back.push_back((ticket, parked));
    }

    /// Removes a call, and says whether it was the first.
    pub(crate) fn remove(&mut self, ticket: u64) -> Result<bool> {
        let is_head = self.head()?.is_some_and(|(head, _)| *head == ticket);
        if !is_head {
            self.commit()?;
            self.front.retain(|(other, _)| *other != ticket);
            self.tree.remove(&ticket.to_be_bytes())?;
        } else if self.front.pop_front().is_some() {
            self.taken.push(ticket);
        } else {
            self.back.pop_front();
        }
        Ok(is_head)
    }

    pub(crate) fn commit(&mut self) -> Result<()> {
        if self.taken.is_empty() && self.back.is_empty() {
            return Ok(());
        }
        let taken = self.taken.drain(..).map(|ticket| (ticket.to_be_bytes(), None));
        let (joined, store) = (self.back.drain(..), self.tree.store());
        let joined =
            joined.map(|(ticket, it)| Ok((ticket.to_be_bytes(), Some(it.to_value(store)?))));
        let joined = joined.collect::<Result<Vec<_>>>()?;
        Ok(self.tree.update(taken.chain(joined))?)
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use marrowgate_types::{Nonce, encode};
    use proptest::prelude::*;

    use super::*;
    use crate::world::prepaid::Pins;

    fn parked(ticket: u64) -> Parked {
        let mut call = Prepaid::deserialize(&mut &[0; 512][..]).unwrap();
        call.nonce = Nonce(ticket);
        Parked::new(call, &encode(&ticket))
    }

    #[test]
    fn the_start_of_a_long_input_is_read_without_the_rest() {
        let (store, mut call, input) = (Store::in_memory(), parked(0).call, [7; 2_000]);
        let any = Pins::deserialize(&mut &[1; 512][..]).unwrap();
        call.pins = Some(Pins { prices: Rules::FIFTH, ..any });
        let stored = Parked::new(call, &input).to_value(&store).unwrap();
        let read = Parked::from_value(&stored).unwrap();
        assert_eq!(read.start_of_input().unwrap(), &input[..START_BYTES]);
        assert_eq!(read.input().unwrap(), &input[..]);
        assert_eq!(read.to_value(&store).unwrap().bytes, stored.bytes);
    }

    proptest! {
        #[test]
        fn a_line_is_a_queue_whenever_it_is_committed(moves: Vec<(u8, u8)>) {
            let (mut calls, mut model) = (Calls::new(Store::in_memory().tree()), VecDeque::new());
            let mut tickets = 0..;
            for (kind, count) in moves {
                let count = usize::from(count);
                match kind % 4 {
                    0 => for ticket in tickets.by_ref().take(count) {
                        calls.push(ticket, parked(ticket));
                        model.push_back(ticket);
                    },
                    1 => for ticket in model.drain(..count.min(model.len())) {
                        prop_assert_eq!(calls.head()?.unwrap().1.input()?, encode(&ticket));
                        prop_assert!(calls.remove(ticket)?);
                    },
                    2 => if let Some(ticket) = model.remove(count / 4) {
                        prop_assert_eq!(calls.get(ticket)?.nonce, Nonce(ticket));
                        prop_assert_eq!(calls.remove(ticket)?, count / 4 == 0);
                    },
                    _ => calls.commit()?,
                }
                prop_assert_eq!(calls.len()?, model.len() as u64);
            }
            calls.commit()?;
            prop_assert!(calls.iter().map(|call| call.unwrap().0).eq(model));
        }
    }
}
