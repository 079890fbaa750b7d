# F2228: piece holder still excuses found blocks

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** A producer that kept its piece of given-up blocks excuses their loss for good, though they are back.

Three of four producers lose their pieces of a segment, and all four give it up, as the manual says. A backup
turns up and brings it back. "Blocks that come back no longer count as given up", but the fourth producer only
strikes out a segment whose piece it has lacked. When the others lose theirs again, its full backup succeeds
without those blocks, where theirs fail. With --control it had lost its piece too, the first time.

**Cause.** archive/src/lib.rs `read_forgotten` strikes out only segments in `gone`, whose share this node has lacked. A producer that kept its piece (one of too few, the usual way in which blocks go missing) never strikes the segment out, even when all producers hold their pieces again and it has made a whole backup. At a second loss its full backup exits 0 with a hole and it reports nothing missing. By reading, a follower that is no archive never strikes out either.

**Fix.** A node notes the segments that it has seen too few producers hold, and strikes one out when a final quorum hold it again. A follower goes by its upstream's word.
To strike out all that a quorum claim would be simpler. But a producer claims a damaged piece until it reads it, so each restart would undo `history forget`.

**Left.** By reading, a node that keeps its piece misses the return if it is stopped all the while, or is a producer that has not heard from every other one since its start.

**Test.** [`backup/piece_holder_still_excuses_found_blocks`](../../tests/regression/cases/backup/piece_holder_still_excuses_found_blocks.py).
