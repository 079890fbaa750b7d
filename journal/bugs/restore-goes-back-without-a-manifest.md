# F1010: a cut copy with no manifest restores short

**Found by** an independent, model-run review of the admitted limits.

**How it showed.** A copy lacked its last file of blocks, its genesis and its manifest. `verify` called it sound, and `restore` succeeded without a final payment.

**Cause.** It was taken for a plain copy of `data`, for which there was only a warning.

**Fix.** Whatever has no manifest needs `--partial`, in `restore` and in `verify`. That refusal comes after every other check and names the last block, so that the option hides no other flaw. Telling a cut backup from a plain copy by further marks was rejected, since a plain copy can be cut too.

**Test.** `tests/regression/run backup/restore_goes_back_without_a_manifest`, which shows the bug on 0.4.0.

**Cost, and what is left.** Homes, plain copies and backups from before 0.4.0 need the option.
