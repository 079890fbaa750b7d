# F2452: cancel in time spares a copy

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** An upgrade that is cancelled before a block holds it lands all the same, as a late copy.

The owner sends version 2 through a follower that goes down before it passes that on. She runs the command
again at another node, thinks again, and cancels it within the slot. Then the follower returns. The manual
says that an upgrade fails on arrival if its sender has since cancelled one. With --control her second try
waits behind a long call when she cancels it.

**Cause.** engine/transactions.rs apply: a cancel that wins before a block holds its target only uses up the nonce, and the loser never reaches overtaken(), so nothing is noted.

**Fix.** Under rules 6 an order [names its turn and its version](../turns-and-versions.md). The cancel of an unused nonce raises its sender's turn.

**Test.** [`contracts/cancel_in_time_spares_a_copy`](../../tests/regression/cases/contracts/cancel_in_time_spares_a_copy.py).
