"""A producer that joined after the genesis keeps no marks of its votes unless it advertises an address.

A chain's only producer replaces its key as the manual says. The new one has nobody left to be dialled by, so
its operator takes `peers.advertise` out. Later a snapshot of its `data` is put back. It does not notice, and
replaces final blocks. With --control the producer is that of the genesis, and advertises nothing either.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.changing import Changing
from harness.disks import roll_back, snapshot

net, me = Changing(1, 1), 0 if CONTROL else 1
assert CONTROL or (net.change("--add", net.home(1) / "card.json") and net.change("--remove", "node0"))
assert net.reach(net.height(me) + 5, me)
net.stop()
net.rewrite(me, "advertise", "")
files = snapshot(net, me)
net.start(me)
assert net.ready(me) == "ready"
height = net.json("transfer", someone("ann"), 5, api=net.api(me))["height"]
before = net.block(height, me)[1]["hash"]
time.sleep(2)
net.stop(me)

roll_back(net, me, files)
net.start(me)
after = net.reach(height, me, 10) and net.block(height, me)[1]["hash"]
say(f"final block {height} was {before}, and the node is {net.state(me)}", net.log(me, 2))
verdict(
    after and after != before, "a final block was replaced", "the producer notices the snapshot, and waits"
)
