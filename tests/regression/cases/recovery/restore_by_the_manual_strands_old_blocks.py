"""The fix of F223 does not work if the operator takes the manual's steps in their order.

A chain begins on 0.1.0, deletes nothing, and is upgraded. Every disk is lost, and a follower's full backup
goes into a producer's home. docs/tasks/operator.md says: 1. start every producer, 2. restart them with
--trust-disk. In step 1 the empty ones fetch the state, so in step 2 their disks are not empty and get no
`began-trusting`. They answer 410 for the blocks of 0.1.0 for good, log that too few kept them "under release
0.1.0", and show `lacking_segments` 0, which lets the operator replace the one disk that has them.

--control leaves out step 1. With --pruned 0.1.0 had deleted the first blocks, so the chain cannot be run
again.
"""

import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, first_release, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import gather, restart

net = Operators(4, 0, "50ms", binary=first_release(), start=False)
is_pruned = "--pruned" in sys.argv
for i in range(4 * is_pruned):
    net.set(i, "keep_blocks", 300)
net.up()
wait_for(lambda: not is_pruned or all(net.block(1, i)[0] == 410 for i in range(4)), 120)
height = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(140 + is_pruned * height)
net.upgrade()
follower = net.join(net.port + 1)
assert net.ready(follower) == "ready" and net.reach(330 + is_pruned * height, follower)
if is_pruned:
    net.forget_missing(follower)
api = net.api(0 if is_pruned else follower)
assert net.run("backup", "--home", net.home(follower), WORK / "backup", api=api).returncode == 0
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
net.restore(3, WORK / "backup")
if not CONTROL:
    assert gather(net, (3, 0, 1, 2))
    net.stop(0, 1, 2, 3)
restart(net, (3, 0, 1, 2))
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(4)), 90)
until(lambda: net.block(height)[0] == 200, 90)
for name in ("lacking_segments", "forgone_segments"):
    say(name, [net.metrics(i).get(name) for i in range(4)])
say(
    f"they answer for block {height} with", answers := [net.block(height, i)[0] for i in range(4)], net.log(0)
)
net.run("audit", "--genesis", net.genesis)
verdict(410 in answers, "blocks that the backup holds never reach the producers", "all have them")
