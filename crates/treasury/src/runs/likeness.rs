//! Whether a request on the chain is the one that a file for the bank has paid.
//!
//! Its number proves nothing: a chain that is restored from a backup gives numbers out again. A request that
//! waited in line when the backup was made runs a second time, so its time and even its number may differ.
//! Only its stamp is sure to be the same, and the fund of 0.4.0 gives none.

use marrowgate_types::Amount;

use super::Marks;
use crate::Request;

/// How far the number of a request without a stamp is thought to shift when it runs again. It shifts only for
/// each one ahead of it that is cancelled, and for each officer's that passes it.
pub(super) const MOST_SHIFT: u64 = 32;

/// What is known of a request that a file has paid, apart from its number.
#[derive(Clone, Copy)]
pub(super) enum Known {
    Marks(Marks),
    /// From a file of 0.4.0.
    Amount {
        amount: Amount,
        closed_ms: u64,
    },
    /// From a record of 0.4.0 whose run the chain has.
    Run,
    /// From such a record with neither its run nor its file.
    Nothing {
        /// When it was last written. A copy may make that later, which only raises more doubts.
        written_ms: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Likeness {
    Same,
    /// Only the treasurer can tell.
    Unsure,
    Other,
}

impl Known {
    /// Whether only the account that was paid shows whose request it was.
    pub(super) fn lacks_member(self) -> bool {
        matches!(self, Self::Amount { .. } | Self::Nothing { .. })
    }

    /// Whether `request` is the paid one, which had this `number`.
    pub(super) fn likeness(self, number: u64, request: &Request) -> Likeness {
        let (found, shift) = (Marks::of(request), number.abs_diff(request.cash_out.number));
        let was_held_by = |ms: u64| found.stamp.is_none_or(|(held_ms, _)| held_ms <= ms);
        let may_have_run_again =
            |first_run_ms: u64| found.time_ms > first_run_ms && was_held_by(first_run_ms);
        let (is_same, may_be) = match self {
            Self::Marks(paid) if (paid.address, paid.amount) != (found.address, found.amount) => {
                (false, false)
            }
            Self::Marks(paid) if paid.stamp.and(found.stamp).is_some() => {
                (paid.stamp == found.stamp, false)
            }
            Self::Marks(paid) => (
                shift == 0 && paid.time_ms == found.time_ms,
                shift <= MOST_SHIFT && may_have_run_again(paid.time_ms),
            ),
            Self::Amount { amount, .. } if shift > MOST_SHIFT || amount != found.amount => {
                (false, false)
            }
            Self::Amount { closed_ms, .. } => {
                (shift == 0 && found.time_ms <= closed_ms, may_have_run_again(closed_ms))
            }
            Self::Run => (shift == 0, false),
            Self::Nothing { written_ms } => {
                (false, shift == 0 || shift <= MOST_SHIFT && was_held_by(written_ms))
            }
        };
        match (is_same, may_be) {
            (true, _) => Likeness::Same,
            (false, true) => Likeness::Unsure,
            (false, false) => Likeness::Other,
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::Address;

    use super::Likeness::{Other, Same, Unsure};
    use super::*;
    use crate::{CashOut, CashOutStage, Stamp};

    fn request(number: u64, time_ms: u64, held_ms: Option<u64>) -> Request {
        let (member, currency, stage) = ("ada".into(), "EUR".into(), CashOutStage::Asked);
        let (address, amount) = (Address([1; 32]), Amount(100));
        let cash_out = CashOut { number, member, address, amount, currency, time_ms, stage };
        Request { cash_out, owner: 1, stamp: held_ms.map(|held_ms| Stamp { held_ms, nonce: 0 }) }
    }

    #[test]
    fn a_stamp_tells_a_request_that_ran_again_from_a_new_one_with_its_number_sum_and_nonce() {
        let paid = Known::Marks(Marks::of(&request(7, 20, Some(10))));
        assert_eq!(paid.likeness(7, &request(5, 90, Some(10))), Same);
        assert_eq!(paid.likeness(7, &request(7, 90, Some(90))), Other);
    }

    #[test]
    fn a_record_that_seems_older_than_a_request_still_puts_its_own_number_in_doubt() {
        let paid = Known::Nothing { written_ms: 30 };
        assert_eq!(paid.likeness(7, &request(7, 90, Some(90))), Unsure);
        assert_eq!(paid.likeness(7, &request(8, 90, Some(90))), Other);
    }

    #[test]
    fn without_one_a_later_request_is_never_taken_for_the_paid_one() {
        let from_a_file = Known::Amount { amount: Amount(100), closed_ms: 30 };
        for paid in [Known::Marks(Marks::of(&request(7, 20, None))), from_a_file] {
            let found = [(20, None), (90, None), (90, Some(10)), (90, Some(90))];
            let found =
                found.map(|(time_ms, held_ms)| paid.likeness(7, &request(7, time_ms, held_ms)));
            assert_eq!(found, [Same, Unsure, Unsure, Other]);
            let shifted = [(8, 20), (8, 90), (8 + MOST_SHIFT, 90)]
                .map(|(number, time_ms)| paid.likeness(7, &request(number, time_ms, None)));
            assert_eq!(shifted, [Other, Unsure, Other]);
        }
    }
}
