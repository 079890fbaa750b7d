//! Where each key's row is in a list: a hash table of which the place to probe is known ahead.
//!
//! A library's table hides that place. Here a group of lookups can fetch theirs together, which is
//! most of their cost.

use std::hash::BuildHasher;

/// A row's position, and the part of its key's hash that the index keeps.
#[derive(Debug, Clone, Copy, Default)]
struct Place {
    tag: u32,
    /// One more than the position, so that zeros are an empty place.
    number: u32,
}

const LEAST_PLACES: usize = 16;

/// The positions of rows, by their keys' tags. It is at most half full, and probes linearly.
#[derive(Debug, Clone, Default)]
pub struct Positions {
    places: Vec<Place>,
    used: usize,
}

impl Positions {
    /// The tag of an address or a hash.
    #[inline]
    pub fn tag(hasher: &impl BuildHasher, key: &[u8; 32]) -> u32 {
        let halves = key.as_chunks().0;
        hasher.hash_one((u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]))) as u32
    }

    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.places.len() as u64) >> 32) as usize
    }

    /// The position that a lookup of `tag` most likely finds, or else 0. It never branches on what
    /// it reads, so the processor goes on to the next.
    #[inline]
    pub fn guess(&self, tag: u32) -> usize {
        let home = self.home(tag);
        let at =
            |at: usize| self.places.get(at).map_or(0, |it| it.number * u32::from(it.tag == tag));
        at(home).max(at(home + 1)).saturating_sub(1) as usize
    }

    /// The position with this tag that `is_it`.
    #[inline]
    pub fn find(&self, tag: u32, is_it: impl Fn(usize) -> bool) -> Option<usize> {
        let at = (self.used > 0).then(|| self.probe(tag, is_it))?;
        (self.places[at].number as usize).checked_sub(1)
    }

    /// The same, but if there is none, the position `vacant` is entered.
    #[inline]
    pub fn find_or_add(&mut self, tag: u32, vacant: usize, is_it: impl Fn(usize) -> bool) -> usize {
        if 2 * self.used == self.places.len() {
            self.grow();
        }
        let at = self.probe(tag, is_it);
        if self.places[at].number == 0 {
            self.used += 1;
            let number = (vacant + 1).try_into().expect("a block or a pool is far smaller");
            self.places[at] = Place { tag, number };
        }
        self.places[at].number as usize - 1
    }

    /// Takes out a position that was entered with this tag.
    #[inline]
    pub fn remove(&mut self, tag: u32, position: usize) {
        let (mut hole, mask) = (self.probe(tag, |it| it == position), self.places.len() - 1);
        assert!(self.places[hole].number != 0, "the position was never entered");
        // Whatever was pushed past the hole moves back, so that no probe ends early.
        let mut at = (hole + 1) & mask;
        while let place @ Place { number: 1.., .. } = self.places[at] {
            if at.wrapping_sub(self.home(place.tag)) & mask >= at.wrapping_sub(hole) & mask {
                (self.places[hole], hole) = (place, at);
            }
            at = (at + 1) & mask;
        }
        self.places[hole] = Place::default();
        self.used -= 1;
    }

    #[inline]
    fn probe(&self, tag: u32, is_it: impl Fn(usize) -> bool) -> usize {
        let mut at = self.home(tag);
        while let Place { tag: other, number: number @ 1.. } = self.places[at]
            && !(other == tag && is_it(number as usize - 1))
        {
            at = (at + 1) & (self.places.len() - 1);
        }
        at
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![Place::default(); LEAST_PLACES.max(4 * self.used)];
        for place in std::mem::replace(&mut self.places, larger) {
            if place.number != 0 {
                let at = self.probe(place.tag, |_| false);
                self.places[at] = place;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_just_what_is_entered_though_tags_crowd(spread: u32, moves: [[u8; 32]; 16]) {
            // They come in pairs, and a small spread puts them all where probes wrap round.
            let tag = |at: usize| !((at as u32 / 2).wrapping_mul(spread) >> (spread % 8));
            let (mut positions, mut model) = (Positions::default(), BTreeSet::new());
            for at in moves.as_flattened().iter().map(|&it| usize::from(it % 64)) {
                if model.remove(&at) {
                    positions.remove(tag(at), at);
                } else {
                    model.insert(positions.find_or_add(tag(at), at, |it| it == at));
                }
                for at in 0..64 {
                    prop_assert_eq!(positions.find(tag(at), |it| it == at), model.get(&at).copied());
                }
            }
        }
    }
}
