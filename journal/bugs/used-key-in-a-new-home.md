# F51: a used key in a new home got a clean vote record

**Found by** an independent, model-run test of backup, restore and upgrade.

**How it showed.** After `init`, putting the saved key in place, and `genesis join`, three of four producers began again at block 1.

**Cause.** The mark `UNUSED-KEY` did not say which key it was about.

**Fix.** It names the key and its own file. Another key gets no record, as on an empty disk. A copy of the mark, or the empty one of an earlier release, gives an unproven record.

**Test.** `a_used_key_in_a_new_home_does_not_begin_the_chain_again`.

**Cost.** A new network in which most keys were not made by `init` needs `--trust-disk` for its first start.

**Left.** An earlier release's `init` names no key. If every producer of a chain puts a used key into such a home, they begin again.

**Since then.** An earlier release's `UNUSED-KEY` counts for nothing, so such a key gets no record: see [marks-and-one-verdict.md](../marks-and-one-verdict.md).
