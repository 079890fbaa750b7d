# F365: an approval passes a revocation that has waited since 0.1.0

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** Under 0.1.0 an officer's `revoke` waited behind a dividend. After the upgrade another's approval ran first, counted hers, and paid.

**Cause.** Rules 1 have one lane. The move leaves those calls in it, and officers' later calls join the board's lane, which ran first.

**Fix.** While a call of rules 1 is at the head of the plain lane, that lane goes first. Two other ways were weighed. Moving officers' old calls to the board's lane lets them pass other old calls,
which 0.1.0 promised that they would not. Sending officers' new calls to the plain lane for a while only moves the same bug to the end of that while.

**Test.** `an_approval_does_not_pass_a_revocation_that_has_waited_since_the_first_release` in `crates/treasury/tests/sandbox/upgrade.rs`, which failed without the fix, and `tests/regression/run F365`.

**Cost, and what is left.** Once, officers wait for whatever line 0.1.0 left. Meanwhile a new call's place in line is an estimate: an officer's counts the whole plain lane, and another's leaves out the board's.
The line is still ranked among others by its board's first call.
