"""Backups of all four producers do not restore the chain, if the newest is more than a window newer than the
others.

Each operator runs `backup` at an hour of their own. The window is four hours at 2,000 transactions a second;
here it is 100 blocks. All four are then restored, and started with --trust-disk as docs/tasks/operator.md
says.

Right: "The copy holds every block that was final when the command began" (docs/internals/storage.md), and
"Whatever any of them holds is kept", so the chain goes on from the newest backup. Wrong: the newest backup
has only a half of each block behind its window, and `backup` does not say so. Those final blocks are in no
backup. The other three cannot link their last block to the newest state, so they stay where they are, and the
chain never goes on.

--control keeps the default window, which this short chain does not fill.
"""

import shutil

from harness.case import CONTROL, say, verdict
from harness.load import Load
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, block_time="100ms", settings=[] if CONTROL else ["chain.keep_blocks=100"])
load = Load(net, rate=50)
net.reach(70)
for i in (1, 2, 3):
    net.json("backup", "--home", net.home(i), net.dir / f"backup{i}")
net.reach(420)
load.end()
newest = net.height(0)
say(
    "backups of producers 1 to 3 at about block 70. At block",
    newest,
    "producer 0 says:",
    net.attempt("backup", "--home", net.home(0), net.dir / "backup0").stdout[:60],
)
net.stop()
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
    shutil.copytree(net.dir / f"backup{i}", net.home(i) / "data")
restart(net, range(4))
goes_on = net.reach(newest + 30, seconds=60)
say(net.states(), net.log(0, 3), net.log(1, 3))
missing = [height for height in (150, 200) if net.block(height)[0] != 200]
say("final blocks that producer 0 cannot give, of 150 and 200:", missing)
verdict(
    not goes_on or bool(missing),
    "the backups do not restore the chain with all its final blocks",
    "the chain goes on with all its blocks",
)
