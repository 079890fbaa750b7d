//! Judging again what was refused on a state that may be out of date.
//!
//! Such a refusal tells a sender not to try again, yet even a current node may lack the block that has
//! just funded them, or given them their key. So it is given only on a state with every block that was
//! confirmed when the request came.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_api::{ErrorCode, Problem};
use marrowgate_os::moment;
use marrowgate_replica::{Moment, Refusal};
use marrowgate_types::{Rules, Transaction};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::gather;
use super::verdict::ledger_code;
use crate::Api;
use crate::freshness::{AWAITS_WORD, not_ready};
use crate::handle::Holders;

/// A current node has newer word well within this.
const PATIENCE: Duration = Duration::from_secs(2);
/// Such requests cost their senders nothing, and hold memory while they wait.
static WAITING: Semaphore = Semaphore::const_new(32);

/// Whether a later block can make wrong a refusal that was given under `rules`.
fn rests_on_state(code: ErrorCode, rules: Rules) -> bool {
    use ErrorCode::*;
    match code {
        CannotPay | Denied | CannotChange => true,
        // Later rules may have the action, or what the module imports.
        BadRequest | BadModule => rules < Rules::CURRENT,
        _ => false,
    }
}

/// Why the state that transactions were judged on may lack a confirmed block.
pub(super) struct Doubt {
    cause: Problem,
    rules: Rules,
}

impl Doubt {
    /// What to say in place of a refusal with this code, if the missing block could make it wrong.
    pub(super) fn about(&self, code: ErrorCode) -> Option<&Problem> {
        rests_on_state(code, self.rules).then_some(&self.cause)
    }
}

/// The replica's answer for each transaction, and the doubt that remains. A node that is in `doubt`
/// from the start does not wait for newer blocks.
pub(super) async fn take(
    api: &Arc<Api>,
    transactions: Vec<Transaction>,
    doubt: Option<Problem>,
) -> (Vec<Holders>, Option<Doubt>) {
    let tip = || api.node.view().confirmed.block;
    let (came, judged_on, rules) = (moment(), tip(), api.node.view().epoch().rules);
    if let Some(cause) = doubt {
        return (gather::take(api, transactions).await, Some(Doubt { cause, rules }));
    }
    let mut answers = gather::take(api, transactions.clone()).await;
    let is_open = |answer: &Holders| match answer {
        Err(Refusal::Ledger(refusal)) => rests_on_state(ledger_code(refusal), rules),
        _ => false,
    };
    let (open, again): (Vec<_>, Vec<_>) =
        answers.iter_mut().zip(transactions).filter(|(answer, _)| is_open(answer)).unzip();
    if open.is_empty() {
        return (answers, None);
    }
    if !Box::pin(catches_up(api, came)).await {
        return (answers, Some(Doubt { cause: not_ready(AWAITS_WORD), rules }));
    }
    if tip() != judged_on {
        let newer = Box::pin(gather::take(api, again)).await;
        open.into_iter().zip(newer).for_each(|(answer, newer)| *answer = newer);
    }
    (answers, None)
}

/// Whether the node soon has all that was confirmed by `then`.
async fn catches_up(api: &Api, then: Moment) -> bool {
    let Ok(_place) = WAITING.try_acquire() else { return false };
    let mut freshness = api.freshness.subscribe();
    matches!(timeout(PATIENCE, freshness.wait_for(|it| it.knows_all_as_of(then))).await, Ok(Ok(_)))
}
