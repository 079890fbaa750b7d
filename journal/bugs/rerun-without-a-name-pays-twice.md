# F1009: rerun without a name pays twice

**Found by** an independent, model-run review of the project's own records.

**How it showed.** A script's `transfer` fails in a halt, is run again on another machine, and pays twice.

The command needs no --id, and the note that stops a rerun is on the first machine alone, as it is when each
try of a job gets a new container. With --control both runs have one --id.

**Cause,** from reading the code. Only a note on the first machine tells a rerun from a new payment.

**Fix.** None has been tried yet.

**Test.** [`admitted/rerun_without_a_name_pays_twice`](../../known-bugs/cases/admitted/rerun_without_a_name_pays_twice.py), which is expected to fail.
