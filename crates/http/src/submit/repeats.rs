//! Answering repeats of final transactions before their signatures are checked.
//!
//! An id is the hash of all that was signed, so `known` is true whatever signature comes with it. Asking
//! the history first would cost every first try a read. So it is asked only while repeats are being
//! found, and a repeat that is not screened gets the same verdict by the long way.
//!
//! Only a transaction whose nonce is used goes on to the index, in a narrow lane. A flood of repeats so
//! queues there, where no first try and no read comes, and takes no core from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::verdict::TxSummary;
use crate::Api;

/// Each repeat has so many later transactions screened, up to the most.
const SCREENED_PER_REPEAT: usize = 8;
const MOST_SCREENED: usize = 1 << 16;

/// How many more transactions are to be screened.
#[derive(Default)]
pub(crate) struct Screen(AtomicUsize);

impl Screen {
    /// Notes a request of `count` transactions, of which so many were `repeats`.
    pub(super) fn note(&self, count: usize, repeats: usize) {
        self.0.update(Relaxed, Relaxed, |left| {
            (left + SCREENED_PER_REPEAT * repeats).saturating_sub(count).min(MOST_SCREENED)
        });
    }
}

/// Whether memory alone shows that no final block has used its nonce. That costs a lone request far
/// less than a change of threads, and after a failover tens of thousands of them are screened.
fn is_unused(api: &Api, &TxSummary { sender, nonce, .. }: &TxSummary) -> bool {
    let is_used = || api.history.latest()?.finalized.state.nonce_used(sender, nonce).ok();
    marrowgate_ledger::from_memory(is_used) == Some(Some(false))
}

/// Which of the transactions are sure to be in a final block, if they are screened.
pub(super) async fn screen(api: &Arc<Api>, summaries: &[TxSummary]) -> Option<Vec<bool>> {
    if matches!(summaries, [one] if api.screen.0.load(Relaxed) > 0 && is_unused(api, one)) {
        return None;
    }
    let snapshot = (api.screen.0.load(Relaxed) > 0).then(|| api.history.latest())??;
    let all = summaries.to_vec();
    let mut are_final =
        Box::pin(api.sift(&api.lanes.reads, &snapshot, all, TxSummary::is_settled)).await;
    let settled = summaries.iter().zip(&are_final).filter(|(_, it)| **it).map(|(it, _)| *it);
    let have_won = api.sift(&api.lanes.repeats, &snapshot, settled.collect(), TxSummary::has_won);
    let have_won = Box::pin(have_won).await;
    are_final.iter_mut().filter(|it| **it).zip(have_won).for_each(|(it, has_won)| *it = has_won);
    Some(are_final)
}
