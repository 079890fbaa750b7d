# F2555: a rolled-back producer only warns that its own backup is ahead

**Found by** an independent, model-run test.

**How it showed.** A lone producer's whole machine went back, marks included. It logged that its continuous backup had later blocks, and replaced them.

**Fix.** Such a disk is blank. See [timelines](../timelines.md). A backup that cannot be read at the start shows nothing, since a chain must resume after a power cut without it.

**Test.** [`recovery/own_backup_is_ahead`](../../tests/regression/cases/recovery/own_backup_is_ahead.py).
