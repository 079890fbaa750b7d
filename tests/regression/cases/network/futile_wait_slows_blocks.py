"""A producer that is linked but cannot vote slows the chain more than a dead one.

Of six producers one is dead, and another's disk hangs. The four healthy ones are a majority. They count the
fifth as a voter, and every fourth block waits 8 s for a finality that cannot come.
"""

import os
import time

from harness.case import CONTROL, say, spawn, verdict
from harness.net import Net

net = Net(6, block_time="2s")
net.kill(5)
if CONTROL:
    net.kill(4)
else:
    hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=600s"]
    spawn("strace", "-f", "-qq", "-o", os.devnull, "-p", net.nodes[4].pid, *hang)
time.sleep(50)
first = net.get("/v1/status")
time.sleep(60)
last = net.get("/v1/status")
say(net.states())
assert last["final_height"] == first["final_height"]
blocks = last["confirmed_height"] - first["confirmed_height"]
verdict(blocks < 24, f"{blocks} blocks were confirmed in 30 slots")
