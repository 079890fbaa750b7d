# F1650: restart after a recent gap ends the index

**Found by** an independent, model-run test of the conversion of an index.

**How it showed.** One clean restart ends all histories, events and books, if the given-up blocks are recent.

A running archive has indexed every block. It loses a segment that nobody else has, and is restarted. Its
operator gives the segment up, as the manual says. The index is saved only at every 1,024th block, and not
at a clean stop. So it goes back to block 1,024, and waits at the gap for ever. Every history answers 503,
for new payments too. With --control the lost segment lies before block 1,024.

**Cause,** from reading the code. It is saved only every 1,024 blocks, and not at a clean stop, and its replay cannot pass a gap.

**Fix.** An index that has caught up is saved after each segment, which also covers a kill, where a save at a clean stop would not. One that still comes to a given-up block goes on from the node's next saved state. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/restart_after_a_recent_gap_ends_the_index`](../../tests/regression/cases/backup/restart_after_a_recent_gap_ends_the_index.py).
