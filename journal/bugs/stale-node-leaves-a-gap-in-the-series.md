# F2197: stale node leaves a gap in the series

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** After a restore, a payment through a node that is not current is paid again by its rerun elsewhere. The office pays 10 without --id, and the chain is restored from a backup that lacks that payment. The office pays it again while the chain stands still, and cannot print the outcome. Its node cannot say that a nonce is unused, so the payment takes the place after the lost one. The rerun on a laptop finds the first place free, and pays again.

**Cause.** crates/payments/src/series.rs next_name: a stale node answers 503 for an unused nonce, so the fallback takes shown+1 although the restore lost the shown place; first_free on another machine stops at the gap.

**Fix.** A command goes on from its last shown place only if the node shows that place as used. Otherwise it waits for a node that can tell, and sends nothing if it finds none in time. Taking the earlier place at once leaves no gap either, but behind a node that merely lags, a sound payment would lose its nonce. The case waited for the command to send, and now also goes on once it says that it waits.

**Test.** [`api/stale_node_leaves_a_gap_in_the_series`](../../tests/regression/cases/api/stale_node_leaves_a_gap_in_the_series.py).
