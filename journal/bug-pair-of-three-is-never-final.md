# F22: pair of three is never final

The project's own records admitted it.

**How it shows.** With three producers, one down and another restarted, nothing becomes final without `--trust-disk`.

**Cause, as far as known.** Two final quorums of 2 in 3 share one producer, so a restarted one waits to hear from both others. See [old-disks.md](old-disks.md).

**Test.** `known-bugs/cases/admitted/pair_of_three_never_final.py`, which `known-bugs/run F22` runs.

It is open, as there has been no time to try a fix.
