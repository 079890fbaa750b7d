"""A network that is set up with `init` and `genesis join` gives every account to a stranger and to any login.

The operator has the usual umask of 022, and runs no further command. A stranger's node that knows the genesis
dials the producer and copies the chain. Another login of the machine reads the home, a backup and the
continuous backup. With --control the operator runs `peers admit`, and has a umask of 077.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators


class AsMade(Operators):
    def admit_anyone(self, i: int) -> None:
        """Leaves the home as the commands have made it."""


os.umask(0o077 if CONTROL else 0o022)
net = AsMade(1, 1, start=False)
for folder in (WORK.parent, WORK, net.dir.parent, net.dir):
    folder.chmod(0o755)
net.edit(0, '#to = "s3://bucket/prefix"', f'to = "{net.dir}/continuous"')
if CONTROL:
    net.json("peers", "admit", "--home", net.home(0))
for i in (0, 1):
    net.start(i)
assert net.reach(10)
net.json("backup", "--home", net.home(0), net.dir / "backup")
wait_for((net.dir / "continuous").exists)

wrong = ["a stranger's node"] * until(lambda: net.height(1) > 0, 3)
for name in ("node0", "backup", "continuous"):
    listed = subprocess.run(
        ["ls", net.dir / name], capture_output=True, user=20003, group=20003, extra_groups=[]
    )
    wrong += [f"another login in {name}"] * (listed.returncode == 0)
say(net.states())

net.stop(0)
net.json("peers", "admit", "--home", net.home(0), net.home(1) / "card.json")
net.start(0)
assert net.reach(10, 1), "a follower that is admitted gets no block"
verdict(wrong, f"the chain is open to {wrong}", "only an admitted node gets the chain")
