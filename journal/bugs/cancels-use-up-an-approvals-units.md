# F1919: cancels use up an approvals units

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** One officer's cancels of other calls make a waiting last approval run out of units.
While a dividend runs, Bob's last approval of a withdrawal waits. Cat sends 63 calls that have nothing to do
with it, and cancels them. The manual says that up to 64 leave it standing. But the approval reads each of
them four times, which it has not prepaid, and fails. With --control Cat cancels nothing.

**Cause.** treasury-core `cancels::end` reads every cancel, and encodes the action anew for each. The fund's `approve_on` runs it four times, at over 26 units a cancel in all, and `units::paying` has no room for that.

**Fix.** None has been tried yet.

**Test.** [`stamps/cancels_use_up_an_approvals_units`](../../known-bugs/cases/stamps/cancels_use_up_an_approvals_units.py), which is expected to fail.
