"""A follower that starts in a halt finds no place, though others have room, and answers 503 until its end.

Four producers feed five followers, all with addresses and default settings. The fifth misses a few blocks.
Two producers die, and the followers restart. Four of them take the live producers' places. A full node names
only producers and the followers that it feeds, and in a halt it feeds none. So the fifth never hears of the
other four, which have eleven places each. Nor does it say that it lacks a place.

With --control one of those four is among its seeds.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(4, 5)
url = f"{net.api(8)}/v1/accounts/{net.address()}"
assert net.reach(10, 8)
net.kill(8)
time.sleep(3)
net.kill(2, 3)
time.sleep(4)
net.kill(*range(4, 8))
for i in range(4, 8):
    net.start(i)
    time.sleep(3)
if CONTROL:
    net.edit(8, "\nseeds = [", f'\nseeds = ["127.0.0.1:{net.port + 9}", ')
net.start(8)
serves = until(lambda: http(url)[0] == 200, 40)
say(*http(url))
verdict(not serves, "the fifth follower still answers 503 after 40 s", "the fifth follower serves reads")
