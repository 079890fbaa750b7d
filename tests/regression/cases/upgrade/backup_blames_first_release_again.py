"""F294 remains when the hole reaches down to block 1: `backup` says that 0.1.0 deleted blocks of rules 3.

A chain is upgraded in its first segment. Much later all producers lose their disks, and go on from a follower
that has only its window. Hundreds of blocks of rules 3 are gone, which 0.1.0 never saw. The README says that
only --partial backups can then be made. But `backup` exits 0, and says that `keep_blocks` deleted them under
0.1.0. With --control the chain never ran 0.1.0.
"""

import shutil

from harness.case import BINARY, CONTROL, WORK, first_release, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 1, "50ms", binary=BINARY if CONTROL else first_release(), start=False)
net.set(4, "keep_blocks", 100)
net.up()
net.upgrade()
assert net.height() < 128 and net.reach(520, 4)
net.kill(0, 1, 2, 3)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
net.json("backup", "--partial", "--home", net.home(4), WORK / "window")
net.restore(0, "--partial", WORK / "window")
restart(net, range(4), followers=[4])
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(5)), 120)
done = net.run("backup", "--home", net.home(0), WORK / "backup", api=net.api(0))
verdict(done.returncode == 0, "the backup exits 0 and blames 0.1.0 for later blocks", "the backup fails")
