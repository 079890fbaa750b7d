# F26: slow code loses short slots

**Found by** the project's own records. See [leaders-cut.md](../leaders-cut.md).

**How it shows.** At blocks of 200 or 300 ms, a flood of slow code can lose slots. An independent, model-run test did not reproduce it at 2 s blocks.

Four producers with 200 ms blocks, on a machine of 32 cores with a load average of 60 to 80, had calm and flooded spells of 8 s in turn:

| The producers have | Calls a second | Slots lost in floods | In calm spells |
| --- | ---: | ---: | ---: |
| one core between them, three runs | 500 | 40 to 46 of about 75 | 0 or 1 |
| any core | 500 | 1 of 79 | 0 |
| any core | 2,000 | 47 of 150, from 0 to 24 in a spell | 0 |

**Cause.** The loss follows the shortage of processor time. Every block must run calls up to a floor of [effort](../effort.md), which is a count in the rules and the same on every machine. The slowest code
takes two thirds or more of the time that it counts as. So a producer that gets less than the processor which the count assumes needs more than a slot, and a short slot has few milliseconds to spare.
No profile was taken of these runs.

**Why it is open.** There was no time to build and measure a fix, and those that were weighed have a price. A floor that leaders could lower would let one leader hold waiting calls back, and the bound on a short call's wait rests on that floor. A lower floor for all
would move the same loss to slower machines, and slow every line. Running ahead already stops by the clock, so what is left is in the rules: at 200 ms the first helping and the new transactions may count as 180 ms.
The chain goes on meanwhile, and loses nothing but time.

**Test.** `tests/regression/run F26`.
