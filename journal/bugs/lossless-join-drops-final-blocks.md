# F3211: a restart that says "losses: none" takes a final payment off every node

**Found by** a model-run test of 0.6.0.

**How it showed.** The producers ran again while their cards were collected. `join` then moved the newer final blocks aside on every node, unasked.

**Cause.** `Join::plan` discarded blocks after the base for any restart.

**Fix.** A join discards blocks only if a restart on the way has [declared](../restarts-lose-only-what-they-declare.md) a loss. Otherwise it refuses, and says to make new cards.

**Test.** [`recovery/lossless_join_drops_final_blocks`](../../tests/regression/cases/recovery/lossless_join_drops_final_blocks.py), the simulator's seeds from 6,000,000, and rule 8 of the model of timelines.
