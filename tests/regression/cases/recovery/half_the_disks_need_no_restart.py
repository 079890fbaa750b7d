"""After a power cut, two of four producers have empty disks. They must recover with no operator.

With --control only one has.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(4)
net.json("transfer", someone("ann"), 5)
net.kill(0, 1, 2, 3)
lose_disks(net, *range(1 if CONTROL else 2))
for i in range(4):
    net.start(i)
is_whole = all(net.whole(i, 30) for i in range(4))
say(net.states(), net.log(0, 2), net.log(3, 2))
verdict(not is_whole or not net.balance(someone("ann")), "the chain waits", "the chain goes on")
