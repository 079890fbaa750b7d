# Wrong clocks: producers keep one time together

## The problem

Slots and block times came from each producer's own clock. A leader 3 s fast dated its block ahead, and the next leader waited for
real time to catch up: a p99 of 4 s among four producers, and of 4.4 s with six such among 60. Two of four that were 10 s slow
refused every block as too early, which gave 13 s, and an hour slow they stopped the chain. Nothing named the clock.

## Options

| Option | Verdict |
| --- | --- |
| refuse a block that is dated more than a little ahead | not built. The fast leader then costs a time-out on every turn, and slow clocks are no better off |
| date a block by the median of times in its parent's votes | not built. It changes the bytes of a vote, which clients check |
| **measure the other clocks, and keep the time that a majority has reached** | built. The pulses that date a node's knowledge already carry a stamp and an echo, so it costs no message |

A reading within half a round trip and 20 ms counts as agreement, so good clocks are never corrected by the noise of a link.
Consensus is handed the corrected time and is otherwise unchanged.

Two of four is a tie, which no median decides. The last block's time does: the half that has fallen behind it is wrong.

## A wrong first version

The first rule took, of the clocks that no majority ruled out, the slowest that was not behind the last block. It passed its tests
and 3,000 seeds, and stopped the chain for good in 10 of 100,000. Reading the rule gave two ways to that, and those seeds pass with
both mended:

- With only a bare majority heard, nothing is ruled out. A producer whose own clock was a little behind the last block followed the
  only other, which was an hour fast.
- A correction for a clock that was an hour slow outlasted that clock's repair.

Either dates a block an hour ahead. The two errors are not alike: a time that is too early costs a delay while the fault lasts, and
one that is too late stops the chain after the fault is gone. So now a later time needs the clocks of half of *all* producers, and
any jump of the node's own clock voids every reading. For up to 2 s a jump forward is then ignored, or a leader whose clock had
just jumped would date one block ahead, and delay the next by a second.

## Result

In the simulator, with four producers at 2 s blocks and one clock 3 s or an hour fast, or two 10 s or an hour slow, each of 12 blocks
is final within 150 ms of its slot's true start, and the wrong producers keep their turns. On four real nodes the same four
cases gave a p99 of 2,084 to 2,106 ms.
