# F382: a sound log file is called damaged

**Found by** an independent, model-run test of the changes to history.

**How it shows.** A node with a short window sometimes logs that a `blocks-N` file is damaged at byte 0, after a state sync. Nothing is lost.

**Cause.** Probably a read of a file that was just deleted from the window. There was no time to trace it, and it has no test.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
