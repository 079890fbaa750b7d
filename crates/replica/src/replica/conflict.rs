//! Noticing that two final blocks conflict, and stopping in a way that lets the others notice too.
//!
//! The tree finds a conflict with a later final block that it has fetched. This finds the others:
//! - with a certificate. Producers show each other their final block whenever they link;
//! - with the ancestors of a final block, as they are fetched;
//! - with a state that the node would jump to. A jump keeps the node's final blocks as history, and
//!   they may belong to a branch that was lost when the producers were restored. So it waits until
//!   the peer that offers the state, or else the archive, shows that they do not. If nobody can
//!   tell, it goes ahead and sets those blocks aside, so that a majority can always come together.

use std::sync::Arc;

use marrowgate_consensus::Message::Proofs;
use marrowgate_types::{BlockHash, BlockRef, Certificate, Hash, Height, Phase};

use super::Replica;
use crate::sync::Target;
use crate::{Halt, Header, JobKind, Message, Peer, Request, Update};

/// How long a producer that has found a conflict still serves its side of it to the others.
const LINGER_MS: u64 = 3_000;
/// The most earlier blocks that are looked up at once.
const MAX_LOOKUPS: usize = 256;
/// A jump waits for proof for this long, and through this many offers. One that a peer disputes is
/// then reported, and again as often.
const DOUBT_MS: u64 = 20_000;
const DOUBTED_OFFERS: u32 = 20;

/// What is known of a final block that holds up a jump.
struct Doubt {
    hash: BlockHash,
    /// The uptime at which the wait ends.
    due_ms: u64,
    offers: u32,
    /// Whether a peer has said that its chain is another.
    is_disputed: bool,
    /// The complete segments up to here are a peer's too.
    shared: Height,
}

#[derive(Default)]
pub(super) struct Conflict {
    lookups: usize,
    doubt: Option<Doubt>,
    /// While a jump without proof is under way, the height up to which segments may stay.
    unproven: Option<Height>,
    /// The conflict that was found, and the uptime at which to stop for it.
    found: Option<(Halt, u64)>,
}

impl Conflict {
    /// If the jump that ends now had no proof, the height up to which complete segments may stay.
    pub(super) fn take_unproven(&mut self) -> Option<Height> {
        self.unproven.take()
    }
}

impl Replica {
    /// Shows other producers this one's final block.
    pub(super) fn show_final(&mut self, to: Vec<Peer>) {
        let ours = self.chain.finalized().certificate.clone();
        if let Some(ours) = ours.filter(|_| self.role.is_producer()) {
            self.send(to, &Message::Consensus(Proofs { entry: None, certificates: vec![ours] }));
        }
    }

    /// Compares a verified certificate with this node's final blocks.
    pub(super) fn compare_final(&mut self, certificate: &Arc<Certificate>) {
        let (theirs, ours) = (certificate.block, self.chain.finalized().block);
        if certificate.phase != Phase::Finalize || theirs.hash == ours.hash {
            return;
        }
        // Along one chain, heights and rounds rise together.
        let order = theirs.height.cmp(&ours.height);
        if order.is_eq() || order != theirs.round.cmp(&ours.round) {
            self.conflicts(theirs.height, theirs.hash);
        } else if order.is_lt() && self.conflict.lookups < MAX_LOOKUPS {
            self.conflict.lookups += 1;
            let log = self.chain.log.clone();
            let look_up = move || Ok(log.hash(theirs.height));
            self.run(JobKind::Serve, look_up, move |replica, logged| {
                replica.conflict.lookups -= 1;
                if logged.is_some_and(|ours| ours != theirs.hash) {
                    replica.conflicts(theirs.height, theirs.hash);
                }
            });
        }
    }

    /// Compares this node's last final block with those of `headers` that are proven final. Each
    /// comes before its parent.
    pub(super) fn compare_headers(&mut self, headers: &[Header]) {
        let (ours, mut final_parent) = (self.last_final(), None);
        for Header { block, certificate } in headers {
            let is_final = certificate.as_ref().is_some_and(|it| it.phase == Phase::Finalize);
            if is_final || final_parent.is_some_and(|it| it == block.hash()) {
                final_parent = Some(block.parent);
                if block.height == ours.height.next() {
                    self.agrees(ours, block.parent);
                }
            }
        }
    }

    /// The last block that this node knows to be final, even if it has lost that block's state.
    pub(super) fn last_final(&self) -> BlockRef {
        let (held, log) = (self.chain.finalized().block, &self.chain.log);
        let logged = Some(self.chain.log_final()).filter(|&it| it > held.height);
        logged.and_then(|it| log.reference(it).ok()?).map_or(held, |(block, _)| block)
    }

