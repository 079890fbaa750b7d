//! Noticing that two final blocks conflict.
//!
//! The tree finds a conflict with a later final block that it has fetched. This finds the others:
//! - with a certificate. A producer shows its final block to every peer that it links to;
//! - with the ancestors of a final block, as they are fetched;
//! - with a state that the node would jump to. A jump keeps the node's final blocks as history, and
//!   they may belong to a branch that was lost when the producers were restored. So it waits until
//!   the peer that offers the state, or else the archive, shows that they do not. If nobody can
//!   tell, it goes ahead and sets those blocks aside, so that a majority can come together. Only a
//!   producer that has gone back stays, since the state may be of the branch that it gave up.

use std::sync::Arc;

use marrowgate_types::{BlockHash, BlockRef, Certificate, Hash, Height, Phase};

use super::{Around, Syncer};
use crate::sync::Target;
use crate::{Halt, Header, JobKind, Peer, Request};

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
    /// The last final block that had been heard of at the last offer.
    known: Height,
}

#[derive(Default)]
pub(super) struct Conflict {
    lookups: usize,
    doubt: Option<Doubt>,
    /// While a jump without proof is under way, the height up to which segments may stay.
    unproven: Option<Height>,
}

impl Conflict {
    /// If the jump that ends now had no proof, the height up to which complete segments may stay.
    pub(super) fn take_unproven(&mut self) -> Option<Height> {
        self.unproven.take()
    }
}

impl Syncer {
    /// Takes a verified certificate.
    pub(crate) fn certify(&mut self, around: &mut Around<'_>, certificate: &Arc<Certificate>) {
        self.compare_final(around, certificate, None);
        around.halts.extend(around.chain.tree.certify(certificate).err());
    }

