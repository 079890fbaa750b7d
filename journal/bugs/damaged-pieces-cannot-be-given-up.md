# F2374: damaged pieces cannot be given up

**Found by** an independent, model-run test of backups.

**How it showed.** Three of four producers had a bad sector in their piece of a segment. It was given up on all four, but a continuous backup still waited there.

**Cause.** archive/src/segments.rs `checked` marks a piece as damaged, but its segment still counts as shared. archive/src/backup/parcel.rs `given_up` leaves shared segments out, so `history forget` has no effect on the backup.

**Fix.** A producer no longer claims a damaged piece once its operator has given the segment up. Until then it does, since pieces that are damaged in different places can still give the blocks.

**Left.** A node forgets the damage when it restarts, until it reads that piece again.

**Test.** [`backup/damaged_pieces_cannot_be_given_up`](../../tests/regression/cases/backup/damaged_pieces_cannot_be_given_up.py).
