# F14: rerun elsewhere pays twice

The project's own records admitted it.

**How it shows.** Without `--id`, a rerun also pays again on another machine, after `--wait none`, or beside a parallel run. After a time-out that landed, a second like payment that was meant exits 0 and pays nothing.

**Cause, as far as known.** The guard is a note on the sender's machine, and a command alone cannot say whether a like payment is meant. See [paying-once.md](paying-once.md).

**Test.** `known-bugs/cases/admitted/rerun_elsewhere_pays_twice.py`, which `known-bugs/run F14` runs. It shows only the rerun on another machine.

**Why it stays open.** Take two stories. In one a transfer times out and lands, and its command is run again on another machine. In the other
it succeeds, and a second like payment is meant. The second command has the same words and key in both, and sees the same chain. So it must pay
in both or refuse in both, and refusing would end every repeated payment, such as a monthly rent. The same holds after `--wait none` and beside a
parallel run. Only a name tells them apart. Where a note shows that there is doubt, the command pays nothing, says so and names `--id`.
