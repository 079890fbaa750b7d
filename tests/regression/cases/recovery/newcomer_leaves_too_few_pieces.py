"""A producer is added while another is down, and a loss that the chain then survives takes old blocks.

One of four founders is down while the others share out history, and while they seat a fifth producer, which
doubles a founder's piece. Two founders are then lost for good. The absent one returns, and the three restart
the chain, but have only one piece of some segments. With --control the absent one returns before the change.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.changing import Changing

net, stayers = Changing(4, 1, "30ms", settings=["chain.keep_blocks=20"]), [0, 1, 4]
assert net.reach(5, 1)
net.stop(1)
wait_for(lambda: all(net.get("/v1/status", i).get("first_height", 0) > 384 for i in (0, 2, 3, 4)), 200)
if CONTROL:
    net.start(1)
    assert net.whole(1)
assert net.change("--add", net.home(4) / "card.json")
assert net.whole(4)
net.kill(2, 3)
if not CONTROL:
    net.start(1)
wait_for(lambda: net.metrics(1).get("voting"))
net.stop(*stayers)
net.restart_without(stayers, 2, 3)
for i in stayers:
    net.start(i)
assert net.ready(0) == "ready" and net.reach(net.height() + 10)
until(lambda: all(net.metrics(i).get("lacking_segments") == 0 for i in stayers), 20)
say(net.states(), net.get("/v1/holdings", 1), net.log(1, 3))
gone = [it for it in range(1, 384, 64) if net.block(it)[0] != 200]
verdict(gone, f"the segments that begin at blocks {gone} are gone", "every block is kept")
