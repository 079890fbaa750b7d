"""Producers on old disks go on with no restart, and replace a final payment.

All four are put back from snapshots, while the one follower that holds the payment is off. Each step that
once let them go on must be refused: a plain start, --trust-disk, a restart that claims to be lossless, and
one that leaves out the wrong producers. With --control they only lose power.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.disks import roll_back, snapshot
from harness.operators import Operators
from harness.runbook import card, restart, try_assemble

net, producers, ann = Operators(4, 1), range(4), someone("ann")
assert net.reach(3)
net.kill(*producers)
files = [snapshot(net, i) for i in producers]
for i in producers:
    net.start(i)
assert all(map(net.whole, producers))
height = net.json("transfer", ann, 5)["ended_height"]
assert net.reach(height, 4)
net.kill(*range(5))
for i in () if CONTROL else producers:
    roll_back(net, i, files[i])

for i in producers:
    net.start(i)
assert until(lambda: net.metrics().get("voting") or "chain restart card" in net.whole_log(0), 30), net.log(
    0, 5
)
allowed = {"a plain start": until(lambda: net.metrics().get("voting") == 1, 2)}
if CONTROL:
    verdict(not allowed["a plain start"], "sound producers do not go on", "they go on")
net.stop(*producers)

net.start(0, trust_disk=True)
allowed["--trust-disk"] = net.ready(0, 10) != "exit 78" or "lone producer" not in net.whole_log(0)
if net.alive(0):
    net.stop(0)
cards = [card(net, i) for i in producers]
for name, done, advice in (
    ("a lossless restart", try_assemble(net, cards), "--may-lose-blocks"),
    (
        "wrong names",
        try_assemble(net, cards[:2], "--may-lose-blocks", without=(0, 1)),
        "none of: node2, node3",
    ),
):
    say(name, done.stdout)
    allowed[name] = done.returncode == 0 or advice not in done.stdout

restart(net, producers, followers=[4])
assert net.whole(0) and net.reach(height + 3), net.log(0, 5)
allowed["the payment's loss"] = not net.balance(ann)
verdict(
    any(allowed.values()),
    f"blank producers went on: {allowed}",
    "each is refused, and the runbook keeps the payment",
)
