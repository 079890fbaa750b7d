# F50: a copy of a whole home of format 1 was taken for a current disk

**Found by** an independent, model-run test of backup, restore and upgrade.

**How it showed.** Three of four producers were put back from the copies that the upgrade asks for. They voted at once and replaced final blocks.

**Cause.** A vote record of format 1 names no file, and such a copy has no `STARTED`. The absence of both counted as proof of a current disk.

**Fix.** Each record is followed by its origin, which says outright whether it is proven. A record without one is judged in two steps.

1. Votes on N heights take about N slots to cast. A file whose last write is less than half of that after its birth is a copy. This uses only the file system's clock.
   Comparing the birth with the last block's time was considered and dropped: it needs slack for clocks, and a copy made within the slack would pass.
2. Otherwise it is *unproven*. Its producer votes once every other has answered, or it has recovered beside a running chain, or with `--trust-disk`. That state outlasts restarts.

The disk format is 3, so that neither release opens records that it would misread.

**Tests.** `a_copy_of_a_whole_home_of_format_1_gives_itself_away` and `homes_of_format_1_with_no_sign_of_a_copy_wait_for_every_producer_and_name_it` on real nodes, and the two `unproven` tests of the consensus crate.

**Cost.** The first start after format 1 needs every producer up, or `--trust-disk`. So does a network that an earlier release joined and never started. A producer on an empty disk does not count as an answer, since it may have held the only later history.
Homes of format 1 that were all moved to other disks count as copies.

**Left.** If every producer is put back from a snapshot of its volume, nothing shows it (F2). A copy of a whole home from before its first start cannot be told from a new home on its way to its machine.

**Since then.** A copy from before the first start is caught by the mark of votes on its own machine, and elsewhere by its date, once the genesis is two hours old: see [marks-and-one-verdict.md](../marks-and-one-verdict.md) and `recovery/unstarted_copies_begin_again.py`.
Within those hours and on other machines it is the rollback of whole machines that [F2](volume-snapshots-vote-twice.md) argues.
