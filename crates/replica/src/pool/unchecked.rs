//! Batches whose signatures a producer leaves unchecked, because it is behind.
//!
//! A producer that has yet to run earlier blocks cannot vote to prepare the next. It can only vouch for it, once a
//! majority has checked and run it. So it keeps new batches unchecked, and acknowledges them at once. The authors' windows
//! then follow its link, and not its processor, which has more time for catching up.
//!
//! Only a certified block takes such a batch. If the producer has caught up when a proposal names one, it checks that first.
//! Cancels and other pressing batches are always checked, since a leader must know of them.

use marrowgate_types::Claim;

use super::{Around, Mempool};
use crate::{HeldBatch, JobKind, Message, Peer, Verifier};

/// Whether a batch would pass if its author had sent it whole.
pub(super) fn is_valid(verifier: &Verifier, batch: &HeldBatch, checks_signatures: bool) -> bool {
    let (author, message) = (Peer::Producer(batch.author()), Message::Batches(vec![batch.clone()]));
    let claims = verifier.claims(author, &message);
    claims.is_ok_and(|claims| !checks_signatures || Claim::all_hold(&claims))
}

impl Mempool {
    /// Takes a batch that has come whole and unchecked from its author.
    pub(crate) fn receive_unchecked(&mut self, around: &mut Around<'_>, batch: &HeldBatch) {
        self.acknowledge_whole(around, Peer::Producer(batch.author()), batch);
        self.take_unchecked(around, batch);
    }

    pub(super) fn take_unchecked(&mut self, around: &mut Around<'_>, batch: &HeldBatch) {
        self.outbox.spreader.count(&around.io, batch.size_bytes(), false);
        around.batches.keep_unchecked(batch);
        around.has_changed_blocks = true;
    }

    /// Checks the batches that proposals need. That is one job, since a round does not wait long for them.
    pub(crate) fn check_unchecked(&mut self, around: &mut Around<'_>, batches: Vec<HeldBatch>) {
        if std::mem::replace(&mut self.is_checking, true) {
            return;
        }
        let (verifier, signed) = (around.verifier.clone(), around.signed);
        let judge = move |batch| (is_valid(&verifier, &batch, signed), batch);
        let check = move || Ok(Vec::from_iter(batches.into_iter().map(judge)));
        around.run(JobKind::Join, check, |mempool, around, judged| {
            mempool.is_checking = false;
            for (is_valid, batch) in judged {
                around.batches.drop_unchecked(batch.hash());
                if is_valid {
                    around.hold(batch);
                } else {
                    tracing::warn!(author = %batch.author(), "a producer has sent a batch that is not valid");
                }
            }
        });
    }
}
