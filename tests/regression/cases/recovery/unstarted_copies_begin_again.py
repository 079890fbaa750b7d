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


def start(trust_disk: bool) -> None:
    for i in range(4):
        clock = with_clock(i) if elsewhere else []
        if elsewhere:
            set_clock(i, 86_400)
        net.start(i, *clock, trust_disk=trust_disk)


if elsewhere:
    os.environ["XDG_STATE_HOME"] = str(WORK / "other machines")
start(trust_disk=False)
goes_on = net.reach(paid + 2, seconds=15)
say(net.states(), net.log(0, 2))
assert goes_on or not CONTROL
if elsewhere and not goes_on:
    net.kill(0, 1, 2, 3)
    net.options = ["--from-genesis"]
    start(trust_disk=True)
    assert net.reach(3, seconds=60), net.log(0, 3)
verdict(goes_on and not net.balance(shop), "the final payment is gone", "no block was replaced unasked")
