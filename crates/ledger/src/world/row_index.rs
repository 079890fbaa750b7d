//! Where each account's slot is: a hash table of which the place to probe is known ahead.
//!
//! A library's table hides that place. Here a group of lookups can fetch theirs together, which is
//! most of their cost.

/// A slot's position, and the part of its address's hash that the index keeps.
#[derive(Clone, Copy, Default)]
struct Place {
    tag: u32,
    /// One more than the position, so that zeros are an empty place.
    number: u32,
}

const LEAST_PLACES: usize = 16;

/// It is at most half full, and probes linearly.
#[derive(Clone, Default)]
pub(crate) struct RowIndex {
    places: Vec<Place>,
    used: usize,
}

impl RowIndex {
    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.places.len() as u64) >> 32) as usize
    }

    /// The position that a lookup of `tag` most likely finds, or else 0. It never branches on what
    /// it reads, so the processor goes on to the next.
    #[inline]
    pub(crate) fn guess(&self, tag: u32) -> usize {
        let home = self.home(tag);
        let at =
            |at: usize| self.places.get(at).map_or(0, |it| it.number * u32::from(it.tag == tag));
        at(home).max(at(home + 1)).saturating_sub(1) as usize
    }

    /// The position with this tag that `is_it`. If there is none, the next unused one is entered.
    #[inline]
    pub(crate) fn find_or_add(&mut self, tag: u32, is_it: impl Fn(usize) -> bool) -> usize {
        if 2 * self.used == self.places.len() {
            self.grow();
        }
        let at = self.probe(tag, is_it);
        if self.places[at].number == 0 {
            self.used += 1;
            let number = self.used.try_into().expect("a block is far smaller");
            self.places[at] = Place { tag, number };
        }
        self.places[at].number as usize - 1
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
