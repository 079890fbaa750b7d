# F113: a power cut brings back the note of a finished payment

**Found by** an independent, model-run test of power cuts.

**How it showed.** After a power cut on the sender's machine, a new `transfer` reported the old one, exited 0
and paid nothing.

**Cause.** The folder was not synced after the note was removed.

**Fix.** It is synced, and so are the folders that are made for a first note.

**Test.** The test that found it, which needs root for its disk, is the only one.

**Cost, and what is left.** One more sync for each payment. If the removal fails, the command warns and still
succeeds, since a rerun after a failed sync could pay twice.
