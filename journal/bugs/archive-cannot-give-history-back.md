# F7: archive cannot give history back

The project's own records admitted it.

**How it showed.** An archive that was a follower had blocks that the producers had lost, and could not give them back. A stand-in that lost its disk got back only its own pieces. One damaged dictionary spoilt many segments.

**Cause.** Producers took pieces only from each other, and counted a segment's pieces only while they had its blocks.

**Fix.** A heartbeat says whether its node leads to an archive. What the usual sources cannot give is asked down the tree that way, and checked against the seal as ever. A node that is asked from above asks only further down: otherwise
two nodes would renew each other's wants for ever. A producer that has fetched its piece counts the pieces again, and stands in for any that nobody holds.

Each file of a dictionary is written twice, and either will do. Those of earlier releases have no twin, and are still made good from the pieces.

**Left as it is.** A follower cannot give back a segment that never got a seal, since nothing proves its outcomes.

**Tests.** `an_archive_deep_in_the_tree_gives_back_what_the_producers_have_lost` and `a_stand_in_that_loses_its_disk_gets_the_absent_seats_pieces_back` in `crates/sim/tests/cluster/rebuilding.rs`, `an_archive_that_loses_its_dictionary_makes_its_wholes_again` in `archive.rs` beside it, and `tests/regression/run F7`. That case first passed only because of the fix of F1, so it now waits for no pieces.

**Cost.** One poll of the producers for each segment that is rebuilt, and 32 bytes more for each address in a dictionary.

**Since then.** The fix of F180 salvages a segment with no seal.
