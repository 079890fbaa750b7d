"""A producer's disk has been replaced, so it has fetched a state and its pieces. `restore` then refuses any
sound backup from before that, even with `--partial`, and says that it may be of another branch. The manual
says that backups may be of any age, and that old blocks are brought back by restoring one into a producer.
With --control the producer has its first disk.
"""

from harness.case import CONTROL, WORK, verdict
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(4, block_time="30ms", settings=["chain.keep_blocks=64"])
assert net.reach(140)
net.json("backup", "--home", net.home(1), WORK / "old")
assert net.reach(600)
if not CONTROL:
    lose_disks(net, 0)
    net.start(0)
assert net.whole(0)
net.stop(0)

words = ("restore", "--home", net.home(0), WORK / "old")
is_refused = net.run(*words).returncode and net.run(*words, "--partial").returncode
verdict(is_refused, "a sound backup of the same branch is refused", "the backup was merged with the home")
