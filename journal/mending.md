# Mending a state that no disk holds whole

A start drops every state that lacks a chunk. The node then needed a peer with a whole state, or every block since the genesis. So one bad sector on each producer ended the chain, although no two
had lost the same bytes ([F1644](bugs/returning-producer-stops-the-rest.md)). So did one sector on a lone producer with a gap in its history ([F1122](bugs/lone-producer-ignores-followers-state.md)).
The earlier fix, [F1276](bugs/reads-stop-both-producers.md), only tried to keep the producers from stopping together.

**The design.** The list of checkpoints still names the dropped state, with its certificate. That becomes the target of a state sync, which begins before anything can be pruned. A chunk proves itself, so
the node asks every node in reach, and serves its own chunks meanwhile. A producer says that it seeks the chain, which makes followers find it and keep their links. When the state is whole, the node runs its own
log up to the last final block, and keeps the later blocks that it holds, since the producers may be locked on one that nobody else has.

It turns to another state only if nobody has the chunks, and never to an older one from which its log does not lead on. Taking the old state of a returning producer is what made F1644 last.

**What was weighed.** Fetching a chunk while the node runs would save the restart. But a sector holds several chunks, and a block that needs one cannot wait, so the start has to mend in any case.

**Cost.** A node that is both damaged and far behind may fetch twice. One whose old state nobody has any more waits 2 s before it turns to a later one.

**Left.** If the list of checkpoints is lost as well, the node has no target, and needs a peer with a whole state. A disk with under two packs of free room is pruned at the start, damaged state included.

**Tests.** `a_chain_comes_back_though_every_producer_has_lost_another_part_of_its_state` and `a_lone_producer_that_lacks_old_blocks_mends_its_state_from_a_follower` in `crates/sim/tests/cluster/damage.rs`.
