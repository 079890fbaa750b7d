"""A backup from before a change of producers restores a chain that is never final.

Two of five producers leave, and no longer take part. The other three then lose their disks, and restore the
last backup. A restart must be refused until it leaves those two out. With --control that was made after the
changes.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import card, restart, try_assemble

net, stayers = Changing(5), [0, 1, 2]
shop = net.payee("shop")
net.json("backup", "--home", net.home(0), WORK / "before")
for leaver in (4, 3):
    assert net.change("--remove", f"node{leaver}") and net.reach(net.height() + 3)
net.stop(3, 4)
if CONTROL:
    net.json("backup", "--home", net.home(0), WORK / "after")
lose_disks(net, *stayers)
for i in stayers:
    net.restore(i, WORK / ("after" if CONTROL else "before"))
if not CONTROL:
    refused = try_assemble(net, [card(net, i) for i in stayers], "--may-lose-blocks")
    if refused.returncode == 0 or "--without" not in refused.stdout:
        verdict(True, "the restart is taken, and makes no payment final")
restart(net, stayers, without=() if CONTROL else (3, 4))
net.ready(0, 15)
paid = net.run("transfer", shop, 5, "--id", "bread", "--timeout", "15s")
say(net.states()[:3], net.log(0, 2))
verdict(paid.returncode != 0, "the restored chain makes no payment final", "the restored chain goes on")
