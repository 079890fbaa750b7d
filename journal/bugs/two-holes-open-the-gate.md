# F402: with two holes in history, a producer is ready without the segments between them

**Found by** an independent, model-run test of history, backups and restores.

**How it showed.** Block 1 was gone, and one of the two producers that had kept much under 0.1.0 had two holes in its log. After the upgrade the others were ready without their pieces of the sealed segments between the holes, and fetched them 3 to 5 minutes later. Nothing was lost in the test.

**Cause.** The fix of F290 fetches upward to the first hole and downward to the last. A segment with no seal takes 3 s to give up, and after 30 s in vain a producer stops waiting for all that it lacks, tried or not.

**Open.** It came too late, and no fix was tried. Waiting for every untried segment would keep a producer unready for 3 s for each segment of a hole, which can be days. Trying new segments before old failures passes only holes of under ten.
A fix needs producers to tell each other which ranges have seals. `lacking_segments` does stay above 0. `tests/regression/run F402` shows it.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
