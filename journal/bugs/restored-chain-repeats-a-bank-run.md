# F1095: a restored chain repeats a bank run

**Found by** an independent, model-run test of the outside systems that the product meets.

**How it showed.** June's file had a request of May again, under May's message id.

**Cause.** Only the records of runs that the chain knew were read.

**Fix.** A record that the chain lacks stops every other run, and its own id puts it back. See [checks before money moves](../checks-before-money-moves.md).

**Test.** `tests/regression/run F1095`, and `a_record_of_the_fourth_release_closes_no_run_and_keeps_its_message_id`.

**Cost.** Release 0.4.0 cannot read a new record. Its own records of failed attempts may have to be moved away.
