# F86: a state that was held for balances was refused early

**Found by** an independent, model-run test of clients' records against every promise.

**How it showed.** With a window of 20 blocks, `/v1/balances?at=confirmed` refused a held state within its 30 s, though no fork had undone it.

**Cause.** Each request read the state's block to see that it still stood, and took a block that had been deleted for one that was undone.

**Fix.** Each second, and at each request, a held state whose block is seen to be final is marked so. It needs no block after that.

**Test.** `a_pinned_state_outlasts_its_block_in_the_log`, which failed with the mark ignored.

**Left.** Only 8 states are held, so a ninth still pushes out the one that has been unused for longest.
