# F55: ready before the inbox

An independent, model-run test of the API, the clients and the commands found it.

**How it showed.** A restarted node was ready before it had read its inbox. It denied an acknowledged payment and handed out its nonce again, so that two payments became one.

**Cause.** A job reads the inbox back, and readiness did not wait for it. There were two more of the kind. The job stops when the pool is full, which
left later payments unknown for longer. And after blocks are undone, the view showed the earlier state before their transactions were back in the pool.

**Fix.** A node becomes ready only after that job, and is not current while one runs after an undoing. Waiting for the *whole* inbox would never end: what
fills the pool leaves it only once the node is ready and sends it. So beyond the pool's size the job takes back just what was acknowledged and still has its nonce.

**Tests.** `a_restarted_node_is_ready_only_once_it_knows_all_that_it_acknowledged` in `crates/sim/tests/cluster/admission.rs`, and `tests/regression/run F55`.

**Cost.** A start takes as much longer as the inbox takes to read. A pool that has been made smaller is over its size until blocks drain it.
