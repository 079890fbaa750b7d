"""`/v1/balances?at=confirmed` refuses a state that it holds as soon as its block leaves the node's window,
though no fork has undone it.

docs/reference/api.md promises that state for 30 s. Pins::find (crates/index/src/pins.rs) takes a block that
it cannot read for one that was undone. The window here is 20 blocks of 200 ms. With --control it is the
default.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.loopback import http
from harness.net import Net

window = [] if CONTROL else ["chain.keep_blocks=20"]
net = Net(4, block_time="200ms", settings=["chain.archive=false", "chain.checkpoint_blocks=8", *window])
time.sleep(2)
url, address = net.api(0) + "/v1/balances?at=confirmed", someone("anyone")
height, began = http(url, {"addresses": [address] * 10000})[1]["height"], time.time()
while time.time() < began + 26:
    status, reply = http(url, {"addresses": [address], "height": height})
    if status == 410:
        verdict(True, f"refused {time.time() - began:.0f} s after it was held: {reply['message']}")
    time.sleep(1)
verdict(False, "the state was held")
