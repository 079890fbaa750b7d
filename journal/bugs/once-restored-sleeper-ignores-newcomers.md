# F2470: once restored sleeper ignores newcomers

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** A producer that was once restored never believes the newcomers that were seated while it was off.

Three producers are restored from a backup that lacks no block, and run on. One is off while two more are
seated. Then the other two founders fail, and it comes back. With the newcomers it is a majority of five,
but it does not believe their handovers, and no block is confirmed. With --control nobody was ever restored.
With --trust-disk it gets that option, as its log advises. With --seeds the newcomers are among its seeds,
which helps.

**Cause.** replica/succession.rs `believes`, the new `is_known || !has_gone_back`. `gone_back_to` is never cleared, so a producer that was ever restored, even with no block lost, disbelieves newcomers seated while it was off. It needs no replacement of all colleagues: two of five are down. Its log does not name the cause, and advises --trust-disk, which does not help; adding the newcomers to its seeds (step 4 of docs/tasks/changes.md) does. The fix of F2349 caused it, and F2463 is the same fault.

**Fix.** Ended by [timelines](../timelines.md). A timeline has one history, so the doubts that a start with `--trust-disk` left behind are gone.

**Test.** [`recovery/once_restored_sleeper_ignores_newcomers`](../../tests/regression/cases/recovery/once_restored_sleeper_ignores_newcomers.py).
