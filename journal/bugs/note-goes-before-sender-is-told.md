# F72: a payment's note goes before its sender has been told

**Found by** independent, model-run tests of the API and of edge cases.

**How it showed.** A rerun on the same machine paid again: after the first command's caller had died, after
the command was killed while it waited for a name server, and after `status ID`.

**Cause.** A broken pipe counted as a printed result. The note went before the runtime was shut down, which
waits for name lookups. `status` removed notes, whoever ran it. An error in listing the notes also counted as
there being none.

**Fix.** Only a write that succeeds counts, and the note goes as the last act of the program, which does not wait for its runtime. `status` leaves notes alone. Notes that cannot be listed stop the payment.
A rerun that reports an earlier payment says so with `sent_before`, and names `--id`.

**Test.** In `crates/cli/tests/nodes/api/payments.rs`, `a_transfer_whose_caller_has_died_is_not_made_again`,
`a_transfer_whose_outcome_is_unknown_is_not_made_again` and
`nothing_is_paid_while_the_notes_of_earlier_payments_cannot_be_read` failed without the fix. The hung name
server needs root, so the project has no test of it.

**Cost, and what is left.** A command that is killed between removing its note and exiting has printed its
result, but a rerun pays again. So does one whose output went to a file that nobody reads. Only `--id` closes
those.

**Since then** a rerun never reports the earlier payment as its own, and no command panics on a closed standard error. What is left above is argued in [payment-names.md](../payment-names.md).
`a_command_whose_standard_error_is_closed_does_its_work` shows the second.
