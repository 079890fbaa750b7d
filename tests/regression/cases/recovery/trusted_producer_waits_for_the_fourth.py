"""Three producers of four stay stopped under --trust-disk, if one of them has lost its last blocks.

One producer is gone, and the other three lose power. One of those comes back with a zeroed sector in its
last log file. All three are started with --trust-disk. The damaged one now counts its disk as an old one. Its
two witnesses answer, so it may no longer use the option, and waits for them to vote. They do not vote until
a majority has answered them, and it gives no answer. Its log says to restart it with --trust-disk, which
changes nothing. Before the fix of F367 the chain went on in 7 s.

With --copy the disk is sound but marked as a copy, which stalled before that fix too. With --control it is
sound.
"""

import sys

from harness.case import CONTROL, say, until, verdict
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4)
assert all(net.reach(90, i) for i in range(4))
net.kill(3)
height = net.height()
net.kill(0, 1, 2)
if "--copy" in sys.argv and not CONTROL:
    (net.home(0) / "data/chain/COPY").touch()
elif not CONTROL:
    with open(net.files(0, "blocks-*")[-1], "r+b") as log:
        log.write(bytes(512))
restart(net, range(3))
goes_on = until(lambda: all(net.height(i) > height + 20 for i in range(3)), 40)
say(net.states(), net.log(0, 3), net.log(1, 2))
verdict(not goes_on, "a majority that has restarted the chain makes no block", "the chain goes on")
