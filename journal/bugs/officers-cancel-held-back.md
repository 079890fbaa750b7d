# F197: an officer's cancel is held back

An independent, model-run test of cancels under faults found it.

**How it showed.** On slow links, a leader paid an officer's transfer whose cancel had been accepted a second before.

**Cause.** A leader whose receipts are slow leaves out the others' newest batches, but for urgent ones. An officer's cancels have the reserved kind, which came later.

**Fix.** It leaves out neither kind. And a batch now takes its cancels along, held back or not (F169).

**Tests.** `a_leader_whose_receipts_are_slow_holds_back_nothing_pressing` in `crates/replica/src/chain/batches/tests.rs`, and `tests/regression/run F197`.

The case's uplinks had 4 Mbit/s. Once leaders held batches back only for receipts that take a third of a slot, that no longer set the bug up, and the case said so. They now have 2 Mbit/s.
With both fixes taken out, 4 of 8, 7 of 10 and 7 of 10 timely cancels lost. With them, all 28 won.

**Cost.** None.
