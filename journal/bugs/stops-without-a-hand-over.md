# F56: stops without a hand-over

An independent, model-run test of edge cases found it.

**How it showed.** SIGTERM during the replay exited with 0, with no hand-over and no warning. SIGHUP killed a node likewise.

**Cause.** The replay was simply abandoned. A node that had only just started had no link yet, so its hand-over would have failed at once too. Only SIGTERM and SIGINT were handled.

**Fix.** The replay gets time to end (F177 limits it), and the hand-over of a node that has just started waits for a first peer. Either failure is logged. SIGQUIT stops a node as
SIGTERM does. SIGHUP, SIGUSR1 and SIGUSR2 are ignored: stopping for the first would have undone `nohup`, and log rotation sends all three.

**Tests.** `a_node_that_is_stopped_as_it_starts_waits_for_a_peer_to_hand_over_to` in `crates/sim/tests/cluster/admission.rs`, `crates/cli/tests/nodes/signals.rs`, and `tests/regression/run F56`.

**Cost.** A stop during a start can take up to 9 s. A node in the foreground outlives its terminal.
