# F1726: eight long calls hold all large memory

**Found by** the project's own records, which admitted it.

**How it shows.** Eight computations of 128 MiB that never end keep every other unreserved call that needs over 2 MiB waiting.

**Cause.** The pool is finite, and a computation keeps its memory until it ends.

**Fix.** None was found that keeps the promises. None of these was built:

| Weighed | Why not |
| --- | --- |
| Send a holder back to its line | Every live computation is promised a step in 20 blocks, and an honest one might never finish |
| Charge rent for each block | A fee would depend on where a call is cut, and a stranger could raise it by outbidding |
| A share for each sender or contract | Both cost next to nothing |
| Let the pool grow for a call that has waited long | A stranger's calls wait too, until the state holds 64 GB |

A reserved contract always gets its memory.

**Test.** `large::a_full_pool_keeps_out_no_ordinary_call_and_no_reserved_one_and_serves_the_oldest_first` in the ledger shows the wait.
