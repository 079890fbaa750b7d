# F2043: cancels read whole inputs

**Found by** an independent, model-run test of waiting calls and approvals.

**How it showed.** A stranger who was a contract's board cancelled 7,000 large waiting calls at once. One block read 411 MB, and lost its slot.

**Cause.** A cancel notes the first 128 bytes of its call's input, and read all of it for that. Nothing counted the read.

**Fix.** Under rules 5 a waiting call's row holds those bytes. A call that was parked under rules 4 is still read whole.

**Cost.** 128 bytes for each waiting call whose input is over 1 KiB.

**Test.** `the_start_of_a_long_input_is_read_without_the_rest` in the ledger, and the case `contracts/cancels_read_whole_inputs`.
