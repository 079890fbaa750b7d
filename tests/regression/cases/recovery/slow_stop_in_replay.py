"""SIGTERM while a node starts on a slow disk takes 15 s or more, where 10 are promised.

The node has nothing to hand over. Each sync takes 0.7 s (strace), and a start syncs every file of the home.
With --control the SIGTERM comes once the node is ready.
"""

import os
import time

from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(1, 1, block_time="100ms")
assert net.reach(200, 1)
net.kill(1)
delay = "inject=fsync,fdatasync:delay_enter=700000"
net.start(1, "strace", "-D", "-qqf", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", delay)
time.sleep(2)
if CONTROL:
    say(net.ready(1, 120))
began = time.time()
net.stop(1)
say(f"{net.state(1)} after {(took := time.time() - began):.1f} s", net.log(1, 3))
verdict(took > 10, "the node took over 10 s to stop", "the node stopped within 10 s")
