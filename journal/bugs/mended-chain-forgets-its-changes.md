# F2171: mended chain forgets its changes

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** After three changes of the chain, producers that have mended their states stand still.

Each of four producers has one bad sector, and no two have the same. A node saves only its last two handovers,
and reads the others from its state at its start, when that is damaged. All four mend their states, but take
no handover from them, and wait in the first epoch as if cut off. Had a change added a producer, they would
panic in health.rs. One more restart cures it. With --control there are only two changes.

**Cause.** A producer saved only its last two handovers, and read the others from its state at the start, when that was damaged.

**Fix.** A producer saves every handover, and any node takes those that it lacks from its confirmed state as soon as it has one. See [mending](../mending.md).

**Cost.** The file grows with each change, and is written whole at each change and start.

**Test.** [`backup/mended_chain_forgets_its_changes`](../../tests/regression/cases/backup/mended_chain_forgets_its_changes.py).
