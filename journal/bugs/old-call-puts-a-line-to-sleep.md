# F2041: an old call puts a line to sleep

**Found by** an independent, model-run test of waiting calls and approvals.

**How it showed.** A stranger's call had long waited for their own endless upgrade. It came back to a vault's line and met the upgrade of a trusted callee. The vault then slept long after that had ended.

**Cause.** A line slept for an eighth of its first call's age, wherever that call had spent it, and the end of an upgrade woke nobody.

**Fix.** A call that has stepped aside never makes its contract's line sleep. And a contract that comes free wakes [the calls that wait for it](../blocked-calls.md).

**Test.** `calls::blocked::a_line_wakes_when_its_callees_upgrade_ends_however_long_that_took` in the ledger, and the case `contracts/old_call_puts_a_line_to_sleep`.
