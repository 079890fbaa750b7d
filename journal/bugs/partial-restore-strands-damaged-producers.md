# F2177: partial restore strands damaged producers

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** Restoring damaged producers, as their logs advise, leaves a chain that no option starts.

Every producer has lost the same dormant account from its state, for which the remedy is `restore`. Last
week's backup has that account, and the homes have all else. But `restore` does not mend one state with other
chunks, so it refuses, and names `--partial`. With that each goes back to the backup's block, and waits there,
asking for the `--trust-disk` that it has been given. With --control no state is damaged.

**Cause.** `restore` does not fill a home's damaged state with a backup's chunks. `--partial` takes the state back to the backup's block, but the log keeps its later final blocks, with a gap before them. So the producers know of a final block that none can reach, and rightly do not replace it.

**Fix.** Where no whole state leads to the last block, `restore` fills a damaged one with the chunks of every source's states. Hashes prove them.

**Left.** By reading, a part that has changed since every backup cannot be mended so. `--partial` then still leaves producers that wait, though it says that `--trust-disk` gives the later blocks up. Their `data` must be moved aside first.

**Test.** [`salvage/partial_restore_strands_damaged_producers`](../../known-bugs/cases/salvage/partial_restore_strands_damaged_producers.py).
