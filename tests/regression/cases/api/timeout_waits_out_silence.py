"""`transfer --timeout 2s` takes 30 s or more to give up on a proxy that has fallen silent.

The time-out bounded the wait for a block, but each read before the sending had 30 s of its own.
The proxy takes connections and answers nothing. With --control there is no proxy.
"""

import socket
import time

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.loopback import serve
from harness.net import Net

net = Net()
held: list[socket.socket] = []
api = net.api(0) if CONTROL else f"http://127.0.0.1:{serve(held.append)}"
began = time.time()
net.run("transfer", someone("shop"), 1, "--timeout", "2s", api=api)
took = time.time() - began
verdict(took > 15, f"a time-out of 2 s took {took:.0f} s", f"it ended after {took:.0f} s")
