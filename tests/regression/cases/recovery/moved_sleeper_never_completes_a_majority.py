"""A producer that was once moved with --trust-disk no longer joins a majority whose others have new disks.

Five stopped homes are moved, and started once with --trust-disk. No block is lost, so there is no other
branch. Later one is off while two get new disks, one after the other, and fetch a state. Then the other two
fail, and the first comes back. Three of five run, but nobody can name its last block, so it stays there for
good. Its log's advice is then followed. With --control the homes were never moved.

With --rules-5 they are not moved either, since that takes a restart, which would end the doubts of an older
chain. If the producer waits there, the restart that its log advises must lose nothing, and end the wait.
"""

import shutil

from harness.case import CONTROL, RULES_5, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net, sleeper = Changing(5, 0, "600ms", settings=["chain.checkpoint_blocks=16"]), 4
assert net.reach(3)
if not CONTROL and not RULES_5:
    net.stop()
    for i in range(5):
        data = net.home(i) / "data"
        shutil.copytree(data.rename(net.home(i) / "moved"), data)
    restart(net, range(5))
    assert all(net.whole(i) for i in range(5))
    net.stop()
    net.up()
    wait_for(lambda: all(net.metrics(i).get("voting") == 1 for i in range(5)))
assert net.reach(66, sleeper)
net.stop(sleeper)
assert net.reach(82)
for i in 0, 1:
    lose_disks(net, i)
    net.start(i)
    wait_for(lambda: net.metrics(i).get("voting") == 1)  # noqa: B023
    assert net.reach(net.height(2) + 2, i)
    say(net.get("/v1/holdings", i))
net.kill(2, 3)
net.start(sleeper)


def confirmed() -> int:
    return int(net.get("/v1/status").get("confirmed_height", 0))


assert net.height() < 128, "the segment is complete"
height = confirmed() + 5
goes_on = until(lambda: confirmed() > height, 60)
say(net.states(), net.log(sleeper, 6), net.log(0, 2))
if RULES_5 and not goes_on:
    assert restart(net, (0, 1, sleeper), without=(2, 3))["lossless"] and net.reach(height, sleeper)
verdict(not goes_on, "three of five producers run, and make no block", "the majority makes blocks")
