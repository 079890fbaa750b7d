# F2345: a lost change reaches a producer at second hand

**Found by** reading, while [F2225](follower-unseats-a-rebuilt-producer.md) was being fixed.

**How it showed.** In a halt, a follower of the restored chain took a given-up change from one of its seeds, and showed it to a rebuilt producer. That one believed it, and three of four producers made no block final.

**Cause.** The fix of F2225 has the follower compare the producer's final block with its own. This follower's own blocks agreed. The change was of blocks that it did not hold.

**Fix.** A follower shows a producer only the handovers whose deciding block it holds, as producers already did. One that seeks the chain is still shown all, or it could not check the later offers (F1921).

**Cost.** A producer that has slept through the replacement of all its colleagues learns of them from a follower only once that has caught up.

**Test.** [`recovery/follower_unseats_a_rebuilt_producer`](../../tests/regression/cases/recovery/follower_unseats_a_rebuilt_producer.py).
