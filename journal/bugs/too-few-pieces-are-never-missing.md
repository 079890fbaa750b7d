# F1240: too few pieces are never missing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Blocks of which too few pieces are left are never reported as missing, and producers never become ready.

Three of four disks are lost with no backup. docs/tasks/backups.md says: "Find the missing heights in a
producer's log, or under `missing`". But one piece on the fourth disk counts as if it could give the segment.
So `missing` stays empty, the log names nothing, and the three stay rebuilding, with health 503. With
--control the fourth has lost its pieces too.

**Cause,** from reading the code. A segment counts as obtainable if any holder has one piece.

**First fix.** A producer polled those who claimed a doubtful segment, and counted their different pieces. But a follower cannot be polled, so a running leaver's piece still counted as an offer.
So did a damaged piece, since a poll speaks of whole files and pieces that are damaged in different places can still give the blocks.

**Fix.** The poll is gone, and the fetch itself decides. A segment is missing once every holder that claims it has answered with its pieces of some stripe, and those are too few.
A holder that has read its files and found nothing sound answers with an empty list, which 0.5.0 can read. A busy one answers "nothing" as before, and that settles nothing.
A producer asks every follower that claims the segment. The first try asked only those that it feeds, and so waited for ever for a leaver that had only a spare place there.
A minute's patience was considered instead, and rejected: a slow holder would then have ended the wait for blocks that exist.

**A second wrong count.** A producer that had kept its piece of discarded blocks struck them from its list only if it had seen them scarce in the same run, with every other producer heard.
Now whatever is on the list at a start is struck once a final quorum hold it. If that is wrong, because those pieces are damaged, the operator is asked again.

**Tests.** `crates/sim/tests/cluster/holders.rs`, and [`backup/too_few_pieces_are_never_missing`](../../tests/regression/cases/backup/too_few_pieces_are_never_missing.py).
