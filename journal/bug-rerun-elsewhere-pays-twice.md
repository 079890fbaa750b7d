# F14: rerun elsewhere pays twice

The project's own records admitted it.

**How it shows.** Without `--id`, a rerun also pays again on another machine, after `--wait none`, or beside a parallel run. After a time-out that landed, a second like payment that was meant exits 0 and pays nothing.

**Cause, as far as known.** The guard is a note on the sender's machine, and a command alone cannot say whether a like payment is meant. See [paying-once.md](paying-once.md).

**Test.** `known-bugs/cases/admitted/rerun_elsewhere_pays_twice.py`, which `known-bugs/run F14` runs. It shows only the rerun on another machine.

It is open, as there has been no time to try a fix.
