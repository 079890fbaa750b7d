"""Every home is put back from a copy that was made before its first start, and the chain begins again.

With --elsewhere the copies start a day later on other machines, which have no marks of their votes. The
operator's word must then still begin the chain. With --control the homes are left alone.
"""

import os
import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.faults import set_clock, with_clock
from harness.net import Net
from harness.runbook import restart

elsewhere = "--elsewhere" in sys.argv
net, shop = Net(4, start=False), someone("shop")
for i in range(4):
    shutil.copytree(net.home(i), WORK / f"copy{i}")
net.up()
paid = net.json("transfer", shop, 5)["ended_height"]
net.kill(0, 1, 2, 3)
for i in range(0 if CONTROL else 4):
    shutil.rmtree(net.home(i))
    shutil.copytree(WORK / f"copy{i}", net.home(i))


if elsewhere:
    os.environ["XDG_STATE_HOME"] = str(WORK / "other machines")
for i in range(4):
    if elsewhere:
        set_clock(i, 86_400)
    net.start(i, *with_clock(i) if elsewhere else [])
goes_on = net.reach(paid + 2, seconds=15)
say(net.states(), net.log(0, 2))
assert goes_on or not CONTROL
if elsewhere and not goes_on:
    restart(net, range(4))
    assert net.reach(3, seconds=60), net.log(0, 3)
verdict(goes_on and not net.balance(shop), "the final payment is gone", "no block was replaced unasked")
