# F21: wiped disk in a bare majority

The project's own records admitted it.

**How it shows.** A connected majority makes no blocks with one disk wiped and another producer restarting, or with one wiped among a bare majority of an odd number.

**Cause.** A producer on an empty disk needs witnesses from every majority that it could have been part of. See [restart.md](../restart.md).

**There is no safe fix.** Take `2k + 1` producers, of which `k` sound ones and the wiped one are connected, and two pasts:

1. The other `k` have crashed.
2. While the sound ones were away, the other `k` and the one that has since been wiped, a majority, confirmed blocks. They are now out of reach.

The connected producers have the same disks after both, and get the same messages, so any rule acts alike. If it confirms a block after the first, it
replaces a confirmed block after the second, and with three producers a final one. Empty disks and partitions are promised to cost no safety.

With `2k` producers, take `k - 1` sound ones, one that has restarted, and the wiped one. In the second past the restarted one runs on a snapshot, which no disk shows, and it and the wiped one
went on with the absent `k - 1`. With four producers those blocks are final.

**What was weighed.** Counting a wiped producer's "I cannot answer" towards a restarted one's majority is one line, and ends the even case. With six producers or more it risks
only confirmed blocks, and only with a snapshot beside the wipe. But one snapshot is promised to replace no confirmed block among an even number, so it was left out.
The wait ends when one more producer is back. `--trust-disk` is the operator's word for the first past.

**Tests.** `crates/consensus/tests/committee/two_pasts.rs` runs both pasts for 3, 4, 5 and 6 producers. It checks that the disks are equal, and that the second has a block which they lack.
`tests/regression/run F21` shows the wait on real nodes.

**Since then.** `--trust-disk` did not end the even case, where the wiped producer has witnesses but they cannot vote. It does now: see [marks-and-one-verdict.md](../marks-and-one-verdict.md), and `the_operators_word_ends_the_wait_of_a_copy_whose_witnesses_have_restarted_too`.
