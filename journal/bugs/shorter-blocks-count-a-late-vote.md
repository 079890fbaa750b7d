# F1239: shorter blocks count a late vote

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Shortening the block time records a halt that never was, so a vote cast after the deadline counts.

Blocks go from 6 s to 300 ms. The last old slot is whole, so the first new block comes 6 s after its parent,
on time. That gap is judged by the new block time, and is recorded as a halt. A ballot whose deadline lies in
that slot stays open for 6 s more. With --control the operators change the price instead.

**Cause.** `halt_before` judges the last old slot by the new block time.

**Fix.** Under rules 5 the gap is judged as if the parent's slot had been as short as the new ones.

**Test.** [`consensus/shorter_blocks_count_a_late_vote`](../../tests/regression/cases/consensus/shorter_blocks_count_a_late_vote.py).
