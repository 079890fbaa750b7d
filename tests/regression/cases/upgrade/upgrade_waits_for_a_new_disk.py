"""An upgrade from 0.1.0 makes no block, with every producer up, if one of them is on an empty or a copied
disk.

Four producers of 0.1.0 stop for the upgrade. One operator uses the stop to move to a new disk (`cp -a`), or
with --empty has lost theirs. All four start the new binary. The three on their own disks have *unproven*
records, and wait for an answer from the fourth. The fourth answers nobody until it has recovered, which needs
a running chain.

Right (C19, O12, and what 96606b1 does): the three go on, and the fourth recovers by itself.
Wrong: no block for ever. With --down the fourth is simply not started, which C6 covers.

--control leaves the fourth's disk alone. --previous upgrades to 96606b1 instead.
"""

import shutil
import sys

from harness.case import BINARY, CONTROL, first_release, say, second_release, sh, verdict
from harness.operators import Operators

net = Operators(4, binary=first_release())
assert net.reach(20)
net.stop()
net.binary = second_release() if "--previous" in sys.argv else BINARY
if "--empty" in sys.argv and not CONTROL:
    shutil.rmtree(net.home(3) / "data")
elif not CONTROL:
    old = net.home(3).rename(net.dir / "old-disk")
    sh("cp", "-a", old, net.home(3))
started = range(3 if "--down" in sys.argv and not CONTROL else 4)
for i in started:
    net.start(i)
goes_on = net.reach(50, seconds=45)
say([net.state(i) for i in started], *(net.log(i) for i in started))
verdict(
    not goes_on, "three of four producers are up on their own disks, and no block comes", "the chain goes on"
)
