"""A chain's only producer cannot start once its key has been replaced as the manual says.

The new key gets a seat, the old one is removed, and the leaver is taken out of `peers.seeds`, which leaves
none. At its next start the node calls itself a follower, and stops with status 78. With --control the
producer is that of the genesis, and has no seeds either.
"""

from harness.case import CONTROL, say, verdict
from harness.changing import Changing

net, me = Changing(1, 1), 0 if CONTROL else 1
assert CONTROL or (net.change("--add", net.home(1) / "card.json") and net.change("--remove", "node0"))
assert net.reach(net.height(me) + 5, me)
net.stop()
net.rewrite(me, "seeds", "seeds = []")
net.start(me)
state = net.ready(me, 15)
say("the only producer is", state, net.log(me))
verdict(state != "ready", "the chain's only producer does not start", "the only producer starts")
