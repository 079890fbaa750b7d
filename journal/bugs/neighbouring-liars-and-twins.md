# F36: neighbouring liars and twins

**Found by** the project's own records, [consensus.md](../consensus.md) and [restart.md](../restart.md).

**How it showed.** 19 neighbouring liars of 60 were thought able to stretch the gap between blocks to 52 s, with no test. The new test found 114 s, and 65 blocks in 120 slots.
No promise names a gap, but one says that a third of the producers can lie without setting the rate.

**Cause.** Each failed round skips more leaders, and every second one doubles the time-outs. The liars propose nothing, and ask in advance for the very next round.
With the first 12 honest asks theirs make a majority, which opens only that round. So 19 rounds failed one by one, and the last seven took 64 times the usual time-out.

**Fix.** A failure counts only once as many rounds have been passed as were asked for. With no liars that is every time, as before. Time-outs still grow to the same limit
on a slow network, since each move passes at least one round. Only pacing changed, and no voting rule.

**Test.** `nor_can_19_neighbours_make_time_outs_grow_by_asking_for_one_round_at_a_time` in `crates/consensus/tests/committee/liars.rs` fails without the fix. With it the longest gap
is 13.4 to 14.4 s in three seeds, with 114 or 115 blocks in 120 slots. It has the limit of the older test of withholding, 15 s.

**Cost.** Where the network is slow and liars also hold rounds back, time-outs take more rounds to grow.

**Twins cannot be fixed.** Two nodes with one key may vote twice before one halts. Each is, to itself, the only one, and learns otherwise only from a vote of the other's that reaches it.
In a split none does. They count as one liar, which `twins_of_19_of_60_fork_confirmed_blocks_but_never_final_ones_and_are_caught` shows to be survived.

**The argument in full.** Put twin A on one side of a split and twin B on the other, each started on the producer's sound disk. A's inputs are those of a run in which B does not exist and the other side has crashed. In that run A must
vote, since a connected majority must go on. The same holds for B, so both vote, whatever program they run. Only a lock that both can reach would help, and a split is when they cannot. The product refuses where it can tell: a second process cannot open the home, a copy recovers before it votes, and a node that sees its key vote elsewhere exits. Twins are in the [fault model](../../docs/internals/consensus.md#what-no-node-can-notice).
