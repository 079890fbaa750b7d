# F1807: old audit skips a new treasury

**Found by** an independent, model-run test of mixed versions.

**How it showed.** A chain runs 0.4.0 and rules 4. A treasurer who has today's commands creates a treasury on it, and pays a
dividend. An auditor then runs the `audit` of the chain's own release.
`create` has deployed the modules of rules 5, which that audit does not know. It passes without a word about
the dividend. With --control the commands of 0.4.0 create the treasury.

**Cause.** `treasury create` deploys `crates/treasury/wasm/*`, the unreleased modules of rules 5, on a chain of rules 4 too. The audit of 0.4.0 knows a fund only by its own module's hash. By reading, `to_rules_5::successor` and `RELEASED` in `crates/audit/src/treasuries.rs` will not know such a treasury either, if those modules change before the release.

**Why it stays open.** The audit of 0.4.0 is released, and cannot learn a later module. `create` could deploy the modules of 0.4.0 while a chain is on rules 4. That was not tried: it would give each new treasury [their faults](../../docs/upgrading.md#what-rules-4-leave-open), which can pay wrongly, for the sake of an old program. Today's `audit` checks both kinds.

**Test.** [`upgrade/old_audit_skips_a_new_treasury`](../../tests/regression/cases/upgrade/old_audit_skips_a_new_treasury.py), which is expected to fail.
