# F2580: a surge on a thin link halts the chain

**Found by** an independent, model-run test of overload.

**How it showed.** One of four producers was down, and another had 2.5 Mbit/s. After a surge of 10 s, 3 of 30 slots had a block, and the nodes went on accepting.

**Cause.** Flow control did not wait for the producer that the chain needed, so leaders named more than it could get in a round.

**Fix.** See [the chain's pace](../the-chains-pace.md).

**Test.** [`network/surge_on_a_thin_link_halts_the_chain`](../../tests/regression/cases/network/surge_on_a_thin_link_halts_the_chain.py), and `crates/sim/tests/backlogs`.
