"""A producer's disk has been replaced, so it knows old blocks only by their seals. It then loses its pieces
of the first segments, and the seal of an old backup's last one. `restore` refuses all of that backup, even
with --partial, though the other seals show that the earlier segments are of this branch.

With --bridged a later backup links the old one to a segment that is sealed, and no --partial is needed.
With --control the seal stays.
"""

import sys

from harness.case import CONTROL, WORK, verdict
from harness.operating import lose_disks
from harness.operators import Operators

is_bridged = "--bridged" in sys.argv
net = Operators(4, block_time="30ms", settings=["chain.keep_blocks=64"])
assert net.reach(140)
last = net.json("backup", "--home", net.home(1), WORK / "old")["final_height"] // 64 - 1
assert net.reach(64 * (last + 3) + 10)
net.json("backup", "--home", net.home(1), WORK / "later")
assert net.reach(net.height() + 300)
lose_disks(net, 0)
net.start(0)
assert net.whole(0)
net.stop(0)
for file in net.files(0, "piece-000000000-*") + ([] if CONTROL else net.files(0, f"*-{last:09}*")):
    if file.name.split("-")[0] not in ("log", "state", "hashes"):
        file.unlink()

done = net.run("restore", "--home", net.home(0), WORK / "old", WORK / "later" if is_bridged else "--partial")
is_back = not done.returncode and net.files(0, "piece-000000000-*")
verdict(not is_back, "a sound backup of the same branch is refused", "the first segment is back")
