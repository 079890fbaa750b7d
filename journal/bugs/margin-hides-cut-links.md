# F132: the margin hid cut links

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** `producers` said that one more might fail while links between others were cut, and stopping one halted the chain.

**Cause.** A node judged only its own links.

**Fix.** Each producer's status names those that it does not hear. The producer with the most cut links is left out of the margin as `split`, until all the rest are linked.

**Test.** `the_margin_counts_links_that_are_cut_between_other_producers`, and `tests/regression/run F132`.

**Cost.** Four bytes in each status, and two for each producer that is not heard. The margin errs on the low side, and a liar can lower it by one.
