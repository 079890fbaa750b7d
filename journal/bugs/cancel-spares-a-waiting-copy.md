# F2453: cancel spares a waiting copy

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An upgrade that its owner has cancelled lands all the same, if its late copy is already in the line.

The owner sends an upgrade twice, since she does not learn the fate of the first. The late copy arrives while
the second waits, and she then cancels the second. Only a copy that arrives after the cancel is judged by it.
With --control the copy arrives after the cancel.

**Cause.** engine/upgrades.rs judge_upgrade does not look at the cancel's mark in `sent` when a waiting upgrade begins. Doing so would also end a correction that waits behind the cancelled one, unless the mark kept the cancelled digest.

**Fix.** Under rules 6 an order [names its turn and its version](../turns-and-versions.md). Two copies name one turn, and a waiting upgrade needs its sender's approval, which the cancel ends.

**Test.** [`contracts/cancel_spares_a_waiting_copy`](../../tests/regression/cases/contracts/cancel_spares_a_waiting_copy.py).
