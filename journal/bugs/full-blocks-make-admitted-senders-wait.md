# F2582: full blocks make admitted senders wait

**Found by** an independent, model-run test of overload.

**How it showed.** With full blocks, those who were admitted waited 8 to 14 slots.

**Cause.** Each pool took two whole blocks, however many pools there were.

**Fix.** See [the chain's pace](../the-chains-pace.md).

**Test.** [`network/full_blocks_make_admitted_senders_wait`](../../tests/regression/cases/network/full_blocks_make_admitted_senders_wait.py), and `crates/sim/tests/backlogs`.
