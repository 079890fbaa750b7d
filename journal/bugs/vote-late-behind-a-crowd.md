# F12: vote late behind a crowd

**Found by** the project's own records, and shown by an independent, model-run test of what they admitted.

**How it showed.** A vote that was acknowledged 62 s early was judged late, behind a stranger's calls to another locked contract.

**Cause.** One queue in the outbox served all locked contracts, and one bound in the pool.

**Fix.** Each locked contract has a lane in that queue, and lanes get equal bytes. A full pool still takes calls to a contract that has few.

**Test.** `a_crowd_of_calls_to_one_locked_contract_delays_no_call_to_another` in `crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F12`.

**Cost.** The pool can hold a quarter more than `pool_bytes`. A call still waits behind the two blocks' worth that are already in batches.
If its node is lost, its keeper waits as if the crowd were ahead of it, for up to 64 blocks.
