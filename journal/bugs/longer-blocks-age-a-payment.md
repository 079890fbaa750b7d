# F1907: longer blocks age a payment

**Found by** an independent, model-run test of the fixes of nameless payments and the console.

**How it showed.** After the block time is raised, a payment of minutes ago counts as over 7 days old, and its rerun pays
again.
A payment without --id cannot print its outcome. The producers then lengthen the blocks, and the command is
run on another machine. It takes the payment's age to be its blocks times today's block time. From 300 ms to 2
s that makes a day a week. This case goes from 20 ms to 60 s. With --control the payment comes just before
that.

**Cause.** series.rs, age multiplies the blocks since by today's block time, and does not read the block's time.

**Fix.** The age comes from the times of the blocks. If the node cannot say, the payment counts as recent.

**Test.** [`api/longer_blocks_age_a_payment`](../../tests/regression/cases/api/longer_blocks_age_a_payment.py).
