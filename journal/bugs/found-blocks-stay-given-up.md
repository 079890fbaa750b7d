# F2132: blocks that came back stay given up

**Found by** an independent, model-run test of upgrades and backups.

**How it showed.** `restore` succeeded from a backup that had lost them, and the node counted nothing as lacking.

**Cause.** The list of given-up segments only grew, and went into every backup.

**Fix.** A full backup is excused only the holes in its manifest, which also covers backups that exist. A restore strikes out the segments that it brings back or ends before. A running node strikes one out when it gets its share again. A first try watched only the segments that the node knew to be given up, and missed one that came back before it had read the list.

**Test.** [`backup/found_blocks_stay_given_up`](../../tests/regression/cases/backup/found_blocks_stay_given_up.py), and [`backup/fetched_blocks_stay_given_up`](../../tests/regression/cases/backup/fetched_blocks_stay_given_up.py) for a running node.

**Cost, and what is left.** A follower that keeps no history keeps its list, as does a node whose blocks came back under an earlier release, until its next restore. Their full backups are judged by the manifest.
