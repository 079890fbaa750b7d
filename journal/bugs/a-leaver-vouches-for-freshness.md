# F932: a leaver's word made nodes current that lacked blocks

**Found by** reading. A producer that gets a seat stops being ready, and one that loses its seat did not. Following that suspicion showed two faults, and directed tests then showed both.

**Cause.** A node is current once a majority has given its word. The size of that majority came from the latest committee, but any producer's word counted, and a leaver is a producer until the handover ends.
When four become three, a leaver and one other are two. Cut off together, both called themselves current at block 6 while the other two had reached block 15, and nothing but the end of the split would have stopped that.

The second fault was brief. A follower needs only its upstream's word, since that carries the age of a majority's. A leaver kept the words of its former colleagues, and now needed only one of them.
It so was current at block 5 of 16, on the word of a producer that had been cut off with it.

**Fix.** Only members of the latest committee count, the node itself included. When seats change hands, a node forgets every word that it would no longer take.
A majority of the old committee is not needed too: with one seat changing, it meets every majority of the new one. That is only reasoned.

**Wrong guess.** Readiness was not the fault, and a leaver keeps it. The first test of the second fault passed, because the split began while a block was being voted on, so the colleague's word named a block that the leaver lacked.

**Tests.** `a_leaver_counts_towards_no_majority_that_vouches_for_being_current` and `a_leaver_does_not_take_the_word_of_one_former_colleague_for_that_of_an_upstream`, in `crates/sim/tests/cluster/handovers.rs`.
No seed could have found this, because the seeds' checkers do not judge a claim to be current.
