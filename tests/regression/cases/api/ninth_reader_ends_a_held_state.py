"""A node refuses a state that it has held for only a few seconds, once others have read in eight more blocks.

A client asks for 10,000 balances, and means to fetch its next page 10 s later. Meanwhile another client polls
10,000 balances once a block, and never pages. The second page gets 410, and so would every new attempt. With
--control the other client polls 9,999.

Promise: the node holds that state for 30 s after each request of that size (A15, api.md).

Cause: `PinnedStates::hold` (crates/index/src/pins.rs) keeps `PINNED_STATES` = 8, and drops the least recently
used, however young. The bound is deliberate, but the documents don't give it.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.loopback import http
from harness.net import Net

net = Net()
net.reach(3)
url, address = net.api(0) + "/v1/balances", someone("anyone")
height, began = http(url, {"addresses": [address] * 10_000})[1]["height"], time.time()
while time.time() < began + 10:
    net.reach(net.height() + 1)
    assert http(url, {"addresses": [address] * (9_999 if CONTROL else 10_000)})[0] == 200
status, reply = http(url, {"addresses": [address], "height": height})
assert status in (200, 410), reply
verdict(status == 410, f"refused {time.time() - began:.0f} s after it was held", "the state was held")
