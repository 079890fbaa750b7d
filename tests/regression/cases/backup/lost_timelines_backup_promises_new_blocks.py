"""After a restart, `marrowgate_backup_height` promises blocks that the backup cannot restore, and `verify`
agrees.

Every disk is lost, and the chain is restarted from last night's single backup. The follower's continuous
backup reached further. The follower gets its old settings and joins. The runbook says to give it a new place
"if its continuous backup has such blocks", but nothing tells its operator that it has: `join` says so only if
the lost blocks are in `data`. The node starts, and its metric gives the lost timeline's last height, far
above a new payment's. `backup verify` says "a sound backup. It holds every block up to" that height, and
names no timeline. Those are both checks of docs/tasks/backups.md. Nothing of the new timeline is being saved,
so a second loss takes the payment. This lasts until the chain reaches the old height, which takes as long as
was lost. The log does warn that the place "has later blocks than this node", and `backup_lag_seconds` grows.

The promises are D2 and D3: the metric is "the last block that the backup can restore". The cause is in
node/src/backup/continuous/sender.rs. `follow` calls `promise` before it knows `is_own_branch`, and finds
another branch only by a parent's hash, although `Lineage::has_discarded` tells at once, as in
`check_not_ahead`. With --control the follower is given a new place.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import await_backup, lose_disks
from harness.runbook import restart

net, ann = Changing(4, 1, "100ms", start=False), someone("ann")
place, nightly = WORK / "place", WORK / "nightly"
place.mkdir()
net.back_up_to(4, place)
net.up()
assert net.reach(20)
net.json("backup", "--home", net.home(0), nightly)
await_backup(net, 4, net.height() + 250)

lose_disks(net)
net.restore(0, nightly)
made = restart(net, range(4))
net.run("chain", "restart", "join", *net.stopped(4), "--hash", made["hash"], net.dir / made["hash"])
if CONTROL:
    (place := WORK / "new").mkdir()
    net.back_up_to(4, place)
net.start(4)
assert all(net.whole(i) for i in range(5))

height = net.json("transfer", ann, 5)["ended_height"]
until(lambda: net.metrics(4).get("backup_height", 0) >= height, 15)
promised = int(net.metrics(4)["backup_height"])
say("a payment is final in block", height, "and marrowgate_backup_height is", promised)
if promised < height:
    verdict(False, "", "the metric does not promise the payment")
net.run("backup", "verify", place)

lose_disks(net)
restored = json.loads(net.run("--json", "restore", "--home", net.home(0), place).stdout)["final_height"]
verdict(
    restored < height,
    f"the metric promised block {promised}, and the backup restores only {restored}, without the payment",
    "the backup restores the payment",
)
