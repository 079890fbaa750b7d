# F1006: following the log's advice began the chain again

**Found by** an independent, model-run test of the faults that the project's own records admit.

**How it showed.** Every disk was lost, and a follower's continuous backup held the chain. The producers' logs advised `--trust-disk`, with which they began again at block 0.

**Cause.** Finding no block among the running nodes was taken for there being none, and no advice named `restore`.

**Fix.** Every advice that leads to `--trust-disk` on a doubtful disk is one text, which names `restore` and starting every node first. Going on from block 0 takes `--from-genesis` too. On an unproven disk `--trust-disk` used to skip the checks of followers and of the backup, and now passes them as a copy does. See [the entry](../absence-proves-nothing.md).

**Test.** The case `recovery/empty_producers_ignore_a_followers_backup`, which fails on 0.4.0. Also `empty_disks_begin_the_chain_again_only_on_a_word_of_its_own` and `a_used_key_in_a_new_home_does_not_begin_the_chain_again`.

**Cost.** A first start over two hours after the genesis needs the further option.
