# F1022: replacing disks by the manual stopped a chain of three

**Found by** an independent, model-run test of backups.

**How it showed.** A script replaced the next disk once `marrowgate_ready` was 1, and left too few witnesses.

**Cause.** A producer was ready once it had caught up, some slots before it had recovered.

**Fix.** A producer on an old disk becomes ready only once it has recovered.

**Test.** The case `backup/disk_gate_opens_before_voting`, which fails on 0.4.0.

**Cost.** It answers clients a few slots later.
