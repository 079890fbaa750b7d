# F389: two segments that nobody has hold up the sound ones before them

**Found by** an independent, model-run test of the changes to history.

**How it shows.** After a restore from a backup with two sealed segments beyond repair, the producers were ready and after 200 s still lacked five, of which three were sound.

**Cause.** Probably that of F402: retries of the newest failures come before older segments. It was not traced, and has no test of its own. There was no time.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
