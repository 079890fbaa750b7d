# F198: the backup of a node that was behind passed for a full one

An independent, model-run test of the operators' tools found it.

**How it showed.** A follower was cut off at block 5 of 106, and its backup exited 0. So did that of a producer whose disk had just been replaced, with no block at all.

**Cause.** The command took the last final block from the copy's own log, and asked no node.

**Fix.** A running node must be current, or reach the final height of the node that `--api` names. Otherwise the command fails after 10 s, before it writes anything. For a stopped node it says that the chain may have gone further.

**Cost.** In a halt the backup of a running node needs `--api`. That of a stopped node takes 2 s longer.

**Tests.** `a_backup_of_a_node_that_has_yet_to_catch_up_fails_and_a_stopped_ones_says_that_it_may_be_old`, and `tests/regression/run F198`.
