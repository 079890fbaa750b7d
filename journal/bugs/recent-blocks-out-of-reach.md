# F850: a follower deleted blocks that it could not fetch again

**Found by** CI. The test of an emergency restart failed once, when `audit` said "this node cannot get block 132 ... try again when more producers are up". All four producers were up.
Six copies of the test on four cores then failed at an audit in four of the first six runs.

**Cause.** It had nothing to do with the restart. A node fetches an old block only with its segment's seal, and a segment has no seal until all its 64 blocks are final. Producers keep the open segment for that
reason, but a follower deleted whatever had left its window. With a window of 8 blocks, it could give neither from its disk nor from its peers most blocks of the open segment. It held each request for 8 s, and a
segment of that test lasts 12.8 s. So the audit passed or failed by where in a segment it happened to be.

A state sync leaves the same gap with any window. The test had a wait for that case, which usually ended at the start of a segment and so hid the other.

**Fix.** Every node keeps the open segment, unless its disk is nearly full. For blocks that it has skipped, its refusal now names the block that must be final first, and has a time to retry.
`audit` waits for those as long as blocks become final. The tests' own wait is gone.

Fetching unsealed blocks from the upstream was considered and not built. Nothing would prove their receipts.

**Tests.** `a_follower_deletes_no_block_that_it_could_not_fetch_again` in the simulator, and `an_audit_waits_for_the_seal_of_the_blocks_that_its_node_has_just_skipped` on real nodes.

**A second cause, in the test.** One of the next ten runs failed in its import, whose client came to look a transaction up after that had left the node's window of 1.6 s. The command rightly said that the outcome
was unknown. That node now has a long window until the restart. Sixty runs of sixty then passed, four at a time on four cores of a busy machine.

**Cost.** A follower whose window is under 64 blocks keeps up to that many.
