# F1643: founder has no seeds to await

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** One rolled-back producer of four still replaces final blocks, though it has noticed that its mark is gone.

This is recovery/unproven_founder_goes_on_alone with the seeds that the manual's steps leave. Those give a
newcomer the producers as seeds, and never give the founder the newcomers. A snapshot of its home would
also undo such an edit. So it has no seed to wait for. With --control it lists the newcomers as seeds.

**Cause.** An unproven producer waits only for its committee and its seeds, and the manual never gives a lone founder any.

**Tried.** A producer whose mark was gone went on only beside one that was free of doubt. The case then passed, but every sound lone producer without its mark halted, and so did a
restart of all without theirs. Those must go on, so it was undone.

**Why it stays.** The founder's disk, settings and silent network are just those of a sound lone producer that has lost its mark. No rule can let one go on and stop the other.
It waits 4 to 16 s for [offers](../offers.md), so a running node that knows better and dials it stops it. In this case none runs.

**Checked** by an independent, model-run reading. The argument holds for what a node has today. Only state outside the rollback would defeat it, such as a required witness or a conditional write to a bucket, and that would cost availability.

**In the end.** Ended by [timelines](../timelines.md). A producer whose mark is gone is blank, so it votes only with sound witnesses or after a restart.

**Test.** [`recovery/founder_has_no_seeds_to_await`](../../tests/regression/cases/recovery/founder_has_no_seeds_to_await.py).
