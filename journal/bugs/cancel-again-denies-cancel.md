# F160: a repeated cancel denied itself

**Found by** an independent, model-run test of the clients, commands and sheets.

**How it showed.** `cancel ID`, run again, said "nothing was cancelled" of a transfer that it had cancelled.

**Cause.** Any winner of the nonce counted as a rival. A cancel that lost to an earlier cancel failed likewise.

**Fix.** Every form of the command reports an earlier cancel in one place, with success.

**Test.** `a_transfer_that_a_dead_node_holds_is_cancelled_through_another` in `crates/cli/tests/nodes/api/payments.rs` repeats the
cancel.

**Cost, and what is left.** None.
