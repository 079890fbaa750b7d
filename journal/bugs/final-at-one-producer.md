# F75: a payment that was reported final was missing from current reads elsewhere

**Found by** an independent, model-run test of clients' records against every promise.

**How it showed.** One producer had all the votes to finalize a block, and was cut off before its own left. The other three stayed healthy, and
22 s later their default reads still lacked the payment, unmarked.

**Cause.** A node's age rests on a majority knowing of every block. That holds for a confirmed block, but a final certificate may be at one node alone.

**Fix.** A pulse also names the sender's hard lock, and a node has a second age, which moves on only once it has final blocks past the locks of a
majority, its own included. Reads of the final state are held to that age. One age for both would have been shorter, but would stop calls and
confirmed reads too, on a chain that a majority keeps going.

**Test.** `nobody_claims_the_final_state_while_a_block_may_be_final_at_one_producer_alone` in `sim/tests/cluster/freshness.rs` fails when the locks
are left out. The script passes.

**Cost.** If the final quorum is lost between a block's confirm votes and its finalize votes, reads of the final state get 503 until it is back.
Nobody who is left can know better. `at=confirmed` is served.

**The same elsewhere.** In that state a transaction's status, and a block asked for by height, still said that it was not final. Such a reply now has the
final state's age: a 404 becomes a 503, and the others are marked stale. Refusing those too would end every wait for `confirmed`. The script checks both.
