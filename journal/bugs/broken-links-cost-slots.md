# F1225: broken links cost slots

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** While some links between producers are down, slots are lost for good, though a majority is fully linked.

Producers 2 to 5 of seven all hear each other. Producer 0 hears only 1, 2 and 3, producer 1 only 0 and 4,
and producer 6 only 4. Slots are 300 ms.

With --control producers 0, 1 and 6 are cut off altogether.

**Cause,** from reading the code. Not traced. Fitness is judged from each producer's own links, so nobody skips a leader that half can hear.

**Fix.** None has been tried yet.

**Test.** [`consensus/broken_links_cost_slots`](../../tests/regression/cases/consensus/broken_links_cost_slots.py), which is expected to fail.
