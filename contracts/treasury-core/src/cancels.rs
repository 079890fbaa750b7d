//! Which approvals end with a cancel.
//!
//! A cancel undoes its call's writes, so only the ledger can tell of it. It bears on the proposal that the
//! call approved, and on no other. A stop by the board bears on all, and so does a cancel of which the ledger
//! has no record.
//!
//! | The cancelled approval | What ends with it |
//! | --- | --- |
//! | was running | every approval of that proposal, so that none starts it again |
//! | only waited | those that were signed by then and come after it, so that no spare takes its place |

use marrowgate_sdk::prelude::*;
use marrowgate_sdk::{Cancelled, cancelled, origin};
use marrowgate_treasury_types::ProposalId;

use crate::approvals::Action;

/// Which approval is asked about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Approval {
    Recorded,
    ThisCall,
}

/// Whether one of the cancels that raised their count from `then` to `now` ends an `approval` of the
/// proposal of `action`, which has this `id`.
pub(crate) fn end(
    approval: Approval,
    id: &ProposalId,
    action: &impl Action,
    then: u32,
    now: u32,
) -> bool {
    let approves = |call: &Cancelled| {
        let method = &call.method;
        method.starts_with("approve") && call.input.starts_with(id)
            || (method.starts_with("propose") || method == "enter_on") && action.is_named_by(call)
    };
    let ends = |call: Cancelled| {
        approves(&call)
            && (call.was_running || approval == Approval::ThisCall && !is_ahead_of(&call))
    };
    then > now || (then..now).any(|count| cancelled(count.into()).is_none_or(ends))
}

fn is_ahead_of(other: &Cancelled) -> bool {
    let own = origin();
    own.held_height < other.held_height || other.ahead.contains(&(context().caller, own.nonce))
}
