# F212: a call that is dear by its bytes parks cheap ones

The project's own list of leads had it, and a test of the ledger showed it.

**How it showed.** At blocks of 200 ms, one call that made its own keys deep and kept each version parked all 100 cheap calls to another contract behind it. It did not show at 2 s.

**Cause.** The second half of new calls' effort is kept for cheap ones, which are judged by module and `max_units`. Those do not foretell bytes, so one run that began in the first half could take the second too.

**Wrong guess.** Writes to keys that are deep already. Fees cover those, and they count as only about four times the estimate.

**Fix.** Such a run leaves a quarter of the offer. Rules 1 and 2 count no bytes, so their blocks are unchanged.

**Test.** `calls_that_are_dear_by_their_bytes_park_no_cheap_call` in `crates/ledger/tests/ledger/memory.rs`.

**Cost.** Such a block can count a quarter of that share, and one run, more than before.
