# F3466: many lists hid a proposed credit from `bank files`

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** In a treasury that had paid 950 lists, F3224 showed again.

**Cause.** Its fix looked for credits among the uploads, of which a fund lists only one page.

**Fix.** The command also reads the pending proposals, the fund's queue and the paid lists.

**Test.** [`bank/many_lists_hide_a_proposed_credit`](../../tests/regression/cases/bank/many_lists_hide_a_proposed_credit.py).
