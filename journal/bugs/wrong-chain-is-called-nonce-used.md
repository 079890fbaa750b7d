# F412: another chain's transaction is refused as `nonce_used`

**Found by** an independent, model-run test of the core.

**How it showed.** One key had used a nonce on two chains. A payment that one chain had made was sent again to a node of the other, which answered "sign this one with another". A client that did so paid twice.

**Cause.** Every lasting refusal was checked against the history, and replaced if the nonce was used.

**Fix.** `wrong_chain` is not checked, since no block here can hold that transaction. The other refusals still are: for a transaction of this chain, `nonce_used` is true, and signing anew pays once.

**Tests.** `another_chains_transaction_is_refused_as_that_though_its_nonce_is_used_here` in `crates/cli/tests/nodes/api/verdicts.rs`, and `tests/regression/run F412`.
