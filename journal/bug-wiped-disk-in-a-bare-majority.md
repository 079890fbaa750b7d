# F21: wiped disk in a bare majority

The project's own records admitted it.

**How it shows.** A connected majority makes no blocks with one disk wiped and another producer restarting, or with one wiped among a bare majority of an odd number.

**Cause, as far as known.** A producer on an empty disk needs enough witnesses of its past before it votes. See [restart.md](restart.md).

**Test.** `known-bugs/cases/admitted/wiped_in_a_bare_majority.py`, which `known-bugs/run F21` runs. It shows only the wiped disk in a bare majority.

It is open, as there has been no time to try a fix.
