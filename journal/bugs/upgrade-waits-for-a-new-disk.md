# F154: an upgrade waits for a new disk

**Found by** an independent, model-run test of the upgrade and the engine.

**How it shows.** An upgrade from 0.1.0 makes no block while one producer is down, or is on a copied or empty disk, until the others get `--trust-disk`. Release 0.2.0 went on.

**Cause.** It is the price of the fix of F50. A home of 0.1.0 cannot show that it is no copy, so its producer waits until every other has answered from a disk that is not known to be old.

**Test.** `tests/regression/cases/upgrade/upgrade_waits_for_a_new_disk.py`, which `tests/regression/run F154` runs.

**Why it stays.** Take four homes of 0.1.0, of which one is lost, down or copied. The other three may be current. Or they may be volume snapshots, and the fourth's own disk held the only later
final blocks. Their bytes and messages are the same in both cases, and going on in the second replaces final blocks. Counting the fourth's "I have forgotten" as an answer was the first idea, and fails on
exactly that. Only the operators know which case it is, and `--trust-disk` is how they say so. The log names whom a producer waits for, and the changelog has the step.
