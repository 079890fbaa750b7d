# F172: a repeated `send_all` denied a paid list

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** A list whose outcome was unknown was sent again while the node was down. The error said that nothing could take
effect, and the list was paid.

**Cause.** `send_all` first asked for the node's status, outside both its time-out and the rule that makes errors unknown
outcomes.

**Fix.** That request is under both.

**Test.** `a_list_that_is_sent_again_to_a_node_that_fails_is_not_called_refused` in `crates/client/tests/refusals.rs`.

**Cost, and what is left.** A first `send_all` to a node that is down is an unknown outcome too, as `send` has it.
