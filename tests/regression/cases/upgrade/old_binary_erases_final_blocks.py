"""Four producers of 0.4.0 take this release, move to rules 5, and make a payment final. The operators then go
back to 0.4.0. Each node stops with 78, and says to start a later release on the same data.

The home still has disk format 4, so 0.4.0 has opened its log first. It took the blocks of rules 5 for damage,
and wrote an index without them. This release believes that index. So the chain is down, and its advice of
--trust-disk replaces final blocks. With --control the nodes are restarted without going back.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict
from harness.changing import Changing
from harness.runbook import restart

net = Changing(4, block_time="100ms", binary=fourth_release())
net.upgrade()
assert net.change("--rules", 5)
height = net.json("transfer", someone("shop"), 5)["height"]
assert all(net.reach(height, i) for i in range(4))
before = net.block(height)[1]["hash"]
net.stop()

if not CONTROL:
    net.binary = fourth_release()
    for i in range(4):
        net.start(i)
        assert net.ready(i).startswith("exit")
    say("0.4.0 ends with", net.state(0), net.log(0))

net.binary = BINARY
for i in range(4):
    net.start(i)
if net.ready(0, 12) != "ready":
    say("this release then has", net.states(), net.log(0, 2))
    net.stop()
    restart(net, range(4))
assert net.ready(0, 60) == "ready" and net.reach(height + 5)
after = net.block(height)[1]
say(f"block {height} was {before}, and is now", after.get("hash", after))
verdict(after.get("hash") != before, f"final block {height} is gone", "the chain goes on with every block")
