# F76: after a state sync, final transfers were called pending

**Found by** an independent, model-run test of clients' records against every promise.

**How it showed.** A follower took transfers while cut off, and they became final through another node. It came back by a state sync,
and called them `pending`, and a resend `accepted`, while its own state showed them paid.

**Cause.** A transaction leaves the pool when the node runs its block. A sync skips blocks, and the API took the pool's word.

**Fix.** A transaction in the pool is pending only if the state shows its nonce unused, or the history names another that used it.
Otherwise the answer is 410, or none in a list of outcomes. A resend of what the pool holds is looked up in the same way.

**Test.** `verdicts::what_became_final_in_blocks_that_a_state_sync_skipped_is_not_called_pending`, which failed before the fix.

**Cost.** One read of the state for each pending transaction that is asked for or sent again. It was not measured.
