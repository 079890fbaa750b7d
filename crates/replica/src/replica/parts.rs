//! Naming the parts of a block as its leader, and passing on those that others have named.

use marrowgate_consensus::leader;
use marrowgate_types::Units;
use marrowgate_wire::{Part, Version, short_name};

use super::Replica;
use crate::producer::taken_up_to;
use crate::{Message, Peer, Place};

/// The part of the capacity that a leader names ahead, in percent. The rest stays open for what comes last.
const NAMED_PERCENT: u64 = 75;

impl Replica {
    /// Takes a part from the leader of this producer's round, or from this follower's upstream.
    pub(super) fn hear_part(&mut self, from: Peer, is_upstream: bool, part: Part) {
        let is_expected = match self.role.producer() {
            Some(producer) => {
                let (round, committee) = (part.round, self.port.committees.of(part.round));
                (producer.consensus.round(), producer.next_parent().hash) == (round, part.parent)
                    && committee.is_some_and(|it| from == Peer::Producer(leader(it, round)))
            }
            None => is_upstream && self.chain.target().is_some_and(|it| it.hash == part.parent),
        };
        if is_expected {
            self.pass_part_on(part, false);
        }
    }

    fn pass_part_on(&mut self, part: Part, is_own: bool) {
        if self.chain.hear_part(&part) {
            let to = self.peers.matching(|peer, link| {
                let wants = link.gives == Place::Fed || is_own && peer.producer().is_some();
                wants && link.version >= Version::FIFTH
            });
            self.port.io().send(to, &Message::Part(part));
        }
    }

    /// Names the next part of this producer's block, if its turn is coming and a part is due.
    pub(super) fn name_part(&mut self) -> Option<()> {
        let producer = self.role.producer()?;
        let (round, parent) = (producer.consensus.coming_turn()?, producer.next_parent());
        let least = self.chain.part_due(&mut self.port.io(), round, parent)?;
        let named = self.with_chain(|chain, around| chain.named(around, round, parent));
        let ((steps, extensions), earlier) = match named {
            Some(named) => ((named.continuations, named.extensions), named.batches),
            None => {
                let (naming, most, _) = self.naming(parent, 0)?;
                let begun = self
                    .with_chain(|chain, around| chain.begun_after(around, parent, naming, most))?;
                (begun, Vec::new())
            }
        };
        let budget = Units(self.batches.capacity().0 * NAMED_PERCENT / 100);
        let taken = taken_up_to(&self.chain.tree, parent);
        let (next, weight) = self.with_mempool(|mempool, around| {
            mempool.fill_part(around, &earlier, budget, &taken, parent.height)
        });
        if !next.is_empty() && weight >= least {
            let (first, batches) =
                (earlier.len() as u16, next.iter().copied().map(short_name).collect());
            self.pass_part_on(
                Part { round, parent: parent.hash, extensions, first, batches },
                true,
            );
            let lists = (steps, [earlier, next].concat());
            self.with_producer(|it, around| {
                it.abridger.foretell(&mut around.io, around.peers, round, lists);
            });
        }
        Some(())
    }
}
