# F1043: an empty newcomer took `--trust-disk` though its own backup was ahead

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** Both disks of a chain were lost, and only the founder was restored, from an older backup. The newcomer helped the chain to go on without a final payment that its continuous backup held.

**Cause.** A start decided who is a producer from the genesis or from its disk, by which an empty newcomer is a follower.

**Fix.** With `--trust-disk` every node checks its backup, but for a producer whose disk is sound. The guards of a start are now together in `runtime/start.rs`.

**Test.** The case `recovery/newcomer_ignores_its_own_backup`, which fails on 0.4.0.

**Cost.** A follower with `backup.to` and `--trust-disk` now needs its backup to be readable.
