"""A restored producer gives up its final blocks for a lost branch, if that branch had removed it.

Three producers go on from a backup of before a newcomer replaced the first of them. The newcomer, which had
joined by a state sync and is among their seeds, returns during a stall. The first producer believes both
changes, sets its final blocks aside, and takes the lost branch's state. With --control the lost branch has
removed nobody.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import meet, restart

net, restored, newcomer = Changing(4, 1, "50ms"), (0, 1, 2), 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net, newcomer)
assert net.reach(1200, seconds=200)
net.start(newcomer)
assert net.ready(newcomer) == "ready" and net.change("--add", net.home(newcomer) / "card.json")
wait_for(lambda: net.metrics(newcomer).get("voting") == 1 and net.whole(newcomer))
assert CONTROL or net.change("--remove", "node0", via=1)
assert net.reach(net.height(1) + 20, newcomer)
net.kill(*range(5))
lose_disks(net, *restored)
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.stop(*restored)
for i in restored:
    net.set_seeds(i, *restored, newcomer)
    net.start(i)
assert all(net.whole(i) for i in restored)
ann = someone("ann")
paid = net.json("transfer", ann, 5)
meet(net, newcomer)
assert net.reach(net.height() + 5)
net.stop(2)
until(lambda: not net.alive(newcomer) or "a change of the chain is final" in net.whole_log(0), 10)
net.start(2)
until(lambda: net.files(0, "aside-*"), 60)
if aside := net.files(0, "aside-*"):
    net.ready(0, 10)
say(net.states(), net.log(0, 9), net.log(1, 3))
say("paid in block", paid["ended_height"], net.get(f"/v1/accounts/{ann}"))
goes_on = net.reach(net.height(1) + 20, 0, 30) and net.balance(ann)
verdict(aside or not goes_on, "a restored producer has set its final blocks aside", "it keeps its blocks")
