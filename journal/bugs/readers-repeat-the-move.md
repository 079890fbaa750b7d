# F317: readers each repeat the move

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** During an upgrade with 2.7 million namesakes, 16 clients that each read one contract took a node past 9 GB.

**Cause.** A state remembered its move only once one had ended, so all who came before that made their own.

**Fix.** They wait for one. And since [F316](move-runs-out-of-memory.md) the move reads no account.

**Test.** `tests/regression/run F317`. F316's fix alone would pass it, so the lock has no test of its own.

**Cost.** None.
