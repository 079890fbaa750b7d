//! The hold: after the chain has lost blocks, no money leaves the fund until its board has reconciled it.
//!
//! The bank may have paid what those blocks ordered. So only payouts and runs that are put back go on meanwhile. The
//! ledger stops a payout that was running, since this module asks about losses.

use marrowgate_sdk::prelude::*;
use marrowgate_sdk::{Loss, last_loss};
use marrowgate_treasury_types::{Banked, Digest, Order, PaymentKind};
use treasury_core::layout::RECONCILED;

use crate::REGISTER;

/// The timeline of the last loss before the treasury was made, in which it had no part.
#[collection]
const MADE_AFTER: Value<Digest> = Value::new(b'&');

pub(crate) fn init() {
    if let Some(loss) = last_loss() {
        MADE_AFTER.set(&loss.timeline);
    }
}

/// The loss for which the treasury is on hold.
pub(crate) fn cause() -> Option<Loss> {
    last_loss().filter(|Loss { timeline, .. }| {
        !RECONCILED.at(REGISTER.0).contains(timeline) && MADE_AFTER.get() != Some(*timeline)
    })
}

/// Fails the call on hold, for something that has been on the chain since `time_ms`, or else is new.
pub(crate) fn forbid(time_ms: Option<u64>) {
    require!(
        cause().is_none_or(|loss| time_ms > Some(loss.base_ms)),
        "the treasury is on hold, since the chain has lost blocks: try again once its board has run `treasury \
         reconcile`"
    );
}

/// The same for an order, unless it is put back or moves no money out.
pub(crate) fn check(order: &Order) {
    match order.kind {
        PaymentKind::Banked(Banked { is_put_back: true, .. })
        | PaymentKind::Earmark { .. }
        | PaymentKind::Release { .. } => {}
        _ => forbid(None),
    }
}
