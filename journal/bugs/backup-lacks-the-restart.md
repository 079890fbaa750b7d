# F1528: after a change of producers, a backup may restore a chain that does not go on

**Found by** the project's own records, which admitted it.

**How it showed.** A backup from before two removals restored a chain that made nothing final. With a backup from after an emergency restart, every restored producer stopped with status 78.

**Cause.** The first brings back the earlier producers, of whom too few are left. The second lacks the home's file `restarts`, as every backup does.

**Fix.** None yet.

**Test.** `known-bugs/run F1528`, which is expected to fail.
