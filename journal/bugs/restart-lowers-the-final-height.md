# A restart just after finality had lagged showed a lower final height

**Found by** a model's reading of the code, and then shown in the simulator.

**How it showed.** A node had a final checkpoint, a later confirmed one, and a final block between them. After a restart its status named the checkpoint as its last final block, until a job had run the blocks between again.

**Cause.** The replay begins at the confirmed checkpoint, and so passes over that block.

**Fix.** The start computes that block's state itself, before anything is served.

**Wrong guess.** Stopping finality and resuming it does not show this, since the next final block is then later than both checkpoints. A certificate must come late.

**Test.** `a_restart_keeps_a_final_block_that_lies_between_two_checkpoints`.

**Cost.** Such a start runs those blocks before it listens, where it ran them just after.
