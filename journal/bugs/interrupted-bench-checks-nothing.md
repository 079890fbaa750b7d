# F3121: an interrupted run of the bench checks no balance

**Found by** [both runs of the large day with streamed blocks](../large-day-with-streaming.md), which were overloaded and had to be stopped. So the runs that strained the nodes most said least about their answers.

**Fix.** On given nodes, Ctrl-C ends the load, and in the first part it ends that of all. What was due is still sent, and every closing check is made. The run counts one violation, so that it cannot pass for a whole one. A second Ctrl-C stops at once.

**Test.** `an_interrupt_ends_the_load_of_every_part_and_the_balances_are_still_checked` in `crates/cli/tests/bench.rs`. Without the fix the other parts never end.
