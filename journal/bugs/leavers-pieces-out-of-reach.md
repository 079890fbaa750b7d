# F857: old blocks were out of reach, though a leaver had their pieces

**Found by** the simulator's seed 3,012,827: "final block 1 is lost". Two of four founders had left and two newcomers had joined, all within seven seconds. Then a founder's disk was wiped.

**Cause.** A removal waits only for a final quorum of those who stay to hold their shares. Of three that is two, whose pieces are just enough. If one of those loses its disk before the
newcomers have rebuilt theirs, the producers have too few. The leavers still ran, and a node never deletes a piece. They were even asked, as any follower is that has history which the producers
lack. But only a producer would answer with a piece. This was worked out from the code, and a directed test then showed it.

**Fix.** Any node gives its pieces to a producer that asks. Making a removal wait for *all* who stay was rejected, since one absent producer could then keep a stolen key seated.

**Limit.** The leaver must be running, and be fed by a producer. The manual already has it run until the others are healthy.

**Test.** `a_leaver_gives_its_pieces_when_those_who_stay_have_too_few` in `crates/sim/tests/cluster/handovers.rs`.

## The same for blocks without a seal (F858)

Seed 3,024,128 then lost block 9. Of three producers, one had skipped blocks 4 to 12 by a state sync. It counted as holding its share, since two others had those blocks, and so it agreed to the removal of one of them.
The other then lost its disk. The blocks were still on the leaver's disk, but a follower gives back no segment without a seal, so only a restore would have brought them over.

A producer now agrees to a removal only if the blocks that it has skipped have three copies, so that two stay. Among three, it therefore waits until their segment is complete. With four healthy producers nothing waits.
The test is `a_removal_waits_while_it_would_leave_one_copy_of_the_blocks_that_a_producer_has_skipped`. A producer's word counts for a minute, so one that skips blocks within that time is not covered.

## The same when those who stay hold one piece twice (F675)

Seed 3,044,228 lost block 19, after three removals and a wipe. Listing each node's files showed that nothing was destroyed. Two leavers had pieces 1 and 2. Of the three producers, one had lost its disk,
and the other two both had piece 0, since a newcomer begins with a second copy. Two of three are a final quorum, so the segment counted as shared, and a leaver offered its history only while some was not shared.
The producers did say that they were still rebuilding, so an operator would not have stopped the leavers.

The condition is gone: a follower that has any sealed history is asked when the producers have too little. The seed then passed, but on another schedule, which proves nothing.
`a_leaver_gives_its_pieces_when_those_who_stay_all_have_the_same` fails without the fix. Its first version did not, because the newcomer rebuilt from stripes in its cache.

All three faults have one root. A removal counts producers that hold a share, and not different pieces. With three producers that leaves no margin for a lost disk until the last one has rebuilt.
