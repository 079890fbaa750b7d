# F2112: first approval is called carried out

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** While a long approval ran that was not the last, the proposal's page said that it was approved, and that it was too late to revoke.

**Cause.** The console took every running approval for the last.

**Fix.** `isLast` in web/client/line.ts has the rule of [F2110](long-approval-blocks-a-revocation.md).

**Test.** [`treasury/first_approval_is_called_carried_out`](../../tests/regression/cases/treasury/first_approval_is_called_carried_out.py).