    /// Aims at a state that `peer` offers, if its chain goes on from this node's last final block, or
    /// nobody can tell. `base` and `table` are what the peer has at that height. A peer's word is enough
    /// to go ahead, since a lie could only hide a conflict that takes many liars to make, and enough to
    /// wait. Only a proof stops the node.
    pub(super) fn vet_offer(
        &mut self,
        peer: Peer,
        target: Target,
        base: Option<BlockHash>,
        table: Option<Hash>,
    ) {
        let ours = self.last_final();
        if ours.height == Height::ZERO || base == Some(ours.hash) {
            return self.aim_with_proof(target);
        }
        if base.is_some() {
            self.ask(peer, Request::Confirmed { from: ours.height.next() });
        }
        if self.conflict.lookups == MAX_LOOKUPS {
            return;
        }
        self.conflict.lookups += 1;
        let store = self.block_store();
        let look_up = move || {
            let parent = store.archived(ours.height.next()).map(|it| it.block.parent);
            Ok((parent, store.last_table(ours.height).zip(table)))
        };
        self.run(JobKind::Recall, look_up, move |replica, (parent, tables)| {
            replica.conflict.lookups -= 1;
            match parent.map(|theirs| replica.agrees(ours, theirs)) {
                _ if replica.last_final() != ours => {}
                Ok(true) if base.is_none() => replica.aim_with_proof(target),
                Ok(_) => {}
                Err(needs) => {
                    // The next offer finds it nearer.
                    replica.archive.recall(needs, replica.uptime_ms);
                    let same_table = tables.map(|(ours, theirs)| ours == theirs);
                    replica.doubt(ours, target, base.is_some(), same_table);
                }
            }
        });
    }

    fn aim_with_proof(&mut self, target: Target) {
        (self.conflict.doubt, self.conflict.unproven) = (None, None);
        self.aim_at(target);
    }

    /// Counts an offer that came without proof, and takes it once it is clear that none will come.
    fn doubt(&mut self, ours: BlockRef, target: Target, differs: bool, same_table: Option<bool>) {
        let (height, hash, due_ms) = (ours.height, ours.hash, self.uptime_ms + DOUBT_MS);
        self.conflict.doubt.take_if(|doubt| doubt.hash != hash);
        let fresh = Doubt { hash, due_ms, offers: 0, is_disputed: false, shared: Height::ZERO };
        let doubt = self.conflict.doubt.get_or_insert(fresh);
        doubt.offers += 1;
        doubt.is_disputed |= differs || same_table == Some(false);
        if same_table == Some(true) {
            doubt.shared = height;
        }
        if self.uptime_ms < doubt.due_ms || doubt.offers < DOUBTED_OFFERS {
            return;
        }
        if doubt.is_disputed {
            doubt.due_ms = due_ms;
            tracing::error!(
                "this node stays at final block {height} ({hash}), since a peer says that its chain \
                 does not go on from it, and none shows that it does. If the producers were restored \
                 from copies, move this node's data folder aside and restart it: it then follows them"
            );
        } else if target.certificate.block.height > height {
            if self.conflict.unproven.replace(doubt.shared).is_none() {
                tracing::warn!(
                    "nobody can show whether the chain goes on from this node's final block {height} \
                     ({hash}). It jumps to a later final state, and sets its own blocks aside as \
                     `aside-*`"
                );
            }
            self.aim_at(target);
        }
    }

    /// Whether `theirs`, which is proven final at the height of `ours`, is that block. If it is
    /// not, the node stops.
    fn agrees(&mut self, ours: BlockRef, theirs: BlockHash) -> bool {
        if ours.hash != theirs {
            self.conflicts(ours.height, theirs);
        }
        ours.hash == theirs
    }

    fn conflicts(&mut self, height: Height, hash: BlockHash) {
        self.check(Err(Halt::ConflictingFinal { height, hash }));
    }

    /// Returns `halt`, unless it is a conflict for which a producer is to stop a little later.
    pub(super) fn put_off(&mut self, halt: Halt) -> Option<Halt> {
        if !self.role.is_producer() || !matches!(halt, Halt::ConflictingFinal { .. }) {
            return Some(halt);
        }
        if self.conflict.found.is_none() {
            tracing::error!("{halt}");
            self.conflict.found = Some((halt, self.uptime_ms + LINGER_MS));
            self.readiness.ready = false;
            self.publish(Update::Ready(false));
            self.show_final(self.peers.producers());
            self.pass_due = true;
        }
        None
    }

    /// Whether a conflict has been found, after which the node only answers its peers' requests.
    pub(super) fn is_lingering(&mut self) -> bool {
        let Some((_, until_ms)) = self.conflict.found else { return false };
        if self.reached(until_ms)
            && let Some((halt, _)) = self.conflict.found.take()
        {
            self.halt(halt);
        }
        true
    }
}
