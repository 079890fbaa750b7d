"""After the block time is raised, a payment of minutes ago counts as over 7 days old, and its rerun pays
again.

A payment without --id cannot print its outcome. The producers then lengthen the blocks, and the command is
run on another machine. It takes the payment's age to be its blocks times today's block time. From 300 ms to 2
s that makes a day a week. This case goes from 20 ms to 60 s. With --control the payment comes just before
that.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.net import Net
from harness.signing import COIN

WEEK_BLOCKS = 7 * 24 * 60 + 100

net = Net(block_time="20ms")
payee = net.payee("payee")
assert net.reach(WEEK_BLOCKS * CONTROL, seconds=600)
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command("transfer", payee, 10), stdout=full).returncode != 0
assert net.balance(payee) == 10 * COIN + 1
assert CONTROL or net.reach(net.height() + WEEK_BLOCKS, seconds=600)
net.json("chain", "propose", "--set", "block_time_ms=60000", "--wait", "none", key=net.home(0) / "key.json")
wait_for(lambda: net.get("/v1/chain").get("epoch"), 180)
os.environ["XDG_STATE_HOME"] = str(WORK / "another machine")
net.run("transfer", payee, 10)
verdict(net.balance(payee) > 10 * COIN + 1, "the rerun on another machine paid again", "it was paid once")
