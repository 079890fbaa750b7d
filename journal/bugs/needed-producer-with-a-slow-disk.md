# F2581: a needed producer's slow disk makes everyone wait

**Found by** an independent, model-run test of overload.

**How it showed.** Syncs of 1 s at a producer that finality needed made senders wait 20 s.

**Cause.** The majority prepared each block before that producer had confirmed the last, and waited for it only at every fourth block.

**Fix.** See [the chain's pace](../the-chains-pace.md).

**Test.** [`network/needed_producer_with_a_slow_disk`](../../tests/regression/cases/network/needed_producer_with_a_slow_disk.py), and `crates/sim/tests/backlogs`.
