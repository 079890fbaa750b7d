# F177: a stop during the replay is slow

An independent, model-run test of the disks, backups and history found it.

**How it showed.** SIGTERM during a start can take 15 s and more, where 10 s are promised.

**Cause.** The replay got 15 s, and the requests and the hand-over then got their own 9 s.

**Fix.** One limit of 9 s runs from the signal, whatever the node is doing, and a node that reaches it warns that it has not handed over. The syncs of a start have left the
thread that keeps that time.

**Tests.** `tests/regression/run F177`, and `tests/regression/run F56` for the hand-over. No test without root slows a start enough.

**Cost.** A node whose replay needs more than 9 s hands over nothing. Its transactions wait on its disk for its return.
