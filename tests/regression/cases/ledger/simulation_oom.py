"""One free request to /view or /simulate makes a node take gigabytes, until it dies for want of memory.

A run is bounded only in units. What it writes is kept in memory until it ends, and a kept snapshot pins the
chunks that the next write would have replaced. So a contract of 300 bytes, deployed once for under 100 base
units, takes over 4 GB in a view and far more in a simulation. The request needs no key and pays nothing.

The node has default settings, and its memory is capped at 2 GiB (the project's siege test uses 1 GiB).
--simulate uses a plain loop of storage_set and snapshot_keep through /simulate. --control runs the same loop
for as many units, without keeping the snapshots.
"""

import sys
import threading
import time

from harness.case import CONTROL, say, verdict
from harness.greedy import deep_hoarder, wide_hoarder
from harness.loopback import http
from harness.net import Net
from harness.signing import Account

route, hoarder = ("simulate", wide_hoarder) if "--simulate" in sys.argv else ("view", deep_hoarder)

net = Net(start=False)
net.start(0, "prlimit", f"--data={2 << 30}", "--core=0")
assert net.ready(0) == "ready", net.log(0, 3)
contract = Account(net, 1000).deploy(hoarder(not CONTROL))
say(f"the node has {net.megabytes()} MB. One POST to /{route}")
answers: list[object] = []
peak = 0
threading.Thread(
    target=lambda: answers.append(
        http(f"{net.api(0)}/v1/contracts/{contract}/{route}", {"method": "run"}, 150)
    ),
    daemon=True,
).start()
while not answers:
    peak = max(peak, net.megabytes())
    time.sleep(0.02)
time.sleep(1)
say(f"answer: {str(answers[0])[:150]}; peak {peak} MB; the node: {net.state(0)}")
say(net.whole_log(0).splitlines()[-3:])
verdict(
    not net.alive(0),
    f"one unsigned request to /{route} killed the node",
    f"the node answered and lives, after a peak of {peak} MB",
)
