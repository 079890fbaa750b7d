"""One clean restart of the follower, in a restore through it, keeps all history from the producers for good.

Every disk is lost, and a full backup goes to a follower with a small window. The producers go on from its
state. The backup's last blocks are in a segment that is not complete, so only the follower's log has them. It
notes in memory that it must keep them, and only while a producer seeks the chain. It is restarted once it is
ready, forgets that, and cuts its log. Those blocks are then on no node, and without their headers no earlier
segment can be salvaged either.

Now producers that would skip those blocks wait, and say that the follower's blocks are to be restored into
one of them. The follower is restarted first, and its own disk is all that they get.

With --control it is not restarted.
"""

import shutil
import time

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import gather, restart

FOLLOWER = 4
settings = ["chain.keep_blocks=64", "chain.checkpoint_blocks=16", "chain.sync_gap_blocks=64"]
net = Operators(4, 1, "50ms", settings=settings)
assert net.reach(64 * 8 + 20, FOLLOWER)
last = net.json("backup", "--home", net.home(0), WORK / "backup")["final_height"]
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(FOLLOWER) / "data")
net.start(FOLLOWER)
wait_for(lambda: "not ready" in net.whole_log(FOLLOWER))
agree = gather(net, range(4), [FOLLOWER], 25)
if not CONTROL:
    net.stop(FOLLOWER)
    net.start(FOLLOWER)
if not agree:
    assert any("`restore`" in net.whole_log(i) for i in range(4)), "no producer says how to go on"
    time.sleep(5)
    net.json("backup", "--partial", "--home", net.home(FOLLOWER), WORK / "follower")
    net.stop(0)
    net.restore(0, WORK / "follower")
restart(net, range(4), followers=[FOLLOWER])
assert all(net.reach(last + 5, i) for i in range(5))


def lacking() -> list[float | None]:
    return [net.metrics(i).get("lacking_segments") for i in range(4)]


until(lambda: lacking() == [0] * 4, 75)
say(net.states(), "lacking:", lacking(), net.log(0, 3))
say("a producer answers for block 1 with", first := net.block(1)[0])
say(f"the follower answers for block {last - 6} with", net.block(last - 6, FOLLOWER)[0])
verdict(first != 200, "the restart kept the backup's blocks from the producers", "the producers have them")
