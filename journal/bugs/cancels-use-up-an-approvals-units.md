# F1919: cancels use up an approvals units

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** One officer's cancels of other calls make a waiting last approval run out of units.
While a dividend runs, Bob's last approval of a withdrawal waits. Cat sends 63 calls that have nothing to do
with it, and cancels them. The manual says that up to 64 leave it standing. But the approval reads each of
them four times, which it has not prepaid, and fails. With --control Cat cancels nothing.

**Cause.** treasury-core `cancels::end` reads every cancel, and encodes the action anew for each. The fund's `approve_on` runs it four times, at over 26 units a cancel in all, and `units::paying` has no room for that.

**Fix.** Three of the four readings were for recorded approvals, on which no cancel of a waiting call bears. Each of the ledger's records now points to the last running call that was
cancelled, and those readings skip the rest. The case's approval takes 970 of its 2,000 units. The ledger keeps the records of running calls for good, so no number of
waiting calls lapses a recorded approval any more. An approval that has not run yet still lapses after over 64 cancels.

**Test.** [`treasury/cancels_use_up_an_approvals_units`](../../tests/regression/cases/treasury/cancels_use_up_an_approvals_units.py). `a_recorded_approval_outlasts_any_number_of_waiting_calls_but_not_its_own_cancel` in `crates/treasury/tests/sandbox/lapses.rs` goes past 64.
