"""A chain of 0.4.0 is backed up, moves to rules 5, and makes a payment final. The operator stops the node,
and restores that backup into its home with 0.4.0.

A restore never takes a node back. But this one cannot decode the home's blocks of rules 5, drops them, and
says that the home "was already as new as every backup". With --control this release restores.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, verdict
from harness.net import Net
from harness.operating import change

net = Net(block_time="200ms", binary=fourth_release())
net.upgrade()
net.json("backup", "--home", net.home(0), WORK / "backup")
change(net, [0], "--rules", 5)
paid = net.json("transfer", someone("shop"), 5)["height"]
before = net.block(paid)[1]["hash"]
net.stop()
net.binary = BINARY if CONTROL else fourth_release()
net.run("restore", "--home", net.home(0), WORK / "backup")
net.binary = BINARY
net.start(0, trust_disk=True)
assert net.ready(0) == "ready" and net.reach(paid + 5)
verdict(net.block(paid)[1]["hash"] != before, f"final block {paid} is replaced", "the home keeps its blocks")
