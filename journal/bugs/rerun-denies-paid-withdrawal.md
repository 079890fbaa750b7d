# F261: a rerun denied a paid withdrawal

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** Without `--id`, the rerun of a timed-out `treasury withdraw` said "NOT done yet" of a withdrawal that another officer had since completed. Starting again paid twice.

**Cause.** The command printed the old call's output, and never asked the fund about the order.

**Fix.** It reads the order from the old call, and reports it as paid, pending or lapsed by the fund's present state. No other command
prints the output of an approval that ended before it began and was not the last. But `approve`, run again by an officer who was not the last,
found no result of the register or the ballots, and now looks at every officer's calls. Its other fault is [F262](lapsed-move-is-called-done.md).

**Test.** `the_rerun_of_an_unnamed_withdrawal_says_what_has_become_of_it_since` and `an_approval_that_was_not_the_last_says…` in
`crates/cli/tests/nodes/treasury/reruns.rs`, and `tests/regression/run F261`.

**Cost.** A few reads in a rerun.
