"""No full backup can ever be made of a chain whose producers had `keep_blocks` under release 0.1.0.

The first blocks were deleted before the upgrade, so nobody can give them. `backup` fetches all the later
ones, meets the first that is gone, and leaves BACKUP-UNFINISHED, on which no node starts. It advises making
another while the node runs, which it does. `--partial` has only pieces of the blocks since, so it restores no
chain.

Right: a backup with every block that the network still has, once the operator has given the rest up.
With --control 0.1.0 keeps all blocks.
"""

from harness.case import CONTROL, first_release, say, verdict
from harness.operators import Operators

net = Operators(4, block_time="50ms", binary=first_release(), start=False)
for i in range(0 if CONTROL else 4):
    net.set(i, "keep_blocks", 50)
net.up()
assert net.reach(400)
say("0.1.0 answers for block 1 with", net.block(1)[0])
net.stop()
for i in range(4):
    net.set(i, "keep_blocks", 50)
net.upgrade()
assert net.reach(net.height() + 300)
if not CONTROL:
    net.forget_missing(0)
made = [net.run("backup", "--home", net.home(0), net.dir / f"backup{it}").returncode for it in range(2)]
say(net.states(), sorted(it.name for it in (net.dir / "backup1").iterdir()))
verdict(all(made), "every backup of the running, healthy producer fails", "the backup was made")
