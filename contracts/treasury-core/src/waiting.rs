//! Approvals that were signed before the move to rules 4.
//!
//! All of them lapse with it, but for this: the calls that already waited may still complete an
//! action, if the record shows that nothing has changed under them. Some name no basis.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::Basis;

use crate::approvals::{Action, KeptBy, Lapse};
use crate::layout::{BEFORE_RULES_3_MS, FIRST_RELEASE_UNTIL_MS, Register, Term};

/// The `revocations` with which a call that waited is recorded. It is no current basis, so the approval
/// counts only for the other calls that waited.
pub(crate) const RECORDED_SINCE: u32 = Basis::FIRST.revocations - 1;

/// The basis of the caller's approval, which names an old one or none. Fails the call unless it waited.
pub(crate) fn basis_of<A: Action>(
    register: Register,
    kept_by: KeptBy,
    action: &A,
    given: Option<Basis>,
) -> Basis {
    if !register.has_waited_since_rules_3() {
        Lapse::Release.fail();
    }
    let (term, held_ms) = (register.term(), context().held_ms);
    let basis = given.unwrap_or_else(|| when_held(register, &term, kept_by, action));
    // It may be a late copy of one whose revocation, before rules 3, left no trace. An approval that
    // is enough alone was never recorded, and so never revoked.
    let came_late = BEFORE_RULES_3_MS.at(register.0).get().is_some_and(|ms| ms < held_ms);
    if came_late && basis.revocations == 0 && term.officers.threshold > 1 {
        Lapse::Release.fail();
    }
    basis
}

/// The basis on which a block first held the call. Fails it unless that is known to hold still.
fn when_held<A: Action>(register: Register, term: &Term, kept_by: KeptBy, action: &A) -> Basis {
    let ((summary, counts), held_ms) = (register.whole(), context().held_ms);
    if term.since_ms.0.is_some_and(|ms| held_ms <= ms) {
        Lapse::Officers.fail();
    }
    if action.reads_members() && held_ms <= counts.changed_ms {
        Lapse::Members.fail();
    }
    // The first release recorded no times, so only a register that was kept can show what held.
    if register.has_waited_since_first_release() {
        let kept = kept_by(held_ms);
        let has_same_term =
            term.number == 0 || kept.is_some_and(|it| it.term().number == term.number);
        let has_same_members = kept.is_some_and(|it| it.summary().revision == summary.revision);
        if !has_same_term || action.reads_members() && !has_same_members {
            Lapse::Unrecorded.fail();
        }
    }
    let cancels = origin().cancels_when_held as u32;
    Basis { revision: summary.revision, term: term.number, cancels, revocations: 0 }
}

/// The basis of approvals that an earlier release recorded, unless they are in doubt.
///
/// The first release recorded no basis and no cancel, and the second added to its approvals unawares.
/// So where the first has run, none is trusted that could have been overtaken, or stopped in mid-run.
pub(crate) fn basis_of_recorded<A: Action>(
    register: Register,
    action: &A,
    recorded: Option<Basis>,
    now: Basis,
) -> Option<Basis> {
    if recorded.is_some_and(|basis| basis.revocations == RECORDED_SINCE) {
        return recorded;
    }
    let is_doubtful =
        action.reads_members() && FIRST_RELEASE_UNTIL_MS.at(register.0).get().is_some();
    (!is_doubtful).then(|| recorded.unwrap_or(Basis { cancels: 0, ..now }))
}
