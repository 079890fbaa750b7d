# F1634: restarted seed gets no new wait

**Found by** an independent, model-run test of the fixes of restores beside followers.

**How it showed.** A restored producer that is started a second time gets no new wait, and its follower's final blocks go.

A follower has producer 3 as its one seed. All four producers are restored. Producer 3 dies just after it has
linked to the others, and is started again 5 s later. `Arrivals::met` has it already, so the others' wait does
not begin again. They go on a second later, and it recovers with them as witnesses. The follower turns up 3 s
after that start, which is within one turn of its dialling.

With --control its first start is left out, so that it starts at the same late moment as a new node.

**Cause.** The others never forget a node that they have met, so their wait does not begin again.

**Fix.** The wait counts from the youngest link to a producer.

**Test.** [`recovery/staggered_restore_misses_a_follower`](../../tests/regression/cases/recovery/staggered_restore_misses_a_follower.py).
