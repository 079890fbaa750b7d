"""A chain has given up some blocks, and the gap ends within a segment. Its continuous backup verifies until
the gap is 65,536 blocks old, which is 36 hours at 2 s. From then on, unpacking drops the rest of that
segment, so `backup verify` rejects the sound backup for good, and `restore` lacks blocks that it holds. This
takes 23 minutes. With --control the chain ends at block 2,000.
"""

from harness.case import CONTROL, WORK, verdict
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

net = Operators(1, 1, "20ms", settings=["chain.keep_blocks=64", "chain.checkpoint_blocks=100"])
assert net.reach(20)
net.json("backup", "--home", net.home(0), WORK / "old")
assert net.reach(410, 1)
lose_disks(net, 0)
net.json("backup", "--partial", "--home", net.home(1), WORK / "newer")
net.kill(1)
net.restore(0, "--partial", WORK / "old", WORK / "newer")
net.start(0, trust_disk=True)
net.forget_missing(0)
assert net.reach(net.height() + 10)
net.stop(0)
name_place(net, 0, WORK / "place")
net.start(0)
await_backup(net, 0, 1_000)
assert net.run("backup", "verify", WORK / "place").returncode == 0

assert net.reach(2_000 if CONTROL else 66_200, seconds=3_000)
lose_disks(net, 0)
verified = net.run("backup", "verify", WORK / "place")
net.run("restore", "--home", net.home(0), WORK / "place")
verdict(verified.returncode, "an undamaged backup is rejected", "the backup is sound")
