# F1019: a backup replaces its sound state with a damaged one

**Found by** an independent, model-run test of backups.

**How it showed.** One bad sector in a follower's state was sent as news. On a chain that had given up old blocks, nothing could be restored.

**Cause.** The state's files were copied as raw bytes.

**Fix.** The node freezes the files at their present sizes, sends them, and then reads the whole state from them by the test that `restore` uses. Only then does the manifest name it. Checking records' checksums was rejected: damage in a dead record would stop all states, and a lost file would pass.

**Test.** `tests/regression/run backup/continuous_backup_copies_damage`, which shows the bug on 0.4.0.

**Cost, and what is left.** One walk of the state, with a second index of its chunks in memory, for every `backup.state_blocks`. That was not timed. The node is not told to mend its own state, so restores run more blocks until it has.
