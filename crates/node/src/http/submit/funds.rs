//! Making sure of `cannot_pay`. It tells a sender not to try again, and even a current node may lack
//! the block that has just funded them. So it stands only once the node has all that was confirmed
//! when the request came, and that has not brought the money.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_ledger::Refusal::CannotPay;
use marrowgate_replica::{Moment, Refusal};
use marrowgate_types::{Address, Amount};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::history::Snapshot;
use crate::http::Api;
use crate::http::reply::Reply;
use crate::process::moment;

/// A current node has newer word well within this.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER_MS: u64 = 100;
/// Such requests cost their senders nothing, and hold memory while they wait.
static WAITING: Semaphore = Semaphore::const_new(32);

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
        answers: &mut [Result<(), Refusal>],
    ) {
        let short = senders.zip(answers).filter_map(|(sender, answer)| match *answer {
            Err(Refusal::Ledger(CannotPay { needed, available })) => {
                Some(((sender, needed.saturating_sub(available)), answer))
            }
            _ => None,
        });
        let (lacks, answers): (Vec<_>, Vec<_>) = short.unzip();
        if answers.is_empty() {
            return;
        }
        let mut stands = Box::pin(self.still_lack(api, lacks)).await.into_iter().flatten();
        for answer in answers.into_iter().filter(|_| stands.next() != Some(true)) {
            *answer = Err(Refusal::NotReady { retry_after_ms: RETRY_AFTER_MS });
        }
    }

    /// Whether each sender has gained less than it lacked, if the node can tell.
    async fn still_lack(self, api: &Arc<Api>, lacks: Vec<(Address, Amount)>) -> Option<Vec<bool>> {
        let (_place, before) = (WAITING.try_acquire().ok()?, self.snapshot?);
        let mut standing = api.standing.subscribe();
        timeout(PATIENCE, standing.wait_for(|it| it.knows_all_as_of(self.came)))
            .await
            .ok()?
            .ok()?;
        let compare = move |_: &Api, after: &Snapshot| {
            let stands = |(sender, lack): (Address, Amount)| -> Reply<bool> {
                let [old, new] = [&*before, after].map(|it| it.confirmed.state.balance(sender));
                Ok(new?.saturating_sub(old?) < lack.max(Amount(1)))
            };
            lacks.into_iter().map(stands).collect()
        };
        api.read(compare).await.ok()
    }
}
