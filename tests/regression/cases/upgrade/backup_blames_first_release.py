"""On an upgraded chain, `backup` takes any hole in history for 0.1.0's pruning, and drops all before it.

0.1.0 deleted nothing here. Long after the upgrade, the producers are restored from an old backup and a
follower's state, which leaves a hole among blocks of rules 3. The follower's next `backup` exits 0 without
the blocks before the hole, says that "no producer gives" them and that 0.1.0 deleted them, though every
producer serves them. docs/internals/storage.md says that it must fail.

With --control no disk is lost.
"""

import json
import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, first_release, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 1, "50ms", binary=first_release(), start=False)
net.set(4, "keep_blocks", 100)
net.up()
height = net.json("transfer", someone("payee"), 5)["height"]
net.upgrade()
assert net.reach(200)
assert net.run("backup", "--home", net.home(0), WORK / "old").returncode == 0
assert net.reach(520, 4)
if not CONTROL:
    net.kill(0, 1, 2, 3)
    for i in range(4):
        shutil.rmtree(net.home(i) / "data")
    net.json("backup", "--partial", "--home", net.home(4), WORK / "window")
    net.restore(0, "--partial", WORK / "old", WORK / "window")
    restart(net, range(4), followers=[4])
    wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(5)), 120)
until(lambda: all(net.block(height, i)[0] == 200 for i in range(4)), 60)
done = net.run("--json", "backup", "--home", net.home(4), WORK / "new", api=net.api(0))
say(f"the producers answer for block {height} with", answers := [net.block(height, i)[0] for i in range(4)])
verdict(
    done.returncode == 0 and json.loads(done.stdout)["first_height"] > height and 200 in answers,
    "the backup exits 0 without blocks that every producer gives",
    "the backup holds them, or fails",
)
