# F180: a follower's backup restores nothing

An independent, model-run test of the disks, backups and history found it.

**How it shows.** If every disk is lost, a backup that is put back at a follower does not restore the chain: producers on `--trust-disk` begin again at block 0. Put it in a producer's home.

**Cause, as far as known.** `--trust-disk` asks only producers.

**Test.** `known-bugs/cases/disks/follower_backup_restores_nothing.py`, which `known-bugs/run F180` runs.

It is open, as there has been no time to try a fix.
