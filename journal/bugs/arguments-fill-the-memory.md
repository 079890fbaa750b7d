# F44: four views of 1 MB killed a node

**Found by** an independent, model-run test of the ledger and the VM.

**How it showed.** An option may be left out, so `{}` encoded as 1,600 bytes for a struct of 1,600 options. A list of 340,000 took 544 MB.

**Cause.** The input's size was checked after it had been encoded.

**Fix.** Encoding gives up at 1 MiB, and the answer is 413. Parsing was of the same kind: a tree of JSON can take a hundred times its text. So a
run's body, and a list of transactions, first takes from a budget the most that its brackets and commas can make.

**Test.** `memory::arguments_that_encode_as_far_too_much_are_refused_before_they_have`. Before the fix its node peaked at 562 MiB.

**Cost.** One more pass over each JSON body of a run, and over each list of transactions above 16 KiB. It was not measured.
