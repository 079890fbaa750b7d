# F1240: too few pieces are never missing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Blocks of which too few pieces are left are never reported as missing, and producers never become ready.

Three of four disks are lost with no backup. docs/tasks/backups.md says: "Find the missing heights in a
producer's log, or under `missing`". But one piece on the fourth disk counts as if it could give the segment.
So `missing` stays empty, the log names nothing, and the three stay rebuilding, with health 503. With
--control the fourth has lost its pieces too.

**Cause,** from reading the code. A segment counts as obtainable if any holder has one piece.

**Fix.** A producer polls those who claim a doubtful segment, and counts their different pieces. If all answer and those are too few, the segment is missing until
some holder comes to offer it. The poll is one that 0.4.0 answers. Counting claimants would not do, since one may hold several pieces, or two the same.

**Limit.** A follower cannot be polled, so a running leaver's piece still counts as an offer. So does a damaged piece.

**Test.** [`backup/too_few_pieces_are_never_missing`](../../tests/regression/cases/backup/too_few_pieces_are_never_missing.py).
