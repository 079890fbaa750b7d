//! Noticing that two final blocks conflict.
//!
//! The tree finds a conflict with a later final block that it has fetched. This finds the others:
//! - with a certificate. A producer shows its final block to every peer that it links to;
//! - with the ancestors of a final block, as they are fetched;
//! - with a state that the node would fetch. The peer that offers it names its own block at the height of
//!   this node's last final one, if it knows that.

use std::sync::Arc;

use marrowgate_types::{BlockHash, BlockRef, Certificate, Height, Phase, Rules};

use super::{Around, Syncer};
use crate::past::{GONE_BACK, Past};
use crate::sync::Target;
use crate::{Halt, Header, JobKind, Peer, Request};

/// The most earlier blocks that are looked up at once.
const MAX_LOOKUPS: usize = 256;
/// A node that refuses the states which it is offered says so after this long, and again as often.
const REMINDER_GAP_MS: u64 = 20_000;

#[derive(Default)]
pub(super) struct Conflict {
    lookups: usize,
    /// A final block of this node's from which, by some peer's word, the chain does not go on.
    disputed: Option<BlockHash>,
    reminder_ms: Option<u64>,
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
                if block.height == ours.height.next() && block.parent != ours.hash {
                    self.conflicts(around, ours.height, block.parent);
                }
            }
        }
    }

    /// Aims at a state that `peer` offers, unless a peer says that its chain does not go on from this node's
    /// last final block, and this one does not say that it does. `base` is its block at that height. A word
    /// is enough to wait, but only a proof stops the node.
    ///
    /// Where its blocks may be of a [lost branch](crate::past), somebody must show that they are not. Only a
    /// producer does without that in the end, since a majority may need it: one that has joined a restart,
    /// or whose last block is of 0.1.0, which deleted blocks and left no seal of them.
    pub(super) fn vet_offer(
        &mut self,
        around: &mut Around<'_>,
        peer: Peer,
        target: Target,
        base: Option<BlockHash>,
    ) {
        let BlockRef { height, hash, .. } = around.chain.last_final();
        let is_shown = height == Height::ZERO || base == Some(hash);
        if !is_shown && base.is_some() {
            self.conflict.disputed = Some(hash);
            self.ask(around, peer, Request::Confirmed { from: height.next() });
        }
        let is_disputed = self.conflict.disputed == Some(hash);
        if is_shown || !is_disputed && around.past == Past::Single {
            self.conflict.reminder_ms = None;
            return self.aim_at(around, target);
        }
        self.consult_history(around, target.clone());
        let now_ms = around.io.uptime_ms;
        if now_ms < *self.conflict.reminder_ms.get_or_insert(now_ms + REMINDER_GAP_MS) {
            return;
        }
        self.conflict.reminder_ms = None;
        let may_do_without = !around.io.committee.timeline().is_first()
            || around.chain.finalized().state.rules() == Rules::FIRST;
        let reason = match around.past {
            _ if is_disputed => {
                "a peer says that its chain does not go on from it, and none shows that it does"
            }
            Past::GoneBack => GONE_BACK,
            _ if around.io.is_producer() && may_do_without => {
                return self.aim_at(around, target);
            }
            _ => {
                "nobody shows that the chain goes on from it, and an earlier release may have lost it"
            }
        };
        tracing::error!(
            "this node stays at final block {height} ({hash}), since {reason}. If the other nodes are \
             making blocks, move this node's data folder aside and restart it: it then follows them. If \
             they need this producer for that, restart the chain instead: see `marrowgate chain restart`"
        );
    }

    /// Looks for the child of this node's last final block in the sealed history, which settles the matter.
    fn consult_history(&mut self, around: &mut Around<'_>, target: Target) {
        if self.conflict.lookups == MAX_LOOKUPS {
            return;
        }
        self.conflict.lookups += 1;
        let (ours, store) = (around.chain.last_final(), around.archive.store().clone());
        let look_up = move || Ok(store.archived(ours.height.next()).map(|it| it.block.parent));
        around.run(JobKind::Recall, look_up, move |syncer, around, parent| {
            syncer.conflict.lookups -= 1;
            match parent {
                Ok(theirs) if theirs != ours.hash => syncer.conflicts(around, ours.height, theirs),
                Ok(_) if syncer.conflict.disputed != Some(ours.hash) => {
                    syncer.aim_at(around, target)
                }
                Ok(_) => {}
                // The next offer finds it nearer.
                Err(needs) => around.archive.recall(needs, around.io.uptime_ms),
            }
        });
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
