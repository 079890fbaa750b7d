# F3229: a payout's own return was called another's

**Found by** a model-run test of 0.6.0.

**How it showed.** A return without an end-to-end id was left out as being of other payouts, though its text had the reference, or it lay under the payout's file. The command exited with success.

**Cause.** Whatever was no reference of this payout was taken for another's, and the readers dropped the other ids.

**Fix.** [The reconciler](../one-reconciler.md) finds a reference in the text. It calls an entry another's only if that has another's id, and otherwise holds it back.

**Test.** [`bank/own_return_is_called_anothers`](../../tests/regression/cases/bank/own_return_is_called_anothers.py), and the tests of `bank/reconcile.rs`.
