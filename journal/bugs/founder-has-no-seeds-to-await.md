# F1643: founder has no seeds to await

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** One rolled-back producer of four still replaces final blocks, though it has noticed that its mark is gone.

This is starts/unproven_founder_goes_on_alone with the seeds that the manual's steps leave. Those give a
newcomer the producers as seeds, and never give the founder the newcomers. A snapshot of its home would
also undo such an edit. So it has no seed to wait for. With --control it lists the newcomers as seeds.

**Cause,** from reading the code. An unproven producer waits only for its committee and its seeds, and the manual never gives a lone founder any.

**Fix.** None has been tried yet.

**Test.** [`mends/founder_has_no_seeds_to_await`](../../known-bugs/cases/mends/founder_has_no_seeds_to_await.py), which is expected to fail.
