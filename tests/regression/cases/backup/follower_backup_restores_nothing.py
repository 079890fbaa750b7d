"""A full backup of a follower, restored as the documents say, restarts the chain at block 0.

docs/internals/storage.md says that one full backup can restore a chain whose disks are all lost, that an
archive gives it soonest, and that it goes back to HOME/data. The producers, on --trust-disk, take no notice
of the follower that is linked to them. They finalize another block 1, and the follower stops with status 78.

With --control the backup is put into a producer's home, which no page or message suggests.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 1, "100ms", settings=["chain.archive=true"])
net.json("transfer", payee := someone("payee"), 5)
assert net.reach(100, 4)
net.run("backup", "--home", net.home(4), net.dir / "backup")
net.stop()
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(net.dir / "backup", net.home(0 if CONTROL else 4) / "data")
net.start(4)
restart(net, range(4), followers=[4])
assert net.reach(130) and until(lambda: net.ready(0) == "ready", 30)
time.sleep(3)
say(net.states(), "| the payee has", balance := net.balance(payee), net.log(0, 3), net.log(4))
verdict(balance == 0, "the chain began again at block 0 beside a full backup", "the chain was restored")
