# F857: old blocks were out of reach, though a leaver had their pieces

**Found by** the simulator's seed 3,012,827: "final block 1 is lost". Two of four founders had left and two newcomers had joined, all within seven seconds. Then a founder's disk was wiped.

**Cause.** A removal waits only for a final quorum of those who stay to hold their shares. Of three that is two, whose pieces are just enough. If one of those loses its disk before the
newcomers have rebuilt theirs, the producers have too few. The leavers still ran, and a node never deletes a piece. They were even asked, as any follower is that has history which the producers
lack. But only a producer would answer with a piece. This was worked out from the code, and a directed test then showed it.

**Fix.** Any node gives its pieces to a producer that asks. Making a removal wait for *all* who stay was rejected, since one absent producer could then keep a stolen key seated.

**Limit.** The leaver must be running, and be fed by a producer. The manual already has it run until the others are healthy.

**Test.** `a_leaver_gives_its_pieces_when_those_who_stay_have_too_few` in `crates/sim/tests/cluster/handovers.rs`.
