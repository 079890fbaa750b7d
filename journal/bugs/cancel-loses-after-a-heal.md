# F410: a cancel loses just after a partition heals

**Found by** two independent, model-run tests of cancels in random halts.

**How it showed.** Two producers of four were cut off. Followers took 800 transfers, and a third producer their cancels. After the heal 500 or 600 were paid. A replay of that round lost in 2 of 59 heals.

**Cause.** Links come back one by one. A leader that had been cut off had a majority, and the followers' transfers, before the flush of the producer that took the cancels. The fourth producer held them too, but flushed only its own batches.
So it is [F346](cancel-dies-with-its-author.md) with a producer that is late and not dead, and has the same fix.

**Tests.** Those of F346, and `tests/regression/run F410`, which holds the last links back.
