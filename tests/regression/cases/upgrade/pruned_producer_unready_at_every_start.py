"""A producer that 0.1.0 pruned is not ready for half a minute after every start, for the life of the chain.

It takes the blocks that nobody has for a share that it is getting back, and waits out its patience anew at
each start. So /v1/health answers 503 and a balancer drops it, even a lone producer that has nobody to ask.

With --four there are four producers. With --control 0.1.0 keeps all blocks.
"""

import sys
import time

from harness.case import BINARY, CONTROL, first_release, say, verdict
from harness.loopback import http
from harness.operators import Operators

count = 4 if "--four" in sys.argv else 1
net = Operators(count, block_time="30ms", binary=first_release(), start=False)
for i in range(0 if CONTROL else count):
    net.set(i, "keep_blocks", 100)
net.up()
assert net.reach(700)
net.binary = BINARY
for start in ("the upgrade", "a later restart"):
    net.stop()
    for i in range(count):
        net.start(i)
    began = time.time()
    time.sleep(2)
    say(start, http(net.api(0) + "/v1/health"), net.attempt("producers").stdout)
    assert net.ready(0, 90) == "ready"
    say(f"ready after {(took := time.time() - began):.0f} s")
verdict(took > 15, "a plain restart leaves it not ready for half a minute", "it is ready at once")