    /// Compares a verified certificate with this node's final blocks. The peer that it comes `from` is
    /// shown no handover meanwhile, since those may be of a branch that the peer has given up.
    pub(crate) fn compare_final(
        &mut self,
        around: &mut Around<'_>,
        certificate: &Arc<Certificate>,
        from: Option<Peer>,
    ) {
        let (theirs, ours) = (certificate.block, around.chain.finalized().block);
        if certificate.phase != Phase::Finalize || theirs.hash == ours.hash {
            return;
        }
        // Along one chain, heights and rounds rise together.
        let order = theirs.height.cmp(&ours.height);
        if order.is_eq() || order != theirs.round.cmp(&ours.round) {
            self.differs(around, theirs, from);
        } else if order.is_lt() && self.conflict.lookups < MAX_LOOKUPS {
            let count = move |around: &mut Around<'_>, more| {
                if let Some(link) = from.and_then(|it| around.peers.links.get_mut(&it)) {
                    link.comparisons = link.comparisons.saturating_add_signed(more);
                }
            };
            self.conflict.lookups += 1;
            count(around, 1);
            let log = around.chain.log.clone();
            let look_up = move || Ok(log.hash(theirs.height));
            around.run(JobKind::Serve, look_up, move |syncer, around, logged| {
                syncer.conflict.lookups -= 1;
                count(around, -1);
                if logged.is_some_and(|ours| ours != theirs.hash) {
                    syncer.differs(around, theirs, from);
                }
            });
        }
    }

    /// Compares this node's last final block with those of `headers` that are proven final. Each
    /// comes before its parent.
    pub(super) fn compare_headers(&mut self, around: &mut Around<'_>, headers: &[Header]) {
        let (ours, mut final_parent) = (around.chain.last_final(), None);
        for Header { block, certificate } in headers {
            let is_final = certificate.as_ref().is_some_and(|it| it.phase == Phase::Finalize);
            if is_final || final_parent.is_some_and(|it| it == block.hash()) {
                final_parent = Some(block.parent);
                if block.height == ours.height.next() {
                    self.agrees(around, ours, block.parent);
                }
            }
        }
    }

    /// Aims at a state that `peer` offers, if its chain goes on from this node's last final block, or
    /// nobody can tell. `base` and `table` are what the peer has at that height. A peer's word is enough
    /// to go ahead, since a lie could only hide a conflict that takes many liars to make, and enough to
    /// wait. Only a proof stops the node.
    pub(super) fn vet_offer(
        &mut self,
        around: &mut Around<'_>,
        peer: Peer,
        target: Target,
        base: Option<BlockHash>,
        table: Option<Hash>,
    ) {
        let ours = around.chain.last_final();
        if ours.height == Height::ZERO || base == Some(ours.hash) {
            return self.aim_with_proof(around, target);
        }
        if base.is_some() {
            self.ask(around, peer, Request::Confirmed { from: ours.height.next() });
        }
        if self.conflict.lookups == MAX_LOOKUPS {
            return;
        }
        self.conflict.lookups += 1;
        let store = around.archive.store().clone();
        let look_up = move || {
            let parent = store.archived(ours.height.next()).map(|it| it.block.parent);
            Ok((parent, store.last_table(ours.height).zip(table)))
        };
        around.run(JobKind::Recall, look_up, move |syncer, around, (parent, tables)| {
            syncer.conflict.lookups -= 1;
            match parent.map(|theirs| syncer.agrees(around, ours, theirs)) {
                _ if around.chain.last_final() != ours => {}
                Ok(true) if base.is_none() => syncer.aim_with_proof(around, target),
                Ok(_) => {}
                Err(needs) => {
                    // The next offer finds it nearer.
                    around.archive.recall(needs, around.io.uptime_ms);
                    let same_table = tables.map(|(ours, theirs)| ours == theirs);
                    syncer.doubt(around, ours, target, base.is_some(), same_table);
                }
            }
        });
    }

    fn aim_with_proof(&mut self, around: &mut Around<'_>, target: Target) {
        (self.conflict.doubt, self.conflict.unproven) = (None, None);
        self.aim_at(around, target);
    }

    /// Counts an offer that came without proof, and takes it once it is clear that none will come.
    fn doubt(
        &mut self,
        around: &mut Around<'_>,
        ours: BlockRef,
        target: Target,
        differs: bool,
        same_table: Option<bool>,
    ) {
        let (height, hash, due_ms) = (ours.height, ours.hash, around.io.uptime_ms + DOUBT_MS);
        let known = around.chain.tree.best_final.as_ref().map_or(height, |it| it.block.height);
        self.conflict.doubt.take_if(|doubt| doubt.hash != hash);
        let fresh =
            Doubt { hash, due_ms, offers: 0, is_disputed: false, shared: Height::ZERO, known };
        let doubt = self.conflict.doubt.get_or_insert(fresh);
        doubt.offers += 1;
        doubt.is_disputed |= differs || same_table == Some(false);
        if same_table == Some(true) {
            doubt.shared = height;
        }
        // Nodes further up can show a block only once its segment is complete. An archive has its whole
        // history at stake, and no chain waits for it, so it waits for that while blocks come.
        let segment_end = height.next().0.next_multiple_of(around.config.segment_blocks);
        let is_nearer = std::mem::replace(&mut doubt.known, known) < known.min(Height(segment_end));
        let can_wait = !around.io.is_producer() && around.archive.store().is_archive();
        if is_nearer && can_wait && !doubt.is_disputed {
            doubt.due_ms = due_ms;
        }
        if around.io.uptime_ms < doubt.due_ms || doubt.offers < DOUBTED_OFFERS {
            return;
        }
        if doubt.is_disputed {
            doubt.due_ms = due_ms;
            tracing::error!(
                "this node stays at final block {height} ({hash}), since a peer says that its chain \
                 does not go on from it, and none shows that it does. If the producers were restored \
                 from copies, move this node's data folder aside and restart it: it then follows them"
            );
        } else if around.has_gone_back {
            doubt.due_ms = due_ms;
            tracing::error!(
                "this producer stays at final block {height} ({hash}), since nobody can show that a \
                 peer's later state goes on from it. It once went on with --trust-disk, so that state \
                 may be of the branch that was given up then. If the other producers are making blocks, \
                 move this node's data folder aside and restart it. Otherwise keep the folder, stop \
                 every node that holds the blocks which were given up, and start the producers once \
                 with --trust-disk --ignore-followers"
            );
        } else if target.certificate.block.height > height {
            if self.conflict.unproven.replace(doubt.shared).is_none() {
                tracing::warn!(
                    "nobody can show whether the chain goes on from this node's final block {height} \
                     ({hash}). It jumps to a later final state, and sets its own blocks aside as \
                     `aside-*`"
                );
            }
            self.aim_at(around, target);
        }
    }

    /// Whether `theirs`, which is proven final at the height of `ours`, is that block. If it is
    /// not, the node stops.
    fn agrees(&mut self, around: &mut Around<'_>, ours: BlockRef, theirs: BlockHash) -> bool {
        if ours.hash != theirs {
            self.conflicts(around, ours.height, theirs);
        }
        ours.hash == theirs
    }

    /// A plain follower does not stop at a block that it is only shown, since its own branch may be the one
    /// that stands. A leaver does, since it may still have its seat on the other. Nobody stops on a leaver's word.
    fn differs(&mut self, around: &mut Around<'_>, theirs: BlockRef, from: Option<Peer>) {
        if let Some(link) = from.and_then(|it| around.peers.links.get_mut(&it)) {
            link.is_on_other_branch = true;
        }
        let has_had_seat = around.io.committee.roster().contains(&around.config.key.address());
        if from.is_none_or(|it| has_had_seat && it.producer().is_some()) {
            self.conflicts(around, theirs.height, theirs.hash);
        }
    }

    fn conflicts(&mut self, around: &mut Around<'_>, height: Height, hash: BlockHash) {
        around.halts.push(Halt::ConflictingFinal { height, hash });
    }
}
