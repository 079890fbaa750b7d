# F264: the payments ahead were misread

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** A dry run passed a grant that had to fail behind 40 withdrawals, and refused a sound one behind a payment whose approval was being revoked.

**Cause.** `crates/treasury/src/ahead.rs` read 32 calls of each officer, and no revocations. A second walk of the line, which decided whether
an officer need send anything, knew no revocations either.

**Fix.** `Ahead` reads the whole line, 16 calls at a time, and counts revocations that wait or have run. The second walk is gone.
An approval that its own officer's waiting revocation would void is refused before it is sent.

**Test.** `every_payment_ahead_is_counted_however_many_one_officer_has_sent` and `a_revocation_that_waits_is_counted_as_the_fund_will_count_it` in
`crates/cli/tests/nodes/treasury/reruns.rs`, and `tests/regression/run F264`.

**Cost.** Up to three reads for each call in line, so one officer's junk now slows the others' commands, as it does their calls.
