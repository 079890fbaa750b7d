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
#[derive(Clone, Copy)]
pub(crate) enum Approval {
    Recorded,
    ThisCall,
    Waiting(Place),
}

/// A call's sender, its nonce, and the first block that held it.
pub type Place = (Address, u64, u64);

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
        method.starts_with(b"approve") && call.began_with(id)
            || (method.starts_with(b"propose") || method == b"enter_on") && action.is_named_by(call)
    };
    let ends =
        |call: Cancelled| approves(&call) && (call.was_running || approval.comes_after(&call));
    then > now || (then..now).any(|count| cancelled(count.into()).is_none_or(ends))
}

impl Approval {
    fn comes_after(self, other: &Cancelled) -> bool {
        let (sender, nonce, held_height) = match self {
            Self::Recorded => return false,
            Self::ThisCall => (context().caller, origin().nonce, origin().held_height),
            Self::Waiting(place) => place,
        };
        !other.came_after(&sender, nonce, held_height)
    }
}
