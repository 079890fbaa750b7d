# F2111: approve follows anothers approval

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** While another officer's long approval ran, which was not the last, `approve` followed that, sent none of its own and exited with 0.

**Cause.** That of [F2110](long-approval-blocks-a-revocation.md).

**Fix.** The same.

**Test.** [`treasury/approve_follows_anothers_approval`](../../tests/regression/cases/treasury/approve_follows_anothers_approval.py).
