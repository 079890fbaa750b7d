# F374: cancels that are passed on choke a returning producer's link

**Found by** an independent, model-run test of the fix of F346, which caused it.

**How it showed.** Of 16 producers, one came back on 10 Mbit/s with 20,000 transfers whose cancels eight others held. They queued 365 MB for it, and it proposed the transfers without their cancels, in 4 runs of 4.

**Cause.** Every peer passed on the same cancels at each asking, though their author was up and sending them too.

**Fix.** The asker names the producers that it does not hear, and only their cancels are passed on.

**Test.** `nobody_passes_on_the_cancels_of_an_author_that_the_asker_hears` in `crates/sim/tests/cluster/halts.rs`, and `tests/regression/run F374`.

**Cost, and what is left.** Two bytes in each asking for each producer that is not heard. If the author of a mass cancel is dead, every peer still sends the same batches, which a thin link may not carry in time.
An author that is heard, and dies before it has flushed, is not asked for again from those who have.

**A second reading**, model-run and of the code alone, adds this. If an author is heard but its lane of batches lags, nobody passes its cancels on, which brings back part of F410. A live author that is the last to link can still have a thin link choked.

**What is left is now part of the fault model**, and no page promises that a cancel wins. [What an acknowledgement promises](../what-an-acknowledgement-promises.md) has the argument.
