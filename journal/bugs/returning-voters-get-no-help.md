# F2082: returning voters get no help

**Found by** a long stall of finality on an overloaded machine, which [long-stalls.md](../long-stalls.md) left open.

**How it showed.** Finality stayed away for over ten minutes after the missing producers were back, since they hardly outran the chain.

**Cause.** The fix of F555 had only every 128th block wait for a voter that is far behind, because votes do not tell a slow producer from a hung one.

**Fix.** Their statuses do: a slow one's height rises. While a final quorum's heights have risen within 15 s, every fourth block waits, as at the start of a stall. This changes only when a round starts, and no rule of voting.

**Cost.** Blocks are fewer for as long as a needed voter is catching up. A needed voter that only claims to be can do the same, as it could by withholding its last votes.

**Left.** Waiting helps where the work is per block, or blocks are full. A voter that is too slow for the transactions that arrive still depends on the leaders' limit on a block's weight.

**Test.** `the_chain_waits_for_voters_that_return_from_a_long_stall_and_hardly_outrun_it` in `crates/sim/tests/cluster/floods.rs`. Finality is back after 73 blocks, and without the fix not within 150.
