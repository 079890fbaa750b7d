"""Four followers that advertise an address but feed nobody keep every later follower out for good.

They have `max_followers = 0`, as the settings allow. Each of four producers feeds one follower, and makes
room for one that can feed others only if its present one has no address. So a follower with default
settings, which could feed three, finds no place.

With --firewalled the four have default settings, but nothing answers at their addresses.
The control leaves `max_followers` at its default.
"""

import sys

from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(producers=4)


def join(closed: bool) -> int:
    port, is_firewalled = net.port + 2 * net.count + 1, closed and "--firewalled" in sys.argv
    return net.join(
        net.port + 1,
        f"peers.advertise=127.0.0.{2 if is_firewalled else 1}:{port}",
        f"peers.listen=127.0.0.1:{port}",
        f"chain.max_followers={0 if closed and not is_firewalled else 3}",
    )


for _ in range(4):
    assert net.ready(join(closed=not CONTROL)) == "ready"
state = net.ready(relay := join(closed=False), 40)
say(net.states(), net.log(relay))
verdict(state != "ready", f"a follower that could feed three is {state}")
