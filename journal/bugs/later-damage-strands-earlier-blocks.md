# F360: later damage strands earlier blocks

**Found by** an independent, model-run test of the changes to history.

**How it showed.** One segment of a follower's backup was damaged. The restored producers got none of the sound ones before it, though the follower served them.

**Cause.** Salvage follows headers down from a known block, so it needs every later segment that has no seal.

**Fix.** `backup` writes each segment's headers a second time, as `headers-S`, and a node gives those where it cannot read the blocks. They are checked by their hashes like any others.

**Rejected.** Without those headers or a seal, nothing ties the earlier blocks to the chain: blocks carry no signature, so a stranger's made-up past would run as well as the true one.
Seals in a follower's backup would need a new route, and a way for producers to fetch from a follower that is no archive.

**Cost.** A backup reads each segment once more, and has one more small file for it, which an archive that is restored from it keeps.

**Left.** Segments after the damage that no producer has still stay with the follower, since their receipts need every earlier block. The producers count them as lacking. A backup that an earlier release made has no second copy.

**Tests.** `tests/regression/run F360`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
