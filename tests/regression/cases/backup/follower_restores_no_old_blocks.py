"""The full backup of a follower that is no archive restores the state, but not the blocks behind its log.

They are in the backup, with no seal, so no producer can ask for them. With --restart the backup is partial,
so they are gone, and the verdict is on what follows from any such gap: a producer is not ready for a long
while after each start.

With --control the backup is put into a producer's home.
"""

import shutil
import sys
import time

from harness.case import CONTROL, say, until, verdict
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 1, "50ms", settings=["chain.keep_blocks=16"])
assert net.reach(400, 4)
partial = ["--partial"] if "--restart" in sys.argv and not CONTROL else []
net.json("backup", *partial, "--home", net.home(4), net.dir / "backup")
net.stop()
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(net.dir / "backup", net.home(0 if CONTROL else 4) / "data")
if partial:
    net.restore(0, "--partial", net.dir / "backup")
net.start(4)
restart(net, range(4), followers=[4])
assert net.reach(450) and net.ready(1, 120) == "ready"
is_given = until(lambda: net.block(1, 1)[0] == 200, 30)
if "--restart" not in sys.argv:
    verdict(not is_given, "no producer gives block 1, which the backup holds", "the history is restored")
assert CONTROL or not is_given, "the restore left no gap"
net.stop(1)
net.start(1)
began = time.time()
assert net.ready(1, 120) == "ready"
say(f"ready after {(took := time.time() - began):.0f} s")
verdict(took > 15, "a plain restart leaves it not ready for long", "it is ready at once")
