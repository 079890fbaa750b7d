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

/// An approval that would have to read more cancels than this ends, so that its units are bounded.
const MOST_READ: usize = 64;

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
    let mut unread = now;
    for _ in 0..MOST_READ {
        if unread <= then {
            break;
        }
        let Some(call) = cancelled((unread - 1).into()) else { return true };
        if approves(&call) && (call.was_running || approval.comes_after(&call)) {
            return true;
        }
        // No cancel of a waiting call bears on a recorded approval, so it need not read those.
        let is_recorded = matches!(approval, Approval::Recorded);
        unread = if is_recorded { call.after_last_running as u32 } else { unread - 1 };
    }
    then > now || unread > then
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
