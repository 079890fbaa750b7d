# F98: renumbering jams an import

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** The 17th import that shifted ids emptied the register, and could never finish.

**Cause.** Each correction read and wrote the member's whole list of ids, and a chunk prepays a fixed amount.

**Fix.** A correction writes two small records: the old id under the revision, and the present id. A snapshot's revision
then finds the right id with one read. The old lists are only read.

**Test.** `ids_can_shift_any_number_of_times_at_the_same_cost` in `crates/treasury/tests/sandbox/heritage.rs`.

**Cost, and what is left.** None. A chunk of five corrections from the commands of 0.1.0 took 427 to 592 units under
rules 2, of the 400 that it prepays, and now takes 329 to 384.
