"""One clean restart of the follower, in a restore through it, keeps all history from the producers for good.

Every disk is lost, and a full backup goes to a follower with a small window. The producers go on from its
state. The backup's last blocks are in a segment that is not complete, so only the follower's log has them. It
notes in memory that it must keep them, and only while a producer seeks the chain. It is restarted once it is
ready, forgets that, and cuts its log. Those blocks are then on no node, and without their headers no earlier
segment can be salvaged either.

With --control it is not restarted.
"""

import shutil

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators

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
for i in range(4):
    net.start(i, trust_disk=True)
assert all(net.reach(last + 5, i) for i in range(5))
wait_for(lambda: not net.files(FOLLOWER, "COPY"))
if not CONTROL:
    net.stop(FOLLOWER)
    net.start(FOLLOWER)


def lacking() -> list[float | None]:
    return [net.metrics(i).get("lacking_segments") for i in range(4)]


until(lambda: lacking() == [0] * 4, 75)
say(net.states(), "lacking:", lacking(), net.log(0, 3))
say("a producer answers for block 1 with", first := net.block(1)[0])
say(f"the follower answers for block {last - 6} with", net.block(last - 6, FOLLOWER)[0])
verdict(first != 200, "the restart kept the backup's blocks from the producers", "the producers have them")
