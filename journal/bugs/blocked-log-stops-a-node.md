# F63: a producer whose log was not being read left the chain

**Found by** an independent, model-run test of situations from public reports.

**How it showed.** With its standard error full, one warning took a producer out of the chain, and SIGTERM did not stop it.

**Cause.** Every thread wrote its own lines, the chain's too, and waited for the pipe.

**Fix.** One thread writes them, from a queue of 16,384. Past that, lines are dropped, and their number is logged once the reader is back. A node
that stops waits half a second for its last lines. So does a crash that a devnet asks for, whose notice the first version lost.

**Test.** `siege::a_node_whose_log_is_not_read_makes_blocks_and_stops_when_told` fails when lines are written directly. The script passes.

**Cost.** A node that is killed can lose the lines of its last instant.
