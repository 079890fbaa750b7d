# F2820: token calls and votes are parked in the large day's surge

**Found by** the bench, with release 0.5.0: 1,599 calls on one producer, and 38 among 60. Each waited a block or more. None was lost.

**What was measured.** A day of a million members parked none, but a log of each block's effort showed two near misses. The surge's 2,000 calls counted as about 200 ms a block.

| Block | Ahead of the slot, ms | Offered to new calls | They took |
| --- | --- | --- | --- |
| a usual one | 97 | 1,535 | 195 |
| a line is released | 1,200 | 435 | 204 |
| the list's pages arrive | 97 | 1,323 | 1,292 |

**Causes.**

1. A released line took six tenths of the slot, and folding up to 300 ms more. New calls then had only their floor of 250 ms, and among 25 million members each counts as more.
2. A dear call left room for 16 of its own kind, which is 144 ms. The cheap calls behind it in the block could need more.
3. With slots of 500 ms the large profile has 6 million units a block, so it counted as hardly at scale, though it carries as much in a second. That day parked 305 and 420 calls.
4. Once dear calls had used half, a cheap call ran only if loading its module 16 times would fit. When the first one was parked, all calls of its contract waited behind it.

All were reproduced in the ledger. Which of them parked the calls of the two large runs is not known.

**Fix,** under rules 6. At scale the steps and the lines get three tenths, and extensions give them the rest. A dear call leaves room for the far cheaper ones that follow it, up to three quarters of the new calls' effort. A chain at scale with short slots counts its units in 2 s.
A higher floor for new calls was not chosen, since a block could then count as more than its slot.

The first form of that rule also kept room for calls to a locked contract, which never use it. One quick day then parked 1,067 calls, probably for that reason.

**The fourth cause outlived that fix.** With slots of 500 ms the quick day still parked 99 and 703 calls as its 100 computations started, and the large day 272 as its 499 did.
A vote counts as 1 ms and its module as 23, so the first vote of a block needed 380 ms to be left. But a block loads a module once. So each call now bears an equal share of that,
both in the room that it needs and in the room that dearer calls leave it. Counting no loading at all was rejected: 60 cheap calls to 60 large modules would then take a whole block.
A lone call to a large module is still dear, and can wait a block while hundreds of computations start. P8 rests on the queues, which have not changed.

**Test.** `a_surges_cheap_calls_wait_neither_for_a_released_line_nor_for_an_upload` in `crates/ledger/tests/ledger/effort.rs` has each case. Rules 5 park calls in each.
`cheap_calls_to_a_large_module_run_at_once_while_many_computations_start` has the last.
