# F1039: one empty producer of four began the chain again

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** All disks of a grown chain were lost, and one producer was restored. The empty founder was started with `--trust-disk` 15 s before the rest, and made other blocks final from block 0.

**Cause.** It counted a majority of the genesis, which is the only committee that an empty disk knows.

**Fix.** `--trust-disk` no longer goes on from block 0. The founder waits, learns of the changes from the restored producer, and counts today's committee. See [the entry](../absence-proves-nothing.md).

**Test.** The case `recovery/founder_alone_restarts_grown_chain`, which fails on 0.4.0. Also `empty_disks_begin_the_chain_again_only_on_a_word_of_its_own` in the simulator.

**Left.** A founder that is restored from a backup of before the growth, and reaches no other node, still counts the committee of that backup. The log's advice is to restore the latest backups and start every node first.
