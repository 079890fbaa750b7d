# F1802: 0.4.0 erased final blocks of rules 5

**Found by** an independent, model-run test of mixed versions.

**How it showed.** After the move to rules 5, every producer was started once with 0.4.0, which stopped and asked for a later release.
That release then lacked the last final blocks, and its advice of `--trust-disk` replaced them.

**Cause.** Nothing on the disk said that it held rules 5. So 0.4.0 opened the log, skipped the bodies that it could not decode, and saved that listing
as complete. The later release believed any listing of the right length, and would itself have skipped the blocks of rules 6.

**Fix.** The version in the header of a log file now follows the rules: 1 up to rules 4, and then their number. 0.4.0 refuses an unknown version
before it lists the file. Such a file is durable before the first block that needs it, and before a state sync or a restore takes on such a state.
Every later file keeps the version. A chain on rules 4 writes none, so it can still go back.

A body that names unknown rules is now refused even if its file's header is damaged. The listings of earlier releases are made again.

**Rejected.** Raising `data/FORMAT`. The `backup` of 0.4.0 does not read it, a node writes it again when it is lost, and the log's writers cannot reach it.

**Cost.** The first start after an upgrade reads the whole log, which is 4 GiB by default. Under rules 5 each checkpoint has one more sync, for which no block waits.

**Test.** [`upgrade/old_binary_erases_final_blocks`](../../tests/regression/cases/upgrade/old_binary_erases_final_blocks.py), and `crates/store/src/log/tests.rs`.
