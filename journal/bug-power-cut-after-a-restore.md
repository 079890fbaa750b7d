# F111: power cut after a restore

An independent, model-run test of power cuts found it.

**How it shows.** A power cut within 30 s of a restore, or of a move, leaves a lone producer, or all that were restored together, at block 0 for good. A payment that became final meanwhile is lost by restoring again.

**Cause, as far as known.** A start syncs only the files that it writes, and relies on the copy's.

**Test.** `known-bugs/cases/power/restored_then_cut.py`, which `known-bugs/run F111` runs.

It is open, as there has been no time to try a fix.
