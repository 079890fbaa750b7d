# F1643: founder has no seeds to await

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** One rolled-back producer of four still replaces final blocks, though it has noticed that its mark is gone.

This is starts/unproven_founder_goes_on_alone with the seeds that the manual's steps leave. Those give a
newcomer the producers as seeds, and never give the founder the newcomers. A snapshot of its home would
also undo such an edit. So it has no seed to wait for. With --control it lists the newcomers as seeds.

**Cause.** An unproven producer waits only for its committee and its seeds, and the manual never gives a lone founder any.

**Fix.** A producer whose mark is gone goes on only beside one that is free of doubt. The wait for seeds is deleted. Its disk is byte for byte that of a sound lone producer that
has lost its mark, so no rule can let one go on and stop the other. A follower cannot vouch either, since it may have been cut off before the lost blocks.

**Cost.** A chain whose marks are all gone, as in containers with no volume for them, waits until they are back or it is given `--trust-disk`. `marrowgate devnet` expects no marks, since a resting devnet's are swept away.

**Test.** [`mends/founder_has_no_seeds_to_await`](../../known-bugs/cases/mends/founder_has_no_seeds_to_await.py). In the simulator, `snapshots_of_all_that_have_lost_their_marks_wait_though_no_other_node_runs`.
