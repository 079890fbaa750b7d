# F2206: dry approval advises paying again

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** The dry run of an approval fails and advises a new id, although the approval itself succeeds. Two of three officers have approved a dividend, and its payout runs. The third tries her approval with --dry-run, which exits with an error and says "use a new id to pay again". Without that option the command follows the payout and succeeds.

**Cause.** crates/cli/src/commands/treasury/desk.rs rehearse calls check(), but lacks pay()'s earlier step that follows the same order when it is under way. An earlier fix brought this in.

**Fix.** The dry run and the approval share their checks. So the dry run succeeds if the payment is under way or paid, and it now also fails where a revocation waits in line.

**Test.** [`treasury/dry_approval_advises_paying_again`](../../tests/regression/cases/treasury/dry_approval_advises_paying_again.py).
