"""A lone producer's disk is rolled back, and its follower's home has the later blocks. That home's state is
damaged, and its window does not reach back to the producer's last block.

A home has no manifest, so the manual has the operator add --partial. `restore` takes nothing, and warns that
it goes on. But its result says that the producer "was already as new as every backup", and to start it with
--trust-disk. Its JSON has `"advanced": false` and nothing lacking, just as when that is true. With --control
the follower's state is sound.
"""

import shutil

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

net = Net(1, 1, "20ms", settings=["chain.keep_blocks=16"])
assert net.reach(70)
net.stop(0)
shutil.copytree(data := net.home(0) / "data", WORK / "snapshot")
net.start(0)
assert net.reach(450, 1)
last = net.height(1)
net.stop()
shutil.rmtree(data)
shutil.copytree(WORK / "snapshot", data)
for file in [] if CONTROL else net.files(1, "state-*.pack"):
    file.write_bytes(bytes(file.stat().st_size))

said = net.run("restore", "--partial", "--home", net.home(0), net.home(1)).stdout
say("the follower's home has final block", last)
verdict(
    "as new as every backup" in said,
    "a home that is behind its backup is called as new as that",
    "the result is true",
)
