//! How many *spare* pieces producers must keep beside their duty, so that history outlasts a loss.
//!
//! A chain goes on after the loss of any minority, so those who are left must have enough *different*
//! pieces. An absent producer counts as holding none. A producer's spares are the pieces that follow its
//! own, round the circle. So if each of some producers keeps `n` spares, together they have at least `n`
//! more different pieces, or else enough.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use marrowgate_types::{Committee, ProducerId};

use crate::Archive;
use crate::code::Code;
use crate::seat::{Pieces, Seating};

/// How many are left of some `holders` after the worst loss that history must outlast.
fn survivors(committee: &Committee, holders: usize) -> usize {
    let size = committee.size();
    holders.saturating_sub((size - committee.majority()).max(1).min(size - 1))
}

impl Seating {
    /// The duty of `producer`, with so many `spares`.
    pub(crate) fn with_spares(&self, code: Code, producer: ProducerId, spares: usize) -> Pieces {
        let next = |piece: &ProducerId| ProducerId((piece.0 + 1) % code.pieces as u16);
        (0..spares).fold(self.duty(producer).collect(), |pieces: Pieces, _| {
            if pieces.len() >= code.needed {
                pieces
            } else {
                &pieces | &pieces.iter().map(next).collect()
            }
        })
    }

    /// How many spares each of `holders` needs, so that any `count` of them can restore a segment.
    fn spares_for_any(&self, code: Code, holders: &[ProducerId], count: usize) -> usize {
        let mut keepers = BTreeMap::<Pieces, usize>::new();
        holders.iter().for_each(|&id| *keepers.entry(self.duty(id).collect()).or_default() += 1);
        // Either no two duties overlap, or each is one piece. So the poorest come first in this order.
        let mut keepers = Vec::from_iter(keepers);
        keepers.sort_by_key(|(duty, keepers)| (duty.len(), Reverse(*keepers)));
        let (mut taken, mut different) = (0, 0);
        for (duty, keepers) in keepers {
            different += if taken < count { duty.len() } else { 0 };
            taken += keepers;
        }
        code.needed.saturating_sub(different)
    }

    /// How many spares each of `holders` needs, if no other producer of `committee` has any piece.
    pub(crate) fn spares_among(
        &self,
        code: Code,
        committee: &Committee,
        holders: &[ProducerId],
    ) -> usize {
        self.spares_for_any(code, holders, survivors(committee, holders.len()))
    }
}

impl Archive {
    /// Fetches the spares that this producer needs before a change leads to any of `committees`, and
    /// says whether it has them. `settled` are the other producers that hold their share.
    ///
    /// A leaver may stop at once, and its heirs may be absent. A newcomer has no piece yet, and lets the chain
    /// outlast a larger loss. So only today's duties of those who stay count.
    pub fn prepare_for_seats(&mut self, committees: &[Committee], settled: &[ProducerId]) -> bool {
        let store = &self.store.segment_store;
        let (seating, code) = (store.seating(), store.code);
        let mut pieces = Pieces::new();
        for next in committees.iter().filter(|_| !store.keeps_wholes()) {
            let Some(me) = seating.me.filter(|&me| next.has(me)) else { continue };
            let present: Vec<_> =
                next.ids().filter(|id| *id == me || settled.contains(id)).collect();
            if seating.spares_among(code, next, &present) > 0 {
                // Any final quorum may decide it, and only those will have spares.
                let (all, count) =
                    (Vec::from_iter(next.ids()), survivors(next, next.final_quorum()));
                pieces.extend(seating.with_spares(
                    code,
                    me,
                    seating.spares_for_any(code, &all, count),
                ));
            }
        }
        if store.want_everywhere(&pieces) && !pieces.is_empty() {
            tracing::warn!(
                "those who stay have too few different pieces of old blocks, so the change waits until \
                 this node has fetched more"
            );
            self.upkeep.look_again();
        }
        let short = || store.short_of_spares().within(&self.obtainable()).without(&self.forgotten);
        pieces.is_empty() || !self.is_rebuilding() && short().is_empty()
    }
}
