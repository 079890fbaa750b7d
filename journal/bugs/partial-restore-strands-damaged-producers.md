# F2177: partial restore strands damaged producers

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** Restoring damaged producers, as their logs advise, leaves a chain that no option starts.

Every producer has lost the same dormant account from its state, for which the remedy is `restore`. Last
week's backup has that account, and the homes have all else. But `restore` does not mend one state with other
chunks, so it refuses, and names `--partial`. With that each goes back to the backup's block, and waits there,
asking for the `--trust-disk` that it has been given. With --control no state is damaged.

**Cause.** `restore` does not fill a home's damaged state with a backup's chunks. `--partial` takes the state back to the backup's block, but the log keeps its later final blocks, with a gap before them. So the producers know of a final block that none can reach, and rightly do not replace it.

**Fix.** The stop has ended with [timelines](../timelines.md). And before it plans, `restore` gives the home's last saved state its lost chunks from the backups' states, on the home's own disk, as a state sync would.
It then reads the home afresh, so a repair that fails leaves the plan as it was. A part that has changed since every backup cannot be repaired.

**Tried, and undone.** Where no whole state led to the last block, `restore` filled a damaged one with the chunks of every source's states. This case passed, but other restores then failed half way
([F2372](mended-state-cannot-be-read-back.md), [F2373](sound-backup-no-longer-mends-a-home.md)), which is worse than a refusal.


**Test.** [`backup/partial_restore_strands_damaged_producers`](../../tests/regression/cases/backup/partial_restore_strands_damaged_producers.py).
