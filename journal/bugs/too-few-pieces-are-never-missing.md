# F1240: too few pieces are never missing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Blocks of which too few pieces are left are never reported as missing, and producers never become ready.

Three of four disks are lost with no backup. docs/tasks/backups.md says: "Find the missing heights in a
producer's log, or under `missing`". But one piece on the fourth disk counts as if it could give the segment.
So `missing` stays empty, the log names nothing, and the three stay rebuilding, with health 503. With
--control the fourth has lost its pieces too.

**Cause,** from reading the code. A segment counts as obtainable if any holder has one piece.

**Fix.** None has been tried yet.

**Test.** [`upkeep/too_few_pieces_are_never_missing`](../../known-bugs/cases/upkeep/too_few_pieces_are_never_missing.py), which is expected to fail.
