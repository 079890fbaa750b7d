"""A loss that the chain is said to survive takes final blocks with it, if another producer was down before.

Four founders have added a fifth producer. One is down for a while, on a sound disk. The others give its piece
to a stand-in, and delete their full copies. Two producers are then lost for good, which five survive with an
emergency restart that keeps the chain's "history". The absent one returns, and the three restart the chain.
But the newcomer doubles a founder's piece, and for some segments the stand-in was among the lost. So one
piece is left of the two that are needed. Seven founders fare alike with two down and three lost. With
--control the absent one returns before the loss.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.changing import Changing

net, stayers = Changing(4, 1, "30ms", settings=["chain.keep_blocks=20"]), [0, 1, 4]
assert net.change("--add", net.home(4) / "card.json")
wait_for(lambda: net.metrics(4).get("voting"))
net.stop(1)
assert net.reach(1020, 0, 200)
say(net.attempt("producers").stdout.splitlines()[-1])
if CONTROL:
    net.start(1)
    assert net.whole(1)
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
gone = [it for it in range(1, 512, 64) if net.block(it)[0] != 200]
verdict(gone, f"the segments that begin at blocks {gone} are gone", "every block is kept")
