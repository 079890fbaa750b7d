"""A node that was behind when a network with `keep_blocks` was upgraded never catches up, though it did on
release 0.1.0.

The changelog says that "The nodes may stop at different heights". Here every home has `keep_blocks`, and one
producer had stopped earlier than the others, by more than that. A restored copy of its 0.1.0 data is in the
same position.

Right: it fetches a newer state, as under 0.1.0. Wrong: it asks for proof that the chain goes on from its own
last block. Release 0.1.0 deleted that block everywhere and made no seals, so it stays where it is until
somebody deletes its data.

--control starts release 0.1.0 again in place of the upgrade.
"""

from harness.case import BINARY, CONTROL, first_release, say, until, verdict
from harness.load import Load
from harness.operators import Operators

net = Operators(4, block_time="100ms", settings=["chain.keep_blocks=50"], binary=first_release())
load = Load(net, rate=50)
net.reach(40)
net.stop(3)
until(lambda: net.get("/v1/status").get("first_height", 0) > 100, 100)
load.end()
say("the others have blocks", net.get("/v1/status")["first_height"], "to", net.height())
net.stop(0, 1, 2)
net.binary = first_release() if CONTROL else BINARY
for i in range(4):
    net.start(i)
state = net.ready(3, 60)
say(net.states(), net.log(3, 4))
verdict(state != "ready", "the producer that had stopped earlier never catches up", "it catches up")
