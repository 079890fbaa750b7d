# F1219: archive sets its history aside

**Found by** an independent, model-run test of the follower tree and catching up.

**How it showed.** A sound archive that is 14 blocks behind sets all its history aside, because its upstream got a new disk.

The archive reaches the producer only through one follower. That one loses its disk, and fetches a state in
the middle of a segment, as busy nodes have them. It cannot name the archive's last block, and nothing asks
further up for a block whose segment has no seal yet. After 20 s the archive decides that nobody can tell,
although the producer has every block. It renames all its segments, drops its indexes and fetches them anew.

With --control the follower keeps its disk.

**Cause,** from reading the code. The upstream cannot confirm the archive's branch before the doubt's time runs out.

**Fix.** An archive without a seat keeps its doubt open while the chain comes nearer to the end of that block's segment. The seal then lets nodes further up show the block.

**Cost.** It is out of service for up to 64 blocks in place of 20 s. If the chain stands still meanwhile, it sets its blocks aside after 20 s as before.

**Test.** [`backup/archive_sets_its_history_aside`](../../tests/regression/cases/backup/archive_sets_its_history_aside.py).
