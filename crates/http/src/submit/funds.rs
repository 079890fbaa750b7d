//! Confirming a `cannot_pay` refusal before a client is given it.
//!
//! That refusal tells a sender not to try again, yet even a current node may lack the block that has
//! just funded them. So it is given only once the node has every block that was confirmed when the
//! request came, and none of them has changed the sender's money in a way that may help.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_index::Snapshot;
use marrowgate_ledger::Refusal::CannotPay;
use marrowgate_process::moment;
use marrowgate_replica::{Moment, Refusal};
use marrowgate_types::{Address, Amount};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Api;
use crate::handle::Holders;
use crate::reply::Reply;

/// A current node has newer word well within this.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER_MS: u64 = 100;
/// Such requests cost their senders nothing, and hold memory while they wait.
static WAITING: Semaphore = Semaphore::const_new(32);

/// Whether the refusal of a sender who had the `old` balance stands. A block that ends one of their
/// pending transactions takes its fee, so it changes the balance.
fn stands(needed: Amount, old: Amount, new: Amount) -> bool {
    old == new || new < needed
}

/// What the node knew before the replica judged a request.
pub(super) struct Before {
    came: Moment,
    snapshot: Option<Arc<Snapshot>>,
}

impl Before {
    pub(super) fn now(api: &Api) -> Self {
        Self { came: moment(), snapshot: api.history.latest() }
    }

    /// Turns each `cannot_pay` that may be out of date into a refusal that passes.
    pub(super) async fn reconsider(
        self,
        api: &Arc<Api>,
        senders: impl Iterator<Item = Address>,
        answers: &mut [Holders],
    ) {
        let short =
            senders.zip(&*answers).enumerate().filter_map(|(at, (sender, answer))| match *answer {
                Err(Refusal::Ledger(CannotPay { needed, .. })) => Some(((at, needed), sender)),
                _ => None,
            });
        let (needs, senders): (Vec<_>, Vec<_>) = short.unzip();
        if needs.is_empty() {
            return;
        }
        let mut balances = Box::pin(self.balances(api, senders)).await.into_iter().flatten();
        for (at, needed) in needs {
            if !balances.next().is_some_and(|[old, new]| stands(needed, old, new)) {
                answers[at] = Err(Refusal::NotReady { retry_after_ms: RETRY_AFTER_MS });
            }
        }
    }

    /// What each sender had before, and has by the word from after the request came, if any comes.
    async fn balances(self, api: &Arc<Api>, senders: Vec<Address>) -> Option<Vec<[Amount; 2]>> {
        let (_place, before) = (WAITING.try_acquire().ok()?, self.snapshot?);
        let mut freshness = api.freshness.subscribe();
        timeout(PATIENCE, freshness.wait_for(|it| it.knows_all_as_of(self.came)))
            .await
            .ok()?
            .ok()?;
        let compare = move |_: &Api, after: &Snapshot| {
            let both = |sender| -> Reply<_> {
                let [old, new] = [&*before, after].map(|it| it.confirmed.state.balance(sender));
                Ok([old?, new?])
            };
            senders.into_iter().map(both).collect()
        };
        api.read(compare).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_stands_unless_a_block_may_have_brought_or_freed_enough() {
        let stands = |old, new| stands(Amount(400), Amount(old), Amount(new));
        assert!(stands(100, 399) && stands(500, 500) && stands(500, 99));
        // Funded, and then a pending payment that was cancelled or made up for.
        assert!(!stands(100, 400) && !stands(500, 499));
    }
}
