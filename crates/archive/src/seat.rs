//! Which producer keeps which piece, as seats come and go.
//!
//! History is coded once and for all into as many pieces as the genesis has producers, and founder `i`
//! keeps piece `i`. A change of the committee moves only the duty, for old and new segments alike:
//!
//! - A newcomer takes over its share from those who keep several, or else doubles the least kept one.
//! - A piece that a leaver kept alone goes to a producer whose own is doubled, or else to whoever
//!   keeps fewest.
//!
//! Whoever gets a piece rebuilds it for every old segment, just as after the loss of a disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_types::{Committee, Committees, ProducerId};

/// Pieces have the numbers of the founders.
pub(crate) type Pieces = BTreeSet<ProducerId>;

/// Who shares the history now, and this node's part in that.
#[derive(Debug)]
pub(crate) struct Seating {
    /// Which producer this node is, if any.
    pub(crate) me: Option<ProducerId>,
    pub(crate) committee: Arc<Committee>,
    duties: BTreeMap<ProducerId, Pieces>,
}

impl Seating {
    pub(crate) fn new(committees: &Committees, me: Option<ProducerId>) -> Self {
        let duties = committees.all()[0].ids().map(|id| (id, [id].into())).collect();
        let mut seating = Self { me, committee: committees.latest().clone(), duties };
        for committee in &committees.all()[1..] {
            while let Some(&leaver) = seating.duties.keys().find(|&&id| !committee.has(id)) {
                seating.leave(leaver);
            }
            let newcomer = committee.ids().find(|id| !seating.duties.contains_key(id));
            newcomer.into_iter().for_each(|id| seating.join(id));
        }
        seating
    }

    /// The pieces that `producer` is to keep of every segment.
    pub(crate) fn duty(&self, producer: ProducerId) -> impl Iterator<Item = ProducerId> + Clone {
        self.duties.get(&producer).into_iter().flatten().copied()
    }

    pub(crate) fn own_duty(&self) -> Pieces {
        self.me.into_iter().flat_map(|me| self.duty(me)).collect()
    }

    /// How many keep each piece.
    fn keepers(&self) -> BTreeMap<ProducerId, usize> {
        let mut keepers = BTreeMap::new();
        self.duties.values().flatten().for_each(|&piece| *keepers.entry(piece).or_default() += 1);
        keepers
    }

    fn join(&mut self, id: ProducerId) {
        let least_kept = self.keepers().into_iter().min_by_key(|&(_, count)| count);
        let mut duty = Pieces::new();
        while let Some(most) = self.duties.values_mut().max_by_key(|it| it.len())
            && most.len() > duty.len() + 1
        {
            duty.extend(most.pop_first());
        }
        duty.extend(least_kept.filter(|_| duty.is_empty()).map(|it| it.0));
        self.duties.insert(id, duty);
    }

    fn leave(&mut self, id: ProducerId) {
        for piece in self.duties.remove(&id).unwrap_or_default() {
            let keepers = self.keepers();
            let is_doubled = |duty: &Pieces| duty.iter().all(|it| keepers[it] > 1);
            // Of equals the latest to join, which has rebuilt least.
            let rank = |(id, duty): &(&ProducerId, &mut Pieces)| {
                (!is_doubled(duty), duty.len(), Reverse(**id))
            };
            let heir = self.duties.iter_mut().min_by_key(rank);
            if let Some((_, duty)) = heir.filter(|_| !keepers.contains_key(&piece)) {
                if is_doubled(duty) {
                    duty.clear();
                }
                duty.insert(piece);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{Address, Change, Genesis, Params, Producer, Timestamp};
    use proptest::prelude::*;

    use super::*;
    use crate::code::Code;

    fn producer(number: usize) -> Producer {
        Producer { name: number.to_string(), key: Address([number as u8; 32]) }
    }

    /// Whether a final quorum with its spares can restore a segment after the loss of each minority.
    fn spares_suffice(seating: &Seating, code: Code) -> bool {
        let committee = &seating.committee;
        let holders: Vec<_> =
            committee.ids().skip(committee.size() - committee.final_quorum()).collect();
        let spares = seating.spares_among(code, committee, &holders);
        let is_minority =
            |lost: &u32| lost.count_ones() as usize == committee.size() - committee.majority();
        (0..1 << holders.len()).filter(is_minority).all(|lost| {
            let left = holders.iter().enumerate().filter(|(at, _)| lost >> at & 1 == 0);
            let pieces: Pieces =
                left.flat_map(|(_, &id)| seating.with_spares(code, id, spares)).collect();
            pieces.len() >= code.needed
        })
    }

    proptest! {
            #[test]
            fn every_piece_is_kept_and_the_burden_is_even_whoever_comes_and_goes(
                founders in 1..12usize,
                steps in prop::collection::vec(prop::option::of(0..100usize), 0..40),
            ) {
                let mut committees = Committees::new(&Genesis {
                    name: "seats".into(),
                    time: Timestamp(0),
                    params: Params::default(),
                    fee_account: Address([0; 32]),
                    producers: (0..founders).map(producer).collect(),
                    allocations: Vec::new(),
    rules: None,
    });
                for step in steps {
                    let last = committees.latest();
                    let change = match step.filter(|_| last.size() > 1) {
                        Some(at @ 80..) => {
                            Change::Restart(last.ids().skip(at % 2).step_by(2).collect())
                        }
                        Some(at) => Change::RemoveProducer(last.keys().nth(at % last.size()).unwrap()),
                        None => Change::AddProducer(producer(last.roster().len())),
                    };
                    committees = committees.then(&change);
                    let (seating, size) = (Seating::new(&committees, None), committees.latest().size());
                    prop_assert_eq!(seating.keepers().len(), founders);
                    for id in committees.latest().ids() {
                        prop_assert!((1..=founders.div_ceil(size)).contains(&seating.duty(id).count()));
                    }
                    prop_assert!(size > 10 || spares_suffice(&seating, Code::new(&committees.all()[0])));
                }
            }
        }
}
