# F381: a follower's restart in a restore keeps history from the producers

**Found by** an independent, model-run test of the changes to history.

**How it shows.** A follower with a short window is restarted while the producers salvage its backup. The backup's last, incomplete segment is then on no node, and no earlier one can be traced. The default window is too long for this.

**Cause.** What the follower must keep is held only in memory, and is set only while a producer seeks the chain.

**Why it is open.** It has to be saved. There was no time for that.

**Test.** `tests/regression/run F381`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
