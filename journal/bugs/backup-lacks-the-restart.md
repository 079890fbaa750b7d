# F1528: after a change of producers, a backup may restore a chain that does not go on

**Found by** the project's own records, which admitted it.

**How it showed.** A backup from before two removals restored a chain that made nothing final. With a backup from after an emergency restart, every restored producer stopped with status 78.

**Cause.** The first brings back the earlier producers, of whom too few are left. The second lacks the home's file `restarts`, as every backup does.

**Fix** of the second. `restore` accepts the restarts whose pledges it has checked in the backup, and prints their hashes. Naming the backup is the operator's consent.

**Why the first stays.** The three restored producers hold just what three of five would hold if the other two were only cut off, and had never left. To make blocks final by themselves, they would have to lower
the final quorum on no evidence, and a mere majority could then always do so. That step is an emergency restart, which needs the operators' word. `restore` prints that it is needed, and it works on such a chain.

An independent, model-run reading found that this argument holds where only the old backup survives.

**In the end.** Ended by [timelines](../timelines.md). `assemble` refuses a committee that could make no block final, and names `--without`.

**Test.** `backup/backup_lacks_the_restart`. `recovery/backup_before_a_change_never_final` is expected to fail.
