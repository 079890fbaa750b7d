# F2374: damaged pieces cannot be given up

**Found by** an independent, model-run test of backups.

**How it showed.** Three of four producers had a bad sector in their piece of a segment. It was given up on all four, but a continuous backup still waited there.

**Cause.** archive/src/segments.rs `checked` marks a piece as damaged, but its segment still counts as shared. archive/src/backup/parcel.rs `given_up` leaves shared segments out, so `history forget` has no effect on the backup.

**Fix.** None yet. Delete the damaged pieces by hand.

**Test.** [`backup/damaged_pieces_cannot_be_given_up`](../../tests/regression/cases/backup/damaged_pieces_cannot_be_given_up.py), which is expected to fail.
