"""A producer that goes back to 0.4.0 and a snapshot does not notice, since 0.4.0 cannot read today's marks.

The operator takes a snapshot of the data, upgrades, and stays on rules 4. A payment becomes final. The
upgrade is then undone: the old program, and the snapshot. The marks are all kept, and should make the
producer wait. With --four there are four producers. With --control the payment is made under 0.4.0.
"""

import sys

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict
from harness.disks import roll_back, snapshot
from harness.operators import Operators

net, payee = Operators(4 if "--four" in sys.argv else 1, binary=fourth_release()), someone("payee")
everyone = range(net.count)
assert net.reach(5)
net.stop()
snapshots = [snapshot(net, i) for i in everyone]
net.binary = fourth_release() if CONTROL else BINARY
net.up()
assert net.reach(net.height() + 10)
height = net.json("transfer", payee, 5)["ended_height"]
net.stop()
net.binary = fourth_release()
for i in everyone:
    roll_back(net, i, snapshots[i])
    net.start(i)
goes_on = net.reach(height, seconds=30)
say(net.states(), net.log(0, 4))
verdict(goes_on and not net.balance(payee), "a final block was replaced", "the producers wait")
