# F104: a stale approval opens a ballot

**Found by** an independent, model-run test of what the project's own records admitted.

**How it showed.** An approval to open a ballot outlived an import that 0.1.0 made, and one more officer opened the ballot
on the new register.

**Cause.** 0.1.0 recorded no revision with an opening, and the contracts took it to have the last one.

**Fix.** As for [F9](old-approvals-pay.md): every approval of 0.1.0 that depends on the members has lapsed, whether it
was recorded or waiting.

**Test.** `an_old_approval_does_not_open_a_ballot_on_a_register_that_has_changed` in
`crates/treasury/tests/sandbox/upgrade.rs`.

**Cost.** A pending opening must be proposed again after the upgrade.
