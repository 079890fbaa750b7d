"""After a restore from a follower's full backup, the blocks of 0.1.0 never reach the other producers.

A chain begins on 0.1.0, deletes nothing, and is upgraded. A follower with default settings joins, and is
backed up in full. Every disk is lost, and the backup goes into a producer's home, as
docs/internals/storage.md says. It has the blocks and no seals, and one producer's word is not taken for a
block of rules 1. So three producers answer 410 for good, though they are ready, and one disk has the only
copy. Their next `backup` exits 0 without those blocks, and says that `keep_blocks` deleted them. --control
restores a producer's backup.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, first_release, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 0, "50ms", binary=first_release())
height = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(140)
net.upgrade()
follower = net.join(net.port + 1)
assert net.ready(follower) == "ready" and net.reach(330, follower)
done = net.run("backup", "--home", net.home(0 if CONTROL else follower), WORK / "backup", api=net.api(0))
assert done.returncode == 0
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(3) / "data")
restart(net, range(4))
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(4)), 90)
until(lambda: all(net.metrics(i).get("lacking_segments") == 0 for i in range(4)), 100)
say(net.states(), "lacking:", [net.metrics(i).get("lacking_segments") for i in range(4)])
say(f"they answer for block {height} with", answers := [net.block(height, i)[0] for i in range(4)])
net.run("audit", "--genesis", net.genesis)
net.run("backup", "--home", net.home(0), WORK / "next")
verdict(410 in answers, "blocks that the backup holds never reach the producers", "all have them")
